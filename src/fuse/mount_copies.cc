#include "fuse/mount_copies.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <linux/openat2.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <future>
#include <set>

#include "fuse/mount_options.h"

namespace hivefs {
namespace {

// A concurrent mount or rename anywhere can make a cached lookup fail with EAGAIN.
constexpr int kMaxLookupAttemptCount = 1000;

dev_t ReadCachedDevice(const FileDescriptor& file) {
  struct statx status{};
  statx(file.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &status);
  return makedev(status.stx_dev_major, status.stx_dev_minor);
}

// Another user may control the path, so its lookup must not wait for a filesystem.
Result<FileDescriptor> OpenCopy(const RestrictedCopy& copy) {
  const open_how options{.flags = O_PATH | O_CLOEXEC,
                         .resolve = RESOLVE_CACHED | RESOLVE_IN_ROOT | RESOLVE_NO_SYMLINKS};
  for (int attempt = 1;; ++attempt) {
    FileDescriptor file(static_cast<int>(
        syscall(SYS_openat2, copy.root.get(), copy.path.c_str(), &options, sizeof(options))));
    if (file.IsOpen()) return file;
    if (errno != EAGAIN || attempt == kMaxLookupAttemptCount)
      return Status::FromErrno(errno, copy.path);
  }
}

Status CallInNamespace(const RestrictedCopy& copy, const std::function<bool()>& function) {
  const auto run_call = [&] {
    const bool has_succeeded =
        unshare(CLONE_FS) == 0 && setns(copy.mount_namespace.get(), CLONE_NEWNS) == 0 && function();
    return has_succeeded ? Status() : Status::FromErrno(errno, copy.path);
  };
  return std::async(std::launch::async, run_call).get();
}

}  // namespace

std::map<std::string, MountEntry> ReadMountTable(const std::string& process_directory) {
  std::map<std::string, MountEntry> mounts;
  std::ifstream table(process_directory + "/mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    MountEntry& entry = mounts[fields.at(0)] = {fields.at(1), fields.at(2)};
    absl::CUnescape(fields.at(4), &entry.path);
    const std::vector<std::string> flag_names = absl::StrSplit(fields.at(5), ',');
    for (const std::string& name : flag_names) entry.restrictions |= GetMountAttribute(name);
    entry.is_hivefs = line.find(" - fuse.hivefs ") != std::string::npos;
  }
  return mounts;
}

Result<std::vector<RestrictedCopy>> FindRestrictedCopies(uint64_t mount_id) {
  namespace fs = std::filesystem;
  auto known_mounts = ReadMountTable("/proc/self");
  const MountEntry original = known_mounts[std::to_string(mount_id)];
  std::vector<RestrictedCopy> copies;
  std::set<std::pair<fs::path, fs::path>> views;  // A table has only the mounts below its root.
  std::error_code error;
  for (const fs::path& process : fs::directory_iterator("/proc", error)) {
    const fs::path name = fs::read_symlink(process / "ns/mnt", error);
    if (!error && !views.emplace(name, fs::read_symlink(process / "root", error)).second) continue;
    const auto mounts = ReadMountTable(process);
    for (const auto& [id, entry] : mounts) {
      const uint64_t restrictions = entry.restrictions & ~original.restrictions;
      if (entry.device != original.device || restrictions == 0 || known_mounts.contains(id))
        continue;
      // Nothing propagates to a mount point inside the dead mount, and no lookup can reach it.
      const auto parent = mounts.find(entry.parent_id);
      if (parent != mounts.end() && parent->second.device == original.device) continue;
      Result<FileDescriptor> mount_namespace = OpenDescriptor(process / "ns/mnt", O_RDONLY);
      Result<FileDescriptor> root = OpenDescriptor(process / "root", O_PATH);
      if (root.status().ToErrno() == ENOENT) {
        views.clear();  // The process has exited, so the next one with its view replaces it.
        break;
      }
      RestrictedCopy copy{.path = entry.path, .restrictions = restrictions};
      copy.mount_namespace = HIVEFS_TRY(std::move(mount_namespace));
      copy.root = HIVEFS_TRY(std::move(root));
      HIVEFS_TRY(OpenCopy(copy));
      HIVEFS_TRY(CallInNamespace(copy, [] { return true; }));
      copies.push_back(std::move(copy));
      known_mounts.emplace(id, entry);
    }
  }
  return copies;
}

Status RestoreRestrictions(const RestrictedCopy& copy, const FileDescriptor& new_mount) {
  const FileDescriptor file = HIVEFS_TRY(OpenCopy(copy));
  if (ReadCachedDevice(file) != ReadCachedDevice(new_mount)) return {};
  return CallInNamespace(copy, [&] {
    mount_attr attributes{.attr_set = copy.restrictions};
    return mount_setattr(file.get(), "", AT_EMPTY_PATH, &attributes, sizeof(attributes)) == 0;
  });
}

}  // namespace hivefs
