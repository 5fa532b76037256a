#pragma once

#include <array>
#include <deque>
#include <memory>
#include <vector>

#include "async/task_scope.h"
#include "base/mutex.h"
#include "chunk_store/append_pacer.h"
#include "chunk_store/container_table.h"

namespace hivefs {

struct AppendedRecords {
  std::vector<ChunkLocation> locations;
  ContainerPin pin;
  uint64_t overhead_bytes = 0;  // The group's header and padding, for its first append.
};

// Appends records to the containers of one disk. The records of all callers that are waiting
// together become one group, which costs one synced write. Concurrent groups go to separate
// containers, because the kernel serializes writes that extend one file.
class ContainerWriter {
 public:
  ContainerWriter(ContainerTable& table, size_t disk_index);

  // Returns once the records are durable. They are at most kMaxRequestChunkCount. Callable from any
  // loop.
  Future<Result<AppendedRecords>> AppendRecords(std::vector<ContainerRecord> records);
  // No later group goes to `container`.
  void SealContainer(ContainerId container);
  uint64_t GetGroupCount() const { return group_count_; }

 private:
  static constexpr size_t kConcurrentGroupCount = 6;

  struct OpenContainer {
    ContainerId id;
    ContainerPin pin;
    std::shared_ptr<File> file;
    uint64_t target_size = 0;
    uint32_t size = 0;
  };

  // Writes one group at a time.
  struct AppendStream {
    std::shared_ptr<OpenContainer> container;
    std::optional<Promise<>> wakeup;  // Set while the stream is idle. Guarded by mutex_.
  };

  struct PendingAppend {
    std::vector<ContainerRecord> records;
    uint64_t byte_count = 0;
    Promise<Result<AppendedRecords>> promise;
  };

  Task<> RunStream(AppendStream& stream);
  Task<std::vector<PendingAppend>> WaitForAppends(AppendStream& stream);
  Task<Result<AppendedRecords>> WriteGroupUnlessFailing(AppendStream& stream,
                                                        std::vector<ContainerRecord> records);
  Task<Result<AppendedRecords>> WriteGroup(AppendStream& stream,
                                           std::vector<ContainerRecord> records);
  Task<Result<std::shared_ptr<OpenContainer>>> CreateContainer();

  ContainerTable& table_;
  const size_t disk_index_;
  std::array<AppendStream, kConcurrentGroupCount> streams_;
  uint64_t group_count_ = 0;
  Status last_error_;
  TimePoint retry_time_;

  Mutex mutex_;
  // The callers bound it: upload credits, Raft's attachment budget and background batch sizes.
  std::deque<PendingAppend> queue_ ABSL_GUARDED_BY(mutex_);
  uint64_t queued_bytes_ ABSL_GUARDED_BY(mutex_) = 0;
  AppendPacer pacer_ ABSL_GUARDED_BY(mutex_);
  bool is_gathering_ ABSL_GUARDED_BY(mutex_) = false;  // The first stream waits for `pacer_`.

  TaskScope scope_;
};

// How often a disk can be added to a running node.
inline constexpr size_t kMaxAddedDiskCount = 256;

// One writer for each disk. Separate sets keep new chunks apart from those that survived a
// compaction.
class ContainerWriterSet {
 public:
  explicit ContainerWriterSet(ContainerTable& table);

  // Call it before ContainerTable::AddDisk, which publishes the disk to the other loops.
  void AddWriter();
  // Tries each working disk. Callable from any loop.
  Task<Result<AppendedRecords>> AppendRecords(std::vector<ContainerRecord> records);
  // Tries each working disk but the first.
  Task<Result<AppendedRecords>> AppendToLaterDisks(std::vector<ContainerRecord> records);
  uint64_t GetFailedLaterAppendCount() const { return failed_later_append_count_; }
  void SealContainer(ContainerId container);
  uint64_t GetGroupCount() const;

 private:
  Task<> TestAppends(ContainerRecord record);

  ContainerTable& table_;
  // By disk. It has its final size from the start, because any loop reads it.
  std::vector<std::unique_ptr<ContainerWriter>> writers_;
  std::atomic<bool> is_testing_appends_ = false;
  std::atomic<uint64_t> failed_later_append_count_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
