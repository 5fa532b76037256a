#include "simulation/environment/simulated_disk.h"

#include <cerrno>

namespace hivefs {
namespace {

using Image = SimulatedDiskImage;

}  // namespace

Future<Status> SimulatedDisk::RemoveFile(std::string path) {
  return StartOperation(options_.access_latency, [this, path = Image::NormalizePath(path)] {
    if (!image_.files.contains(path)) return Status::FromErrno(ENOENT, path);
    image_.ChangeDirectory({.removed_path = path});
    return Status();
  });
}

Future<Status> SimulatedDisk::RenameFile(std::string old_path, std::string new_path) {
  old_path = Image::NormalizePath(old_path);
  new_path = Image::NormalizePath(new_path);
  return StartOperation(options_.access_latency, [this, old_path, new_path]() -> Status {
    const auto file = image_.files.find(old_path);
    if (file == image_.files.end()) return Status::FromErrno(ENOENT, old_path);
    HIVEFS_TRY(CheckDirectory(Image::GetParentPath(new_path)));
    image_.ChangeDirectory(
        {.removed_path = old_path, .added_path = new_path, .file = file->second});
    return {};
  });
}

Future<Status> SimulatedDisk::CreateDirectories(std::string path) {
  return StartOperation(options_.sync_latency, [this, path = Image::NormalizePath(path)] {
    if (image_.files.contains(path)) return Status::FromErrno(EEXIST, path);
    image_.CreateDirectories(path);
    return Status();
  });
}

Future<Status> SimulatedDisk::SyncDirectory(std::string path) {
  path = Image::NormalizePath(path);
  return StartOperation(options_.sync_latency, [this, path, version = image_.directory_version] {
    image_.SyncDirectory(path, version);
    return CheckDirectory(path);
  });
}

Future<Result<std::vector<std::string>>> SimulatedDisk::ListDirectory(std::string path) {
  using Names = std::vector<std::string>;
  path = Image::NormalizePath(path);
  return StartOperation(options_.access_latency, [this, path]() -> Result<Names> {
    HIVEFS_TRY(CheckDirectory(path));
    Names paths = ListFiles();
    paths.insert(paths.end(), image_.directories.begin(), image_.directories.end());
    Names names;
    for (const std::string& child : paths) {
      if (child == path || Image::GetParentPath(child) != path) continue;
      names.push_back(child.substr(child.rfind('/') + 1));
    }
    std::ranges::sort(names);
    return names;
  });
}

Future<Result<DiskSpace>> SimulatedDisk::GetSpace(std::string /*path*/) {
  return StartOperation(options_.access_latency, [this]() -> Result<DiskSpace> {
    return DiskSpace{options_.capacity_bytes, GetFreeBytes()};
  });
}

void SimulatedDisk::ScheduleOperation(Duration delay, absl::AnyInvocable<void(bool)> function) {
  const uint64_t id = ++operation_count_;
  operations_.emplace(id, std::move(function));
  scheduler_.ScheduleEvent(delay, [this, id] {
    if (auto operation = operations_.extract(id)) operation.mapped()(/*is_aborted=*/false);
  });
}

void SimulatedDisk::AbortOperations() {
  for (auto& [id, operation] : std::exchange(operations_, {})) {
    if (scheduler_.random().GenerateBool()) operation(/*is_aborted=*/true);
  }
  locks_.clear();
}

void SimulatedDisk::CutPower() {
  AbortOperations();
  image_.CutPower(scheduler_.random(), counts_.losses);
}

void SimulatedDisk::RestoreSnapshot(const SimulatedDiskImage& snapshot) {
  AbortOperations();
  image_ = snapshot.Clone();
}

SimulatedDiskImage SimulatedDisk::TakeSnapshot() {
  SimulatedDiskImage snapshot = image_.Clone();
  SimulatedLossCounts ignored_counts;
  snapshot.CutPower(scheduler_.random(), ignored_counts);
  return snapshot;
}

std::vector<std::string> SimulatedDisk::ListFiles() const {
  std::vector<std::string> paths;
  paths.reserve(image_.files.size());
  for (const auto& [path, file] : image_.files) paths.push_back(path);
  return paths;
}

std::string SimulatedDisk::ReadFile(const std::string& path) const {
  const SimulatedFileImage& file = GetFile(path);
  return std::string(file.Read(0, file.size()).view());
}

void SimulatedDisk::WriteFile(const std::string& path, std::string_view bytes, uint64_t offset) {
  const std::string normalized_path = Image::NormalizePath(path);
  image_.CreateDirectories(Image::GetParentPath(normalized_path));
  auto& file = image_.files[normalized_path];
  if (!file) file = image_.durable_files[normalized_path] = std::make_shared<SimulatedFileImage>();
  file->Write(offset, {Buffer::CopyFrom(bytes)});
  file->SyncToVersion(file->GetVersion());
}

uint64_t SimulatedDisk::GetUsedBytes() const {
  uint64_t used_bytes = 0;
  for (const auto& [path, file] : image_.files) used_bytes += file->GetUsedBytes();
  if (!options_.stores_take_space) return used_bytes;
  for (const auto& [path, store] : image_.stores) used_bytes += store->file_bytes;
  return used_bytes;
}

SimulatedFileImage& SimulatedDisk::GetFile(const std::string& path) const {
  const auto file = image_.files.find(Image::NormalizePath(path));
  HIVEFS_CHECK(file != image_.files.end(), "the simulated disk has no file {}", path);
  return *file->second;
}

Status SimulatedDisk::CheckDirectory(const std::string& path) const {
  return image_.directories.contains(path) ? Status() : Status::FromErrno(ENOENT, path);
}

Result<std::shared_ptr<void>> SimulatedDisk::LockPath(const std::string& path) {
  if (!locks_[path].expired()) return Status::FromErrno(EWOULDBLOCK, path);
  std::shared_ptr<void> lock = std::make_shared<Unit>();
  locks_[path] = lock;
  return lock;
}

}  // namespace hivefs
