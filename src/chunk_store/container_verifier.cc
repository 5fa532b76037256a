#include "chunk_store/container_verifier.h"

#include <spdlog/spdlog.h>

#include "chunk_store/chunk_shard.h"
#include "chunk_store/coding/orphan_records.h"
#include "chunk_store/stored_rows.h"
#include "protocol/control.h"
#include "protocol/shard_split.h"
#include "raft/types.h"

namespace hivefs {
namespace {

using Evidence = ContainerVerifier::Evidence;
using Records = std::vector<ScannedRecord>;

constexpr size_t kBatchRecordCount = 512;
constexpr Duration kEvidenceTimeout = 10s;
constexpr Duration kUploadTimeout = 10s;
constexpr Duration kLeaderTimeout = 5s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kLeaderPollInterval = 200ms;
constexpr Duration kStatusRetryInterval = 1s;
constexpr Duration kEpochRequestInterval = 30s;
constexpr std::string_view kEpochAfterLossKey = "g";

// A GC epoch that started after the loss, and that the leader has swept.
struct EpochAfterLoss {
  uint64_t data_loss_count = 0;
  uint64_t epoch = 0;
};

// A recount raises swept_epoch before it has delivered any count.
bool HasCountedEpoch(const ChunkShardStatistics& shard, uint64_t epoch) {
  return shard.swept_epoch >= epoch && !shard.is_recounting;
}

// True for an unreadable container, and for an orphan that the other members cannot complete.
bool IsPermanentSearchError(const Status& status) {
  return status.code() == ErrorCode::kErrno || status.code() == ErrorCode::kConflict;
}

std::vector<ChunkHash> GetRecordHashes(const Records& records) {
  std::vector<ChunkHash> hashes(records.size());
  std::ranges::transform(records, hashes.begin(), &ScannedRecord::hash);
  return hashes;
}

// True if `record` could be the one that the replica lacks of an indexed chunk.
bool LacksIndexedChunk(ChunkShardContext& shard, const ScannedRecord& record) {
  const ChunkHash& hash = record.hash;
  if (shard.is_coded) {
    const RecordAssignment assignment = shard.GetAssignment(hash);
    return assignment.Matches(record.location.fragment) && !shard.HoldsRecord(hash, assignment);
  }
  return !record.location.fragment && !shard.copies.HoldsIndexedChunk(hash) &&
         shard.index.ReadEntry(hash).size != 0;
}

// True if the index has been lost with all of its replicas, and a file still uses the chunk. An
// erasure-coded shard leaves such chunks to RecoverOrphanRecords.
bool IsReferencedButNotStored(const ChunkShardContext& shard, const ScannedRecord& record,
                              const ChunkIndexEntry& entry) {
  return !shard.is_coded && !record.location.fragment && entry.size == 0 &&
         entry.reference_count != 0;
}

// A leaving replica may never receive a current index, so it offers all of its records to the move.
bool MayBeNeededByMove(ChunkShardContext& shard, const ChunkHash& hash, Evidence evidence) {
  return evidence != Evidence::kGarbage && shard.IsLeaving() && !shard.copies.FindLocation(hash);
}

Task<Records> SelectNeededRecords(ChunkShardContext& shard, Records records, Evidence evidence) {
  co_await shard.index.PrefetchEntries(GetRecordHashes(records));
  Records needed;
  Records surplus;
  for (const ScannedRecord& record : records) {
    if (MayBeNeededByMove(shard, record.hash, evidence)) {
      needed.push_back(record);
      continue;
    }
    if (LacksIndexedChunk(shard, record)) {
      if (shard.copies.FindLocation(record.hash) == record.location) continue;  // Damaged.
      (shard.IsHolder() || shard.is_coded ? needed : surplus).push_back(record);
    } else if (evidence == Evidence::kGarbage &&
               IsReferencedButNotStored(shard, record, shard.index.ReadEntry(record.hash))) {
      needed.push_back(record);
    }
  }
  if (surplus.empty() || evidence != Evidence::kGarbage) co_return needed;
  const std::vector<bool> is_confirmed =
      co_await shard.ConfirmHolderCopies(GetRecordHashes(surplus), /*needs_all_holders=*/false);
  for (size_t index = 0; index < surplus.size(); ++index) {
    if (!is_confirmed[index]) needed.push_back(surplus[index]);
  }
  co_return needed;
}

Task<Result<ChunkShardStatistics>> FetchLeaderStatistics(ShardRouter& router, ShardId shard) {
  return router.Call(shard, GetChunkShardStatisticsRequest{}, GetTime() + kLeaderTimeout);
}

void AdoptCopy(ChunkShardContext& shard, const ScannedRecord& record) {
  shard.copies.PutLocation(record.hash, record.location);
  ++shard.installed_batch_count;
}

Task<Status> UploadRecord(ChunkShardContext& shard, ScannedRecord record, Buffer bytes) {
  UploadRequest upload;
  upload.chunks.push_back(
      {{record.hash, record.location.size}, record.location.compression, std::move(bytes)});
  co_return (co_await shard.node.router.Call(shard.id, upload, GetTime() + kUploadTimeout))
      .status();
}

// These two return the number of adopted records.
Task<Result<uint64_t>> AdoptBatch(ChunkShardContext& shard, Records records, Evidence evidence) {
  co_await shard.table.WaitForMemtableSpace();
  uint64_t adopted_count = 0;
  for (const ScannedRecord& record : co_await SelectNeededRecords(shard, records, evidence)) {
    const ChunkLocation& location = record.location;
    const Result<Buffer> bytes = co_await shard.node.containers.ReadCopy(location);
    if (bytes.status().code() == ErrorCode::kCorruption) continue;
    HIVEFS_CO_TRY(bytes.status());
    if (LacksIndexedChunk(shard, record)) {
      AdoptCopy(shard, record);
      ++adopted_count;
    } else if (MayBeNeededByMove(shard, record.hash, evidence)) {
      shard.copies.RequestReconciliation();  // Drops unindexed copies if the move is reversed.
      AdoptCopy(shard, record);
      ++adopted_count;
    } else if (IsReferencedButNotStored(shard, record, shard.index.ReadEntry(record.hash))) {
      HIVEFS_CO_TRY(co_await UploadRecord(shard, record, *bytes));
      ++adopted_count;
    }
  }
  if (!shard.is_coded || evidence != Evidence::kGarbage) co_return adopted_count;
  std::vector<ChunkIndexEntry> entries;
  for (const ScannedRecord& record : records) entries.push_back(shard.index.ReadEntry(record.hash));
  const auto stored_count = HIVEFS_CO_TRY(co_await RecoverOrphanRecords(shard, records, entries));
  co_return adopted_count + stored_count;
}

Task<Result<uint64_t>> AdoptBatchForLeader(ChunkShardContext& shard, Records records,
                                           uint64_t required_epoch) {
  ShardRouter& router = shard.node.router;
  const LookupChunksRequest request{GetRecordHashes(records)};
  const auto before = HIVEFS_CO_TRY(co_await FetchLeaderStatistics(router, shard.id));
  const auto lookup =
      HIVEFS_CO_TRY(co_await router.Call(shard.id, request, GetTime() + kLeaderTimeout));
  const auto after = HIVEFS_CO_TRY(co_await FetchLeaderStatistics(router, shard.id));
  if (!HasCountedEpoch(before, required_epoch) || before.data_loss_count != after.data_loss_count ||
      lookup.entries.size() != records.size()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the leader of shard {} lacks the counts of epoch {}", shard.id,
                        required_epoch);
  }
  co_await shard.table.WaitForMemtableSpace();
  co_await shard.copies.PrefetchLocations(request.hashes);
  uint64_t adopted_count = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const ScannedRecord& record = records[index];
    const bool needs_upload = IsReferencedButNotStored(shard, record, lookup.entries[index]);
    const std::optional<ChunkLocation> location = shard.copies.FindLocation(record.hash);
    const auto is_of_layout = [&layout = lookup.entries[index].layout](const ChunkLocation& copy) {
      return layout ? IsRecordOfLayout(*layout, copy.fragment) : !copy.fragment;
    };
    if (!is_of_layout(record.location)) continue;
    const bool has_copy =
        location == record.location ||
        (location && is_of_layout(*location) && shard.node.containers.ContainsCopy(*location) &&
         !shard.copies.NeedsRepair(record.hash));
    if (!needs_upload && (lookup.entries[index].size == 0 || has_copy)) continue;
    const Result<Buffer> bytes = co_await shard.node.containers.ReadCopy(record.location);
    if (bytes.status().code() == ErrorCode::kCorruption) continue;
    HIVEFS_CO_TRY(bytes.status());
    if (needs_upload) {
      HIVEFS_CO_TRY(co_await UploadRecord(shard, record, *bytes));
    } else {
      shard.adoption_log_index = after.applied_index;
      shard.copies.RequestReconciliation();
      AdoptCopy(shard, record);
    }
    ++adopted_count;
  }
  if (!shard.is_coded) co_return adopted_count;
  const auto stored_count =
      HIVEFS_CO_TRY(co_await RecoverOrphanRecords(shard, records, lookup.entries));
  co_return adopted_count + stored_count;
}

Task<Result<uint64_t>> AdoptShardRecords(ChunkShardContext& shard, Records records,
                                         Evidence evidence, uint64_t required_epoch) {
  uint64_t adopted_count = 0;
  Status orphan_status;
  for (std::span remaining(records); !remaining.empty();) {
    const std::span batch = remaining.first(std::min(remaining.size(), kBatchRecordCount));
    remaining = remaining.subspan(batch.size());
    // A leaving replica receives no more entries, so the leader's index decides instead.
    const ChunkIndexSummary& summary = shard.index.GetSummary();
    const bool is_outdated =
        shard.IsLeaving() || summary.swept_epoch < required_epoch || summary.IsRecounting();
    auto adoption = evidence == Evidence::kGarbage && is_outdated
                        ? AdoptBatchForLeader(shard, {batch.begin(), batch.end()}, required_epoch)
                        : AdoptBatch(shard, {batch.begin(), batch.end()}, evidence);
    const Result<uint64_t> count = co_await adoption;
    // The other members need the orphans of the later batches too.
    if (count.status().code() == ErrorCode::kConflict) {
      orphan_status = count.status();
    } else {
      adopted_count += HIVEFS_CO_TRY(count);
    }
    co_await YieldToLoop();
  }
  HIVEFS_CO_TRY(orphan_status);
  co_return adopted_count;
}

}  // namespace

void ContainerVerifier::AddRecoveredContainers() {
  for (const ContainerSummary& container : node_.containers.ListContainers()) {
    unverified_[container.id] = Evidence::kNone;
  }
}

bool ContainerVerifier::HasNewLoss(const ChunkShardStatistics& replica) const {
  DetectedLosses losses;
  // A child inherits both numbers from its parent.
  for (ShardId shard = replica.shard; shard; shard = GetParentShard(shard)) {
    const auto entry = detected_losses_.find(shard);
    if (entry == detected_losses_.end()) continue;
    losses = entry->second;
    break;
  }
  return replica.data_loss_count > losses.data_loss_count ||
         replica.recount_epoch.value_or(0) > losses.recount_epoch;
}

std::vector<ContainerId> ContainerVerifier::ListUnverifiedContainers() const {
  std::vector<ContainerId> containers;
  for (const auto& [container, evidence] : unverified_) {
    if (node_.containers.IsAvailable(container)) containers.push_back(container);
  }
  return containers;
}

bool ContainerVerifier::HasUnverifiedContainers(
    const std::vector<ChunkShardStatistics>& replicas) const {
  return std::ranges::any_of(replicas,
                             [this](const auto& replica) { return HasNewLoss(replica); }) ||
         std::ranges::any_of(unverified_, [this](const auto& entry) {
           return node_.containers.IsAvailable(entry.first);
         });
}

Task<> ContainerVerifier::DetectLosses() {
  const auto replicas = co_await registry_.RunOnAllShards(
      [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
  bool has_new_loss = false;
  for (const std::optional<ChunkShardStatistics>& replica : replicas) {
    if (!replica || !HasNewLoss(*replica)) continue;
    detected_losses_[replica->shard] = {replica->data_loss_count,
                                        replica->recount_epoch.value_or(0)};
    has_new_loss = true;
  }
  if (!has_new_loss) co_return;
  for (const ContainerSummary& container : node_.containers.ListContainers()) {
    // The file of a new container may not exist yet.
    if (container.is_pinned && container.size == 0) continue;
    unverified_.insert_or_assign(container.id, Evidence::kNone);
  }
}

Task<Status> ContainerVerifier::SearchContainers(Semaphore& compaction_mutex) {
  const Semaphore::Permit lock = co_await compaction_mutex.Acquire();
  co_await DetectLosses();
  if (co_await WaitForEvidence() != Evidence::kGarbage) {
    co_return Status(ErrorCode::kTimeout,
                     "its replicas lack the current reference counts; repeat the command");
  }
  for (const ContainerId container : ListUnverifiedContainers()) {
    const Status status = co_await VerifyContainer(container, Evidence::kGarbage);
    if (!IsPermanentSearchError(status)) HIVEFS_CO_TRY(status);
  }
  co_return Status();
}

Task<> ContainerVerifier::FetchRequiredEpoch() {
  while (true) {
    const auto status = co_await node_.router.Call(kControlShard, GetControlStatusRequest{});
    if (status.ok()) {
      required_epoch_ = std::min(required_epoch_, status->gc.started_epoch + 1);
      co_return;
    }
    co_await SleepFor(kStatusRetryInterval);
  }
}

// A replica that has swept required_epoch_ has applied every entry that committed before this
// process started, and has counted every reference of that time. After a loss, it must also have
// swept an epoch that started later.
Task<Evidence> ContainerVerifier::GetEvidence() {
  bool is_current = is_placement_confirmed_;
  bool lacks_copies = false;
  std::set<ShardId> leaving_shards;
  const auto shards = co_await registry_.RunOnAllShards(
      [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
  const std::shared_ptr<const ShardMap> map = node_.router.GetShardMap();
  for (const std::optional<ChunkShardStatistics>& shard : shards) {
    const ShardInfo* info = shard ? map->FindShard(shard->shard) : nullptr;
    if (!shard || info == nullptr) co_return Evidence::kNone;  // It is being split.
    const bool is_leaving = ContainsNode(info->leaving_nodes, node_.options.node);
    if (!is_leaving && shard->applied_index <= kRaftBootstrapPosition.index)
      co_return Evidence::kNone;
    if (is_leaving) leaving_shards.insert(shard->shard);
    is_current = is_current && (is_leaving || HasCountedEpoch(*shard, required_epoch_));
    if (is_current && !is_leaving && shard->data_loss_count != 0) {
      const uint64_t epoch = co_await FindEpochAfterLoss(shard->shard, shard->data_loss_count);
      is_current = epoch != 0 && HasCountedEpoch(*shard, epoch);
    }
    lacks_copies = lacks_copies || is_leaving || shard->repair_count > 0;
  }
  if (is_current) is_current = co_await HaveLeadersSwept(leaving_shards, required_epoch_);
  if (is_current) co_return Evidence::kGarbage;
  co_return lacks_copies ? Evidence::kNeededChunks : Evidence::kNone;
}

Task<bool> ContainerVerifier::HaveLeadersSwept(std::set<ShardId> shards, uint64_t epoch) {
  for (const ShardId shard : shards) {
    const Result<ChunkShardStatistics> leader = co_await FetchLeaderStatistics(node_.router, shard);
    if (!leader.ok() || !HasCountedEpoch(*leader, epoch)) co_return false;
  }
  co_return true;
}

Task<Evidence> ContainerVerifier::RequestEvidence() {
  const Evidence evidence = co_await GetEvidence();
  if (evidence != Evidence::kGarbage && required_epoch_ != UINT64_MAX &&
      GetTime() >= next_request_time_) {
    next_request_time_ = GetTime() + kEpochRequestInterval;
    std::ignore = co_await node_.router.Call(kControlShard, StartGcRequest{.is_deferred = true},
                                             GetTime() + kEvidenceTimeout);
  }
  co_return evidence;
}

Task<Evidence> ContainerVerifier::WaitForEvidence() {
  Evidence evidence = co_await GetEvidence();
  const auto run_epoch = [&]() -> Task<> {
    co_await FetchRequiredEpoch();
    std::ignore = co_await node_.router.Call(kControlShard, StartGcRequest{});
    while (evidence != Evidence::kGarbage) {
      co_await SleepFor(kPollInterval);
      evidence = co_await GetEvidence();
    }
  };
  if (evidence != Evidence::kGarbage) co_await AwaitFor(kEvidenceTimeout, run_epoch());
  co_return evidence;
}

Task<Status> ContainerVerifier::VerifyContainer(ContainerId container, Evidence evidence) {
  if (evidence <= unverified_.at(container)) co_return Status();
  const Status status = co_await AdoptRecords(container, evidence, required_epoch_);
  if (!IsAbsenceError(status)) HIVEFS_CO_TRY(status);
  unverified_[container] = evidence;
  if (evidence == Evidence::kGarbage) unverified_.erase(container);
  co_return Status();
}

Task<std::map<ShardId, uint64_t>> ContainerVerifier::FetchUnscannedLossCounts() {
  std::map<ShardId, uint64_t> loss_counts;
  const std::shared_ptr<const ShardMap> map = node_.router.GetShardMap();
  for (const ShardId id : registry_.ListShards()) {
    const ShardInfo* info = map->FindShard(id);
    if (info == nullptr || !ContainsNode(info->leaving_nodes, node_.options.node)) continue;
    const Result<ChunkShardStatistics> leader = co_await FetchLeaderStatistics(node_.router, id);
    if (!leader.ok() || leader->data_loss_count == 0) continue;
    const std::optional<LossScanResult> scan = co_await registry_.RunOnShard(
        id,
        [](ChunkShard& shard) -> Task<LossScanResult> { co_return shard.GetContext().loss_scan; });
    if (scan && (scan->data_loss_count != leader->data_loss_count ||
                 (scan->has_unreadable_containers && GetTime() >= next_rescan_time_))) {
      loss_counts[id] = leader->data_loss_count;
    }
  }
  co_return loss_counts;
}

Task<uint64_t> ContainerVerifier::FindEpochAfterLoss(ShardId id, uint64_t loss_count) {
  const std::optional<EpochAfterLoss> record =
      co_await registry_.RunOnShard(id, [](ChunkShard& shard) -> Task<EpochAfterLoss> {
        ShardStore& store = shard.GetContext().replica.GetLocalStore();
        co_return FindStoredValue<EpochAfterLoss>(store, kEpochAfterLossKey)
            .value_or(EpochAfterLoss{});
      });
  co_return record.has_value() && record->data_loss_count == loss_count ? record->epoch : 0;
}

Task<Result<uint64_t>> ContainerVerifier::AwaitFreshEpoch(std::set<ShardId> shards) {
  uint64_t swept_epoch = 0;  // The control group may have lost its own count.
  for (const ShardId id : shards) {
    const auto leader = HIVEFS_CO_TRY(co_await FetchLeaderStatistics(node_.router, id));
    swept_epoch = std::max(swept_epoch, leader.swept_epoch);
  }
  const GcProgress progress = HIVEFS_CO_TRY(
      co_await node_.router.Call(kControlShard, StartGcRequest{}, GetTime() + kLeaderTimeout));
  const uint64_t epoch = std::max(progress.started_epoch, swept_epoch) + 1;
  for (const ShardId id : shards)
    spdlog::info("moves of shard {} wait for GC epoch {}, as it may have lost entries", id, epoch);
  for (const TimePoint deadline = GetTime() + kEpochRequestInterval;;) {
    co_await SleepFor(kLeaderPollInterval);
    if (co_await HaveLeadersSwept(shards, epoch)) co_return epoch;
    for (const ShardId id : shards) {
      if (IsShardSplit(*node_.router.GetShardMap(), id))
        co_return MakeError(ErrorCode::kShardSplit, "shard {} has been split", id);
    }
    if (GetTime() < deadline) continue;
    // A new control leader has forgotten the request.
    const auto status =
        HIVEFS_CO_TRY(co_await node_.router.Call(kControlShard, GetControlStatusRequest{}));
    if (status.gc.started_epoch < epoch)
      co_return MakeError(ErrorCode::kTimeout, "GC epoch {} has not started", epoch);
  }
}

Task<Result<uint64_t>> ContainerVerifier::AwaitEpochAfterLosses(
    std::map<ShardId, uint64_t> loss_counts) {
  uint64_t recorded_epoch = 0;
  std::set<ShardId> unrecorded_shards;
  for (const auto& [id, count] : loss_counts) {
    const uint64_t epoch = co_await FindEpochAfterLoss(id, count);
    if (epoch == 0) unrecorded_shards.insert(id);
    recorded_epoch = std::max(recorded_epoch, epoch);
  }
  if (unrecorded_shards.empty()) co_return recorded_epoch;
  const uint64_t epoch = HIVEFS_CO_TRY(co_await AwaitFreshEpoch(unrecorded_shards));
  for (const ShardId id : unrecorded_shards) {
    const EpochAfterLoss record{loss_counts.at(id), epoch};
    co_await registry_.RunOnShard(id, [record](ChunkShard& shard) -> Task<Unit> {
      shard.GetContext().replica.GetLocalStore().Put(kEpochAfterLossKey, EncodeToString(record));
      co_return Unit{};
    });
  }
  co_await registry_.RunOnAllShards([](ChunkShard& shard) -> Task<Unit> {
    co_await shard.GetContext().replica.FlushStores();
    co_return Unit{};
  });
  co_return epoch;
}

Task<> ContainerVerifier::RecordEpochAfterLosses() {
  const auto replicas = co_await registry_.RunOnAllShards(
      [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
  std::map<ShardId, uint64_t> loss_counts;
  for (const std::optional<ChunkShardStatistics>& replica : replicas) {
    if (!replica || replica->data_loss_count == 0) continue;
    if (co_await FindEpochAfterLoss(replica->shard, replica->data_loss_count) != 0) continue;
    const auto leader = co_await FetchLeaderStatistics(node_.router, replica->shard);
    if (!leader.ok()) co_return;  // An epoch needs every shard.
    loss_counts[replica->shard] = leader->data_loss_count;
  }
  std::ignore = co_await AwaitEpochAfterLosses(std::move(loss_counts));
}

Task<Status> ContainerVerifier::ScanLeavingShards(Semaphore& compaction_mutex) {
  const std::map<ShardId, uint64_t> loss_counts = co_await FetchUnscannedLossCounts();
  if (loss_counts.empty()) co_return Status();
  std::set<ShardId> shards;
  for (const auto& [id, count] : loss_counts) shards.insert(id);
  const uint64_t epoch = HIVEFS_CO_TRY(co_await AwaitEpochAfterLosses(loss_counts));
  const Semaphore::Permit lock = co_await compaction_mutex.Acquire();
  bool has_unreadable_containers = !node_.containers.ListFailedDirectories().empty();
  for (const ContainerSummary& container : node_.containers.ListContainers()) {
    if (container.is_pinned && container.size == 0) continue;  // Its file may not exist yet.
    const Status status = co_await AdoptRecords(container.id, Evidence::kGarbage, epoch, shards);
    // An orphan that remains blocks the move like an unreadable container, until the next scan.
    if (!IsPermanentSearchError(status)) HIVEFS_CO_TRY(status);
    has_unreadable_containers |= !status.ok();
  }
  next_rescan_time_ = GetTime() + kEpochRequestInterval;
  for (const auto& [id, count] : loss_counts) {
    const LossScanResult result{count, has_unreadable_containers};
    co_await registry_.RunOnShard(id, [result](ChunkShard& shard) -> Task<Unit> {
      shard.GetContext().loss_scan = result;
      co_return Unit{};
    });
  }
  co_return Status();
}

Task<Status> ContainerVerifier::AdoptRecords(ContainerId container, Evidence evidence,
                                             uint64_t required_epoch, std::set<ShardId> shards) {
  const auto file = HIVEFS_CO_TRY(co_await node_.containers.OpenContainer(container));
  const ContainerContents contents = HIVEFS_CO_TRY(co_await ScanContainer(file, container));
  std::map<ShardId, Future<std::optional<Result<uint64_t>>>> adoptions;
  for (auto& [id, records] : registry_.GroupRecords(contents.records)) {
    if (!shards.empty() && !shards.contains(id)) continue;
    adoptions.emplace(
        id, registry_.RunOnShard(
                id, [evidence, required_epoch, records = std::move(records)](ChunkShard& shard) {
                  return AdoptShardRecords(shard.GetContext(), records, evidence, required_epoch);
                }));
  }
  Status status;
  uint64_t adopted_count = 0;
  for (const auto& [id, adoption] : adoptions) {
    const std::optional<Result<uint64_t>> count = co_await adoption;
    if (!count) {
      // A shard that has moved to other nodes is no longer listed, nor is a child of it.
      const auto has_records = [&parent = id](ShardId other) {
        return other == parent || IsAncestorShard(parent, other);
      };
      if (std::ranges::any_of(registry_.ListShards(), has_records))
        status = MakeError(ErrorCode::kUnavailable, "the replica of shard {} has closed", id);
    } else if (count->ok()) {
      adopted_count += **count;
    } else {
      status = count->status();
    }
  }
  adopted_count_ += adopted_count;
  if (adopted_count > 0) {
    spdlog::info("adopted {} chunks from container {}", adopted_count,
                 GetContainerFileName(container));
  }
  co_return status;
}

}  // namespace hivefs
