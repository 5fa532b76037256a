#include "node/data_directories.h"

#include <spdlog/spdlog.h>

#include "node/node_files.h"

namespace hivefs {
namespace {

constexpr const char* kLockName = "/node.lock";
constexpr const char* kStampName = "/node.stamp";
constexpr const char* kShardMapName = "/pool.map";

// Returns nullopt if the file is absent.
Task<Result<std::optional<Buffer>>> ReadWholeFile(Disk& disk, std::string path) {
  const auto file = co_await disk.OpenFile(path, {.read_only = true});
  if (!file.ok() && file.status().ToErrno() == ENOENT) co_return std::nullopt;
  HIVEFS_CO_TRY(file.status());
  const uint64_t size = HIVEFS_CO_TRY(co_await (*file)->GetSize());
  co_return HIVEFS_CO_TRY(co_await (*file)->Read(0, size));
}

Task<Status> ReplaceWholeFile(Disk& disk, std::string directory, const char* name,
                              std::string content) {
  const std::string temporary_path = directory + name + ".tmp";
  const auto file = HIVEFS_CO_TRY(co_await disk.OpenFile(temporary_path, {.create = true}));
  HIVEFS_CO_TRY(co_await file->Truncate(0));
  HIVEFS_CO_TRY(co_await file->Write(0, BufferList(1, Buffer::FromString(std::move(content)))));
  HIVEFS_CO_TRY(co_await file->Sync());
  HIVEFS_CO_TRY(co_await disk.RenameFile(temporary_path, directory + name));
  co_return co_await disk.SyncDirectory(directory);
}

Status CheckStamp(std::string_view content, const DirectoryStamp& expected) {
  const DirectoryStamp stamp = HIVEFS_TRY(DecodeStampFile(content));
  if (stamp.pool != expected.pool) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the directory belongs to pool {:016x}, not to pool {:016x}; correct "
                     "node.data_directories",
                     stamp.pool.value, expected.pool.value);
  }
  if (stamp.node != expected.node) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the directory belongs to node id {}, not to node id {}; correct node.id or "
                     "node.data_directories",
                     stamp.node, expected.node);
  }
  if (stamp.directory_index != expected.directory_index) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the directory was at index {} of node.data_directories and is now at index "
                     "{}; restore the order",
                     stamp.directory_index, expected.directory_index);
  }
  return {};
}

// Returns the lock file.
Task<Result<std::shared_ptr<File>>> OpenDirectory(Disk& disk, std::string path,
                                                  DirectoryStamp stamp) {
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(path));
  auto lock_file = co_await disk.OpenFile(path + kLockName, {.create = true, .lock = true});
  if (!lock_file.ok() && lock_file.status().ToErrno() == EWOULDBLOCK) {
    co_return MakeError(ErrorCode::kBusy,
                        "the data directory {} is in use by another process; stop that node first",
                        path);
  }
  HIVEFS_CO_TRY(lock_file.status());
  if (const auto content = HIVEFS_CO_TRY(co_await ReadWholeFile(disk, path + kStampName))) {
    HIVEFS_CO_TRY(CheckStamp(content->view(), stamp).WithContext(path + kStampName));
  } else {
    HIVEFS_CO_TRY(co_await ReplaceWholeFile(disk, path, kStampName, EncodeStampFile(stamp)));
  }
  co_return lock_file;
}

}  // namespace

Task<Result<DataDirectories>> DataDirectories::Open(Disk& disk, std::vector<std::string> paths,
                                                    PoolId pool, NodeId node) {
  HIVEFS_CHECK(!paths.empty());
  DataDirectories directories(disk, paths.front());
  for (uint32_t index = 0; index < paths.size(); ++index) {
    auto lock_file = co_await OpenDirectory(disk, paths[index], {pool, node, index});
    if (index > 0 && lock_file.status().code() == ErrorCode::kErrno) {
      spdlog::error("starting with a failed disk: {}", lock_file.status().message());
      continue;
    }
    directories.lock_files_.push_back(HIVEFS_CO_TRY(std::move(lock_file)));
  }
  co_return directories;
}

Task<Result<std::optional<ShardMap>>> DataDirectories::LoadShardMap() const {
  const std::string path = first_path_ + kShardMapName;
  const std::optional<Buffer> content = HIVEFS_CO_TRY(co_await ReadWholeFile(*disk_, path));
  if (!content) co_return std::nullopt;
  Result<ShardMap> map = DecodeShardMapFile(content->view());
  if (map.ok()) co_return *std::move(map);
  if (map.status().code() != ErrorCode::kCorruption) co_return map.status().WithContext(path);
  spdlog::warn("ignoring {}: {}", path, map.status().message());
  co_return std::nullopt;
}

Task<Status> DataDirectories::SaveShardMap(ShardMap map) const {
  co_return co_await ReplaceWholeFile(*disk_, first_path_, kShardMapName, EncodeShardMapFile(map));
}

}  // namespace hivefs
