#include "audit/tally_join.h"

#include "async/wait.h"
#include "base/hash_sort.h"

namespace hivefs::audit {
namespace {

Task<Result<TallyPage>> PullRecount(ShardRouter& router, ShardId shard, PullRecountRequest request,
                                    std::optional<ChunkHash> after_hash) {
  request.page.after_hash = after_hash;
  const PullDeltasReply reply = HIVEFS_CO_TRY(co_await router.Call(shard, request));
  TallyPage page{.is_end = reply.is_end};
  for (const ReferenceDelta& delta : reply.deltas) {
    Tally& tally = page.tallies.emplace_back(delta.hash, Tally()).second;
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
  sum.temporary_count += addend.temporary_count;
  sum.corrupt_count += addend.corrupt_count;
  if (addend.layout) sum.layout = addend.layout;
  sum.records.insert(sum.records.end(), addend.records.begin(), addend.records.end());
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

TallyJoin::TallyJoin(const std::vector<TallySource>& sources, std::optional<ChunkHash> after_hash) {
  for (const TallySource& source : sources) cursors_.push_back({source, after_hash});
}

Task<Status> TallyJoin::RefillCursor(Cursor& cursor) {
  const TallyPage page = HIVEFS_CO_TRY(co_await cursor.source(cursor.last_hash));
  if (!page.tallies.empty()) cursor.last_hash = page.tallies.back().first;
  cursor.tallies.insert(cursor.tallies.end(), page.tallies.begin(), page.tallies.end());
  cursor.is_end = page.is_end;
  cursor.refill_size = page.tallies.size() / 2;
  co_return Status();
}

Task<Result<TallyPage>> TallyJoin::ReadPage() {
  std::vector<Task<Status>> refills;
  for (Cursor& cursor : cursors_) {
    if (cursor.is_end || cursor.tallies.size() > cursor.refill_size) continue;
    refills.push_back(RefillCursor(cursor));
  }
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(refills)));

  TallyPage joined{.is_end = true};
  std::optional<ChunkHash> last_complete_hash;
  for (const Cursor& cursor : cursors_) {
    if (cursor.is_end) continue;
    if (joined.is_end || cursor.last_hash < last_complete_hash) {
      last_complete_hash = cursor.last_hash;
    }
    joined.is_end = false;
  }
  std::vector<std::pair<ChunkHash, Tally>> parts;
  for (Cursor& cursor : cursors_) {
    auto& tallies = cursor.tallies;
    const auto end = std::ranges::partition_point(tallies, [&](const auto& tally) {
      return joined.is_end || tally.first <= last_complete_hash;
    });
    parts.insert(parts.end(), tallies.begin(), end);
    tallies.erase(tallies.begin(), end);
  }
  SortByHash(parts, &std::pair<ChunkHash, Tally>::first);
  for (const auto& [hash, tally] : parts) {
    if (joined.tallies.empty() || joined.tallies.back().first != hash)
      joined.tallies.emplace_back(hash, Tally());
    AddTally(tally, joined.tallies.back().second);
  }
  co_return joined;
}

}  // namespace hivefs::audit
