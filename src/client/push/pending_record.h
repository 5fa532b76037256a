#pragma once

#include <absl/functional/any_invocable.h>

#include <map>
#include <set>

#include "client/push/pending_chunk.h"
#include "client/push/record_payload.h"
#include "client/push/tentative_exposure.h"
#include "protocol/shard_map.h"

namespace hivefs {

// A record that is not known to be committed.
struct PendingRecord {
  RecordPayload payload;
  PendingChunkList chunks;  // Those of a WriteOperation.
  uint64_t byte_count = 0;  // Its share of the WriteThrottle's backlog.
  absl::AnyInvocable<void(const Operation&)> on_committed;
  uint64_t position = 0;  // The lowest journal position of the record and its chunks.
  size_t payload_size = 0;
  size_t initial_chunk_count = 0;  // `chunks` is cleared if the record no longer needs them.
  TimePoint append_time;
  std::shared_ptr<TentativeExposure> exposure;

  Sequence GetSequence() const { return payload.record.sequence; }
  bool IsSkipRecord() const {
    return std::holds_alternative<std::monostate>(payload.record.operation);
  }
  bool HasUnresolvedExposure() const { return exposure && !exposure->is_superseded.has_value(); }
  // True if one of `inodes` is its subject, its target or a directory whose entries it changes.
  bool ChangesAnyInode(const std::set<InodeId>& inodes) const;
  // Stops the push of its chunks, and lets their Prepares end.
  void DiscardChunks();
  // Returns a copy that holds no resources, and whose chunks have not been pushed.
  PendingRecord CopyUnpushed() const;
  // The chunks of a bulk write are pushed before its record is appended.
  TimePoint GetStartTime() const {
    return chunks.empty() ? append_time : std::min(append_time, chunks.back()->push_time);
  }
};

// Returns CopyUnpushed of each record whose sequence is above `watermark`.
std::vector<PendingRecord> CopyRecordsAfter(const std::vector<PendingRecord>& records,
                                            Sequence watermark);

using RecordsByShard = std::map<ShardId, std::vector<PendingRecord>>;

// Decodes the records of `recovery`, and locates their chunks. A damaged record becomes a skip
// record, with its inodes as the targets and with no predecessor.
Result<RecordsByShard> DecodeRecoveredRecords(const JournalRecovery& recovery, const ShardMap& map);

}  // namespace hivefs
