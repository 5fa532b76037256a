#pragma once

#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "simulation/environment/file_image.h"

namespace hivefs {

// The persistent part of a simulated KeyValueStore.
struct SimulatedStoreImage {
  using Entries = absl::btree_map<std::string, std::string, std::less<>>;

  static void ApplyBatch(const KeyValueBatch& batch, Entries& entries);
  // The number of batches so far.
  uint64_t GetVersion() const { return durable_version + unflushed_batches.size(); }
  // The space that FlushToVersion adds to file_bytes.
  uint64_t SumFlushBytes(uint64_t version) const;
  void FlushToVersion(uint64_t version);
  // Frees the space of replaced and deleted entries, if a copy of the others fits `free_bytes`.
  void CompactFiles(uint64_t free_bytes);

  Entries durable_entries;
  uint64_t durable_version = 0;
  std::deque<KeyValueBatch> unflushed_batches;
  uint64_t file_bytes = 0;       // Of all flushed batches, until a compaction.
  uint64_t compacted_bytes = 0;  // Of the entries, at the last attempt of a compaction.
};

// The whole content of a simulated disk, with the changes that are not durable yet. Paths are
// absolute and normalized.
struct SimulatedDiskImage {
  using FileMap = std::map<std::string, std::shared_ptr<SimulatedFileImage>>;

  // A create, removal or rename. A power loss keeps or undoes it as a whole.
  struct DirectoryChange {
    std::string removed_path;
    std::string added_path;
    std::shared_ptr<SimulatedFileImage> file;
    uint64_t version = 0;
  };

  static std::string NormalizePath(const std::string& path);
  static std::string GetParentPath(const std::string& path);

  void CreateDirectories(std::string path);
  void ChangeDirectory(DirectoryChange change);
  void SyncDirectory(const std::string& path, uint64_t version);
  void CutPower(SeededRandom& random, SimulatedLossCounts& counts);
  // Takes the files and stores under `path` from `source`, as when another disk is mounted there.
  // Neither image may have unsynced changes.
  void ReplaceDirectory(const std::string& path, const SimulatedDiskImage& source);
  // Returns a copy that shares no mutable state.
  SimulatedDiskImage Clone() const;

  FileMap files;
  FileMap durable_files;
  std::vector<DirectoryChange> unsynced_changes;
  uint64_t directory_version = 0;
  std::set<std::string> directories{"/"};
  std::map<std::string, std::shared_ptr<SimulatedStoreImage>> stores;
};

}  // namespace hivefs
