#pragma once

// The requests of an online audit (fsck). Garbage collection is held at one epoch meanwhile.

#include "protocol/references.h"

namespace hivefs {

inline constexpr size_t kMaxAuditExampleCount = 1000;
// The hashes or inodes in one message of a complete list.
inline constexpr uint32_t kAuditPageCount = 256 * 1024;

struct AuditId {
  uint64_t number = 0;  // Random.
  uint64_t epoch = 0;
};

enum class RecountKind : uint8_t {
  // Per chunk: the references in file maps and Prepares, as of the seal.
  kReferences,
  // Per chunk: the extents at the time of the scan. Unlike a Prepare, an extent needs stored bytes.
  kExtents,
  // Per MakeLinkKey: the directory entries, less the links that the inode records.
  kLinks,
};

// A sort key in the shape of a hash, whose prefix is 16 times the inode's slot. `parent` and `name`
// are ignored unless the inode is a directory.
ChunkHash MakeLinkKey(InodeId inode, uint32_t type, InodeId parent, std::string_view name);
InodeId GetLinkKeyInode(const ChunkHash& key);

// To a metadata leader, which scans its state at the audit's first request.
struct PullRecountRequest {
  static constexpr Method kMethod{"metadata.PullRecount", kNodeRoles, Channel::kBulk};
  using Reply = PullDeltasReply;

  uint64_t audit_number = 0;
  RecountKind kind = RecountKind::kReferences;
  PullDeltasRequest page;
};

// To a metadata leader: the next files, in ascending order, that use one of the chunks.
struct FindChunkUsersRequest {
  static constexpr Method kMethod{"metadata.FindChunkUsers", kAdminRoles};
  using Reply = std::vector<InodeId>;

  std::vector<ChunkHash> hashes;
  InodeId after_inode;
  uint32_t max_count = kAuditPageCount;
};

struct FoundEntry {
  InodeId directory;
  std::string name;
  InodeId inode;
  uint32_t type = 0;
};

// To a metadata leader: the entries that name one of the inodes.
struct FindEntriesRequest {
  static constexpr Method kMethod{"metadata.FindEntries", kAdminRoles};
  using Reply = std::vector<FoundEntry>;

  std::vector<InodeId> inodes;
};

struct DirectorySummary {
  InodeId id;
  InodeId parent;
  uint32_t link_count = 0;  // 0 if the entries belong to no linked directory.
  uint32_t subdirectory_count = 0;
};

// To a metadata leader: the next linked directories and other owners of entries; none at the end.
struct ListDirectoriesRequest {
  static constexpr Method kMethod{"metadata.ListDirectories"};
  using Reply = std::vector<DirectorySummary>;

  InodeId after_inode;
};

struct ChunkProblem {
  ChunkHash hash;
  std::string description;
  bool is_data_lost = false;
};

// A node whose copies the audit needed, but could not list.
struct UncheckedNode {
  NodeId node;
  std::string error;
};

struct InodeProblem {
  InodeId inode;
  std::string description;
};

struct AuditFindings {
  uint64_t chunk_count = 0;
  uint64_t missing_chunks = 0;  // Referenced, with no intact replica.
  uint64_t corrupt_replicas = 0;
  uint64_t under_replicated_chunks = 0;
  uint64_t over_replicated_chunks = 0;
  uint64_t reference_count_mismatches = 0;
  uint64_t namespace_errors = 0;
  // At most kMaxAuditExampleCount each; lost data comes first.
  std::vector<ChunkProblem> chunk_problems;
  std::vector<InodeProblem> inode_problems;
  std::vector<std::string> replica_problems;  // One for each replica that differs.
  // Inodes whose links did not add up, which a concurrent operation may explain.
  std::vector<InodeId> suspect_inodes;
  // Chunks with too few known copies, of which `unchecked_nodes` may have the others.
  uint64_t unchecked_chunks = 0;
  std::vector<UncheckedNode> unchecked_nodes;
  // Complete lists: the `missing_chunks`, and the `unchecked_chunks` with no known copy.
  std::vector<ChunkHash> missing_hashes;
  std::vector<ChunkHash> unreachable_hashes;
  // In the reply for one shard: its audit must continue after this hash.
  std::optional<ChunkHash> last_hash;
  // With a temporary copy on another voter, or not yet converted to fragments. That is no problem.
  uint64_t unsettled_chunks = 0;

  void AddChunkProblem(ChunkProblem problem);
  // Also counts a namespace error.
  void AddInodeProblem(InodeProblem problem);
  void AddUncheckedNode(const UncheckedNode& unchecked);
  void Merge(const AuditFindings& other);
  // Returns the number of problems that are only counted.
  uint64_t CountOmittedProblems() const;
  bool IsClean() const {
    return chunk_problems.empty() && inode_problems.empty() && replica_problems.empty() &&
           unchecked_chunks == 0;
  }
};

// To any node (ShardId 0), which checks one chunk shard or metadata shard.
struct AuditShardRequest {
  static constexpr Method kMethod{"node.AuditShard", kAdminRoles};
  using Reply = AuditFindings;

  AuditId audit;
  ShardId shard;
  bool is_deep = false;
  std::optional<ChunkHash> after_hash;
  uint32_t max_hash_count = kAuditPageCount;  // Of the reply's complete lists.
};

}  // namespace hivefs
