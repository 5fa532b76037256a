#pragma once

// The control leader's idempotent requests for snapshots (docs/development/snapshot-internals.md).
// A shard refuses a step of a cut that is aborted or superseded with kConflict.

#include "protocol/metadata.h"
#include "protocol/snapshot_id.h"

namespace hivefs {

// A cut waits this long for hosts to commit their earlier records.
inline constexpr Duration kHostConfirmationTimeout = 5s;
// Bounds each of the three rounds over the metadata shards.
inline constexpr Duration kCutRoundTimeout = 3s;
// A host leaves write-through by itself after this time, and then confirms nothing.
inline constexpr Duration kMaxWriteThroughDuration = 12s;
static_assert(kMaxWriteThroughDuration > kHostConfirmationTimeout + 2 * kCutRoundTimeout);
// During write-through, a sync waits at most this long for the commit of its records.
inline constexpr Duration kWriteThroughSyncTimeout = 750ms;

// To a mounted host (ShardId 0). From now on, each sync also awaits the commit of its records. The
// host replies once all its earlier writes have committed.
struct BeginWriteThroughRequest {
  static constexpr Method kMethod{.name = "host.BeginWriteThrough", .min_level = kLevel1};
  using Reply = MountId;

  SnapshotNumber number;
};

// To a mounted host. Returns true if, since the BeginWriteThroughRequest of `number`, no sync has
// returned before the commit of its records.
struct EndWriteThroughRequest {
  static constexpr Method kMethod{.name = "host.EndWriteThrough", .min_level = kLevel1};
  using Reply = bool;

  SnapshotNumber number;
};

// The shard delays its commit decisions, and replies once the earlier ones are delivered. If it has
// seen a later cut, the detail of the kConflict is that cut's number.
struct BeginCutRequest {
  static constexpr Method kMethod{.name = "metadata.BeginCut", .min_level = kLevel1};
  using Reply = EmptyReply;

  SnapshotNumber number;
  uint32_t max_delay_ms = 0;
};

// A journal that may have changes which the shard has not committed.
struct CutOwner {
  MountId mount;
  std::string host_name;
  bool is_evicted = false;
};

// The shard retains its present rows as a snapshot of each of `projects`, and delays all changes.
struct CutRequest {
  static constexpr Method kMethod{.name = "metadata.Cut", .min_level = kLevel1};
  using Reply = std::vector<CutOwner>;

  SnapshotNumber number;
  std::vector<ProjectId> projects;
  uint32_t max_delay_ms = 0;
  std::vector<ProjectId> omitted_projects;  // From a snapshot of the pool. Sorted.
};

// Ends the delay. Fails with kConflict if the shard has applied a commit decision since its
// BeginCut, or has changed a versioned row since its Cut.
struct EndCutRequest {
  static constexpr Method kMethod{.name = "metadata.EndCut", .min_level = kLevel1};
  using Reply = EmptyReply;

  SnapshotNumber number;
};

// Aborts the snapshot's cut if that is unfinished, and returns once the shard has none of the
// snapshot's versions.
struct DeleteVersionsRequest {
  static constexpr Method kMethod{.name = "metadata.DeleteVersions", .min_level = kLevel1};
  using Reply = EmptyReply;

  SnapshotId snapshot;
};

// The rows that have changed between a snapshot and the next, or the present.
struct SnapshotUsage {
  uint64_t version_count = 0;
  uint64_t extent_bytes = 0;  // The extents of those rows; deleting the snapshot frees no others.

  bool operator==(const SnapshotUsage&) const = default;
};

struct ShardSnapshotReport {
  SnapshotId snapshot;
  bool is_deleting = false;
  SnapshotUsage usage;
};

struct ListShardSnapshotsRequest {
  static constexpr Method kMethod{
      .name = "metadata.ListSnapshots", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = std::vector<ShardSnapshotReport>;
};

struct AuditSnapshotsReply {
  // Their versions disagree with their index of changes or with their usage.
  std::vector<SnapshotNumber> inconsistent_snapshots;
  // The snapshots whose versions use one of the chunks, each with one such file.
  std::map<SnapshotId, InodeId> chunk_users;
};

// Scans all versions of a shard.
struct AuditSnapshotsRequest {
  static constexpr Method kMethod{
      .name = "metadata.AuditSnapshots", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = AuditSnapshotsReply;

  std::vector<ChunkHash> hashes;
};

}  // namespace hivefs
