#include "simulation/kernel/attributes.h"

#include <sys/stat.h>

#include <cerrno>

#include "simulation/kernel/page_cache.h"

namespace hivefs::kernel_model {
namespace {

constexpr Duration kClockTick = 4ms;

// Returns the previous attributes.
fuse_attr StoreAttributes(Inode& inode, const fuse_attr_out& reply) {
  HIVEFS_CHECK(((inode.attributes.mode ^ reply.attr.mode) & S_IFMT) == 0,
               "node {:x} has changed its file type", inode.node_id);
  inode.attribute_version = ++inode.kernel.attribute_version;
  inode.attribute_expiry = ComputeExpiry(reply.attr_valid, reply.attr_valid_nsec);
  inode.invalid_attributes = 0;
  inode.has_no_capabilities = false;
  return std::exchange(inode.attributes, reply.attr);
}

// The size changes first, and the pages only afterwards.
Task<> ApplyAttributes(Inode& inode, fuse_attr_out reply, RequestStart start) {
  const Kernel& kernel = inode.kernel;
  if (inode.attribute_version > start.attribute_version || inode.is_size_unstable) co_return;
  const fuse_attr old = StoreAttributes(inode, reply);
  if (old.size != reply.attr.size) {
    co_await TruncatePages(inode, reply.attr.size);
    if (!kernel.HasCapability(FUSE_EXPLICIT_INVAL_DATA)) co_await InvalidatePages(inode);
  } else if (kernel.HasCapability(FUSE_AUTO_INVAL_DATA) &&
             (old.mtime != reply.attr.mtime || old.mtimensec != reply.attr.mtimensec)) {
    co_await InvalidatePages(inode);
  }
}

bool NeedsRefresh(const Inode& inode, uint32_t mask) {
  return (inode.invalid_attributes & mask) != 0 || inode.attribute_expiry < GetTime();
}

Task<Status> CheckCachedPermission(const Process& process, Inode& inode, uint32_t access) {
  const auto& [uid, gid] = process.credentials;
  uint32_t mode = inode.attributes.mode;
  if (uid == inode.attributes.uid) {
    mode >>= 6;
  } else {
    if ((mode & S_IRWXG) != 0 && !inode.has_cached_acl) {
      HIVEFS_CO_TRY(co_await RequestAbsentXattr(process, inode, "system.posix_acl_access"));
      inode.has_cached_acl = true;
    }
    if (gid == inode.attributes.gid) mode >>= 3;
  }
  co_return uid == 0 || (access & ~mode) == 0 ? Status() : Status::FromErrno(EACCES);
}

}  // namespace

TimePoint ComputeExpiry(uint64_t seconds, uint32_t nanoseconds) {
  constexpr uint64_t kMaxSeconds = 1'000'000;
  const Duration timeout = std::min(seconds, kMaxSeconds) * 1s + nanoseconds * 1ns;
  if (timeout == 0s) return {};
  const TimePoint tick_start = GetTime() - GetTime().time_since_epoch() % kClockTick;
  return tick_start + ((timeout + kClockTick - 1ns) / kClockTick + 1) * kClockTick;
}

Task<std::shared_ptr<Inode>> ApplyEntry(Kernel& kernel, fuse_entry_out entry, RequestStart start) {
  Inode*& cached = kernel.inodes[entry.nodeid];
  const bool is_new = cached == nullptr;
  const auto inode =
      is_new ? std::make_shared<Inode>(kernel, entry.nodeid) : cached->shared_from_this();
  if (is_new) {
    cached = inode.get();
    inode->generation = entry.generation;
    inode->attributes = entry.attr;
  }
  HIVEFS_CHECK(inode->generation == entry.generation, "node {:x} is reused before its FORGET",
               entry.nodeid);
  ++inode->lookup_count;
  co_await ApplyAttributes(*inode, {entry.attr_valid, entry.attr_valid_nsec, 0, entry.attr}, start);
  // An evicted inode has lost the version that would have rejected the reply.
  if (is_new && kernel.IsAtLeast({6, 13}) && kernel.eviction_count > start.eviction_count) {
    inode->invalid_attributes = kAllAttributes;
  }
  co_return inode;
}

void RecordWrite(Inode& inode, uint64_t end) {
  inode.attribute_version = ++inode.kernel.attribute_version;
  inode.attributes.size = std::max(inode.attributes.size, end);
  inode.invalid_attributes |= kSizeAttribute | kTimeAttributes;
}

Task<Result<fuse_attr>> RefreshAttributes(const Process& process, Inode& inode, const File* file) {
  inode.has_cached_acl = false;
  fuse_getattr_in arguments{};
  if (file != nullptr) arguments = {.getattr_flags = FUSE_GETATTR_FH, .fh = file->handle};
  const RequestStart start = GetRequestStart(inode.kernel);
  const auto reply = DecodeStruct<fuse_attr_out>(
      HIVEFS_CO_TRY(co_await CallMount(process, FUSE_GETATTR, inode, EncodeStruct(arguments))));
  co_await ApplyAttributes(inode, reply, start);
  co_return reply.attr;
}

Task<Result<fuse_attr>> GetAttributes(const Process& process, Inode& inode, uint32_t mask,
                                      const File* file) {
  if (!NeedsRefresh(inode, mask)) co_return inode.attributes;
  co_return co_await RefreshAttributes(process, inode, file);
}

Task<Status> RequestAbsentXattr(const Process& process, Inode& inode, std::string name) {
  const Connection::Reply reply = co_await CallMount(
      process, FUSE_GETXATTR, inode, EncodeStruct(fuse_getxattr_in{kPageSize}) + name + '\0');
  HIVEFS_CHECK(!reply.ok(), "node {:x} has the attribute {}", inode.node_id, name);
  co_return reply.status().ToErrno() == ENODATA ? Status() : reply.status();
}

Task<Status> CheckPermission(const Process& process, Inode& inode, uint32_t access) {
  inode.kernel.permission_check_ids.insert(process.id);
  const absl::Cleanup end_check = [&] { inode.kernel.permission_check_ids.erase(process.id); };
  if (!NeedsRefresh(inode, kPermissionAttributes)) {
    const Status status = co_await CheckCachedPermission(process, inode, access);
    if (status.ToErrno() != EACCES) co_return status;
  }
  HIVEFS_CO_TRY(co_await RefreshAttributes(process, inode));
  co_return co_await CheckCachedPermission(process, inode, access);
}

Task<Status> SetAttributes(const Process& process, Inode& inode, fuse_setattr_in change) {
  const Semaphore::Permit lock = co_await inode.lock.Acquire(kExclusiveLock);
  const absl::Cleanup end_call = [&] { inode.kernel.ftruncate_ids.erase(process.id); };
  if ((change.valid & FATTR_SIZE) != 0) {
    if ((change.valid & FATTR_FH) != 0 && process.id != 0)
      inode.kernel.ftruncate_ids.insert(process.id);
    co_await WaitForWriteback(inode);
    inode.blocks_writeback = inode.is_size_unstable = true;
    change.valid |= FATTR_LOCKOWNER;
    change.lock_owner = process.lock_owner;
  }
  const absl::Cleanup stabilize_size = [&] { inode.is_size_unstable = false; };
  const auto bytes = co_await CallMount(process, FUSE_SETATTR, inode, EncodeStruct(change));
  inode.blocks_writeback = false;
  inode.kernel.scheduler.WakeThreads();
  const auto reply = DecodeStruct<fuse_attr_out>(HIVEFS_CO_TRY(bytes));
  inode.has_cached_acl = false;
  if (StoreAttributes(inode, reply).size == reply.attr.size) co_return Status();
  if (inode.is_size_unstable) ++inode.truncation_count;
  co_await TruncatePages(inode, reply.attr.size);
  co_await InvalidatePages(inode);
  co_return Status();
}

}  // namespace hivefs::kernel_model
