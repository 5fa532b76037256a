#pragma once

#include <map>
#include <memory>

#include "client/operations/attribute_writer.h"

namespace hivefs {

using OpenFilePointer = std::shared_ptr<OpenFile>;

// Opens and closes regular files, and decides how each handle may use the kernel's page cache.
class HandleTable {
 public:
  HandleTable(HostContext& host, MetadataReader& reader, OwnershipManager& ownership,
              AttributeWriter& attributes)
      : host_(host), reader_(reader), ownership_(ownership), attributes_(attributes) {}

  Task<Result<OpenReply>> Open(Caller caller, InodeId inode, int flags, Duration write_wait,
                               TruncationQuery will_truncate = {});
  // For a file that this host has just created.
  OpenReply OpenNewFile(const HostInodePointer& inode, int flags);
  void Close(FileHandleId handle);
  // True if `inode` is open for writing here, is empty, and is kept by a live owner on another
  // host. The truncation that completes an open with O_TRUNC then has nothing to change.
  Task<Result<bool>> IsEmptyUnderOtherOwner(HostInodePointer inode);

  // Fails with EBADF for a closed handle.
  Result<OpenFilePointer> GetFile(FileHandleId handle);
  std::vector<FileHandleId> ListHandles() const;

 private:
  FileHandleId AddHandle(const HostInodePointer& inode, int flags);
  Task<Status> PrepareFile(Caller caller, OpenFilePointer file, int flags, Duration write_wait,
                           TruncationQuery will_truncate);
  Task<Status> AcquireAtOpen(Caller caller, OpenFilePointer file, int flags, Duration write_wait,
                             TruncationQuery will_truncate);
  OpenReply ChooseCaching(FileHandleId handle, OpenFile& file, int flags);

  HostContext& host_;
  MetadataReader& reader_;
  OwnershipManager& ownership_;
  AttributeWriter& attributes_;
  std::map<FileHandleId, OpenFilePointer> files_;
  FileHandleId last_handle_;
};

}  // namespace hivefs
