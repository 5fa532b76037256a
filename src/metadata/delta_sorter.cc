#include "metadata/delta_sorter.h"

#include "async/wait.h"
#include "metadata/tables.h"

namespace hivefs::metadata {
namespace {

constexpr uint32_t kBucketPrefixCount = 16;
constexpr size_t kKeysPerScan = 256;
constexpr Duration kDeltaCost = 50ns;

uint32_t GetBucket(const ReferenceDelta& delta) {
  return delta.hash.GetPrefix() / kBucketPrefixCount;
}

// Removes and nets at least `count` deltas with the lowest hashes. A bucket may have many pages,
// and sorting all of it for each would cost quadratic time.
std::vector<ReferenceDelta> PopFirstSums(std::vector<ReferenceDelta>& deltas, size_t count) {
  const auto last = deltas.begin() + static_cast<ptrdiff_t>(std::min(count, deltas.size()) - 1);
  std::ranges::nth_element(deltas, last, {}, &ReferenceDelta::hash);
  const auto lowest = std::ranges::partition(
      deltas,
      [last_hash = last->hash](const ReferenceDelta& delta) { return delta.hash > last_hash; });
  std::vector sums(lowest.begin(), lowest.end());
  deltas.erase(lowest.begin(), lowest.end());
  NetDeltas(sums);
  return sums;
}

}  // namespace

Task<> DeltaSorter::Clear() {
  deltas_ = std::vector<ReferenceDelta>();
  spill_count_ = 0;
  for (std::string begin = MakeKey(tag_);;) {
    std::vector<std::string> keys;
    store_.Scan(begin, GetPrefixEnd(MakeKey(tag_)),
                [&](std::string_view key, std::string_view /*value*/) {
                  keys.emplace_back(key);
                  return keys.size() < kKeysPerScan;
                });
    if (keys.empty()) co_return;
    for (const std::string& key : keys) store_.Delete(key);
    begin = keys.back();
    co_await budget_.ChargeWork(std::ssize(keys) * kStoredRowCost);
  }
}

Task<> DeltaSorter::Add(std::vector<ReferenceDelta> deltas) {
  deltas_.insert(deltas_.end(), deltas.begin(), deltas.end());
  co_await budget_.ChargeWork(kStoredRowCost + (std::ssize(deltas) * kDeltaCost));
  if (deltas_.size() < max_memory_count_) co_return;
  co_await NetInMemory();
  if (deltas_.size() < max_memory_count_ / 2) co_return;
  for (auto begin = deltas_.begin(); begin != deltas_.end();) {
    const uint32_t bucket = GetBucket(*begin);
    const auto end = std::ranges::upper_bound(begin, deltas_.end(), bucket, {}, GetBucket);
    store_.Put(MakeKey(tag_, bucket, spill_count_), EncodeToString(std::vector(begin, end)));
    const Duration cost = kStoredRowCost + ((end - begin) * kDeltaCost);
    begin = end;
    co_await budget_.ChargeWork(cost);
  }
  ++spill_count_;
  deltas_.clear();
}

Task<> DeltaSorter::Finish() {
  co_await NetInMemory();
  deltas_.shrink_to_fit();
}

Task<> DeltaSorter::NetInMemory() {
  deltas_ = co_await environment_.RunOnWorker([deltas = std::move(deltas_)]() mutable {
    NetDeltas(deltas);
    return std::move(deltas);
  });
}

Task<PullDeltasReply> DeltaSorter::Read(PullDeltasRequest request) {
  const size_t max_count = std::clamp(request.max_count, 1U, kMaxReplyDeltaCount);
  const uint32_t begin =
      std::max(request.prefix_begin, request.after_hash.value_or(ChunkHash{}).GetPrefix());
  const uint32_t end = std::min(request.prefix_end, kHashPrefixCount);
  PullDeltasReply reply;
  for (uint32_t bucket = begin / kBucketPrefixCount; bucket * kBucketPrefixCount < end; ++bucket) {
    std::vector<ReferenceDelta> deltas = ReadBucket(bucket);
    std::erase_if(deltas, [&](const ReferenceDelta& delta) {
      const uint32_t prefix = delta.hash.GetPrefix();
      return prefix < begin || prefix >= end || delta.hash <= request.after_hash;
    });
    for (size_t count = max_count + 1; !deltas.empty(); count *= 4) {
      co_await budget_.ChargeWork(std::ssize(deltas) * kDeltaCost);
      for (const ReferenceDelta& delta : PopFirstSums(deltas, count)) {
        if (reply.deltas.size() == max_count) co_return reply;
        reply.deltas.push_back(delta);
      }
    }
  }
  reply.is_end = true;
  co_return reply;
}

std::vector<ReferenceDelta> DeltaSorter::ReadBucket(uint32_t bucket) {
  const auto in_memory = std::ranges::equal_range(deltas_, bucket, {}, GetBucket);
  std::vector deltas(in_memory.begin(), in_memory.end());
  if (spill_count_ == 0) return deltas;
  store_.Scan(MakeKey(tag_, bucket), MakeKey(tag_, bucket + 1),
              [&](std::string_view /*key*/, std::string_view value) {
                std::ranges::copy(*Decode<std::vector<ReferenceDelta>>(value),
                                  std::back_inserter(deltas));
                return true;
              });
  return deltas;
}

}  // namespace hivefs::metadata
