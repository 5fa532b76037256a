#pragma once

// Administrative requests to metadata shard leaders.

#include "protocol/metadata.h"

namespace hivefs {

struct MetadataStatistics {
  uint64_t inode_count = 0;
  uint64_t orphan_count = 0;
  uint64_t logical_bytes = 0;  // The sizes of all regular files.
  uint64_t mapped_bytes = 0;   // The same without holes.
  uint64_t prepared_reference_count = 0;
  uint64_t unsealed_delta_count = 0;
  uint64_t sealed_epoch = 0;
  uint64_t rechunk_count = 0;
  Extension<uint64_t> logical_bytes_overflow_count;  // The sum has this multiple of 2^64 more.

  uint64_t GetSaturatedLogicalBytes() const {
    return logical_bytes_overflow_count.value_or(0) == 0 ? logical_bytes : UINT64_MAX;
  }
};

struct GetMetadataStatisticsRequest {
  static constexpr Method kMethod{"metadata.GetStatistics", kAllRoles};
  using Reply = MetadataStatistics;
};

struct JournalSummary {
  MountId mount;
  std::string host_name;
  Sequence watermark;
  bool is_evicted = false;
  uint64_t prepare_count = 0;
  uint64_t retained_file_count = 0;
  uint64_t owned_inode_count = 0;
  std::vector<InodeId> owned_inodes;  // At most max_inode_count.
  bool awaits_salvage = false;        // It owned an inode at its eviction, and is not forgotten.
  JournalId exported_journal;         // From its RegisterRequest, while that mount epoch lasts.
};

struct ListJournalsReply {
  std::vector<JournalSummary> journals;
};

struct ListJournalsRequest {
  static constexpr Method kMethod{"metadata.ListJournals", kAdminRoles};
  using Reply = ListJournalsReply;

  uint32_t max_inode_count = 16;
};

// Fences the journal, and ends its ownerships and locks. Its Prepares stay, and so does a copy of
// each file that it owned (RegisterReply::retained_files).
struct EvictJournalRequest {
  static constexpr Method kMethod{"metadata.EvictJournal", kAdminRoles};
  using Reply = EmptyReply;

  JournalId journal;
};

// Drops the Prepares and retained files of an evicted journal, which stays fenced. A host may send
// it only for its own journal.
struct ForgetJournalRequest {
  static constexpr Method kMethod{"metadata.ForgetJournal", kAdminRoles | kWriterRoles};
  using Reply = EmptyReply;

  JournalId journal;
};

// Drops the retained copies of `inodes`, which the export of the evicted `journal` does not need.
struct DropRetainedFilesRequest {
  static constexpr Method kMethod{"metadata.DropRetainedFiles", kWriterRoles};
  static constexpr size_t kMaxInodeCount = 2048;
  using Reply = EmptyReply;

  JournalId journal;
  std::vector<InodeId> inodes;
};

struct InspectInodesReply {
  std::vector<Inode> inodes;  // Those that exist.
};

// Reads committed inodes with no recall and no lease.
struct InspectInodesRequest {
  static constexpr Method kMethod{"metadata.InspectInodes", kAllRoles};
  using Reply = InspectInodesReply;
  static constexpr size_t kMaxInodeCount = 128;  // One message holds them with kMaxXattrBytes each.

  std::vector<InodeId> inodes;
};

// Reads committed entries with no recall and no lease. An absent name gives inode 0.
struct InspectEntriesRequest {
  static constexpr Method kMethod{"metadata.InspectEntries", kAllRoles};
  using Reply = std::vector<InodeId>;

  std::vector<std::pair<InodeId, std::string>> names;  // Each is a directory and a name in it.
};

// Searches the first 16,384 committed entries of `directory`, with no recall and no lease. Returns
// one name for each of `inodes` that it finds.
struct FindNamesRequest {
  static constexpr Method kMethod{"metadata.FindNames", kAllRoles};
  using Reply = std::map<InodeId, std::string>;

  InodeId directory;
  std::vector<InodeId> inodes;
};

}  // namespace hivefs
