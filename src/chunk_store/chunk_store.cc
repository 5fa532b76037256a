#include "chunk_store/chunk_store.h"

#include <spdlog/spdlog.h>

#include "chunk_store/chunk_shard.h"
#include "chunk_store/compactor.h"
#include "chunk_store/container_recovery.h"
#include "chunk_store/node_read_service.h"
#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

constexpr Duration kMaintenanceInterval = 1s;
constexpr Duration kNearlyFullCompactionInterval = 200ms;
constexpr Duration kEpochAfterLossTimeout = 3s;
constexpr uint64_t kMaxConcurrentMergeBytes = 32 * kMiB;
constexpr uint64_t kMinMergeBytes = kMaxConcurrentMergeBytes / 32;  // Each merge has buffers.
// A disk that fails this many checks in a row gets no more writes until the node restarts.
constexpr int kMaxFailedCheckCount = 5;

// A filesystem on a dead device may still report its free space, so this needs a write.
Task<Status> ProbeDisk(Disk& disk, std::string directory) {
  const std::shared_ptr<File> file =
      HIVEFS_CO_TRY(co_await disk.OpenFile(directory + "/probe", {.create = true, .direct = true}));
  co_return co_await file->WriteAndSync(
      0, BufferList(1, Buffer::FromString(std::string(kDiskBlockSize, 0))));
}

bool IsDiskFailure(const Status& status) {
  constexpr std::array kResourceErrors = {ENOSPC, EDQUOT, EMFILE, ENFILE, ENOMEM};
  return !status.ok() && std::ranges::count(kResourceErrors, status.ToErrno()) == 0;
}

KeyValueWorkspace GetStoreWorkspace(KeyValueStore& store) {
  const KeyValueWorkspace workspace = store.GetWorkspace();
  const uint64_t buffered_bytes = *store.buffered_bytes;
  return {workspace.flush_bytes + buffered_bytes, workspace.total_bytes + buffered_bytes};
}

class ChunkStoreImpl final : public ChunkStore {
 public:
  ChunkStoreImpl(Environment& environment, KeyValueStore& store, ShardRouter& router,
                 NodeStatusCache& node_statuses, ChunkStoreOptions options)
      : store_(store),
        node_(environment, router, node_statuses, std::move(options)),
        compactor_(node_, store, registry_, verifier_) {}

  Task<Status> Start(KeyValueStore& store) {
    HIVEFS_CO_TRY(co_await node_.runs.GetDisk().CreateDirectories(node_.runs.GetPath()));
    node_.temporary_space->SetWorkspaceSource([&store] { return GetStoreWorkspace(store); });
    ContainerTable& containers = node_.containers;
    std::vector<Task<Status>> recoveries;
    recoveries.reserve(containers.GetDiskCount());
    const bool has_log_entries = store.Scan("", "\xff")->IsValid();
    const auto recover_disk = [&](size_t index) -> Task<Status> {
      const auto error = node_.options.directory_errors.find(index);
      if (error != node_.options.directory_errors.end()) co_return error->second;
      co_return co_await RecoverContainers(containers, index, store, registry_, has_log_entries);
    };
    for (size_t index = 0; index < containers.GetDiskCount(); ++index) {
      recoveries.push_back(recover_disk(index));
    }
    const std::vector<Status> statuses = co_await AwaitAll(std::move(recoveries));
    verifier_.AddRecoveredContainers();
    const bool has_working_disk = std::ranges::any_of(statuses, &Status::ok);
    for (size_t index = 0; index < statuses.size(); ++index) {
      if (statuses[index].ok()) {
        scope_.Spawn(MonitorDisk(index));
      } else if (has_working_disk && statuses[index].code() == ErrorCode::kErrno) {
        MarkDiskFailed(index, statuses[index]);
      } else {
        co_return statuses[index];
      }
    }
    // Uploads that were admitted together must fit the reserve of a small pool.
    const uint64_t capacity_bytes = containers.GetSpace().capacity_bytes;
    node_.upload_credits.SetCapacity(
        std::min(node_.options.memory_bytes / 3, std::max(capacity_bytes / 64, kMiB)));
    ServeRequests();
    co_return Status();
  }

  std::unique_ptr<StateMachine> CreateShard(Replica& replica,
                                            std::shared_ptr<const ShardMap> map) override {
    return std::make_unique<ChunkShard>(node_, registry_, replica, std::move(map));
  }

  void StartCompaction() override {
    registry_.ForgetUnopenedShards();
    scope_.Spawn(verifier_.FetchRequiredEpoch());
    scope_.Spawn(RunLossScans());
    scope_.Spawn([this]() -> Task<> {
      for (;; co_await SleepFor(kMaintenanceInterval)) co_await verifier_.RecordEpochAfterLosses();
    });
    handlers_.push_back(node_.router.GetEndpoint().Serve<SearchContainersRequest>(
        ShardId{},
        [this](const Identity& /*caller*/, SearchContainersRequest) -> Task<Result<EmptyReply>> {
          HIVEFS_CO_TRY(co_await verifier_.SearchContainers(compactor_.GetPassMutex()));
          co_return EmptyReply{};
        }));
    scope_.Spawn([this]() -> Task<> {
      while (true) {
        co_await SleepFor(kMaintenanceInterval);
        UpdateWorkspace();
        co_await compactor_.CheckpointContainers();
        if (compaction_scope_.size() == 0) compaction_scope_.Spawn(RunCompactionPasses());
        if (node_.runs.IsRemovalDue())
          co_await node_.runs.RemoveGarbage(compactor_.FlushShardWrites());
      }
    });
  }

  void ConfirmPlacement() override { verifier_.ConfirmPlacement(); }

  void ForgetShard(ShardId shard) override {
    registry_.ForgetShard(shard, node_.containers);
    node_.runs.ReleaseShard(shard);
  }

  void AddDisk(std::string directory, DiskSpace space) override {
    for (ContainerWriterSet* writers : node_.ListWriterSets()) writers->AddWriter();
    node_.containers.AddDisk(std::move(directory), space);
    scope_.Spawn(MonitorDisk(node_.containers.GetDiskCount() - 1));
  }

  ContainerTable& GetContainerTable() override { return node_.containers; }

  std::shared_ptr<TemporarySpace> GetTemporarySpace() override { return node_.temporary_space; }

  void SetUploadProbeRound(uint64_t round) override { node_.upload_credits.SetProbeRound(round); }

  void SetUploadRate(std::optional<uint64_t> cost_per_second) override {
    node_.upload_limiter.SetRate(cost_per_second, GetTime());
  }

  std::vector<NodeId> ListDelayingMembers() const override {
    return node_.member_delays.ListDelayingMembers(GetTime());
  }

  std::pair<uint64_t, uint64_t> CountTransferredBytes() override {
    return {node_.containers.GetAppendedBytes(), node_.GetCounters().read_bytes};
  }

  Task<ChunkNodeStatistics> GetStatistics() override {
    const auto shards = co_await registry_.RunOnAllShards(
        [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
    const ChunkSpace space = MeasureSpace();
    ChunkNodeStatistics statistics{
        .capacity_bytes = space.capacity_bytes,
        .available_bytes = space.available_bytes,
        .container_bytes = node_.containers.GetTotalBytes(),
        .failed_directories = node_.containers.ListFailedDirectories(),
        .counters = node_.GetCounters(),
        .is_first_disk_full = space.first_disk_level == FirstDiskLevel::kFull,
        .unwritable_directories = node_.containers.ListUnwritableDirectories(),
        .is_first_disk_low = space.first_disk_level == FirstDiskLevel::kReserveOnly,
        .upload_wait_ms = node_.upload_credits.GetMeanWait() / 1ms};
    if (auto nodes = node_.member_delays.ListDelayingMembers(GetTime()); !nodes.empty())
      statistics.delaying_members = std::move(nodes);
    for (const std::optional<ChunkShardStatistics>& shard : shards) {
      if (!shard) continue;
      statistics.stored_bytes += shard->stored_bytes;
      statistics.shards.push_back(*shard);
    }
    if (verifier_.HasUnverifiedContainers(statistics.shards))
      statistics.has_unverified_containers = true;
    co_return statistics;
  }

 private:
  void ServeRequests() {
    RpcEndpoint& endpoint = node_.router.GetEndpoint();
    handlers_.push_back(endpoint.Serve<GetChunkSpaceRequest>(
        ShardId{},
        [this](const Identity& /*caller*/, GetChunkSpaceRequest) -> Task<Result<ChunkSpace>> {
          co_return MeasureSpace();
        }));
    handlers_.push_back(endpoint.Serve<ReadNodeChunksRequest>(
        ShardId{}, std::bind_front(ReadNodeChunks, std::ref(node_), std::ref(registry_))));
    handlers_.push_back(endpoint.Serve<ExpediteReplayRequest>(
        ShardId{},
        [this](const Identity& caller, ExpediteReplayRequest) -> Task<Result<EmptyReply>> {
          node_.upload_credits.ExpediteHost(caller.name, kExpeditedReplayDuration);
          co_return EmptyReply{};
        }));
    handlers_.push_back(endpoint.Serve<GetChunkNodeStatisticsRequest>(
        ShardId{},
        [this](const Identity& /*caller*/, GetChunkNodeStatisticsRequest)
            -> Task<Result<ChunkNodeStatistics>> { co_return co_await GetStatistics(); }));
  }

  Task<SettleChunksReply> Settle(bool scrubs) override {
    if (scrubs) node_.containers.CloseFiles();
    const TimePoint start_time = GetTime();
    const uint64_t adopted_count = verifier_.GetAdoptedCount();
    Status compaction;
    Status status = co_await RepairAndCompact(scrubs, compaction);
    // A copy that was adopted after the repairs can be surplus. One that compaction has found
    // damaged keeps its container until its repair.
    if (status.ok() && (verifier_.GetAdoptedCount() != adopted_count || !compaction.ok()))
      status = co_await RepairAndCompact(/*scrubs=*/false, compaction);
    // Compaction may have made space for further repairs, which may free further containers.
    for (bool has_progressed = true; has_progressed && status.code() == ErrorCode::kNoSpace;) {
      const uint64_t repaired_bytes = node_.GetCounters().repaired_bytes;
      status = co_await RepairAndCompact(/*scrubs=*/false, compaction);
      has_progressed = node_.GetCounters().repaired_bytes != repaired_bytes;
    }
    const TimePoint merge_time = GetTime();
    co_await CompactTables();
    spdlog::info("settling took {} ms, of which merging the chunk indexes took {} ms",
                 (GetTime() - start_time) / 1ms, (GetTime() - merge_time) / 1ms);
    if (status.ok()) status = compaction;
    if (status.ok()) status = CheckJournalReserve();
    SettleChunksReply reply{.error = std::string(status.message()), .node = node_.options.node};
    const ChunkNodeStatistics statistics = co_await GetStatistics();
    for (const ChunkShardStatistics& shard : statistics.shards)
      reply.unrepairable_count += shard.unrepairable_count;
    co_return reply;
  }

  // A merge needs disk space, so only small tables are merged together. Their time is that of
  // syncs.
  Task<> CompactTables() {
    const bool is_space_short = MeasureSpace().first_disk_level != FirstDiskLevel::kAvailable;
    Semaphore merged_bytes(is_space_short ? 1 : kMaxConcurrentMergeBytes);
    const auto compact_table = [&](ShardId id) -> Task<> {
      const auto size = co_await registry_.RunOnShard(id, [](ChunkShard& shard) -> Task<uint64_t> {
        co_return shard.GetContext().table.GetStoredBytes();
      });
      const Semaphore::Permit permit =
          co_await merged_bytes.Acquire(std::max(size.value_or(0), kMinMergeBytes));
      if (node_.runs.IsRemovalDue())
        co_await node_.runs.RemoveGarbage(compactor_.FlushShardWrites());
      co_await registry_.RunOnShard(id, [](ChunkShard& shard) -> Task<Unit> {
        co_await shard.GetContext().table.CompactTable(shard.GetStatistics().chunk_count);
        co_return Unit{};
      });
    };
    std::vector<Task<>> tasks;
    for (const ShardId id : registry_.ListShards()) tasks.push_back(compact_table(id));
    if (node_.runs.IsRemovalDue()) co_await node_.runs.RemoveGarbage(compactor_.FlushShardWrites());
    co_await AwaitAll(std::move(tasks));
    co_await node_.runs.RemoveGarbage(compactor_.FlushShardWrites());
  }

  // A removal that waits behind a refused upload is not committed, so GC has not seen it.
  Status CheckJournalReserve() {
    if (registry_.ListShards().empty() || node_.containers.GetSpace().uploadable_bytes > 0)
      return {};
    return {ErrorCode::kNoSpace,
            "its reserve is still exhausted, so changes can wait in the journals of hosts, "
            "removals included; run it again, delete more files, or add space"};
  }

  // Returns the error of some replica, and prefers kNoSpace.
  Task<Status> RepairAndCompact(bool scrubs, Status& compaction) {
    const TimePoint start_time = GetTime();
    const std::vector<std::optional<Status>> outcomes = co_await registry_.RunOnAllShards(
        [scrubs](ChunkShard& shard) { return shard.Settle(scrubs); });
    const TimePoint compaction_time = GetTime();
    compaction = co_await compactor_.RunPass(/*is_urgent=*/true, /*verifies_all=*/scrubs);
    spdlog::info("settling: repairs and surplus copies took {} ms, and compaction {} ms",
                 (compaction_time - start_time) / 1ms, (GetTime() - compaction_time) / 1ms);
    co_await AwaitFor(kEpochAfterLossTimeout, verifier_.RecordEpochAfterLosses());
    Status status;
    for (const std::optional<Status>& outcome : outcomes) {
      if (outcome && !outcome->ok() && status.code() != ErrorCode::kNoSpace) status = *outcome;
    }
    co_return status;
  }

  // Runs one pass, and further ones while the node is nearly full.
  Task<> RunCompactionPasses() {
    while (true) {
      std::ignore = co_await compactor_.RunPass(/*is_urgent=*/false);
      if (!IsNearlyFull(node_.containers.GetSpace())) co_return;
      co_await SleepFor(kNearlyFullCompactionInterval);
    }
  }

  Task<> RunLossScans() {
    for (std::string last_error;;) {
      co_await SleepFor(kMaintenanceInterval);
      const Status status = co_await verifier_.ScanLeavingShards(compactor_.GetPassMutex());
      if (!status.ok() && status.message() != last_error)
        spdlog::warn("a move waits for the scan of the containers: {}", status.message());
      last_error = status.message();
    }
  }

  void UpdateWorkspace() {
    node_.containers.SetStoreWorkspace(GetStoreWorkspace(store_).total_bytes +
                                       node_.runs.GetWorkspaceBytes());
    const FirstDiskLevel level = node_.containers.GetSpace().first_disk_level;
    node_.runs.SetSpaceShort(level != FirstDiskLevel::kAvailable);
  }

  ChunkSpace MeasureSpace() {
    UpdateWorkspace();
    return node_.containers.GetSpace();
  }

  Task<> MonitorDisk(size_t disk_index) {
    ContainerTable& containers = node_.containers;
    Status error;
    for (int failed_count = 0; failed_count < kMaxFailedCheckCount;) {
      co_await SleepFor(kMaintenanceInterval);
      if (containers.GetDiskState(disk_index) == DiskState::kRemoved) co_return;
      const Result<DiskSpace> space =
          co_await containers.GetDisk().GetSpace(containers.GetDirectory(disk_index));
      if (space.ok()) containers.SetDiskSpace(disk_index, *space);
      const auto is_last_disk = [&] { return containers.CountWorkingDisks() == 1; };
      error = is_last_disk()
                  ? Status()
                  : co_await ProbeDisk(containers.GetDisk(), containers.GetDirectory(disk_index));
      failed_count = IsDiskFailure(error) && !is_last_disk() ? failed_count + 1 : 0;
    }
    MarkDiskFailed(disk_index, error);
    co_await registry_.RunOnAllShards([](ChunkShard& shard) -> Task<Unit> {
      shard.GetContext().copies.RequestReconciliation();
      co_return Unit{};
    });
  }

  void MarkDiskFailed(size_t disk_index, const Status& error) {
    node_.containers.SetDiskSpace(disk_index, std::nullopt);
    spdlog::error(
        "data disk {} has failed, and its chunks will be repaired onto the other disks: {}",
        node_.containers.GetDirectory(disk_index), error.message());
  }

  KeyValueStore& store_;
  ChunkNodeContext node_;
  ChunkShardRegistry registry_;
  ContainerVerifier verifier_{node_, registry_};
  ContainerCompactor compactor_;
  std::vector<std::unique_ptr<HandlerRegistration>> handlers_;
  TaskScope compaction_scope_;
  TaskScope scope_;
};

}  // namespace

bool ChunkStore::InheritsLocalRow(const ShardInfo& child, std::string_view key) {
  if (!key.starts_with(kRepairTag) && !key.starts_with(kOrphanTag)) return true;
  const auto prefix = ParseKeyPart<uint16_t>(key, 1);
  return prefix >= child.range_begin && prefix < child.range_end;
}

Task<Result<std::unique_ptr<ChunkStore>>> ChunkStore::Open(Environment& environment,
                                                           KeyValueStore& store,
                                                           ShardRouter& router,
                                                           NodeStatusCache& node_statuses,
                                                           ChunkStoreOptions options) {
  if (options.directories.empty() || options.repair_bytes_per_second == 0 ||
      options.compaction_bytes_per_second == 0 || options.scrub_period <= 0s) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the chunk store needs a directory, and positive rates and scrub_period");
  }
  auto chunk_store = std::make_unique<ChunkStoreImpl>(environment, store, router, node_statuses,
                                                      std::move(options));
  HIVEFS_CO_TRY(co_await chunk_store->Start(store));
  co_return std::move(chunk_store);
}

}  // namespace hivefs
