#pragma once

#include <sys/stat.h>

#include <map>
#include <string>
#include <vector>

#include "base/codec.h"
#include "base/ids.h"
#include "base/units.h"
#include "chunking/extent.h"
#include "protocol/project_id.h"

namespace hivefs {

inline constexpr size_t kMaxNameLength = 255;
inline constexpr size_t kMaxSymlinkLength = 4095;
inline constexpr uint32_t kMaxLinkCount = 65000;  // Of a non-directory.
inline constexpr uint64_t kMaxFileSize = uint64_t{1} << 60;
inline constexpr size_t kMaxXattrBytes = 128 * kKiB;  // All names and values of one inode.
inline constexpr size_t kMaxInlineExtentCount = 4;

// The exclusive right to modify an inode. It never expires.
struct Ownership {
  JournalId journal;        // 0 if the inode is unowned.
  uint64_t generation = 0;  // Incremented by each grant; a new owned inode has 1.

  bool operator==(const Ownership&) const = default;
};

struct Attributes {
  uint32_t mode = 0;  // File type and permission bits.
  uint32_t uid = 0;
  uint32_t gid = 0;
  uint32_t link_count = 0;  // 0 for an orphan. A directory has 2 plus its subdirectories.
  uint64_t device = 0;
  uint64_t size = 0;
  uint64_t mapped_bytes = 0;  // The total length of the extents.
  Timestamp access_time;
  Timestamp modify_time;
  Timestamp change_time;

  bool operator==(const Attributes&) const = default;
  bool HasSamePermissions(const Attributes& other) const {
    return mode == other.mode && uid == other.uid && gid == other.gid;
  }
};

// From `offset` to the next segment, a paged file map is stored under `id`. Before the first
// segment the id is 0. A large truncation starts a segment, and the old pages are removed later.
struct MapSegment {
  uint64_t offset = 0;
  uint64_t id = 0;
};

struct Inode {
  InodeId id;
  Attributes attributes;
  Ownership owner;
  // The log index of the last change, plus the shard's offset. It orders replies about this inode.
  uint64_t version = 0;
  // The version of the last change to the size or the file map.
  uint64_t content_version = 0;
  // The newest link: exact for a directory, and otherwise a hint for reporting paths.
  InodeId parent;
  std::string name;
  // The unit of cache invalidation: a directory itself, or else the directory of creation. It is on
  // the inode's shard.
  InodeId cache_group;
  std::string symlink_target;
  std::map<std::string, std::string> xattrs;
  // The whole file map, unless has_extent_pages.
  std::vector<Extent> inline_extents;
  bool has_extent_pages = false;
  std::vector<MapSegment> map_segments;
  // Sorted ranges [first, second] near which chunk boundaries may differ from those of a sequential
  // write.
  std::vector<std::pair<uint64_t, uint64_t>> rechunk_ranges;
  // An orphan that no host has open, but whose owner cannot drain. It has no extents, and writes to
  // it have no effect, so their chunks need not be stored.
  bool is_discarded = false;
  // The creator, until another journal changes or acquires the inode. Only it may own a directory.
  JournalId sole_writer;
  // Set while only re-chunking has changed content_version: its value before that.
  Extension<uint64_t> bytes_version;
  // Of a copy that an eviction retains: the generation of the broken ownership. Absent before
  // 0.3.0.
  Extension<uint64_t> evicted_generation;
  // Only of an owned file: its size with the committed parts of an unfinished append. The file map
  // includes those parts, but only the owner reads them.
  Extension<uint64_t> unfinished_size;
  Extension<ProjectId> project;  // Absent for kRootProject.

  ProjectId GetProject() const { return project.value_or(kRootProject); }
  bool IsProjectRoot() const { return project && GetProjectRoot(*project) == id; }
  // The version of the last change that may have changed the size or the bytes.
  uint64_t GetBytesVersion() const { return bytes_version.value_or(content_version); }
  void RecordBytesChange(uint64_t version) {
    content_version = version;
    bytes_version.reset();
  }
  void ExposeUnfinishedAppend(uint64_t version) {
    if (!unfinished_size) return;
    attributes.size = *unfinished_size;
    unfinished_size.reset();
    RecordBytesChange(version);
  }
  bool IsDirectory() const { return S_ISDIR(attributes.mode); }
  bool IsRegularFile() const { return S_ISREG(attributes.mode); }
};

}  // namespace hivefs
