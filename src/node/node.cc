#include "node/node.h"

#include <spdlog/spdlog.h>

#include "chunk_store/table/abandoned_runs.h"
#include "io/spill_file.h"
#include "io/temporary_space.h"
#include "node/damaged_store.h"
#include "node/node_service.h"
#include "node/replica_scrub.h"
#include "protocol/control.h"
#include "rpc/frame.h"

namespace hivefs {
namespace {

// Long enough for one election in the control group.
constexpr Duration kStopAnnouncementTimeout = 2s;

// The division of NodeOptions::memory_bytes, in 64ths.
constexpr uint64_t kMemoryPartCount = 64;
constexpr uint64_t kHostRequestParts = 12;
// The followers of a shard together receive twice the bytes that its leader admits.
constexpr uint64_t kAttachmentParts = 16;
constexpr uint64_t kStoreParts = 10;
constexpr uint64_t kIndexParts = 10;
constexpr uint64_t kLogEntryParts = 6;
constexpr uint64_t kRetainedEntryParts = 4;  // They count among kLogEntryParts.
constexpr uint64_t kWriteBufferParts = 2;
// The credits of uploads and reads are half of this, and they count among kHostRequestParts.
constexpr uint64_t kChunkStoreParts = 24;
// The read cache, the credits of repairs and the audit take at most a third.
static_assert(kHostRequestParts + kAttachmentParts + kStoreParts + kIndexParts + kLogEntryParts +
                  kWriteBufferParts + (kChunkStoreParts / 3) <=
              kMemoryPartCount);
static_assert(kChunkStoreParts / 2 <= kHostRequestParts);

uint64_t GetMemoryBudget(const NodeOptions& node, uint64_t part_count) {
  return node.memory_bytes / kMemoryPartCount * part_count;
}

ChunkStoreOptions CreateChunkStoreOptions(const NodeOptions& node,
                                          const DataDirectories& directories) {
  ChunkStoreOptions options{
      .node = node.id,
      .directory_errors = directories.errors(),
      .index_directory = node.data_directories.front() + "/index",
      .spill_directory = node.GetSpillDirectory(),
      .index_memory_bytes = node.index_memory_bytes.value_or(GetMemoryBudget(node, kIndexParts)),
      .memory_bytes = GetMemoryBudget(node, kChunkStoreParts),
      .capacity_bytes = node.capacity_bytes};
  for (const std::string& directory : directories.paths()) {
    options.directories.push_back(directory + "/containers");
  }
  if (node.repair_bytes_per_second) options.repair_bytes_per_second = *node.repair_bytes_per_second;
  if (node.compaction_bytes_per_second) {
    options.compaction_bytes_per_second = *node.compaction_bytes_per_second;
  }
  if (node.scrub_period) options.scrub_period = *node.scrub_period;
  return options;
}

class HiveNode final : public Node {
 public:
  HiveNode(Environment& environment, NodeOptions options, DataDirectories directories)
      : components_{environment, std::move(options), std::move(directories)} {}

  Task<Status> StartComponents() {
    const std::optional<ShardMap> saved_map =
        HIVEFS_CO_TRY(co_await components_.directories.LoadShardMap());
    co_await components_.restore_detector.CompareGenerations();
    co_await components_.revocations.LoadRevocations();
    HIVEFS_CO_TRY(StartNetwork(saved_map));
    HIVEFS_CO_TRY(co_await OpenStorage());
    reconciler_ = std::make_unique<Reconciler>(components_, saved_map ? saved_map->version : 0);
    if (const Status started = co_await reconciler_->Start(); !started.ok()) {
      co_await components_.raft->Stop();
      co_return started;
    }
    tasks_.Spawn(components_.revocations.RepeatMissingRevocations(*components_.router));
    tasks_.Spawn(ScrubReplicas(*components_.router, components_.options));
    service_ = std::make_unique<NodeService>(components_, *reconciler_);
    co_return Status();
  }

  ShardRouter& GetRouter() override { return *components_.router; }

  Task<> BootstrapShards() override { return reconciler_->BootstrapShards(); }

  Task<> PrepareStop() override {
    // With no reports, the control leader neither ends the mark nor moves the leaderships back.
    service_.reset();
    Result<ShardMap> map =
        co_await GetRouter().Call(kControlShard, AnnounceStopRequest{components_.options.id},
                                  GetTime() + kStopAnnouncementTimeout);
    if (map.ok()) {
      GetRouter().UpdateShardMap(*std::move(map));
    } else {
      spdlog::warn("the pool may treat this stop as a failure: {}", map.status().message());
    }
    co_await components_.raft->TransferAllLeaderships();
  }

 private:
  Status StartNetwork(const std::optional<ShardMap>& saved_map) {
    const NodeOptions& options = components_.options;
    components_.endpoint = RpcEndpoint::Create(
        components_.environment,
        std::max(GetMemoryBudget(options, kHostRequestParts), kMaxRpcPayloadSize));
    components_.endpoint->SetPermanentRevocationTimes(components_.revocations.revocation_times());
    components_.router =
        ShardRouter::Create(*components_.endpoint, options.seed_map, /*keeps_splits=*/true);
    if (saved_map) components_.router->UpdateShardMap(*saved_map);
    components_.node_statuses = std::make_unique<NodeStatusCache>(*components_.router, Role::kNode);
    return components_.endpoint->Listen(options.listen_address.empty()
                                            ? options.seed_map.FindNode(options.id)->address
                                            : options.listen_address);
  }

  Task<Status> OpenStore() {
    const NodeOptions& options = components_.options;
    Disk& disk = components_.environment.GetDisk();
    const std::string& directory = options.data_directories.front();
    if (IsStoreMarkedDamaged(disk, directory)) {
      HIVEFS_CO_TRY(co_await components_.directories.SaveDiskRecord());
      HIVEFS_CO_TRY(co_await QuarantineStore(disk, directory));
    }
    // RocksDB's recovery can take long. The main loop must answer calls meanwhile, because
    // confirm-disk gives up the replicas of a node that does not.
    const auto open_store = [&](bool read_only) {
      const KeyValueOptions store_options{.memory_bytes = GetMemoryBudget(options, kStoreParts),
                                          .read_only = read_only};
      return components_.environment.RunOnWorker(
          [&environment = components_.environment, path = directory + "/store", store_options] {
            return environment.OpenKeyValueStore(path, store_options);
          });
    };
    // Opening the store for writing and replaying the log need space, which abandoned runs may
    // hold.
    const Result<DiskSpace> space = co_await disk.GetSpace(directory);
    if (space.ok() && space->available_bytes < GetReservedBytes(*space)) {
      const Result<std::unique_ptr<KeyValueStore>> store = co_await open_store(/*read_only=*/true);
      if (store.ok()) co_await RemoveAbandonedRuns(disk, **store, directory + "/index");
    }
    components_.store = HIVEFS_CO_TRY(co_await open_store(/*read_only=*/false));
    co_return Status();
  }

  Task<Status> OpenStorage() {
    const NodeOptions& options = components_.options;
    Environment& environment = components_.environment;
    const std::string& first_directory = options.data_directories.front();
    HIVEFS_CO_TRY(co_await ResetSpillDirectory(environment.GetDisk(), options.GetSpillDirectory()));
    Status status = co_await OpenStore();
    if (PrepareStoreRebuild(environment.GetDisk(), options, status)) {
      spdlog::error("{}", status.message());
      status = co_await OpenStore();
    }
    HIVEFS_CO_TRY(status);

    components_.chunk_store = HIVEFS_CO_TRY(co_await ChunkStore::Open(
        environment, *components_.store, *components_.router, *components_.node_statuses,
        CreateChunkStoreOptions(options, components_.directories)));

    const RaftHostOptions raft_options{
        .node = options.id,
        .log_directory = first_directory + "/log",
        .spill_directory = options.GetSpillDirectory(),
        .abandoned_directory_prefix = first_directory + "/abandoned-",
        .temporary_space = components_.chunk_store->GetTemporarySpace(),
        .has_held_replicas = components_.directories.has_held_replicas(),
        .has_restored_disk = components_.restore_detector.is_restored(),
        .last_node_id = components_.restore_detector.last_node_id(),
        .checkpoint_bytes = std::clamp(options.memory_bytes / 32, 32 * kMiB, 128 * kMiB),
        .retained_entry_bytes = GetMemoryBudget(options, kRetainedEntryParts),
        .catch_up_entry_bytes = GetMemoryBudget(options, kLogEntryParts),
        .received_attachment_bytes = GetMemoryBudget(options, kAttachmentParts),
        .write_buffer_bytes = GetMemoryBudget(options, kWriteBufferParts)};
    components_.raft = HIVEFS_CO_TRY(co_await RaftHost::Open(environment, *components_.store,
                                                             *components_.router, raft_options));
    co_return Status();
  }

  NodeComponents components_;
  std::unique_ptr<Reconciler> reconciler_;
  std::unique_ptr<NodeService> service_;
  TaskScope tasks_;
};

}  // namespace

bool PrepareStoreRebuild(Disk& disk, const NodeOptions& options, const Status& error) {
  return error.code() == ErrorCode::kCorruption && !IsFirstDiskDetached(disk, options) &&
         MarkStoreDamaged(disk, options.data_directories.front()).ok();
}

Task<Result<std::unique_ptr<Node>>> Node::Start(Environment& environment, NodeOptions options) {
  if (options.seed_map.FindNode(options.id) == nullptr) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "the shard map has no node with id {}; correct node.id or node.shard_map",
                        options.id);
  }
  DataDirectories directories =
      HIVEFS_CO_TRY(co_await DataDirectories::Open(environment.GetDisk(), options));
  auto node = std::make_unique<HiveNode>(environment, std::move(options), std::move(directories));
  HIVEFS_CO_TRY(co_await node->StartComponents());
  co_return std::move(node);
}

}  // namespace hivefs
