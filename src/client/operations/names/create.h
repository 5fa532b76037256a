#pragma once

#include <map>

#include "client/operations/names/name_change.h"

namespace hivefs {

// Creates inodes of all types, and keeps the inode numbers that the shards have granted for
// records.
class InodeCreator {
 public:
  explicit InodeCreator(NameChangeContext& context) : context_(context), host_(context.host) {}

  // Returns once the operation is durable. With `is_opening`, the host owns the new file, and only
  // a SyncMode makes the record durable.
  Task<Result<HostInodePointer>> CreateInode(CreateOperation operation, Caller caller,
                                             bool is_opening);

  // Makes the names of the hidden new files survive an eviction, which exports only records.
  Task<Status> SyncHiddenFiles();

 private:
  struct SerialRange {
    uint64_t next = 0;
    uint64_t end = 0;
  };

  struct CreatedDirectory {
    InodeId inode;
    int32_t thread_id = 0;
    TimePoint time;
  };

  // Returns nullptr if the operation must be a request.
  Task<Result<HostInodePointer>> TryCreateByRecord(NameChange& change, CreateOperation operation,
                                                   uint32_t umask, bool is_opening);
  Task<Result<HostInodePointer>> CreateByRequest(NameChange& change, CreateOperation operation,
                                                 bool is_opening);
  Task<> JournalOrderingRecord(std::shared_ptr<FileContent> content);
  Task<Result<InodeId>> AllocateInodeId(InodeId parent);

  NameChangeContext& context_;
  HostContext& host_;
  std::map<ShardId, SerialRange> serial_ranges_;
  CreatedDirectory last_directory_;  // Of those that a request has created.
  // The ordering records of hidden new files.
  size_t unjournaled_record_count_ = 0;
  Notifier records_journaled_;
  Sequence last_ordering_record_;
  TaskScope scope_;
};

}  // namespace hivefs
