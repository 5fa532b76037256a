#include "chunk_store/coding/offer_checker.h"

#include <bit>

#include "chunk_store/coding/record_census.h"

namespace hivefs {

Task<> OfferChecker::CheckIndexedChunks(const std::vector<ChunkHash>& hashes,
                                        std::vector<OfferAnswer>& answers) {
  if (std::ranges::count(answers, OfferAnswer::kMissing) == std::ssize(answers)) co_return;
  const std::shared_ptr<const ShardMap> map = shard_.node.router.GetShardMap();
  const uint32_t data_count = GetErasureCode(*map).data_count;
  const bool is_complete = shard_.IsHolder() && shard_.copies.HoldsAllIndexedChunks();
  // Any data_count + 1 positions have that many fragments of a chunk, or two of its copies.
  // A chunk from before the pool had its code can have fewer copies, which takes more positions.
  const uint32_t copy_count = GetCopyCount(GetErasureCode(*map));
  const uint32_t lacking_count = shard_.index.GetSummary().GetCodingSummary().unconverted_count == 0
                                     ? 0
                                     : copy_count - std::min(copy_count, map->replica_count);
  const size_t peer_count = data_count + lacking_count + (is_complete ? 0 : 1);
  if (holders_.CountCompletePeers(peer_count) >= peer_count) {
    std::ranges::replace(answers, OfferAnswer::kRepairing, OfferAnswer::kStored);
    co_return;
  }
  std::ranges::replace(answers, OfferAnswer::kStored, OfferAnswer::kRepairing);
  const uint32_t usable_positions = members_.GetMemberStates(*map).usable_positions;
  if (std::cmp_greater(std::popcount(usable_positions), data_count))
    co_await ConfirmChunks(hashes, /*spare_count=*/1, usable_positions, answers);
  co_await ConfirmChunks(hashes, /*spare_count=*/0, UINT32_MAX, answers);
}

Task<> OfferChecker::ConfirmChunks(const std::vector<ChunkHash>& hashes, uint32_t spare_count,
                                   uint32_t asked_positions, std::vector<OfferAnswer>& answers) {
  const ErasureCode code = GetErasureCode(*shard_.node.router.GetShardMap());
  std::vector<size_t> indexes;
  std::vector<RecordQuorum> quorums;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (answers[index] != OfferAnswer::kRepairing) continue;
    const Extension<ChunkLayout> layout = shard_.FindLayout(hashes[index]);
    if (!layout) continue;  // Deleted meanwhile.
    indexes.push_back(index);
    quorums.push_back({hashes[index], CountRequiredRecords(code, *layout) + spare_count});
  }
  if (quorums.empty()) co_return;
  const std::vector<bool> is_confirmed = co_await ConfirmRecords(
      shard_, std::move(quorums), /*verifies_records=*/spare_count == 0, asked_positions);
  for (size_t index = 0; index < indexes.size(); ++index) {
    if (is_confirmed[index]) answers[indexes[index]] = OfferAnswer::kStored;
  }
}

}  // namespace hivefs
