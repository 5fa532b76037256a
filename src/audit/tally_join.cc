#include "audit/tally_join.h"

#include "async/wait.h"

namespace hivefs::audit {
namespace {

Task<Result<TallyPage>> PullRecount(ShardRouter& router, ShardId shard, PullRecountRequest request,
                                    std::optional<ChunkHash> after_hash) {
  request.page.after_hash = after_hash;
  const PullDeltasReply reply = HIVEFS_CO_TRY(co_await router.Call(shard, request));
  TallyPage page{.is_end = reply.is_end};
  for (const ReferenceDelta& delta : reply.deltas) {
    Tally& tally = page.tallies[delta.hash];
    (request.kind == RecountKind::kExtents ? tally.extent_count : tally.recount) = delta.delta;
  }
  co_return page;
}

void AddTally(const Tally& addend, Tally& sum) {
  sum.recount += addend.recount;
  sum.extent_count += addend.extent_count;
  sum.indexed_count += addend.indexed_count;
  sum.is_stored = sum.is_stored || addend.is_stored;
  sum.intact_count += addend.intact_count;
  sum.surplus_count += addend.surplus_count;
  sum.corrupt_count += addend.corrupt_count;
}

}  // namespace

std::vector<TallySource> MakeRecountSources(ShardRouter& router,
                                            const PullRecountRequest& request) {
  const auto map = router.GetShardMap();
  std::vector<TallySource> sources;
  sources.reserve(map->metadata_shards.size());
  for (const ShardInfo& shard : map->metadata_shards) {
    sources.emplace_back(std::bind_front(PullRecount, std::ref(router), shard.id, request));
  }
  return sources;
}

TallyJoin::TallyJoin(const std::vector<TallySource>& sources) {
  for (const TallySource& source : sources) cursors_.push_back({source});
}

Task<Result<TallyPage>> TallyJoin::ReadPage() {
  std::vector<Task<Status>> refills;
  for (Cursor& cursor : cursors_) {
    if (cursor.page.is_end || !cursor.page.tallies.empty()) continue;
    refills.push_back([](Cursor& empty) -> Task<Status> {
      empty.page = HIVEFS_CO_TRY(co_await empty.source(empty.last_hash));
      if (!empty.page.tallies.empty()) empty.last_hash = empty.page.tallies.rbegin()->first;
      co_return Status();
    }(cursor));
  }
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(refills)));

  TallyPage joined{.is_end = true};
  std::optional<ChunkHash> last_complete_hash;
  for (const Cursor& cursor : cursors_) {
    if (cursor.page.is_end) continue;
    if (joined.is_end || cursor.last_hash < last_complete_hash) {
      last_complete_hash = cursor.last_hash;
    }
    joined.is_end = false;
  }
  for (Cursor& cursor : cursors_) {
    auto& tallies = cursor.page.tallies;
    while (!tallies.empty() && (joined.is_end || tallies.begin()->first <= last_complete_hash)) {
      AddTally(tallies.begin()->second, joined.tallies[tallies.begin()->first]);
      tallies.erase(tallies.begin());
    }
  }
  co_return joined;
}

}  // namespace hivefs::audit
