#pragma once

#include "client/filesystem.h"
#include "fuse/files/file_coherence.h"
#include "fuse/files/page_prefetcher.h"
#include "fuse/names/name_reply.h"
#include "fuse/transport/kernel_request.h"

namespace hivefs {

// What all requests of a mount of the live filesystem share.
struct FuseContext : SessionContext {
  Filesystem& filesystem;
  NameCoherence& names;
  PagePrefetcher& page_prefetcher;
  FileCoherence& files;
};

// A request on a node of the live filesystem.
class FuseRequest final : public KernelRequest {
 public:
  FuseRequest(FuseContext& context, fuse_req_t request, KernelNodeId node,
              FuseRequestExtras extras);

  FuseContext& context() const { return context_; }
  Filesystem& filesystem() const { return context_.filesystem; }
  // Unset for root, and unless the request changes names.
  std::optional<PermissionCheck>& permission_check() { return caller_.permission_check; }
  NameReply& name_reply() { return name_reply_; }
  FileCall GetCall(FileHandleId handle = {}) {
    return {node(), handle, thread_id(), &on_error_reply_};
  }
  bool DefersCancellation() override;

  // Converts an entry of this request's reply, which the caller sends at once.
  fuse_entry_param GrantEntry(EntryReply entry);
  Status ReplyEntry(const Result<EntryReply>& entry);
  Status ReplyAttributes(const Result<AttributeReply>& attributes);

 private:
  fuse_entry_param GrantTimeouts(KernelNodeId node, const EntryReply& entry);

  FuseContext& context_;
  NameReply name_reply_{context_.names, {extras().opcode, thread_id(), node()}};
};

}  // namespace hivefs
