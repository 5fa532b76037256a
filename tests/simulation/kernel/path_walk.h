#pragma once

// The dentry cache, and the resolution of paths. Paths are absolute and have no dot names.
// Symlinks are not followed.

#include <cerrno>

#include "simulation/kernel/attributes.h"

namespace hivefs::kernel_model {

using DentryResult = Result<std::shared_ptr<Dentry>>;

struct Location {
  DentryKey GetKey() const { return {parent->serial_number, name}; }
  Inode& GetDirectory() const { return *parent->inode; }

  std::shared_ptr<Dentry> parent;
  std::string name;
};

// Returns null if the name is not cached.
std::shared_ptr<Dentry> FindDentry(Kernel& kernel, const Location& location);
// Removes `dentry` from the cache, together with its unused descendants.
void InvalidateDentry(Kernel& kernel, const std::shared_ptr<Dentry>& dentry);
// Replaces any dentry at `location`.
void MoveDentry(Kernel& kernel, const std::shared_ptr<Dentry>& dentry, const Location& location);
bool IsAncestorOrSelf(const Dentry& ancestor, const Dentry& dentry);
// Caches the positive or negative `entry`. If that is a directory with a dentry, the dentry moves.
Task<DentryResult> AddDentry(Kernel& kernel, Location location, fuse_entry_out entry,
                             RequestStart start = {});
// The same for an entry of READDIRPLUS.
Task<> AddListedDentry(Kernel& kernel, Location location, fuse_entry_out entry, RequestStart start);

// One attempt of a system call to resolve its paths.
class PathWalk {
 public:
  // With `revalidates`, no timeout of a dentry is trusted.
  PathWalk(const Process& process, bool revalidates)
      : process_(process), kernel_(process.kernel), revalidates_(revalidates) {}

  // Resolves all but the last component.
  Task<Result<Location>> ResolveParent(std::string path);
  // These fail with ENOENT for an absent name. A revalidation takes no lock of the directory.
  Task<DentryResult> ResolvePath(std::string path);
  Task<DentryResult> ResolveName(Location location);
  // Requires a lock of the directory. The dentry may be negative.
  Task<DentryResult> LookUpLocked(Location location, bool forces_revalidation = false);

 private:
  // Returns null if no dentry is cached, or if that has turned out invalid.
  Task<DentryResult> FindValidDentry(Location location, bool forces_revalidation);

  const Process& process_;
  Kernel& kernel_;
  const bool revalidates_;
};

// Returns the result of the coroutine `attempt(PathWalk)`. ESTALE repeats it once.
template <typename Attempt>
auto RetryStaleWalk(const Process& process, Attempt attempt)
    -> std::invoke_result_t<Attempt, PathWalk> {
  auto result = co_await attempt(PathWalk(process, /*revalidates=*/false));
  if (GetStatus(result).ToErrno() != ESTALE) co_return result;
  co_return co_await attempt(PathWalk(process, /*revalidates=*/true));
}

}  // namespace hivefs::kernel_model
