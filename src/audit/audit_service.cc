#include "audit/audit_service.h"

#include "audit/chunk_audit.h"
#include "audit/namespace_audit.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

Status CheckShardIsUnsplit(const ShardMap& map, ShardId shard) {
  if (!IsShardSplit(map, shard)) return {};
  return MakeError(ErrorCode::kShardSplit, "shard {} was split during its audit", shard);
}

Task<Result<AuditFindings>> AuditShard(Environment& environment, ShardRouter& router,
                                       const Identity& /*caller*/, AuditShardRequest request) {
  const auto map = router.GetShardMap();
  HIVEFS_CO_TRY(CheckShardIsUnsplit(*map, request.shard));
  const ShardInfo* shard = map->FindShard(request.shard);
  if (shard == nullptr || shard->id == kControlShard) {
    co_return MakeError(ErrorCode::kInvalidArgument, "shard {} cannot be audited", request.shard);
  }
  if (map->IsChunkShard(shard->id)) {
    Result<AuditFindings> findings =
        co_await audit::AuditChunkShard(environment, router, *shard, request);
    // A node that has split its replica refuses the listings, and would seem to lack its copies.
    HIVEFS_CO_TRY(CheckShardIsUnsplit(*router.GetShardMap(), shard->id));
    co_return findings;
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
