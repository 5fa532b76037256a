#pragma once

#include <memory>

#include "client/content/content_store.h"
#include "client/inodes/filesystem_types.h"
#include "client/inodes/inode_cache.h"
#include "client/inodes/inode_locks.h"
#include "client/inodes/lease_cache.h"
#include "client/inodes/lost_change_tracker.h"
#include "client/kernel/kernel_inode_table.h"
#include "client/kernel/kernel_name_cache.h"
#include "client/push/commit_waiter.h"
#include "client/push/record_pipeline.h"
#include "transfer/quota_cache.h"

namespace hivefs {

// Divisors of FilesystemOptions::memory_bytes.
inline constexpr uint64_t kPipelineMemoryDivisor = 2;
inline constexpr uint64_t kContentMemoryDivisor = 3;
inline constexpr uint64_t kInodeMemoryDivisor = 6;
inline constexpr uint64_t kSnapshotMemoryDivisor = 12;  // Only used below `.snapshots`.

// The connections and caches that all parts of a host share.
struct HostContext {
  Environment& environment;
  const FilesystemOptions options;
  const std::unique_ptr<RpcEndpoint> endpoint;
  const std::unique_ptr<ShardRouter> router;
  const std::unique_ptr<RecordPipeline> pipeline;

  const MountId& mount = pipeline->GetMountId();  // It changes when the journal is salvaged.
  ContentStore contents{environment,      *router,
                        *pipeline,        options.memory_bytes / kContentMemoryDivisor,
                        options.chunking, options.disk_cache};
  LeaseCache leases{*router, mount, [this] { pipeline->ReportEviction(); }};
  InodeCache inodes{options.memory_bytes / kInodeMemoryDivisor};
  LostChangeTracker lost_changes{*router, *pipeline, inodes};
  QuotaCache quotas{*router};
  KernelInodeTable nodes;
  InodeLocks creation_locks;  // The directories that have an unanswered create request.
  KernelNameCache* kernel_names = nullptr;
  std::function<SyncMode()> get_sync_mode = [] { return SyncMode::kNone; };
  uint64_t open_report_tick = 0;  // When the host last told the hive which orphans are open.
  TimePoint last_drain_time;      // The start of the last drain of all inodes.

  ShardId GetShardOf(InodeId inode) const {
    return router->GetShardMap()->GetMetadataShard(inode).id;
  }
  Timestamp GetWallTime() const { return environment.GetWallTime(); }
  // Ends the kernel's caching of a cache group, or of the narrow group of one inode.
  Task<> RevokeKernelGrants(InodeId group) const;
  // See KernelFileCache.
  Task<> WaitForEarlierWritebacks(std::optional<InodeId> inode) const;
  // EROFS, or the failure of the mount.
  Status CheckWritable() const;
  // These complete once the earlier changes of one inode, or of all, are committed.
  Task<Status> DrainInode(HostInodePointer inode,
                          CommitWaiter waiter = CommitWaiter::kApplication) const;
  Task<Status> DrainAll();
  // Calls DrainInode and LostChangeTracker::ReportLoss, before a rename or a link.
  Task<Status> DrainForNewName(HostInodePointer inode);
};

}  // namespace hivefs
