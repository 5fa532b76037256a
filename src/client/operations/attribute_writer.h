#pragma once

#include "client/inodes/metadata_reader.h"
#include "client/inodes/ownership_manager.h"

namespace hivefs {

// Changes attributes: by a journal record if the host owns the inode, or else by a request.
class AttributeWriter {
 public:
  AttributeWriter(HostContext& host, RequestExecutor& executor)
      : host_(host), executor_(executor) {}

  // Waits up to the write wait for another owner. The change is durable on return, unless the file
  // is open for writing. The state of `inode` is current. This sets the time of `operation`.
  Task<Status> Apply(HostInodePointer inode, SetAttributesOperation operation,
                     InterruptFlag interrupt);

 private:
  SetAttributesOperation AssignTime(SetAttributesOperation operation, const HostInode& inode) const;
  // These return false if the ownership does not permit the method, or if it must be repeated.
  Task<Result<bool>> TryChangeContent(HostInodePointer inode, SetAttributesOperation operation,
                                      InterruptFlag interrupt);
  Task<Result<bool>> TryAppendRecord(HostInodePointer inode, SetAttributesOperation operation,
                                     InterruptFlag interrupt);
  Task<Result<bool>> TrySendRequest(HostInodePointer inode, SetAttributesOperation operation,
                                    InterruptFlag interrupt);

  HostContext& host_;
  RequestExecutor& executor_;
};

}  // namespace hivefs
