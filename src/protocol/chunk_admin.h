#pragma once

// Garbage collection, statistics and audit requests to chunk shards and their nodes.

#include <optional>
#include <string>

#include "protocol/chunk.h"
#include "protocol/shard_map.h"

namespace hivefs {

// The nodes that keep the bytes of all chunks of `shard`: replica_count of its `nodes`, in their
// order but chosen independently of it. Another voter keeps a chunk until all holders have it.
// Every voter of an erasure-coded shard is a holder.
std::vector<NodeId> GetHolderNodes(const ShardMap& map, const ShardInfo& shard);

// After its shard has lost entries, a leaving node scans its containers, and uploads each chunk
// that is referenced and not indexed. The move would not copy such a chunk.
struct LossScanResult {
  uint64_t data_loss_count = 0;  // The leader's, before the scan began.
  bool has_unreadable_containers = false;
};

// One replica's view of its shard.
struct ChunkShardStatistics {
  ShardId shard;
  bool is_leader = false;

  // Replicated.
  uint64_t chunk_count = 0;
  uint64_t distinct_bytes = 0;  // One copy, before compression.
  uint64_t condemned_count = 0;
  uint64_t condemned_bytes = 0;
  uint64_t candidate_batch_count = 0;  // Queued for the next sweep. While not 0, an epoch has work.
  uint64_t swept_epoch = 0;

  // Of this replica.
  uint64_t held_count = 0;
  uint64_t stored_bytes = 0;        // The held chunks, after compression.
  uint64_t repair_count = 0;        // Chunks in the repair queue.
  uint64_t unrepairable_count = 0;  // Those of which no replica has an intact copy.
  // The replica is a holder, has caught up since its start, and durably has every repairable chunk
  // of its applied entries.
  bool is_complete = false;
  uint64_t applied_index = 0;
  uint64_t data_loss_count = 0;  // See Replica::GetDataLossCount.
  LossScanResult loss_scan;
  bool is_recounting = false;  // The reference counts are incomplete, whatever swept_epoch is.
  // In an erasure-coded shard: the chunks that are stored as whole copies until their conversion.
  Extension<uint64_t> unconverted_count;
  // Present after a split, until the totals and the held chunks have been counted again.
  Extension<bool> is_estimate;
  Extension<uint64_t> recount_epoch;  // The latest that has recounted the references, if one has.
};

// To the leader.
struct GetChunkShardStatisticsRequest {
  static constexpr Method kMethod{"chunk.GetShardStatistics", kAllRoles};
  using Reply = ChunkShardStatistics;
};

// Totals since the start of the process.
struct ChunkStoreCounters {
  uint64_t offered_count = 0;
  uint64_t duplicate_count = 0;  // Offers answered kStored.
  uint64_t uploaded_bytes = 0;   // Received in Upload requests.
  uint64_t read_bytes = 0;       // Sent in Read replies.
  uint64_t cache_hit_bytes = 0;
  uint64_t repaired_bytes = 0;
  uint64_t compacted_bytes = 0;
  uint64_t scrubbed_bytes = 0;
  uint64_t damaged_count = 0;
  uint64_t deleted_count = 0;
};

struct ChunkNodeStatistics {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;  // Until writers get ENOSPC.
  uint64_t container_bytes = 0;  // The container files on working disks, garbage included.
  uint64_t stored_bytes = 0;     // The sum over `shards`.
  std::vector<std::string> failed_directories;
  ChunkStoreCounters counters;
  std::vector<ChunkShardStatistics> shards;
  bool is_first_disk_full = false;  // It holds the Raft log and the key-value store.
  // The disks that have not failed, if appends keep failing on all of them.
  std::vector<std::string> unwritable_directories;
  bool is_first_disk_low = false;  // FirstDiskLevel::kReserveOnly, which makes available_bytes 0.
  // The mean wait for upload credits, over about the last second.
  Extension<uint32_t> upload_wait_ms;
  // See MemberDelays. Only a control leader of release 0.4.0 reads it.
  Extension<std::vector<NodeId>> delaying_members;
  Extension<bool> has_unverified_containers;  // Present if SearchContainersRequest has work.
};

// To a node (ShardId 0).
struct GetChunkNodeStatisticsRequest {
  static constexpr Method kMethod{"chunk.GetNodeStatistics", kAllRoles};
  using Reply = ChunkNodeStatistics;
};

// To the leader, once every metadata shard has sealed `epoch`. Delivers the deltas, sweeps, and
// returns when the sweep has committed. Idempotent; a repeat resumes. A chunk whose last reference
// ended before seal e is deleted by sweep e + 1.
struct CollectChunksRequest {
  static constexpr Method kMethod{"chunk.Collect"};
  using Reply = ChunkShardStatistics;

  uint64_t epoch = 0;
};

struct SettleChunksReply {
  uint64_t unrepairable_count = 0;
  std::string error;  // Why a replica has other work left, if one has.
  NodeId node;        // The one that answers.
};

// To a node (ShardId 0). Its replicas apply what has committed, run one repair pass and drop
// surplus copies; then it compacts its containers. Unrepairable chunks do not block the reply.
struct SettleChunksRequest {
  static constexpr Method kMethod{"chunk.Settle", kAdminRoles};
  using Reply = SettleChunksReply;

  bool scrubs = false;  // First verifies every held chunk.
};

// To a node (ShardId 0) that reports has_unverified_containers. It reads the record headers of
// those containers, and stores the chunks that files use and that the indexes or its own locations
// lack.
struct SearchContainersRequest {
  static constexpr Method kMethod{"chunk.SearchContainers", kAdminRoles};
  using Reply = EmptyReply;
};

// The first disk of a node has its log and its key-value store.
enum class FirstDiskLevel : uint8_t { kAvailable, kReserveOnly, kFull };

struct ChunkSpace {
  uint64_t capacity_bytes = 0;
  uint64_t available_bytes = 0;   // Until writers get ENOSPC.
  uint64_t uploadable_bytes = 0;  // The same plus the reserve for journaled data.
  FirstDiskLevel first_disk_level = FirstDiskLevel::kAvailable;
};

// To a node (ShardId 0).
struct GetChunkSpaceRequest {
  static constexpr Method kMethod{"chunk.GetSpace", kAllRoles};
  using Reply = ChunkSpace;
};

struct ConfirmCopiesReply {
  std::vector<uint8_t> is_held;   // 1 for a durable copy that is not known to be damaged.
  bool holds_all_chunks = false;  // The same is true of every chunk of its applied entries.
  NodeId node;                    // The one that answers.
};

// To a holder. Fails with kConflict unless the receiver's shard map has `map_version`, so that two
// replicas never drop a chunk in reliance on each other. The receiver first applies the log through
// `applied_index`, because an earlier entry may still delete its copy.
struct ConfirmCopiesRequest {
  static constexpr Method kMethod{.name = "chunk.ConfirmCopies", .is_grouped = true};
  using Reply = ConfirmCopiesReply;

  std::vector<ChunkHash> hashes;
  uint64_t map_version = 0;
  uint64_t applied_index = 0;
  bool verifies_copies = false;  // Reads each copy, and checks its checksum.
  // No host waits for the reply, so the receiver may postpone the flush of its repairs. Without
  // `verifies_copies` the reply is only a preview, and the copies need not be durable.
  Extension<bool> is_background;
};

struct ChunkCopy {
  std::string path;  // Of the container, on the replica's node.
  uint64_t offset = 0;
  uint32_t stored_size = 0;
  Extension<FragmentId> fragment;
};

struct LocateChunksReply {
  std::vector<std::optional<ChunkCopy>> copies;
  NodeId node;  // The one that answers.
};

// Any replica answers with its own copies.
struct LocateChunksRequest {
  static constexpr Method kMethod{"chunk.Locate", kAllRoles};
  using Reply = LocateChunksReply;

  std::vector<ChunkHash> hashes;
};

inline constexpr uint32_t kMaxListedChunkCount = 16384;  // In one page of a listing.

struct ListChunkIndexReply {
  std::vector<std::pair<ChunkHash, ChunkIndexEntry>> entries;  // Sorted.
  bool is_end = false;
  uint64_t delivered_epoch = 0;
  bool is_delivery_partial = false;  // Some counts include the next epoch.
};

// A linearizable read on the leader.
struct ListChunkIndexRequest {
  static constexpr Method kMethod{.name = "chunk.ListIndex",
                                  .allowed_roles = kAdminRoles,
                                  .channel = Channel::kBulk,
                                  .retries_on_slow_node = true};
  using Reply = ListChunkIndexReply;

  std::optional<ChunkHash> after_hash;
  uint32_t max_count = kMaxRequestChunkCount;
};

struct ReplicaRecord {
  ChunkHash hash;
  bool is_corrupt = false;
  Extension<FragmentId> fragment;
};

struct ListReplicaRecordsReply {
  std::vector<ReplicaRecord> records;  // Sorted; not empty unless is_end.
  bool is_end = false;
  NodeId node;  // The one that answers.
};

// Any replica answers, after applying what has committed. It lists its live copies, whether indexed
// or not, and reads each one's record header from its container. A copy whose container is gone is
// omitted. Absent and corrupt copies join the repair queue.
struct ListReplicaRecordsRequest {
  static constexpr Method kMethod{"chunk.ListReplicaRecords", kAdminRoles, Channel::kBulk};
  using Reply = ListReplicaRecordsReply;

  std::optional<ChunkHash> after_hash;
  uint32_t max_count = kMaxRequestChunkCount;
  bool is_deep = false;  // Also reads and hashes the bytes.
  // Random, and the same for all pages of a listing. Their copies may be read in advance.
  uint64_t listing_id = 0;
};

}  // namespace hivefs
