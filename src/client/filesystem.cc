// The life cycle of a Filesystem. Its operations are in filesystem_*.cc.

#include "client/filesystem.h"

#include <spdlog/spdlog.h>

#include "client/host_components.h"
#include "client/recovery/pool_growth.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// After a short replay, the first programs on the mount find the old locks free.
constexpr Duration kInheritedLockTimeout = 1s;
constexpr Duration kUnregisterTimeout = 1s;

}  // namespace

Task<Result<std::unique_ptr<Filesystem>>> Filesystem::Start(Environment& environment,
                                                            FilesystemOptions options) {
  std::unique_ptr<RpcEndpoint> endpoint = RpcEndpoint::Create(environment);
  const TimePoint start_time = GetTime();
  const TimePoint deadline = start_time + options.connect_timeout;
  Status minority_error;
  std::unique_ptr<ShardRouter> router = HIVEFS_CO_TRY(
      co_await ShardRouter::Connect(*endpoint, options.node_addresses, deadline, &minority_error));
  if (IsConnectionRefusal(minority_error)) co_return minority_error;
  const RecordPipelineOptions pipeline_options{
      .journal_path = options.journal_path,
      .journal_size = options.journal_size,
      .memory_bytes = options.memory_bytes / kPipelineMemoryDivisor,
      .detects_journal_copies = options.detects_journal_copies};
  std::unique_ptr<RecordPipeline> pipeline =
      HIVEFS_CO_TRY(co_await RecordPipeline::Open(environment, *router, pipeline_options));
  if (!minority_error.ok() &&
      !HasRecordedRevocations(pipeline->journal(), *router->GetShardMap())) {
    // The map may be that of a revoked node, which must not remain as a relay either.
    const PoolId journal_pool = std::exchange(router, nullptr)->GetShardMap()->pool;
    endpoint = RpcEndpoint::Create(environment);
    router = HIVEFS_CO_TRY(co_await ShardRouter::Connect(*endpoint, options.node_addresses,
                                                         GetTime() + options.connect_timeout));
    if (router->GetShardMap()->pool != journal_pool) co_return minority_error;
  }
  const NodeId last_node_id = std::max(pipeline->journal().GetLastNodeId(),
                                       options.last_node_ids[router->GetShardMap()->pool]);
  HIVEFS_CO_TRY(co_await WaitForLastNodeId(*router, last_node_id, options.node_addresses,
                                           GetTime() + options.connect_timeout));
  std::unique_ptr<HostComponents> host(
      new HostComponents{{environment, std::move(options), std::move(endpoint), std::move(router),
                          std::move(pipeline)}});
  host->tasks.Spawn(RecordShardMaps(*host->context.router, host->context.pipeline->journal()));
  HIVEFS_CO_TRY(co_await host->supervisor.Start(start_time));
  host->names.order.AdoptInheritedChanges();
  co_await AwaitFor(kInheritedLockTimeout, host->locks.RemoveInheritedLocks());
  co_return std::make_unique<Filesystem>(std::move(host));
}

Filesystem::Filesystem(std::unique_ptr<HostComponents> host) : host_(std::move(host)) {
  host_->status_handler = host_->context.endpoint->Serve<GetHostStatusRequest>(
      {}, [this](const Identity& /*caller*/, GetHostStatusRequest /*request*/) {
        return MakeReadyFuture(Result<HostStatus>(GetHostStatus()));
      });
}

Filesystem::~Filesystem() = default;

HostComponents& Filesystem::BeginOperation() {
  ++host_->operation_count;
  return *host_;
}

void Filesystem::SetKernelNameCache(KernelNameCache* cache) { host_->context.kernel_names = cache; }

void Filesystem::SetKernelFileCache(KernelFileCache* cache) {
  host_->context.inodes.SetKernelFiles(cache);
}

void Filesystem::SetSyncModeSource(std::function<SyncMode()> get_mode) {
  host_->context.get_sync_mode = std::move(get_mode);
}

KernelInodeTable& Filesystem::GetKernelInodeTable() { return host_->context.nodes; }

SnapshotReader& Filesystem::GetSnapshotReader() { return host_->snapshots; }

std::shared_ptr<FileContent> Filesystem::OpenSnapshotContent(SnapshotId snapshot,
                                                             const Inode& inode) {
  return host_->context.contents.OpenSnapshotContent(snapshot, inode);
}

uint64_t Filesystem::GetLossCount() const { return host_->loss_count; }

Task<Status> Filesystem::Drain() {
  host_->context.last_drain_time = GetTime();
  HIVEFS_CO_TRY(co_await host_->context.contents.FlushAll());
  // Any shard's answer can reveal a loss.
  const auto map = host_->context.router->GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards) {
    HIVEFS_CO_TRY(co_await host_->context.pipeline->WaitUntilRegistered(shard.id));
  }
  HIVEFS_CO_TRY(co_await host_->context.pipeline->Drain());
  const bool is_unreachable = HIVEFS_CO_TRY(co_await host_->supervisor.HasUnreachableChanges());
  if (!is_unreachable && !host_->context.pipeline->journal().HasLostChanges()) co_return Status();
  co_return Status::FromErrno(EIO,
                              "some changes of this host could not be committed, or may be in "
                              "another journal; see /lost+found and the mount's log. "
                              "Each drain fails until `hivefs drain --acknowledge-loss`");
}

void Filesystem::RecordDiscardedStores(InodeId inode) {
  host_->context.lost_changes.RecordDiscardedStores(inode);
}

void Filesystem::AcknowledgeLoss() { host_->supervisor.AcknowledgeLoss(); }

void Filesystem::ExportUnreadableFiles() {
  spdlog::warn("on request, unreadable chunks of the journal count as damaged");
  host_->context.pipeline->journal().AbandonUnreadableChunks();
}

Task<Status> Filesystem::Shutdown() {
  for (const FileHandleId handle : host_->handles.ListHandles()) host_->handles.Close(handle);
  // The journal is synced first, because the hive may be unreachable.
  HIVEFS_CO_TRY(co_await host_->context.contents.FlushAll());
  HIVEFS_CO_TRY(co_await host_->context.pipeline->WaitUntilAllDurable());
  HIVEFS_CO_TRY(co_await host_->context.pipeline->journal().DisableMirror());
  HIVEFS_CO_TRY(co_await host_->context.pipeline->Drain());
  HIVEFS_CO_TRY(co_await host_->ownership.ReleaseAll());
  HIVEFS_CO_TRY(co_await host_->locks.RemoveAllLocks());
  // A shard that misses this request notices the departure by a timeout.
  ShardRouter& router = *host_->context.router;
  co_await CallShards(router, router.GetShardMap()->metadata_shards,
                      UnregisterRequest{host_->context.mount}, GetTime() + kUnregisterTimeout);
  co_return Status();
}

HostStatus Filesystem::GetHostStatus() {
  HostStatus status{.operation_count = host_->operation_count,
                    .is_read_only = host_->context.options.read_only,
                    .write_error = host_->context.pipeline->GetFailure().message(),
                    .has_unreported_loss = host_->context.pipeline->journal().HasLostChanges()};
  status.stop_timeout_ms = host_->context.options.stop_timeout / 1ms;
  status.pool = host_->context.router->GetShardMap()->pool;
  host_->context.pipeline->FillStatus(status);
  host_->context.contents.FillStatus(status);
  return status;
}

Task<ProjectId> Filesystem::FindProject(InodeId inode) {
  if (inode == kRootInode) co_return kRootProject;
  const Result<HostInodePointer> known = co_await host_->reader.GetKnownInode(inode);
  co_return known.ok() ? (*known)->state.GetProject() : kRootProject;
}

Task<Result<FilesystemSpace>> Filesystem::GetSpace(ProjectId project) {
  co_return co_await BeginOperation().space.GetSpace(project);
}

}  // namespace hivefs
