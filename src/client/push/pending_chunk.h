#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "async/future.h"
#include "async/task.h"
#include "client/journal/journal_types.h"
#include "protocol/chunk.h"

namespace hivefs {

enum class PendingChunkState : uint8_t {
  kPushing,
  kStored,  // Confirmed after its Prepare committed, so the host needs no copy of the bytes.
  kLost,    // Neither the host nor the hive has the bytes.
};

// A chunk that uncommitted changes of one metadata shard name.
struct PendingChunk {
  static constexpr uint8_t kMaxReadErrorCount = 5;

  ChunkDescriptor descriptor;
  PendingChunkState state = PendingChunkState::kPushing;
  BufferList data;  // Dropped once it is stored, and possibly once it is journaled.
  TimePoint push_time = kNoDeadline;  // When it was handed to its ShardPipeline.
  uint64_t file_offset = 0;           // 0 if unknown, as in a replay.
  std::optional<JournalChunkLocation> location;
  // The Prepare is released when all of its chunks are destroyed.
  std::shared_ptr<void> prepare_guard;
  std::shared_ptr<void> memory_guard;  // Accounts for `data` after it is journaled.
  std::vector<Promise<>> waiters;      // Completed when the state changes.
  bool is_discarded = false;           // No record that can commit names it any more.
  // An earlier mount saw it stored, under a Prepare that still exists.
  bool was_confirmed = false;
  uint8_t read_error_count = 0;  // Consecutive errors of the journal's disk, up to the maximum.

  bool HasLocalBytes() const { return !data.empty() || location.has_value(); }
  bool IsUnreadable() const {
    return state == PendingChunkState::kPushing && read_error_count == kMaxReadErrorCount;
  }
  void Settle(PendingChunkState final_state);
  void AddWaiter(const Promise<>& waiter) {
    std::erase_if(waiters, [](const Promise<>& other) { return other.IsAbandoned(); });
    waiters.push_back(waiter);
  }
};

// True if a host that has no bytes of the chunk must not reference it.
inline bool IsChunkLost(OfferAnswer answer) {
  return answer == OfferAnswer::kMissing || answer == OfferAnswer::kLost;
}

using PendingChunkList = std::vector<std::shared_ptr<PendingChunk>>;

std::shared_ptr<PendingChunk> MakePendingChunk(ChunkDescriptor descriptor, BufferList data = {});
std::vector<ChunkDescriptor> ListDescriptors(const PendingChunkList& chunks);
// Returns the last chunk that is not stored, or nullptr.
PendingChunk* FindUnstoredChunk(const PendingChunkList& chunks);
// Waits until each chunk is stored or lost.
Task<> WaitUntilSettled(const PendingChunkList& chunks);

}  // namespace hivefs
