#include "fuse/own_calls/own_requests.h"

#include <absl/strings/numbers.h>

#include "protocol/shard_map.h"

namespace hivefs {
namespace {

// A directory of its own keeps the events of these calls from inotify watchers of the root.
AttributeReply GetDirectoryAttributes(FuseRequest& request) {
  const Caller caller = request.GetCaller();
  Attributes attributes{.mode = S_IFDIR | S_IXUSR, .uid = caller.uid, .gid = caller.gid};
  attributes.link_count = 2;
  return {InodeId{KernelInodeTable::kReservedNode.value}, attributes};
}

}  // namespace

bool IsOwnRequest(const FuseRequest& request) {
  return request.context().device.GetNodeAccess().IsOwnThread(request.thread_id());
}

bool IsOwnLookup(const FuseRequest& request, const std::string& name) {
  const bool names_directory =
      request.inode() == kRootInode && name == NodeAccess::GetDirectoryName();
  // No other caller passes the permission check of the directory. But overlayfs can get one of its
  // entries for a file handle, and revalidates that entry in each of its callers.
  return request.node() == KernelInodeTable::kReservedNode ||
         (names_directory && IsOwnRequest(request));
}

// No entry may be cached, so each call causes a lookup, and other processes cannot use the names.
Task<Status> HandleOwnLookup(FuseRequest& request, std::string name) {
  if (request.node() != KernelInodeTable::kReservedNode) {
    co_return request.ReplyEntry(EntryReply{GetDirectoryAttributes(request)});
  }
  const std::string entry_name = name;
  const bool lowers_size = std::erase(name, NodeAccess::kLoweringMark) > 0 && IsOwnRequest(request);
  KernelNodeId node;
  if (!absl::SimpleAtoi(name, &node.value)) co_return Status::FromErrno(ENOENT);
  const KernelInodeTable& nodes = request.filesystem().GetKernelInodeTable();
  const InodeId inode = nodes.GetInode(node);
  Attributes attributes = HIVEFS_CO_TRY(co_await request.filesystem().GetKnownAttributes(inode));
  if (nodes.IsRetired(node)) co_return Status::FromErrno(ENOENT);
  request.context().names.reserved_directory.RecordEntry(node, entry_name);
  if (lowers_size) {
    if (const auto size = request.context().files.sizes().GetLoweredSize(node)) {
      attributes.size = *size;
      request.name_reply().PrepareOwnEntry(node, attributes);
      const fuse_entry_param entry{
          .ino = request.filesystem().GetKernelInodeTable().AddLookup(inode).value,
          .attr = ConvertToStat({inode, attributes})};
      request.SendReply(fuse_reply_entry, &entry);
      co_return Status();
    }
  }
  co_return request.ReplyEntry(EntryReply{{inode, attributes}});
}

Task<Status> HandleOwnGetAttributes(FuseRequest& request) {
  if (request.node() == KernelInodeTable::kReservedNode) {
    co_return request.ReplyAttributes(GetDirectoryAttributes(request));
  }
  FileCoherence& files = request.context().files;
  const KernelNodeId node = request.node();
  if (request.context().names.links.IsRaisingLinkCount(node))
    co_await files.sizes().DetermineSize(node);
  Attributes attributes =
      HIVEFS_CO_TRY(co_await request.filesystem().GetKnownAttributes(request.inode()));
  const std::optional<uint64_t> kernel_size = files.sizes().GetKnownSize(node);
  // An update of the size may need the inode lock, which the caller of the removal holds.
  if (kernel_size && request.context().names.links.IsRaisingLinkCount(node) &&
      !files.inodes().HasWriter(node)) {
    attributes.size = *kernel_size;
  } else {
    files.sizes().PrepareAttributeReply(node, attributes, /*is_entry=*/false);
  }
  co_return request.ReplyAttributes(AttributeReply{request.inode(), attributes});
}

// Without `noflush`, this process would wait for itself if it were killed with the file open.
Status HandleOwnOpen(FuseRequest& request, int flags) {
  fuse_file_info info{};
  info.fh = kBorrowedHandleBit;
  if ((flags & NodeAccess::kBarrierFlag) != 0) {
    info.fh = request.context().files.mappings().AddBarrierHandle(request.node());
  } else if ((flags & NodeAccess::kProbeFlag) == 0) {
    info.fh |= request.context().page_prefetcher.FindHandle(request.node()).value;
  }
  info.keep_cache = 1;
  info.noflush = 1;
  request.SendReply(fuse_reply_open, &info);
  return {};
}

// The file already has the bytes.
Status HandleOwnWrite(FuseRequest& request, size_t size) {
  HIVEFS_TRY(request.context().files.sizes().AcceptPageFill(request.node()));
  request.SendReply(fuse_reply_write, size);
  return {};
}

Task<Status> HandleOwnLock(FuseRequest& request) {
  co_await request.context().files.lock_holders().HoldInodeLock(request.node());
  co_return Status::FromErrno(ENODATA);
}

}  // namespace hivefs
