#include "simulation/kernel/notifications.h"

#include <spdlog/spdlog.h>

#include "fuse/transport/fuse_notification.h"
#include "simulation/kernel/page_cache.h"
#include "simulation/kernel/path_walk.h"

namespace hivefs::kernel_model {
namespace {

template <typename Arguments>
Arguments DecodeArguments(std::string_view message) {
  return DecodeStruct<Arguments>(message, sizeof(fuse_out_header));
}

// The arguments of every notification start with a node id.
std::shared_ptr<Inode> FindTarget(Kernel& kernel, std::string_view message) {
  const auto node_id = DecodeArguments<uint64_t>(message);
  const auto found = kernel.inodes.find(node_id);
  spdlog::debug("{}: notification {}, node {:x}", kernel.host_name,
                DecodeStruct<fuse_out_header>(message).error, node_id);
  return found != kernel.inodes.end() ? found->second->shared_from_this() : nullptr;
}

void InvalidateAttributes(Inode& inode) {
  inode.attribute_version = ++inode.kernel.attribute_version;
  inode.invalid_attributes = kAllAttributes;
  inode.has_cached_acl = false;
}

Task<int> InvalidateInode(Inode& inode, fuse_notify_inval_inode_out range) {
  InvalidateAttributes(inode);
  if (range.off < 0) co_return 0;
  co_await InvalidatePages(inode, range.off / kPageSize,
                           range.len <= 0 ? UINT64_MAX : (range.off + (range.len - 1)) / kPageSize);
  spdlog::debug("{}: dropped the pages of node {:x} at offset {}, length {}",
                inode.kernel.host_name, inode.node_id, range.off, range.len);
  co_return 0;
}

Task<int> InvalidateEntry(Inode& directory, std::string name, uint32_t flags) {
  Kernel& kernel = directory.kernel;
  const Semaphore::Permit lock = co_await directory.lock.Acquire(kExclusiveLock);
  spdlog::debug("{}: invalidated {} in node {:x}", kernel.host_name, name, directory.node_id);
  const std::shared_ptr<Dentry> parent = directory.directory_alias.lock();
  const std::shared_ptr<Dentry> dentry = parent ? FindDentry(kernel, {parent, name}) : nullptr;
  if (!dentry) co_return ENOENT;
  directory.invalid_attributes = kAllAttributes;
  if ((flags & FUSE_EXPIRE_ONLY) == 0) InvalidateDentry(kernel, dentry);
  dentry->expiry = {};
  co_return 0;
}

// The size rises before the copy of the unreadable bytes fails.
Task<int> StoreUnreadableBytes(Inode& inode, fuse_notify_store_out range) {
  const uint64_t end = range.offset + range.size;
  if (end > inode.attributes.size) RecordWrite(inode, end);
  UnlockPage(inode, *co_await LockOrCreatePage(inode, range.offset / kPageSize));
  co_return EFAULT;
}

}  // namespace

Task<int> HandleNotification(Kernel& kernel, std::string message) {
  const int code = DecodeStruct<fuse_out_header>(message).error;
  if (code == kNotifyPrune) co_return EINVAL;  // As before Linux 6.18.
  const std::shared_ptr<Inode> inode = FindTarget(kernel, message);
  if (!inode) co_return ENOENT;
  if (code == FUSE_NOTIFY_INVAL_INODE) {
    co_return co_await InvalidateInode(*inode,
                                       DecodeArguments<fuse_notify_inval_inode_out>(message));
  }
  if (code == FUSE_NOTIFY_INVAL_ENTRY) {
    const auto entry = DecodeArguments<fuse_notify_inval_entry_out>(message);
    co_return co_await InvalidateEntry(
        *inode, message.substr(sizeof(fuse_out_header) + sizeof(entry), entry.namelen),
        entry.flags);
  }
  HIVEFS_CHECK(code == FUSE_NOTIFY_STORE &&
                   message.size() == sizeof(fuse_out_header) + sizeof(fuse_notify_store_out),
               "notification {} of {} bytes is not modelled", code, message.size());
  co_return co_await StoreUnreadableBytes(*inode, DecodeArguments<fuse_notify_store_out>(message));
}

int HandleNonBlockingNotification(Kernel& kernel, std::string_view message) {
  const int code = DecodeStruct<fuse_out_header>(message).error;
  HIVEFS_CHECK(code == FUSE_NOTIFY_INVAL_INODE &&
                   DecodeArguments<fuse_notify_inval_inode_out>(message).off < 0,
               "notification {} can block the main loop", code);
  const std::shared_ptr<Inode> inode = FindTarget(kernel, message);
  if (!inode) return ENOENT;
  InvalidateAttributes(*inode);
  return 0;
}

}  // namespace hivefs::kernel_model
