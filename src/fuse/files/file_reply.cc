#include "fuse/files/file_reply.h"

namespace hivefs {
namespace {

fuse_file_info BuildFileInfo(const OpenReply& reply) {
  fuse_file_info info{};
  info.fh = reply.handle.value;
  info.keep_cache = 1;
  info.direct_io = reply.direct_io ? 1 : 0;
  return info;
}

}  // namespace

Task<Status> FileReply::SendOpenedFile(OpenReply reply, int flags) {
  const Status status = co_await files_.handles().AddOpenedHandle(request_.node(), reply, flags,
                                                                  request_.thread_id());
  const fuse_file_info info = BuildFileInfo(reply);
  if (!status.ok() || !request_.SendReply(fuse_reply_open, &info)) {
    co_await files_.handles().CloseHandle(request_.node(), reply.handle);
  }
  co_return status;
}

Task<Status> FileReply::SendCreatedFile(std::string name, CreateReply reply, int flags) {
  const InodeId inode = reply.entry.target.inode;
  if (const Status status = files_.handles().PrepareCreatedNode(inode); !status.ok()) {
    request_.context().names.create_retries.RecordExistingFile(request_.thread_id(),
                                                               {request_.inode(), name, inode});
    co_await request_.filesystem().Release(reply.file.handle);
    co_return status;
  }
  const fuse_entry_param entry = request_.GrantEntry(reply.entry);
  const KernelNodeId node{entry.ino};
  const Status status =
      co_await files_.handles().AddHandle(node, reply.file, flags, request_.thread_id());
  const fuse_file_info info = BuildFileInfo(reply.file);
  if (!status.ok() || !request_.SendReply(fuse_reply_create, &entry, &info)) {
    co_await files_.handles().CloseHandle(node, reply.file.handle);
  }
  co_return status;
}

Task<Status> FileReply::SendAttributes(AttributeReply reply, FileHandleId handle,
                                       bool has_verified_permissions) {
  FileSizes& sizes = files_.sizes();
  const FileCall call = request_.GetCall(handle);
  bool has_waited = co_await files_.reads().PaceReader(call);
  has_waited |= HIVEFS_CO_TRY(co_await sizes.UpdateSize(call));
  while (co_await files_.reader_guard().DelayReadCall(call)) {
    has_waited = true;
    HIVEFS_CO_TRY(co_await sizes.UpdateSize(call));
  }
  if (has_waited) reply.valid_until = {};
  // A write or a change of the size has made the kernel discard each reply with the permissions.
  if (!has_verified_permissions) {
    co_return request_.context().names.moves.RestartCall(call.thread_id,
                                                         "the new permissions cannot be verified");
  }
  // A stat must not report the bytes of a write before reads can reach them.
  if (!handle) {
    if (const auto size = HIVEFS_CO_TRY(co_await sizes.ProbeReadableSize(call.node))) {
      reply.attributes.size = std::min(reply.attributes.size, *size);
      reply.valid_until = {};
    }
  }
  files_.reads().RecordReader(call);
  reply.is_discarded =
      !sizes.PrepareAttributeReply(call.node, reply.attributes, /*is_entry=*/false);
  co_return request_.ReplyAttributes(reply);
}

Task<Status> FileReply::SendChangedAttributes(AttributeReply reply, bool is_truncation) {
  co_await AssignAttributes(request_.GetCall(), reply, is_truncation);
  co_return request_.ReplyAttributes(reply);
}

Task<Status> FileReply::SendLinkedEntry(KernelNodeId target, EntryReply entry) {
  co_await AssignAttributes({target, {}, request_.thread_id()}, entry.target,
                            /*is_truncation=*/false);
  co_return request_.ReplyEntry(entry);
}

// The handler has waited, so `reply` could otherwise restore an earlier mode or owner.
Task<> FileReply::AssignAttributes(FileCall call, AttributeReply& reply, bool is_truncation) {
  co_await files_.sizes().AssignSize(call, reply, is_truncation);
  const Result<Attributes> known = co_await request_.filesystem().GetKnownAttributes(reply.inode);
  if (!known.ok()) co_return;  // The inode is gone.
  reply.attributes.mode = known->mode;
  reply.attributes.uid = known->uid;
  reply.attributes.gid = known->gid;
}

}  // namespace hivefs
