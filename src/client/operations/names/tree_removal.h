#pragma once

#include "client/inodes/metadata_reader.h"
#include "client/inodes/ownership_manager.h"

namespace hivefs {

// Recognizes a recursive removal, and acquires the inodes that it will remove next, so that each
// removal is a journal record instead of a request (journal/decisions/122-metadata-rows.md).
class TreeRemovalDetector {
 public:
  TreeRemovalDetector(HostContext& host, MetadataReader& reader, OwnershipManager& ownership)
      : host_(host), reader_(reader), ownership_(ownership) {}

  // Precedes each unlink and rmdir. The caller has locked `parent`.
  Task<> PrepareRemoval(HostInodePointer parent, std::string name);

 private:
  std::vector<DirectoryEntry> ListFirstEntries(const HostInode& parent, size_t max_count);

  HostContext& host_;
  MetadataReader& reader_;
  OwnershipManager& ownership_;
  // The current run of removals, each of the first entry of its directory's listing.
  size_t run_length_ = 0;
  size_t unread_file_count_ = 0;  // At its end, the files that the program has not opened.
  TimePoint run_start_time_;
  bool has_removed_directory_ = false;
  TimePoint last_removal_time_;
};

}  // namespace hivefs
