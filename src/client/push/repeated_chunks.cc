#include "client/push/repeated_chunks.h"

#include <absl/container/flat_hash_set.h>

namespace hivefs {
namespace {

// Limits how long a shared Prepare retains its other chunks.
constexpr Duration kSharingDuration = 1s;

}  // namespace

void RepeatedChunks::AddChunks(const PendingChunkList& chunks, TimePoint now) {
  if (now >= expiry_time_) {
    latest_occurrences_.clear();
    expiry_time_ = now + kSharingDuration;
  }
  absl::flat_hash_set<ChunkHash> hashes;
  for (const auto& chunk : chunks) {
    if (hashes.insert(chunk->descriptor.hash).second) continue;
    std::weak_ptr<PendingChunk>& latest = latest_occurrences_[chunk->descriptor.hash];
    const auto other = latest.lock();
    // A chunk of an earlier Prepare is stored sooner.
    if (!other || other->prepare_guard == chunk->prepare_guard) latest = chunk;
  }
}

bool RepeatedChunks::ConfirmChunk(const std::shared_ptr<PendingChunk>& chunk, TimePoint now) {
  if (now >= expiry_time_) return false;
  const auto latest = latest_occurrences_.find(chunk->descriptor.hash);
  if (latest == latest_occurrences_.end()) return false;
  const auto other = latest->second.lock();
  if (!other || other->state != PendingChunkState::kStored || !other->prepare_guard) return false;
  chunk->prepare_guard = other->prepare_guard;
  chunk->Settle(PendingChunkState::kStored);
  latest->second = chunk;
  return true;
}

}  // namespace hivefs
