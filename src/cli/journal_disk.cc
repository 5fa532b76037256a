#include "cli/journal_disk.h"

#include <absl/strings/strip.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/vfs.h>

#include <filesystem>

#include "admin/pool_directory.h"
#include "base/checksum.h"
#include "config/paths.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

// The record has the journal's path as configured, and then its mount point, each with a newline.
// Several mounts can share a configuration, so each journal has a record of its own.
std::string GetRecordPath(const std::string& config_path, const std::string& journal_path) {
  const std::string path = GetAbsolutePath(journal_path);
  return fmt::format("{}.journal-disk-{:08x}", config_path, ComputeCrc32c(path));
}

bool IsMemoryFilesystem(const std::string& mount_point) {
  struct statfs filesystem{};
  return statfs(mount_point.c_str(), &filesystem) == 0 &&
         (filesystem.f_type == TMPFS_MAGIC || filesystem.f_type == RAMFS_MAGIC);
}

// A pool's directory has the configuration of each host as config/NAME/host.toml.
bool IsInPoolDirectory(const std::string& config_path, const std::string& path) {
  std::error_code error;
  const std::string pool_directory =
      std::filesystem::canonical(config_path, error).parent_path().parent_path().parent_path();
  return !error && path.starts_with(pool_directory + "/") &&
         PathExists(GetAdminConfigPath(pool_directory));
}

}  // namespace

Status CheckJournalDisk(const std::string& config_path, const std::string& journal_path) {
  const std::string record_path = GetRecordPath(config_path, journal_path);
  const Result<std::string> record = ReadFileContents(record_path);
  if (!record.ok()) return record.status().ToErrno() == ENOENT ? Status() : record.status();
  absl::string_view rest = *record;
  if (!absl::ConsumePrefix(&rest, GetAbsolutePath(journal_path) + "\n")) return {};
  const std::string mount_point(absl::StripSuffix(rest, "\n"));
  if (FindMountPoint(mount_point) == mount_point) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "the disk of journal {} is not mounted at {}; mount it, or an empty "
                   "replacement. If the journal no longer belongs on that disk, remove {}",
                   journal_path, mount_point, record_path);
}

void RecordJournalDisk(const std::string& config_path, const std::string& journal_path) {
  const std::string record_path = GetRecordPath(config_path, journal_path);
  const std::string mount_point = FindMountPoint(journal_path);
  const std::string record = fmt::format("{}\n{}\n", GetAbsolutePath(journal_path), mount_point);
  const Result<std::string> old_record = ReadFileContents(record_path);
  // The disk of the configuration is mounted whenever a mount starts.
  if (old_record.ok() ? *old_record == record : mount_point == FindMountPoint(config_path)) return;
  if (const Status status = ReplaceFileContents(record_path, record); !status.ok()) {
    spdlog::warn("a later mount cannot check that the journal's disk is mounted at {}: {}",
                 mount_point, status.message());
  }
}

Status CheckJournalPersistence(const std::string& config_path, const std::string& journal_path) {
  const std::string mount_point = FindMountPoint(journal_path);
  if (!IsMemoryFilesystem(mount_point) || IsInPoolDirectory(config_path, journal_path)) return {};
  // A diskless host has its configuration in a root filesystem in memory, and is no benchmark.
  if (mount_point != "/" && mount_point == FindMountPoint(GetAbsolutePath(config_path))) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "journal {} is on a filesystem in memory (tmpfs or ramfs at {}), so a reboot "
                   "would lose confirmed writes; choose a path on a local disk. If that journal "
                   "has changes, first mount it with --read-only and run `hivefs drain`",
                   journal_path, mount_point);
}

}  // namespace hivefs
