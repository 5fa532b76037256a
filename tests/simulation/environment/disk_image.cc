#include "simulation/environment/disk_image.h"

#include <algorithm>
#include <filesystem>

namespace hivefs {
namespace {

void ApplyDirectoryChange(const SimulatedDiskImage::DirectoryChange& change,
                          SimulatedDiskImage::FileMap& files) {
  files.erase(change.removed_path);
  if (!change.added_path.empty()) files[change.added_path] = change.file;
}

}  // namespace

void SimulatedStoreImage::ApplyBatch(const KeyValueBatch& batch, Entries& entries) {
  for (const auto& [begin, end] : batch.deleted_ranges) {
    HIVEFS_CHECK(begin <= end, "a deleted range ends before it begins");
    entries.erase(entries.lower_bound(begin), entries.lower_bound(end));
  }
  for (const auto& [key, value] : batch.values) {
    if (value) {
      entries.insert_or_assign(key, *value);
    } else {
      entries.erase(key);
    }
  }
}

uint64_t SimulatedStoreImage::SumFlushBytes(uint64_t version) const {
  uint64_t byte_count = 0;
  for (uint64_t next = durable_version; next < std::min(version, GetVersion()); ++next) {
    for (const auto& [key, value] : unflushed_batches[next - durable_version].values)
      byte_count += key.size() + (value ? value->size() : 0);
  }
  return byte_count;
}

void SimulatedStoreImage::CompactFiles(uint64_t free_bytes) {
  compacted_bytes = 0;
  for (const auto& [key, value] : durable_entries) compacted_bytes += key.size() + value.size();
  if (compacted_bytes <= free_bytes) file_bytes = compacted_bytes;
}

void SimulatedStoreImage::FlushToVersion(uint64_t version) {
  file_bytes += SumFlushBytes(version);
  for (; durable_version < version && !unflushed_batches.empty(); ++durable_version) {
    ApplyBatch(unflushed_batches.front(), durable_entries);
    unflushed_batches.pop_front();
  }
}

std::string SimulatedDiskImage::NormalizePath(const std::string& path) {
  std::string normalized = (std::filesystem::path("/") / path).lexically_normal();
  if (normalized.size() > 1 && normalized.ends_with('/')) normalized.pop_back();
  return normalized;
}

std::string SimulatedDiskImage::GetParentPath(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

void SimulatedDiskImage::CreateDirectories(std::string path) {
  while (directories.insert(path).second) path = GetParentPath(path);
}

void SimulatedDiskImage::ChangeDirectory(DirectoryChange change) {
  change.version = ++directory_version;
  ApplyDirectoryChange(change, files);
  unsynced_changes.push_back(std::move(change));
}

void SimulatedDiskImage::SyncDirectory(const std::string& path, uint64_t version) {
  std::erase_if(unsynced_changes, [&](const DirectoryChange& change) {
    const std::string& child = change.added_path.empty() ? change.removed_path : change.added_path;
    if (change.version > version || GetParentPath(child) != path) return false;
    ApplyDirectoryChange(change, durable_files);
    return true;
  });
}

void SimulatedDiskImage::CutPower(SeededRandom& random, SimulatedLossCounts& counts) {
  const double keep_probability = random.PickValue({0.0, 0.3, 0.6, 0.9, 0.98});
  for (const DirectoryChange& change : std::exchange(unsynced_changes, {})) {
    if (random.GenerateBool(keep_probability)) {
      ApplyDirectoryChange(change, durable_files);
    } else {
      ++counts.undone_directory_change_count;
    }
  }
  files = durable_files;
  for (const auto& [path, file] : files) file->CutPower(keep_probability, random, counts);
}

void SimulatedDiskImage::ReplaceDirectory(const std::string& path,
                                          const SimulatedDiskImage& source) {
  const auto is_inside = [&](const auto& entry) { return entry.first.starts_with(path + "/"); };
  const auto replace_entries = [&](auto& entries, const auto& source_entries) {
    std::erase_if(entries, is_inside);
    std::ranges::copy_if(source_entries, std::inserter(entries, entries.end()), is_inside);
  };
  replace_entries(files, source.files);
  replace_entries(stores, source.stores);
  durable_files = files;
  directories.insert(source.directories.begin(), source.directories.end());
}

SimulatedDiskImage SimulatedDiskImage::Clone() const {
  SimulatedDiskImage clone = *this;
  std::map<const SimulatedFileImage*, std::shared_ptr<SimulatedFileImage>> copies;
  const auto replace_with_copy = [&copies](std::shared_ptr<SimulatedFileImage>& file) {
    if (!file) return;
    auto& copy = copies[file.get()];
    if (!copy) copy = std::make_shared<SimulatedFileImage>(*file);
    file = copy;
  };
  for (auto& [path, file] : clone.files) replace_with_copy(file);
  for (auto& [path, file] : clone.durable_files) replace_with_copy(file);
  for (DirectoryChange& change : clone.unsynced_changes) replace_with_copy(change.file);
  for (auto& [path, store] : clone.stores) store = std::make_shared<SimulatedStoreImage>(*store);
  return clone;
}

}  // namespace hivefs
