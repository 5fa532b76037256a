#pragma once

#include "fuse/transport/fuse_request.h"

namespace hivefs {

// Sends the replies that give the kernel a size or a handle. The last step of each records what the
// kernel will apply, so the reply follows that step without a suspension.
class FileReply {
 public:
  explicit FileReply(FuseRequest& request) : request_(request) {}

  // These close the handle unless the kernel has accepted it.
  Task<Status> SendOpenedFile(OpenReply reply, int flags);
  Task<Status> SendCreatedFile(std::string name, CreateReply reply, int flags);
  // Answers GETATTR once the kernel has the file's size. `handle` is that of a read or a seek.
  Task<Status> SendAttributes(AttributeReply reply, FileHandleId handle,
                              bool has_verified_permissions);
  // These answer SETATTR and LINK, whose attributes the kernel cannot discard.
  Task<Status> SendChangedAttributes(AttributeReply reply, bool is_truncation);
  Task<Status> SendLinkedEntry(KernelNodeId target, EntryReply entry);

 private:
  Task<> AssignAttributes(FileCall call, AttributeReply& reply, bool is_truncation);

  FuseRequest& request_;
  FileCoherence& files_ = request_.context().files;
};

}  // namespace hivefs
