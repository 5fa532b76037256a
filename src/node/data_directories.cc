#include "node/data_directories.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <array>

#include "chunk_store/container_format.h"
#include "node/whole_file.h"

namespace hivefs {
namespace {

constexpr const char* kLockName = "/node.lock";
constexpr const char* kStampName = "/node.stamp";
constexpr const char* kShardMapName = "/pool.map";
constexpr std::array kDataSubdirectories = {"/containers", "/store"};

Status CheckStamp(std::string_view content, const DirectoryStamp& expected,
                  bool allows_reordering) {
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
  if (allows_reordering && stamp.directory_index != 0 && expected.directory_index != 0) return {};
  if (stamp.directory_index != expected.directory_index) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the directory was at index {} of node.data_directories and is now at index "
                     "{}; restore the order",
                     stamp.directory_index, expected.directory_index);
  }
  return {};
}

}  // namespace

// Nodes of several pools may share a state directory.
std::string GetDiskRecordName(const NodeOptions& options) {
  return fmt::format("/{:016x}-{}.disks", options.seed_map.pool.value, options.id);
}

bool IsFirstDiskDetached(Disk& disk, const NodeOptions& options) {
  const std::string path = options.data_directories.front() + kStampName;
  return disk.OpenFileBlocking(path, {.read_only = true}).status().ToErrno() == ENOENT;
}

Task<Status> ReplaceFileOnFirstDisk(Disk& disk, const NodeOptions& options, std::string name,
                                    std::string content) {
  // A copy, because the addition of a disk can reallocate the list during the open.
  const std::string directory = options.data_directories.front();
  HIVEFS_CO_TRY(co_await disk.OpenFile(directory + kStampName, {.read_only = true}));
  co_return co_await ReplaceWholeFile(disk, directory, std::move(name), std::move(content));
}

Task<Result<DataDirectories>> DataDirectories::Open(Disk& disk, const NodeOptions& options) {
  HIVEFS_CHECK(!options.data_directories.empty());
  DataDirectories directories(disk, options);
  co_await directories.LoadDiskRecords();
  directories.ApplyRecordedChanges();
  for (const std::string& path : directories.paths()) directories.FindMountPoint(path);
  std::vector<uint32_t> unstamped_indexes;
  bool has_lost_first_disk = false;
  for (uint32_t index = 0; index < directories.paths().size(); ++index) {
    const Result<bool> is_stamped =
        co_await directories.LockDirectory(directories.GetPath(index), index);
    HIVEFS_CO_TRY(directories.TolerateDiskFailure(index, is_stamped.status()));
    if (!is_stamped.ok()) continue;
    if (*is_stamped) {
      if (index == 0) directories.has_first_stamp_ = true;
      // The first directory is always stamped first.
      has_lost_first_disk = !directories.has_first_stamp_;
    } else {
      unstamped_indexes.push_back(index);
    }
  }
  if (has_lost_first_disk) HIVEFS_CO_TRY(co_await directories.SaveDiskRecord());
  for (const uint32_t index : unstamped_indexes) {
    const Status status =
        co_await ReplaceWholeFile(disk, directories.GetPath(index), kStampName,
                                  EncodeStampFile(directories.GetStamp(index), kLevel0));
    HIVEFS_CO_TRY(directories.TolerateDiskFailure(index, status));
  }
  co_return directories;
}

void DataDirectories::ApplyRecordedChanges() {
  if (!record_.changes) return;
  std::vector<std::string>& paths = options_.data_directories;
  for (const auto& [path, state] : record_.changes->states) {
    if (path == paths.front()) continue;
    if (state == DiskState::kRemoved) {
      std::erase(paths, path);
    } else if (std::ranges::count(paths, path) == 0) {
      paths.push_back(path);
    }
  }
}

void DataDirectories::FindMountPoint(const std::string& path) {
  if (options_.find_mount_point) mount_points_[path] = options_.find_mount_point(path);
}

DiskState DataDirectories::GetRecordedState(size_t index) const {
  if (removed_indexes_.contains(index)) return DiskState::kRemoved;
  if (!record_.changes || !record_.changes->states.contains(GetPath(index)))
    return DiskState::kActive;
  return record_.changes->states.at(GetPath(index));
}

Task<Status> DataDirectories::RecordState(size_t index, DiskState state) {
  if (state == DiskState::kRemoved) {
    removed_indexes_.insert(index);
    lock_files_.erase(GetPath(index));
    // The path can later name another filesystem.
    record_.mount_points.erase(GetPath(index));
  }
  return SaveChange(GetPath(index), state);
}

Task<Status> DataDirectories::SaveChange(std::string path, DiskState state) {
  DiskChanges& changes = record_.changes ? *record_.changes : record_.changes.emplace();
  ++changes.version;
  changes.states[std::move(path)] = state;
  return SaveDiskRecord();
}

Task<Result<bool>> DataDirectories::AddDirectory(std::string path) {
  const auto index = static_cast<uint32_t>(paths().size());
  HIVEFS_CO_TRY(co_await disk_->ListDirectory(path));
  lock_files_.erase(path);  // That of a failed disk.
  absl::Cleanup unlock = [&] { lock_files_.erase(path); };
  FindMountPoint(path);
  const bool is_stamped = HIVEFS_CO_TRY(co_await LockDirectory(path, index));
  if (!is_stamped) {
    // Until the change is recorded, a start expects the index that the path had before.
    const auto old_index =
        static_cast<uint32_t>(std::ranges::find(paths(), path) - paths().begin());
    HIVEFS_CO_TRY(co_await ReplaceWholeFile(*disk_, path, kStampName,
                                            EncodeStampFile(GetStamp(old_index), kLevel0)));
  }
  HIVEFS_CO_TRY(co_await disk_->CreateDirectories(path + "/containers"));
  const std::vector<std::string> names =
      HIVEFS_CO_TRY(co_await disk_->ListDirectory(path + "/containers"));
  HIVEFS_CO_TRY(co_await CheckContainersAreDistinct(path, {names.begin(), names.end()}));
  if (mount_points_.contains(path)) record_.mount_points[path] = mount_points_[path];
  HIVEFS_CO_TRY(co_await SaveChange(path, DiskState::kActive));
  if (std::ranges::any_of(
          names, [](const std::string& name) { return ParseContainerFileName(name).has_value(); }))
    co_return false;
  for (size_t old_index = 0; old_index < index; ++old_index) {
    if (GetPath(old_index) == path) removed_indexes_.insert(old_index);
  }
  options_.data_directories.push_back(path);
  std::move(unlock).Cancel();
  co_return true;
}

Task<Status> DataDirectories::CheckContainersAreDistinct(std::string path,
                                                         std::set<std::string> names) const {
  if (names.empty()) co_return Status();
  // The record also has the directories that were added, but await a restart.
  std::set<std::string> other_paths(paths().begin(), paths().end());
  if (record_.changes) {
    for (const auto& [other_path, state] : record_.changes->states) {
      other_paths.insert(other_path);
      if (state == DiskState::kRemoved) other_paths.erase(other_path);
    }
  }
  other_paths.erase(path);
  for (const std::string& other_path : other_paths) {
    const auto other_names = co_await disk_->ListDirectory(other_path + "/containers");
    if (!other_names.ok()) continue;  // A start reads no container of a failed disk.
    for (const std::string& name : *other_names) {
      if (!ParseContainerFileName(name) || !names.contains(name)) continue;
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "{} is a copy of the disk {}: both have the container {}; add an empty "
                          "directory instead, and drain that disk",
                          path, other_path, name);
    }
  }
  co_return Status();
}

Task<Result<bool>> DataDirectories::LockDirectory(std::string path, uint32_t index) {
  auto content = HIVEFS_CO_TRY(co_await ReadWholeFile(*disk_, path + kStampName));
  if (!content) {
    HIVEFS_CO_TRY(co_await CheckUnstampedDirectory(path));
    HIVEFS_CO_TRY(co_await disk_->CreateDirectories(path));
  }
  auto lock_file = co_await disk_->OpenFile(path + kLockName, {.create = true, .lock = true});
  if (!lock_file.ok() && lock_file.status().ToErrno() == EWOULDBLOCK) {
    co_return MakeError(ErrorCode::kBusy,
                        "the data directory {} is in use by another process; stop that node first",
                        path);
  }
  lock_files_[path] = HIVEFS_CO_TRY(std::move(lock_file));
  // Until the lock was taken, another process could stamp the directory.
  content = HIVEFS_CO_TRY(co_await ReadWholeFile(*disk_, path + kStampName));
  if (!content) co_return false;
  // Disk commands shift the indexes of the later directories.
  const bool allows_reordering = record_.changes || index == paths().size();
  HIVEFS_CO_TRY(CheckStamp(content->view(), GetStamp(index), allows_reordering)
                    .WithContext(path + kStampName));
  if (index == 0) stamped_level_ = GetStampedLevel(content->view());
  // A release before 0.3.0 must not open what this one writes, and cannot start without this disk.
  if (std::string stamp = EncodeStampFile(GetStamp(index), stamped_level_);
      index == 0 && stamp != content->view()) {
    HIVEFS_CO_TRY(co_await ReplaceWholeFile(*disk_, path, kStampName, std::move(stamp)));
  }
  // The process that renamed the stamp may have been killed before it synced the directory.
  HIVEFS_CO_TRY(co_await disk_->SyncDirectory(path));
  co_return true;
}

Task<Status> DataDirectories::CheckUnstampedDirectory(std::string path) const {
  // Files that are written under an unused mount point vanish when the disk is mounted.
  const auto recorded = record_.mount_points.find(path);
  const auto current = mount_points_.find(path);
  if (recorded != record_.mount_points.end() && current != mount_points_.end() &&
      recorded->second != current->second && recorded->second.starts_with(current->second)) {
    co_return Status::FromErrno(
        ENODEV, fmt::format("the disk of the data directory {} is not mounted; mount it, or an "
                            "empty replacement, at {}",
                            path, recorded->second));
  }
  // Its filesystem still has the first directory, so this is no replacement disk.
  if (has_first_stamp_ && recorded != record_.mount_points.end() &&
      current != mount_points_.end() && current->second == mount_points_.at(GetPath(0)) &&
      (co_await disk_->ListDirectory(path)).ok()) {
    co_return Status::FromErrno(
        ENODEV, fmt::format("the data directory {} has been emptied; restore its files, or remove "
                            "the directory to continue without them",
                            path));
  }
  for (const char* name : kDataSubdirectories) {
    const auto files = co_await disk_->ListDirectory(path + name);
    if (files.status().ToErrno() == ENOENT) continue;
    HIVEFS_CO_TRY(files.status());
    if (files->empty()) continue;
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "{0}{1} has files of an unknown pool, because {0}{2} is missing; correct "
                        "node.data_directories, or empty the directory",
                        path, name, kStampName);
  }
  co_return Status();
}

Status DataDirectories::TolerateDiskFailure(size_t index, Status status) {
  if (index == 0) return status;
  if (status.code() == ErrorCode::kCorruption) status = Status::FromErrno(EIO, status.message());
  if (status.code() != ErrorCode::kErrno) return status;
  errors_[index] = std::move(status);
  return {};
}

std::vector<std::string> DataDirectories::ListUsablePaths() const {
  std::vector<std::string> paths;
  for (size_t index = 0; index < options_.data_directories.size(); ++index) {
    if (!errors_.contains(index) && !removed_indexes_.contains(index))
      paths.push_back(GetPath(index));
  }
  return paths;
}

std::vector<std::string> DataDirectories::ListRecordDirectories() const {
  std::vector<std::string> paths = ListUsablePaths();
  if (!options_.state_directory.empty()) paths.insert(paths.begin(), options_.state_directory);
  return paths;
}

Task<> DataDirectories::LoadDiskRecords() {
  for (const std::string& directory : ListRecordDirectories()) {
    const auto content = co_await ReadWholeFile(*disk_, directory + GetDiskRecordName(options_));
    if (!content.ok()) continue;
    const std::optional<Buffer>& bytes = *content;
    if (!bytes) continue;
    has_held_replicas_ = true;
    Result<DiskRecord> record = DecodeDiskRecordFile(bytes->view());
    if (!record.ok()) continue;
    record_.mount_points.merge(record->mount_points);
    if (record->changes &&
        (!record_.changes || record->changes->version > record_.changes->version))
      record_.changes = std::move(record->changes);
  }
}

Task<Status> DataDirectories::SaveDiskRecord() {
  const Semaphore::Permit permit = co_await record_mutex_->Acquire();
  const std::vector<std::string> directories = ListRecordDirectories();
  for (const auto& [path, mount_point] : mount_points_) {
    if (std::ranges::count(directories, path) > 0) record_.mount_points[path] = mount_point;
  }
  for (const std::string& directory : directories) {
    const Status status = co_await ReplaceWholeFile(*disk_, directory, GetDiskRecordName(options_),
                                                    EncodeDiskRecordFile(record_));
    if (directory == GetPath(0)) HIVEFS_CO_TRY(status);
    if (!status.ok()) spdlog::warn("cannot record this node's disks: {}", status.message());
  }
  has_held_replicas_ = true;
  co_return Status();
}

Task<Status> DataDirectories::StampLevel(FeatureLevel level) {
  if (level > kNewestLevel) {
    co_return MakeError(ErrorCode::kUnsupportedVersion,
                        "level {} needs a later release than hivefs {}", level, HIVEFS_VERSION);
  }
  const Semaphore::Permit permit = co_await stamp_mutex_->Acquire();
  if (level <= stamped_level_) co_return Status();
  HIVEFS_CO_TRY(co_await ReplaceFileOnFirstDisk(*disk_, options_, kStampName,
                                                EncodeStampFile(GetStamp(0), level)));
  stamped_level_ = level;
  co_return Status();
}

Task<Result<std::optional<ShardMap>>> DataDirectories::LoadShardMap() const {
  const std::string path = GetPath(0) + kShardMapName;
  const std::optional<Buffer> content = HIVEFS_CO_TRY(co_await ReadWholeFile(*disk_, path));
  if (!content) co_return std::nullopt;
  Result<ShardMap> map = DecodeShardMapFile(content->view());
  if (map.ok()) co_return *std::move(map);
  if (map.status().code() != ErrorCode::kCorruption) co_return map.status().WithContext(path);
  spdlog::warn("ignoring {}: {}", path, map.status().message());
  co_return std::nullopt;
}

Task<Status> DataDirectories::SaveShardMap(ShardMap map) {
  HIVEFS_CO_TRY(co_await StampLevel(map.GetLevels().node));
  co_return co_await ReplaceFileOnFirstDisk(*disk_, options_, kShardMapName,
                                            EncodeShardMapFile(map));
}

}  // namespace hivefs
