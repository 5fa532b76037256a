#include "audit/audit_service.h"

#include "audit/chunk_audit.h"
#include "audit/namespace_audit.h"

namespace hivefs {
namespace {

Task<Result<AuditFindings>> AuditShard(Environment& environment, ShardRouter& router,
                                       const Identity& /*caller*/, AuditShardRequest request) {
  const auto map = router.GetShardMap();
  const ShardInfo* shard = map->FindShard(request.shard);
  if (shard == nullptr || shard->id == kControlShard) {
    co_return MakeError(ErrorCode::kInvalidArgument, "shard {} cannot be audited", request.shard);
  }
  if (std::ranges::count(map->chunk_shards, shard->id, &ShardInfo::id) > 0) {
    co_return co_await audit::AuditChunkShard(environment, router, *shard, request);
  }
  co_return co_await audit::AuditMetadataShard(router, *shard, request.audit);
}

}  // namespace

std::unique_ptr<HandlerRegistration> ServeAuditRequests(Environment& environment,
                                                        ShardRouter& router) {
  return router.GetEndpoint().Serve<AuditShardRequest>(
      {}, std::bind_front(AuditShard, std::ref(environment), std::ref(router)));
}

}  // namespace hivefs
