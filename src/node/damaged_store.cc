#include "node/damaged_store.h"

#include <spdlog/spdlog.h>

#include <array>

namespace hivefs {
namespace {

constexpr const char* kMarkerName = "/store.damaged";
constexpr std::array kStoreSubdirectories = {"/store", "/log", "/index"};
// Bounds the space of the quarantines, and the rebuilds that a failing disk causes.
constexpr int kMaxQuarantineCount = 3;

Task<Status> MoveFiles(Disk& disk, std::string source, std::string destination) {
  const Result<std::vector<std::string>> names = co_await disk.ListDirectory(source);
  if (names.status().ToErrno() == ENOENT) co_return Status();
  HIVEFS_CO_TRY(names.status());
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(destination));
  for (const std::string& name : *names) {
    HIVEFS_CO_TRY(co_await disk.RenameFile(fmt::format("{}/{}", source, name),
                                           fmt::format("{}/{}", destination, name)));
  }
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(destination));
  co_return co_await disk.SyncDirectory(source);
}

}  // namespace

Status MarkStoreDamaged(Disk& disk, const std::string& directory) {
  return disk.OpenFileBlocking(directory + kMarkerName, {.create = true}).status();
}

bool IsStoreMarkedDamaged(Disk& disk, const std::string& directory) {
  return disk.OpenFileBlocking(directory + kMarkerName, {.read_only = true}).ok();
}

Task<Status> QuarantineStore(Disk& disk, std::string directory) {
  for (int number = 1; number <= kMaxQuarantineCount; ++number) {
    const std::string quarantine = fmt::format("{}/damaged-{}", directory, number);
    if (IsStoreMarkedDamaged(disk, quarantine)) continue;
    // Without a durable marker, a power loss could leave half of a store in use.
    HIVEFS_CO_TRY(co_await disk.SyncDirectory(directory));
    HIVEFS_CO_TRY(co_await disk.CreateDirectories(quarantine));
    for (const char* name : kStoreSubdirectories) {
      HIVEFS_CO_TRY(co_await MoveFiles(disk, directory + name, quarantine + name));
    }
    HIVEFS_CO_TRY(co_await disk.RenameFile(directory + kMarkerName, quarantine + kMarkerName));
    HIVEFS_CO_TRY(co_await disk.SyncDirectory(quarantine));
    spdlog::error(
        "moved the damaged store to {}, and rebuilding it from the other nodes; delete that "
        "directory once the pool is healthy",
        quarantine);
    co_return co_await disk.SyncDirectory(directory);
  }
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "the store in {0} is damaged again after {1} rebuilds; replace the disk, or "
                      "delete {0}/damaged-* to allow more",
                      directory, kMaxQuarantineCount);
}

}  // namespace hivefs
