#include "chunk_store/coding/record_census.h"

namespace hivefs {

Task<std::vector<bool>> ConfirmRecords(ChunkShardContext& shard, std::vector<RecordQuorum> quorums,
                                       bool verifies_records, uint32_t asked_positions) {
  // A member with a stalled disk never answers. The callers then keep or rewrite their bytes.
  const Duration timeout = verifies_records ? 5s : 1s;
  const std::shared_ptr<const ShardMap> map = shard.node.router.GetShardMap();
  ConfirmCopiesRequest request{.map_version = map->version,
                               .applied_index = shard.replica.GetAppliedIndex(),
                               .verifies_copies = verifies_records};
  for (const RecordQuorum& quorum : quorums) request.hashes.push_back(quorum.hash);
  const auto is_reached = [](const RecordQuorum& quorum) { return quorum.record_count == 0; };

  Notifier call_ended;
  TaskScope calls;
  for (uint32_t position = 0; const NodeId node : GetPositions(*map, shard.id)) {
    if (!HasPosition(asked_positions, position++) || quorums.empty()) continue;
    calls.Spawn([&, node]() -> Task<> {
      const Result<ConfirmCopiesReply> reply =
          co_await shard.CallHolder(*map->FindNode(node), request);
      const size_t count = reply.ok() ? std::min(quorums.size(), reply->is_held.size()) : 0;
      for (size_t index = 0; index < count; ++index) {
        if (reply->is_held[index] != 0 && !is_reached(quorums[index]))
          --quorums[index].record_count;
      }
      call_ended.NotifyAll();
    });
  }
  const auto wait_for_quorums = [&]() -> Task<> {
    while (calls.size() > 0 && !std::ranges::all_of(quorums, is_reached))
      co_await call_ended.Wait();
  };
  co_await AwaitFor(timeout, wait_for_quorums());
  std::vector<bool> is_confirmed(quorums.size());
  if (shard.node.router.GetShardMap()->version == map->version)
    std::transform(quorums.begin(), quorums.end(), is_confirmed.begin(), is_reached);
  co_return is_confirmed;
}

}  // namespace hivefs
