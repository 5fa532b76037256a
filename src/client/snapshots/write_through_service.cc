#include "client/snapshots/write_through_service.h"

#include "async/wait.h"
#include "protocol/snapshot_cut.h"

namespace hivefs {

WriteThroughService::WriteThroughService(ShardRouter& router, RecordPipeline& pipeline,
                                         ContentStore& contents)
    : router_(router), pipeline_(pipeline), contents_(contents) {
  RpcEndpoint& endpoint = router.GetEndpoint();
  registrations_.push_back(endpoint.Serve<BeginWriteThroughRequest>(
      {},
      [this](const Identity& /*caller*/,
             BeginWriteThroughRequest request) -> Task<Result<MountId>> {
        auto mount = co_await AwaitFor(kHostConfirmationTimeout, BeginWriteThrough(request.number));
        if (mount) co_return *std::move(mount);
        co_return MakeError(ErrorCode::kTimeout, "the host's records have not committed in time");
      }));
  registrations_.push_back(endpoint.Serve<EndWriteThroughRequest>(
      {}, [this](const Identity& /*caller*/, EndWriteThroughRequest request) {
        return MakeReadyFuture(Result<bool>(pipeline_.write_through().End(request.number)));
      }));
}

Task<Result<MountId>> WriteThroughService::BeginWriteThrough(SnapshotNumber number) {
  HIVEFS_CO_TRY(pipeline_.write_through().Begin(number));
  const MountId mount = pipeline_.GetMountId();
  HIVEFS_CO_TRY(co_await contents_.FlushAll());
  // Until a shard has accepted the registration, this journal may be an outdated copy.
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards)
    HIVEFS_CO_TRY(co_await pipeline_.WaitUntilRegistered(shard.id));
  HIVEFS_CO_TRY(co_await pipeline_.WaitUntilAllCommitted());
  HIVEFS_CO_TRY(pipeline_.CheckReply(mount, pipeline_.GetFailure()));
  co_return mount;
}

}  // namespace hivefs
