#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "async/notifier.h"
#include "async/semaphore.h"
#include "async/task_scope.h"
#include "chunk_store/container_table.h"
#include "io/environment.h"

namespace hivefs {

struct AppendedRecords {
  std::vector<ChunkLocation> locations;
  ContainerPin pin;
};

// Appends records to one open container on one disk. The records of all callers that are waiting
// together become one group: one write and one sync. A write overlaps the previous group's sync.
class ContainerWriter {
 public:
  // `spare_buffers` is a free list that the writers of one loop share.
  ContainerWriter(Environment& environment, ContainerTable& table, size_t disk_index,
                  std::vector<MutableBuffer>& spare_buffers);

  // Returns once the records are durable. They are at most kMaxRequestChunkCount. Callable from any
  // loop.
  Future<Result<AppendedRecords>> AppendRecords(std::vector<ContainerRecord> records);
  // If `container` is the open one, seals it and waits for its groups.
  Task<> SealContainer(ContainerId container);
  uint64_t GetGroupCount() const { return group_count_; }

 private:
  struct OpenContainer {
    ContainerId id;
    ContainerPin pin;
    std::shared_ptr<File> file;
    uint64_t target_size = 0;
    uint32_t size = 0;
    uint32_t synced_size = 0;
    Status status;  // After an error, no later group of this container succeeds.
  };

  struct PendingAppend {
    std::vector<ContainerRecord> records;
    Promise<Result<AppendedRecords>> promise;
  };

  Task<> WriteGroups();
  std::vector<PendingAppend> TakeGroupAppends();
  Task<Status> CreateContainer();
  Task<Status> WriteBuffers(File& file, uint64_t offset, BufferList buffers);
  Task<> CommitGroup(std::shared_ptr<OpenContainer> container, std::vector<PendingAppend> appends,
                     Semaphore::Permit slot);

  Environment& environment_;
  ContainerTable& table_;
  const size_t disk_index_;
  std::vector<MutableBuffer>& spare_buffers_;
  std::shared_ptr<OpenContainer> container_;
  Semaphore group_slots_;
  Semaphore sync_order_{1};
  uint64_t group_count_ = 0;

  std::mutex mutex_;  // Guards the next two members.
  // The callers bound it: upload credits, Raft's attachment budget and background batch sizes.
  std::deque<PendingAppend> queue_;
  std::optional<Promise<>> idle_writer_;

  TaskScope scope_;
};

// One writer for each disk. Separate sets keep new chunks apart from those that survived a
// compaction.
class ContainerWriterSet {
 public:
  ContainerWriterSet(Environment& environment, ContainerTable& table);

  // Tries each working disk. Callable from any loop.
  Task<Result<AppendedRecords>> AppendRecords(std::vector<ContainerRecord> records);
  Task<> SealContainer(ContainerId container);
  uint64_t GetGroupCount() const;

 private:
  ContainerTable& table_;
  std::vector<MutableBuffer> spare_buffers_;
  std::deque<ContainerWriter> writers_;
};

}  // namespace hivefs
