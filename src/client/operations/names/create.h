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
  Task<Result<HostInodePointer>> CreateInode(CreateOperation operation, uint32_t umask,
                                             bool is_opening, InterruptFlag interrupt,
                                             NameConditions conditions);

 private:
  struct SerialRange {
    uint64_t next = 0;
    uint64_t end = 0;
  };

  // Returns nullptr if the operation must be a request.
  Task<Result<HostInodePointer>> TryCreateByRecord(NameChange& change, CreateOperation operation,
                                                   uint32_t umask, bool is_opening);
  Task<Result<HostInodePointer>> CreateByRequest(NameChange& change, CreateOperation operation,
                                                 bool is_opening);
  Task<Result<InodeId>> AllocateInodeId(InodeId parent);

  NameChangeContext& context_;
  HostContext& host_;
  std::map<ShardId, SerialRange> serial_ranges_;
};

}  // namespace hivefs
