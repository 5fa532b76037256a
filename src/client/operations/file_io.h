#pragma once

#include "client/operations/handle_table.h"

namespace hivefs {

// Changes the content of open files, under the ownership.
class FileIo {
 public:
  FileIo(HostContext& host, OwnershipManager& ownership) : host_(host), ownership_(ownership) {}

  Task<Status> Write(OpenFilePointer file, uint64_t offset, Buffer data, WriteFlags flags);
  Task<Status> Allocate(OpenFilePointer file, int mode, uint64_t offset, uint64_t length,
                        InterruptFlag interrupt, ChangePreparation prepare);
  Task<Result<uint64_t>> Clone(std::shared_ptr<FileContent> source, OpenFilePointer destination,
                               CloneRange range, InterruptFlag interrupt,
                               ChangePreparation prepare);
  // Makes the file's changes and its names durable.
  Task<Status> Sync(HostInodePointer inode);

 private:
  // Until the caller next suspends, the file accepts a change of `byte_count` bytes. Without
  // `byte_count`, the capacity of the journal and the pool is not checked.
  Task<Status> PrepareChange(OpenFilePointer file, std::optional<uint64_t> byte_count,
                             InterruptFlag interrupt, ChangePreparation prepare,
                             Duration queue_time = {}, bool is_writeback = false);

  HostContext& host_;
  OwnershipManager& ownership_;
};

}  // namespace hivefs
