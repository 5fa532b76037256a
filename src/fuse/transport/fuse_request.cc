#include "fuse/transport/fuse_request.h"

#include <linux/fuse.h>

namespace hivefs {

FuseRequest::FuseRequest(FuseContext& context, fuse_req_t request, KernelNodeId node,
                         FuseRequestExtras extras)
    : KernelRequest(context, request, node, std::move(extras)), context_(context) {
  inode_ = context.filesystem.GetKernelInodeTable().GetInode(node);
}

bool FuseRequest::DefersCancellation() {
  auto& inodes = context_.files.inodes();
  // The caller may hold the inode lock that permits the higher size.
  if (extras().opcode != FUSE_READ && inodes.TestOpenInode(node(), &KernelFileInode::IsRaisingSize))
    return true;
  return extras().is_dropping_pages &&
         !inodes.TestOpenInode(node(), &WithdrawnWrites::MayCancelDrop);
}

fuse_entry_param FuseRequest::GrantEntry(EntryReply entry) {
  AttributeReply& target = entry.target;
  KernelNodeId node;
  if (target.inode && !IsAnswered()) {
    node = name_reply_.AddLookup(entry);
    target.is_discarded =
        !context_.files.sizes().PrepareAttributeReply(node, target.attributes, /*is_entry=*/true);
  }
  return GrantTimeouts(node, entry);
}

fuse_entry_param FuseRequest::GrantTimeouts(KernelNodeId node, const EntryReply& entry) {
  fuse_entry_param parameters{.ino = node.value, .attr = ConvertToStat(entry.target)};
  if (IsAnswered()) return parameters;
  const NameReply::Grant grant = name_reply_.GrantEntry(node, entry);
  parameters.attr.st_nlink = grant.link_count;
  parameters.attr.st_blksize = GetBlockSize(parameters.attr.st_mode, grant.marker);
  // A store to a mapping can fill a hole at any time, and tar takes 0 blocks for a file of zeros.
  if (parameters.attr.st_size > 0 && parameters.attr.st_blocks == 0 &&
      context_.files.inodes().MayHaveDirtyPages(node)) {
    parameters.attr.st_blocks = 1;
  }
  if (!context_.files.inodes().TracksReaders(node)) {
    parameters.attr_timeout = std::chrono::duration<double>(grant.attribute_timeout).count();
  }
  parameters.entry_timeout = std::chrono::duration<double>(grant.name_timeout).count();
  return parameters;
}

Status FuseRequest::ReplyEntry(const Result<EntryReply>& entry) {
  if (!entry.ok()) return entry.status();
  const fuse_entry_param parameters = GrantEntry(*entry);
  SendReply(fuse_reply_entry, &parameters);
  return {};
}

Status FuseRequest::ReplyAttributes(const Result<AttributeReply>& attributes) {
  if (!attributes.ok()) return attributes.status();
  const fuse_entry_param parameters = GrantTimeouts(node(), {.target = *attributes});
  SendReply(fuse_reply_attr, &parameters.attr, parameters.attr_timeout);
  return {};
}

}  // namespace hivefs
