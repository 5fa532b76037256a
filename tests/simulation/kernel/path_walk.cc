#include "simulation/kernel/path_walk.h"

#include <sys/stat.h>
#include <unistd.h>

namespace hivefs::kernel_model {
namespace {

void UnhashDentry(Kernel& kernel, const std::shared_ptr<Dentry>& dentry) {
  const auto found = kernel.dentries.find(dentry->GetKey());
  if (found != kernel.dentries.end() && found->second == dentry) kernel.dentries.erase(found);
}

void SetEntryTimeout(Dentry& dentry, const fuse_entry_out& entry) {
  dentry.expiry = ComputeExpiry(entry.entry_valid, entry.entry_valid_nsec);
}

// The timeout is set last, so it overrides an invalidation that arrives meanwhile.
Task<> RenewDentry(Kernel& kernel, Dentry& dentry, fuse_entry_out entry, RequestStart start) {
  dentry.inode->has_cached_acl = false;
  co_await ApplyEntry(kernel, entry, start);
  SetEntryTimeout(dentry, entry);
}

// A lookup cannot wait for the locks that a move to another directory needs.
Status CheckAliasMove(Kernel& kernel, const Dentry& alias, const Location& location) {
  if (IsAncestorOrSelf(alias, *location.parent)) return Status::FromErrno(ELOOP);
  if (alias.parent != location.parent && (kernel.rename_lock.GetAvailableCount() == 0 ||
                                          alias.parent->inode->lock.GetAvailableCount() == 0)) {
    return Status::FromErrno(ESTALE, "the kernel cannot move the dentry of " + location.name);
  }
  return {};
}

Task<> WaitForPendingLookup(Kernel& kernel, DentryKey key) {
  return kernel.scheduler.WaitUntil(
      [&kernel, key] { return !kernel.pending_lookups.contains(key); });
}

// Other lookups of the name wait until the result is destroyed.
auto BeginLookup(Kernel& kernel, const DentryKey& key) {
  kernel.pending_lookups.insert(key);
  return absl::Cleanup([&kernel, key] {
    kernel.pending_lookups.erase(key);
    kernel.scheduler.WakeThreads();
  });
}

}  // namespace

std::shared_ptr<Dentry> FindDentry(Kernel& kernel, const Location& location) {
  const auto found = kernel.dentries.find(location.GetKey());
  return found != kernel.dentries.end() ? found->second : nullptr;
}

void InvalidateDentry(Kernel& kernel, const std::shared_ptr<Dentry>& dentry) {
  UnhashDentry(kernel, dentry);
  const auto is_unused_descendant = [&](const auto& entry) {
    return entry.second.use_count() == 1 && IsAncestorOrSelf(*dentry, *entry.second);
  };
  while (std::erase_if(kernel.dentries, is_unused_descendant) > 0) {
  }
}

void MoveDentry(Kernel& kernel, const std::shared_ptr<Dentry>& dentry, const Location& location) {
  if (dentry->parent) UnhashDentry(kernel, dentry);
  dentry->parent = location.parent;
  dentry->name = location.name;
  kernel.dentries[location.GetKey()] = dentry;
}

bool IsAncestorOrSelf(const Dentry& ancestor, const Dentry& dentry) {
  return &ancestor == &dentry || (dentry.parent && IsAncestorOrSelf(ancestor, *dentry.parent));
}

Task<DentryResult> AddDentry(Kernel& kernel, Location location, fuse_entry_out entry,
                             RequestStart start) {
  auto dentry = std::make_shared<Dentry>(++kernel.dentry_count);
  if (entry.nodeid != 0) dentry->inode = co_await ApplyEntry(kernel, entry, start);
  if (dentry->inode && S_ISDIR(entry.attr.mode)) {
    if (const auto alias = dentry->inode->directory_alias.lock()) {
      HIVEFS_CO_TRY(CheckAliasMove(kernel, *alias, location));
      dentry = alias;
    }
    dentry->inode->directory_alias = dentry;
  }
  MoveDentry(kernel, dentry, location);
  SetEntryTimeout(*dentry, entry);
  co_return dentry;
}

Task<> AddListedDentry(Kernel& kernel, Location location, fuse_entry_out entry,
                       RequestStart start) {
  co_await WaitForPendingLookup(kernel, location.GetKey());
  if (const std::shared_ptr<Dentry> dentry = FindDentry(kernel, location)) {
    if (dentry->inode && dentry->inode->node_id == entry.nodeid) {
      co_return co_await RenewDentry(kernel, *dentry, entry, start);
    }
    InvalidateDentry(kernel, dentry);
  }
  const auto lookup = BeginLookup(kernel, location.GetKey());
  std::ignore = co_await AddDentry(kernel, location, entry, start);
}

Task<Result<Location>> PathWalk::ResolveParent(std::string path) {
  const size_t separator = path.rfind('/');
  const auto parent = HIVEFS_CO_TRY(co_await ResolvePath(path.substr(0, separator)));
  if (!S_ISDIR(parent->inode->attributes.mode)) co_return Status::FromErrno(ENOTDIR);
  HIVEFS_CO_TRY(
      (co_await CheckPermission(process_, *parent->inode, X_OK)).WithContext(kSearchDenied));
  co_return Location{parent, path.substr(separator + 1)};
}

Task<DentryResult> PathWalk::ResolvePath(std::string path) {
  if (path.size() <= 1) co_return kernel_.root;
  const Location location = HIVEFS_CO_TRY(co_await ResolveParent(path));
  co_return co_await ResolveName(location);
}

Task<DentryResult> PathWalk::ResolveName(Location location) {
  auto dentry = HIVEFS_CO_TRY(co_await FindValidDentry(location, /*forces_revalidation=*/false));
  if (!dentry) {
    const Semaphore::Permit lock = co_await location.GetDirectory().lock.Acquire();
    dentry = HIVEFS_CO_TRY(co_await LookUpLocked(location));
  }
  if (!dentry->inode) co_return Status::FromErrno(ENOENT, location.name);
  co_await kernel_.scheduler.AllowPreemption();
  co_return dentry;
}

Task<DentryResult> PathWalk::LookUpLocked(Location location, bool forces_revalidation) {
  Inode& directory = location.GetDirectory();
  if (directory.is_removed_directory) co_return Status::FromErrno(ENOENT);
  const DentryKey key = location.GetKey();
  while (kernel_.pending_lookups.contains(key) || kernel_.dentries.contains(key)) {
    co_await WaitForPendingLookup(kernel_, key);
    const auto dentry = HIVEFS_CO_TRY(co_await FindValidDentry(location, forces_revalidation));
    if (dentry) co_return dentry;
  }
  const auto lookup = BeginLookup(kernel_, key);
  const RequestStart start = GetRequestStart(kernel_);
  const auto reply = co_await CallMount(process_, FUSE_LOOKUP, directory, location.name + '\0');
  fuse_entry_out entry{};
  if (reply.status().ToErrno() != ENOENT)
    entry = DecodeStruct<fuse_entry_out>(HIVEFS_CO_TRY(reply));
  co_return co_await AddDentry(kernel_, location, entry, start);
}

Task<DentryResult> PathWalk::FindValidDentry(Location location, bool forces_revalidation) {
  const std::shared_ptr<Dentry> dentry = FindDentry(kernel_, location);
  if (!dentry || (!revalidates_ && !forces_revalidation && dentry->expiry >= GetTime())) {
    co_return dentry;
  }
  if (dentry->inode) {
    const RequestStart start = GetRequestStart(kernel_);
    const auto reply =
        co_await CallMount(process_, FUSE_LOOKUP, location.GetDirectory(), location.name + '\0');
    if (reply.status().ToErrno() == EINTR && kernel_.IsAtLeast({6, 1})) co_return reply.status();
    const auto entry = reply.ok() ? DecodeStruct<fuse_entry_out>(*reply) : fuse_entry_out{};
    if (entry.nodeid == dentry->inode->node_id) {
      co_await RenewDentry(kernel_, *dentry, entry, start);
      co_return dentry;
    }
    if (entry.nodeid != 0) kernel_.connection.SendForget(entry.nodeid, 1);
  }
  InvalidateDentry(kernel_, dentry);
  co_return nullptr;
}

}  // namespace hivefs::kernel_model
