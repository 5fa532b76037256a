#pragma once

#include <absl/container/btree_set.h>

#include "async/notifier.h"
#include "client/journal/journal.h"
#include "client/push/pending_record.h"
#include "client/push/write_throttle.h"

namespace hivefs {

// Changes that are accepted, or about to be, and not journaled.
struct UnjournaledChanges {
  uint64_t byte_count = 0;
  // Each run of sequential writes, and each other change, can need a chunk and a record of its own.
  uint64_t run_count = 0;
};

// The journal space and the memory that the uncommitted records of all shards hold.
class RecordBacklog {
 public:
  RecordBacklog(Journal& journal, uint64_t memory_bytes, size_t chunk_shard_count);

  WriteThrottle& throttle() { return throttle_; }
  // Notified whenever a waiting writer may be able to continue.
  Notifier& capacity_changed() { return capacity_changed_; }

  void RetainRecord(const PendingRecord& record);
  void ReleaseRecord(const PendingRecord& record);
  // Frees the journal up to the first retained record.
  void ReleaseJournalSpace();
  bool ExceedsMemoryLimit() const { return memory_bytes_ > max_memory_bytes_; }

  // Replaces one writer's share of the unjournaled changes.
  void ReplaceUnjournaledChanges(UnjournaledChanges old_share, UnjournaledChanges new_share);
  // True if all unjournaled changes and one more of `byte_count` bytes can be journaled without a
  // commit, even if the hive confirms none of their chunks.
  bool CanJournalChange(uint64_t byte_count) const;

 private:
  Journal& journal_;
  WriteThrottle throttle_;
  Notifier capacity_changed_;
  const uint64_t max_memory_bytes_;
  uint64_t memory_bytes_ = 0;
  UnjournaledChanges unjournaled_;
  absl::btree_multiset<uint64_t> positions_;
};

}  // namespace hivefs
