#pragma once

#include <absl/container/btree_set.h>

#include "async/notifier.h"
#include "client/journal/journal.h"
#include "client/push/pending_record.h"
#include "client/push/write_throttle.h"

namespace hivefs {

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

 private:
  Journal& journal_;
  WriteThrottle throttle_;
  Notifier capacity_changed_;
  const uint64_t max_memory_bytes_;
  uint64_t memory_bytes_ = 0;
  absl::btree_multiset<uint64_t> positions_;
};

}  // namespace hivefs
