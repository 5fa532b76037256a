#pragma once

#include "client/inodes/metadata_reader.h"

namespace hivefs {

// Recognizes a walk over a directory tree, and reads the listings that it will probably need next
// (journal/decisions/146-tree-walks.md).
class TreePrefetcher {
 public:
  TreePrefetcher(InodeCache& inodes, ContentStore& contents, MetadataReader& reader)
      : inodes_(inodes), contents_(contents), reader_(reader) {}

  // Follows the first page of a listing.
  void RecordListing(const HostInodePointer& directory);
  // Precedes an open for reading.
  void RecordOpen(InodeId file);

 private:
  void RecordVisit(const HostInodePointer& directory, bool reads_files);
  void PrefetchSubdirectories(const HostInodePointer& parent, size_t max_count, bool reads_files);
  Task<> PrefetchDirectory(HostInodePointer directory, size_t subdirectory_count, bool reads_files);

  InodeCache& inodes_;
  ContentStore& contents_;
  MetadataReader& reader_;
  size_t run_length_ = 0;  // The first visits of directories that have closely followed each other.
  TimePoint last_visit_time_;
  TaskScope prefetches_;
};

}  // namespace hivefs
