#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/mutex.h"
#include "raft/raft_host.h"
#include "raft/store_keys.h"

namespace hivefs {

// Appends the records of all groups of a node to recycled segment files. Records that arrive during
// a sync share the next one. Only recovery reads the files. Append is thread-safe; the other
// methods run on the main loop.
class RaftSharedLog {
 public:
  static constexpr std::string_view kSegmentPrefix = "segment-";
  // Holds an empty frame with the sequence of the last synced frame that has a sole copy.
  static constexpr std::string_view kSyncMarkerName = "sync-marker";

  // Starts an empty log at sequence 0, and reuses the files of an earlier one.
  static Task<Result<std::unique_ptr<RaftSharedLog>>> Create(Environment& environment,
                                                             RaftHostOptions options,
                                                             uint64_t salt);
  RaftSharedLog(Environment& environment, RaftHostOptions options, uint64_t salt)
      : environment_(environment), options_(std::move(options)), salt_(salt) {}

  // Completes, in call order, when `record` is durable. An I/O error ends the process. If the log
  // is idle, the calling loop does the writing, in `loop_scope`, which saves two thread switches.
  // No peer could restore a record with `is_sole_copy`, so it also waits for the sync marker, which
  // tells damage to the last frames from a torn write.
  Future<> Append(BufferList record, bool is_sole_copy, TaskScope& loop_scope);

  Task<> WaitUntilCheckpointDue();
  // The result covers every record that is appended after this call.
  RaftLogAnchor GetEndAnchor() const;
  // Recycles the segments whose frames all precede `first_sequence`.
  void ReleaseSegments(uint64_t first_sequence);
  Task<Status> RemoveSpareSegments();
  void AddStatistics(RaftHostStatistics& statistics) const;

 private:
  struct Segment {
    std::string path;
    std::shared_ptr<File> file;
    bool is_permanent = false;  // A start needs no disk space for these.
    uint64_t used_bytes = 0;
    uint64_t last_sequence = 0;
  };

  struct QueuedRecord {
    BufferList bytes;
    bool is_sole_copy = false;
    Promise<> durable;
  };

  struct Batch {
    uint64_t sequence = 0;
    std::vector<BufferList> records;
    std::vector<Promise<>> promises;
    bool has_sole_copy = false;
  };

  bool IsCheckpointDue() const;
  Task<> PrepareSpareSegments();
  Task<Status> AddSpareSegment();
  Task<> WriteQueuedRecords();
  // An empty result ends the caller's role as the writer.
  Batch TakeBatch();
  Task<Status> WriteFrame(uint64_t sequence, Buffer frame);
  // Returns nullptr if no segment has room.
  Segment* SelectSegment(size_t frame_size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Environment& environment_;
  const RaftHostOptions options_;
  const uint64_t salt_;
  std::shared_ptr<File> sync_marker_;
  uint64_t next_file_number_ = 0;
  Notifier segments_changed_;

  mutable Mutex mutex_;
  std::deque<QueuedRecord> queue_ ABSL_GUARDED_BY(mutex_);
  bool has_writer_ ABSL_GUARDED_BY(mutex_) = false;
  uint64_t next_sequence_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t written_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  std::deque<Segment> live_segments_ ABSL_GUARDED_BY(mutex_);
  std::vector<Segment> spare_segments_ ABSL_GUARDED_BY(mutex_);
  // Set while the writer waits for a segment.
  std::optional<Promise<>> spare_available_ ABSL_GUARDED_BY(mutex_);
  std::optional<Promise<>> spare_consumed_ ABSL_GUARDED_BY(mutex_);

  TaskScope scope_;
};

}  // namespace hivefs
