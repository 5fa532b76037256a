#include "chunk_store/repairer.h"

#include "base/checksum.h"
#include "chunk_store/coding/record_repair.h"
#include "chunk_store/holder_monitor.h"
#include "chunk_store/node_tick.h"
#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

constexpr size_t kScanPageCount = 512;
constexpr size_t kFirstSurplusPageCount = 16;
constexpr size_t kReconcilePageCount = 2048;
constexpr uint64_t kRepairBatchBytes = RepairWindow::kBatchBytes;
constexpr uint64_t kMinRepairBatchBytes = 128 * kKiB;
constexpr Duration kSlowRepairBatchDuration = 200ms;
constexpr Duration kShortQueueDelay = 50ms;
constexpr Duration kLongQueueDelay = kSlowRepairBatchDuration / 2;
constexpr int kRepairPauseFactor = 7;
constexpr int kBypassedPauseFactor = 3;
constexpr Duration kBypassRetention = 1s;
constexpr Duration kMaxRepairPause = 3s;
// Stands for the CPU time of a chunk besides its bytes, so that a batch holds the loop only
// briefly.
constexpr uint64_t kRepairOverheadBytes = 8 * kKiB;
constexpr size_t kConcurrentRepairCount = 4;
// One shard whose sources are all silent must not hold the node's whole window.
constexpr size_t kMinWindowBatchCount = kConcurrentRepairCount + 2;
constexpr Duration kRepairReadTimeout = 20s;
constexpr Duration kConfirmationCatchUpTimeout = 500ms;
// Every few flushes make the key-value store compact, so the shards of a node share them.
constexpr Duration kBackgroundFlushInterval = 250ms;
constexpr Duration kUrgentRetryTimeout = 15s;
constexpr Duration kMinUrgentRetryInterval = 50ms;
constexpr Duration kMaxUrgentRetryInterval = 250ms;
constexpr Duration kRepairOrderPollInterval = 20ms;
constexpr Duration kSourceCountInterval = 250ms;

uint64_t EstimateRepairBytes(const ChunkIndex& index) {
  const ChunkIndexSummary& summary = index.GetSummary();
  return kRepairOverheadBytes +
         (summary.distinct_bytes / std::max<uint64_t>(summary.chunk_count, 1));
}

bool IsMarkedSlow(const ChunkNodeContext& node) {
  return node.router.GetShardMap()->HasNodeFlag(node.options.node, &NodeInfo::is_slow);
}

// Leaders have just given its bytes to other nodes, because it was late. Repairs at full rate would
// keep it late, and each chunk costs the pool more through a repair than through the log.
bool IsBypassed(const ChunkNodeContext& node) {
  return GetTime() < node.bypass_time.load() + kBypassRetention;
}

// A slower node can take this node's mark. So any mark counts until the link carries full batches.
bool NeedsShortBatches(const ChunkNodeContext& node) {
  const auto map = node.router.GetShardMap();
  return IsMarkedSlow(node) || IsBypassed(node) ||
         (node.slow_repair_batch_bytes < kRepairBatchBytes &&
          std::ranges::any_of(map->nodes, &NodeInfo::is_slow));
}

// A node whose link is slow, or that is late for commits, repairs one batch at a time. An entry
// then waits behind one short batch at most.
void UpdateRepairCredits(ChunkNodeContext& node, bool is_urgent) {
  const bool is_slow = NeedsShortBatches(node);
  const bool is_serial = is_slow && (node.slow_repair_batch_bytes < kRepairBatchBytes ||
                                     (IsBypassed(node) && !IsMarkedSlow(node) && !is_urgent));
  const uint64_t window_bytes =
      node.repair_window.GetBytes((is_slow ? 1 : kMinWindowBatchCount) * kRepairBatchBytes);
  node.repair_credits.SetCapacity(is_serial ? 1 : window_bytes);
}

// Leaves `round_trip_time` unchanged if no other replica answers.
Task<> MeasureRoundTrip(ChunkShardContext& shard, Duration& round_trip_time) {
  const std::shared_ptr<const ShardMap> map = shard.GetShardMap();
  for (const NodeId peer : map->FindShard(shard.id)->ListReplicaNodes()) {
    if (peer == shard.node.options.node) continue;
    const TimePoint start_time = GetTime();
    const Result<ChunkSpace> reply = co_await shard.node.router.GetEndpoint().Call(
        map->FindNode(peer)->address, ShardId{}, GetChunkSpaceRequest{});
    if (!reply.ok()) continue;
    round_trip_time = GetTime() - start_time;
    break;
  }
}

// Returns for each hash whether every holder has read an intact copy. Holders read only the chunks
// that all of them have, because each pass repeats this request while one holder lags.
Task<std::vector<bool>> VerifyOnAllHolders(ChunkShardContext& shard,
                                           std::vector<ChunkHash> hashes) {
  std::vector<bool> is_confirmed = co_await shard.ConfirmHolderCopies(
      hashes, /*needs_all_holders=*/true, /*verifies_copies=*/false, /*is_background=*/true);
  std::vector<ChunkHash> held_hashes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (is_confirmed[index]) held_hashes.push_back(hashes[index]);
  }
  if (held_hashes.empty()) co_return is_confirmed;
  const std::vector<bool> is_intact =
      co_await shard.ConfirmHolderCopies(std::move(held_hashes), /*needs_all_holders=*/true,
                                         /*verifies_copies=*/true, /*is_background=*/true);
  for (size_t index = 0, held_index = 0; index < hashes.size(); ++index) {
    if (is_confirmed[index]) is_confirmed[index] = is_intact[held_index++];
  }
  co_return is_confirmed;
}

}  // namespace

ChunkRepairer::ChunkRepairer(ChunkShardContext& shard, CopyReader& reader)
    : shard_(shard),
      reader_(reader),
      fetcher_(shard.node.environment, shard.node.router, shard.node.options.node) {}

Task<Status> ChunkRepairer::RunUrgentPasses() {
  ++urgent_pass_count_;
  const absl::Cleanup end_urgency = [this] { --urgent_pass_count_; };
  uint64_t min_pending_count = UINT64_MAX;
  TimePoint deadline;
  for (Duration interval = kMinUrgentRetryInterval;;
       interval = std::min(2 * interval, kMaxUrgentRetryInterval)) {
    const Status status = co_await RunPass();
    const uint64_t pending_count =
        shard_.copies.GetRepairCount() + (shard_.IsHolder() ? 0 : shard_.copies.GetCopyCount());
    if (pending_count < min_pending_count) {
      min_pending_count = pending_count;
      deadline = GetTime() + kUrgentRetryTimeout;
    }
    if (status.code() != ErrorCode::kTimeout || GetTime() >= deadline) co_return status;
    co_await SleepFor(interval);
  }
}

Task<Status> ChunkRepairer::RunPass() {
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  is_waiting_for_peer_ = false;
  refused_bytes_ = 0;
  write_status_ = {};
  if (shard_.copies.GetCountedShard() != shard_.id) co_await shard_.copies.RecountUsage();
  if (const Status status = shard_.CheckMapHasCode(); !status.ok())
    co_return Status(ErrorCode::kTimeout, status.message());
  while ((shard_.copies.NeedsReconciliation() && shard_.CanDropUnindexedCopies()) ||
         (shard_.copies.IsSparse() && shard_.IsHolder())) {
    co_await Reconcile();
  }
  if (shard_.copies.GetRepairCount() > 0) shard_.node.repair_space.BeginPass(shard_.id);
  co_await DrainRepairQueue();
  shard_.node.repair_space.EndPass(shard_.id, refused_bytes_);
  co_await DropSurplusCopies();
  HIVEFS_CO_TRY(write_status_);
  if (refused_bytes_ != 0) {
    co_return MakeError(ErrorCode::kNoSpace,
                        "no space to repair {} chunks; delete files, or add disks or nodes",
                        shard_.copies.GetRepairCount());
  }
  if (!is_waiting_for_peer_) co_return Status();
  co_return Status(ErrorCode::kTimeout, "another replica is unreachable, or lacks chunks");
}

Task<> ChunkRepairer::FlushRepairs() {
  const uint64_t batch_count = shard_.installed_batch_count;
  if (flushed_batch_count_ == batch_count) co_return;
  co_await shard_.replica.FlushStores();
  flushed_batch_count_ = std::max(flushed_batch_count_, batch_count);
}

Task<Result<ConfirmCopiesReply>> ChunkRepairer::HandleConfirmCopies(ConfirmCopiesRequest request) {
  HIVEFS_CO_TRY(shard_.CheckHashes(request.hashes));
  const TimePoint deadline = GetTime() + kConfirmationCatchUpTimeout;
  while (shard_.replica.GetAppliedIndex() < request.applied_index) {
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "entry {} is not applied", request.applied_index);
    }
    co_await SleepFor(2ms);
  }
  if (request.verifies_copies) HIVEFS_CO_TRY(co_await reader_.VerifyCopies({}, request.hashes));
  const uint64_t map_version = shard_.node.router.GetShardMap()->version;
  if (map_version != request.map_version) {
    co_return MakeError(ErrorCode::kConflict, "the shard map has version {}, not {}", map_version,
                        request.map_version);
  }
  shard_.RefreshPlacement();
  ConfirmCopiesReply reply{.holds_all_chunks = shard_.copies.HoldsAllIndexedChunks(),
                           .node = shard_.node.options.node};
  for (const ChunkHash& hash : request.hashes)
    reply.is_held.push_back(shard_.HoldsRecord(hash, shard_.GetAssignment(hash)) ? 1 : 0);
  // A flush delays the whole node, and a reply that confirms nothing needs none.
  if (!reply.holds_all_chunks && std::ranges::count(reply.is_held, 1) == 0) co_return reply;
  if (request.is_background.value_or(false)) {
    if (!request.verifies_copies) co_return reply;
    if (flushed_batch_count_ != shard_.installed_batch_count)
      co_await SleepUntil(GetNextNodeTick(shard_.node.options.node, kBackgroundFlushInterval));
  }
  co_await FlushRepairs();
  co_return reply;
}

uint64_t ChunkRepairer::GetUnrepairableCount() {
  shard_.RefreshPlacement();
  return shard_.copies.GetUnrepairableCount();
}

bool ChunkRepairer::IsComplete() {
  const CopyTable& copies = shard_.copies;
  return shard_.IsHolder() && !copies.NeedsReconciliation() && !copies.IsSparse() &&
         copies.GetRepairCount() == GetUnrepairableCount() &&
         flushed_batch_count_ == shard_.installed_batch_count;
}

Task<> ChunkRepairer::Reconcile() {
  shard_.copies.BeginReconciliation();
  co_await CancelUnindexedRepairs();
  for (auto cursor = ReconcilePage(std::nullopt); cursor; cursor = ReconcilePage(cursor)) {
    co_await YieldToLoop();
    co_await shard_.table.WaitForMemtableSpace();
  }
  shard_.copies.FinishReconciliation();
}

// A queued chunk that a snapshot has deleted may have no table row, so ReconcilePage misses it.
// EnqueueNewRepair would count it a second time if it were stored again.
Task<> ChunkRepairer::CancelUnindexedRepairs() {
  for (auto hashes = shard_.copies.ListRepairs(std::nullopt, kScanPageCount); !hashes.empty();
       hashes = shard_.copies.ListRepairs(hashes.back(), kScanPageCount)) {
    co_await shard_.table.WaitForMemtableSpace();
    co_await shard_.index.PrefetchEntries(hashes);
    for (const ChunkHash& hash : hashes) {
      if (shard_.index.GetEntry(hash).size == 0) shard_.copies.EraseChunk(hash);
    }
    co_await YieldToLoop();
  }
}

std::optional<ChunkHash> ChunkRepairer::ReconcilePage(const std::optional<ChunkHash>& after_hash) {
  std::vector<ChunkHash> unindexed_hashes;
  std::vector<ChunkHash> absent_hashes;
  const auto last_hash =
      shard_.table.VisitRows(after_hash, kReconcilePageCount, [&](const TableRow& row) {
        const auto& [entry_bytes, location_bytes] = row.values;
        const auto entry = entry_bytes ? *Decode<ChunkIndexEntry>(*entry_bytes) : ChunkIndexEntry();
        if (entry.size == 0) {
          unindexed_hashes.push_back(row.hash);
          return;
        }
        const Extension<ChunkLayout> layout = shard_.GetLayout(entry);
        const std::optional<RecordAssignment> assignment =
            layout ? shard_.FindAssignment(row.hash, *layout)
                   : RecordAssignment{.has_record = true};
        bool is_correct = assignment && !assignment->has_record;
        if (location_bytes) {
          const auto location = *Decode<ChunkLocation>(*location_bytes);
          is_correct = shard_.node.containers.ContainsCopy(location) &&
                       (!assignment || assignment->Matches(location.fragment));
        }
        if (!is_correct) absent_hashes.push_back(row.hash);
      });
  if (!unindexed_hashes.empty() && !shard_.CanDropUnindexedCopies()) {
    unindexed_hashes.clear();
    shard_.copies.RequestReconciliation();
  }
  const auto batch = shard_.copies.BeginBatch();
  for (const ChunkHash& hash : unindexed_hashes) shard_.copies.EraseChunk(hash);
  for (const ChunkHash& hash : absent_hashes) shard_.HandleAbsentChunk(hash);
  return last_hash;
}

Task<> ChunkRepairer::DrainRepairQueue() {
  std::optional<ChunkHash> cursor;
  const auto repair_batches = [&]() -> Task<> {
    while (shard_.copies.GetRepairCount() > 0 && write_status_.ok()) {
      while (urgent_pass_count_ == 0 && shard_.node.repair_order.MustYield(source_count_))
        co_await SleepFor(kRepairOrderPollInterval);
      co_await shard_.table.WaitForMemtableSpace();
      ChunkNodeContext& node = shard_.node;
      const Result<TransferCredit> credit = co_await AcquireCredit(std::min(
          kRepairBatchBytes, shard_.copies.GetRepairCount() * EstimateRepairBytes(shard_.index)));
      const bool is_slow = NeedsShortBatches(node);
      const uint64_t batch_bytes =
          is_slow ? node.slow_repair_batch_bytes.load() : kRepairBatchBytes;
      std::vector<ChunkHash> hashes = shard_.copies.ListRepairs(
          cursor, std::max<uint64_t>(batch_bytes / EstimateRepairBytes(shard_.index), 1));
      if (hashes.empty()) break;
      cursor = hashes.back();
      const TimePoint start_time = GetTime();
      co_await RepairChunks(std::move(hashes));
      UpdateRepairCredits(node, urgent_pass_count_ != 0);
      // Without a mark, commits need this slow link, so they get most of its time.
      if (is_slow && !IsMarkedSlow(node) && urgent_pass_count_ == 0 &&
          node.slow_repair_batch_bytes == kMinRepairBatchBytes) {
        co_await SleepFor(std::min(kRepairPauseFactor * (GetTime() - start_time), kMaxRepairPause));
      } else if (IsBypassed(node) && !IsMarkedSlow(node) && urgent_pass_count_ == 0) {
        co_await SleepFor(
            std::min(kBypassedPauseFactor * (GetTime() - start_time), kMaxRepairPause));
      }
    }
  };
  TaskScope tracking;
  if (shard_.copies.GetRepairCount() > 0) tracking.Spawn(TrackSourceCount());
  std::vector<Task<>> tasks;
  while (tasks.size() < std::min(kConcurrentRepairCount, shard_.copies.GetRepairCount()))
    tasks.push_back(repair_batches());
  co_await AwaitAll(std::move(tasks));
}

Task<Result<TransferCredit>> ChunkRepairer::AcquireCredit(uint64_t byte_count) {
  const auto wait = shard_.node.repair_order.BeginWait(source_count_);
  UpdateRepairCredits(shard_.node, urgent_pass_count_ != 0);
  co_return co_await shard_.node.repair_credits.Acquire({}, byte_count, 0);
}

Task<> ChunkRepairer::TrackSourceCount() {
  const absl::Cleanup reset_count = [this] { source_count_ = std::nullopt; };
  HolderMonitor sources(shard_, /*includes_leaving_nodes=*/true);
  while (true) {
    // Most passes end before this, and ask no peer.
    co_await SleepFor(kSourceCountInterval);
    if (shard_.copies.GetRepairCount() * EstimateRepairBytes(shard_.index) <= kRepairBatchBytes) {
      source_count_ = std::nullopt;
      continue;
    }
    sources.CountCompletePeers();  // Starts the queries.
    co_await SleepFor(kSourceCountInterval);
    source_count_ = static_cast<uint32_t>(sources.CountCompletePeers());
  }
}

Task<> ChunkRepairer::RepairChunks(std::vector<ChunkHash> hashes) {
  std::vector<ContainerRecord> records;
  hashes = co_await SelectChunksToFetch(std::move(hashes), records);
  if (hashes.empty() && records.empty()) co_return;
  uint64_t max_byte_count = 0;
  for (const ChunkHash& hash : hashes) {
    const ChunkIndexEntry entry = shard_.index.ReadEntry(hash);
    const ErasureCode code = GetErasureCode(*shard_.node.router.GetShardMap());
    const uint32_t part_count = entry.layout ? CountRequiredRecords(code, *entry.layout) : 1;
    max_byte_count += kRecordHeaderSize + (entry.size / part_count);
  }
  for (const ContainerRecord& record : records)
    max_byte_count += kRecordHeaderSize + record.chunk.bytes.size();
  std::shared_ptr<void> reservation =
      shard_.node.repair_space.TryReserve(shard_.id, max_byte_count);
  if (!reservation) {
    refused_bytes_ += max_byte_count;
    co_return co_await DropDamagedCopies(std::move(hashes));
  }
  const uint64_t batch_bytes =
      std::min(hashes.size() * EstimateRepairBytes(shard_.index), kRepairBatchBytes);
  const TimePoint start_time = GetTime();
  co_await FetchChunks(std::move(hashes), records);
  if (records.empty()) co_return;
  const TimePoint install_time = GetTime();
  const uint64_t byte_count = co_await InstallRecords(std::move(records));
  // No commit waits for a marked node.
  const bool allows_long_queue = urgent_pass_count_ != 0 || IsMarkedSlow(shard_.node);
  shard_.node.repair_window.RecordBatch(batch_bytes, start_time, GetTime(),
                                        allows_long_queue ? kLongQueueDelay : kShortQueueDelay);
  // The replicas of a slow node move while hosts write, and commits need their targets' disks. So a
  // slow write halves the batch, which FetchChunks has just doubled.
  if (!allows_long_queue && GetTime() - install_time > kSlowRepairBatchDuration) {
    std::atomic<uint64_t>& slow_batch_bytes = shard_.node.slow_repair_batch_bytes;
    slow_batch_bytes = std::max(slow_batch_bytes / 4, kMinRepairBatchBytes);
  }
  reservation.reset();
  if (urgent_pass_count_ != 0) co_return;
  const auto wait = shard_.node.repair_order.BeginWait(source_count_);
  co_await SleepUntil(shard_.node.repair_limiter.ChargeBytes(byte_count));
}

// Repair runs in hash order, so a damaged container would otherwise stay in use until the node had
// space for all of its replacements.
Task<> ChunkRepairer::DropDamagedCopies(std::vector<ChunkHash> hashes) {
  CopyTable& copies = shard_.copies;
  std::erase_if(hashes, [&](const ChunkHash& hash) {
    const std::optional<ChunkLocation> location = copies.FindLocation(hash);
    return !location || !shard_.node.containers.IsAvailable(location->container) ||
           !copies.NeedsRepair(hash);
  });
  if (hashes.empty()) co_return;
  // A read error may be transient. No holder confirms a copy that is in its repair queue, so two
  // replicas cannot each drop theirs in favour of the other's.
  auto confirmation = shard_.is_coded
                          ? ConfirmReadableChunks(shard_, hashes)
                          : shard_.ConfirmHolderCopies(hashes, /*needs_all_holders=*/false);
  const std::vector<bool> is_confirmed = co_await confirmation;
  const auto batch = copies.BeginBatch();
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (!is_confirmed[index] || !copies.NeedsRepair(hashes[index])) continue;
    copies.EraseChunk(hashes[index]);
    copies.EnqueueNewRepair(hashes[index]);
  }
}

Task<> ChunkRepairer::FetchChunks(std::vector<ChunkHash> hashes,
                                  std::vector<ContainerRecord>& records) {
  shard_.RefreshPlacement();
  const std::string verdict_id = shard_.copies.GetVerdictId();
  // A smaller batch shortens only the time beyond the link's latency.
  Duration round_trip_time{};
  TaskScope measurement;
  if (NeedsShortBatches(shard_.node)) measurement.Spawn(MeasureRoundTrip(shard_, round_trip_time));
  RequiredFragments fragments;
  for (const ChunkHash& hash : hashes) {
    if (const auto fragment = shard_.GetAssignment(hash).fragment) fragments[hash] = *fragment;
  }
  const TimePoint start_time = GetTime();
  std::vector<Result<EncodedChunk>> chunks =
      co_await fetcher_.ReadEncodedChunks(hashes, start_time + kRepairReadTimeout, &fragments);
  std::atomic<uint64_t>& batch_bytes = shard_.node.slow_repair_batch_bytes;
  batch_bytes = std::clamp(GetTime() - start_time < round_trip_time + kSlowRepairBatchDuration
                               ? batch_bytes * 2
                               : batch_bytes / 2,
                           kMinRepairBatchBytes, kRepairBatchBytes);
  // A peer that has regained one copy has usually regained a disk, so a move is no longer blocked.
  if (std::ranges::any_of(chunks, [this](const Result<EncodedChunk>& chunk) {
        return chunk.ok() && shard_.copies.IsUnrepairable(chunk->descriptor.hash);
      })) {
    shard_.copies.ResetVerdicts();
  }
  const bool are_verdicts_valid = verdict_id == shard_.copies.GetVerdictId();
  for (size_t index = 0; index < hashes.size(); ++index) {
    Result<EncodedChunk>& chunk = chunks[index];
    shard_.copies.SetUnrepairable(
        hashes[index], are_verdicts_valid && chunk.status().code() == ErrorCode::kCorruption);
    is_waiting_for_peer_ |= chunk.status().code() == ErrorCode::kTimeout;
    if (!chunk.ok() || !shard_.copies.NeedsRepair(chunk->descriptor.hash)) continue;
    const uint32_t checksum = ComputeCrc32c(chunk->bytes.view());
    records.push_back({.shard = shard_.id, .chunk = *std::move(chunk), .checksum = checksum});
  }
}

Task<std::vector<ChunkHash>> ChunkRepairer::SelectChunksToFetch(
    std::vector<ChunkHash> hashes, std::vector<ContainerRecord>& records) {
  co_await shard_.copies.PrefetchLocations(hashes);
  std::vector<ChunkHash> selected;
  if (shard_.IsHolder()) {  // The usual case needs no local read.
    std::erase_if(hashes, [&](const ChunkHash& hash) {
      if (shard_.copies.FindLocation(hash) || shard_.index.ReadEntry(hash).size == 0) return false;
      if (shard_.GetAssignment(hash).has_record) {
        selected.push_back(hash);
      } else {
        shard_.copies.DequeueRepair(hash);
      }
      return true;
    });
  }
  const std::vector<Result<LocatedChunk>> copies = co_await reader_.ReadCopies(hashes, true);
  std::vector<ChunkHash> unassigned;
  for (size_t index = 0; index < hashes.size(); ++index) {
    const ChunkHash& hash = hashes[index];
    const std::optional<ChunkLocation> location = shard_.copies.FindLocation(hash);
    if (shard_.index.GetEntry(hash).size == 0) {
      shard_.copies.EraseChunk(hash);
    } else if (location && !shard_.GetAssignment(hash).Matches(location->fragment)) {
      unassigned.push_back(hash);
    } else if (copies[index].ok() &&
               !shard_.node.containers.ContainsCopy(copies[index]->location)) {
      records.push_back({.shard = shard_.id,
                         .chunk = copies[index]->chunk,
                         .checksum = copies[index]->location.checksum});
    } else if (copies[index].ok() && copies[index]->location == location) {
      shard_.copies.DequeueRepair(hash);  // The read error was transient.
    } else if (!location && !shard_.IsHolder()) {
      shard_.copies.MarkSparse();
      shard_.copies.DequeueRepair(hash);
    } else if (shard_.copies.NeedsRepair(hash)) {
      selected.push_back(hash);
    }
  }
  if (unassigned.empty()) co_return selected;
  const std::vector<ChunkHash> replaceable = co_await ResolveUnassignedRecords(shard_, unassigned);
  selected.insert(selected.end(), replaceable.begin(), replaceable.end());
  is_waiting_for_peer_ |= std::ranges::count_if(unassigned, [this](const ChunkHash& hash) {
                            return shard_.copies.NeedsRepair(hash);
                          }) > std::ssize(replaceable);
  co_return selected;
}

Task<uint64_t> ChunkRepairer::InstallRecords(std::vector<ContainerRecord> records) {
  uint64_t byte_count = 0;
  {
    const Result<AppendedRecords> appended =
        co_await shard_.node.background_writers.AppendRecords(records);
    if (!appended.ok()) {
      write_status_ = appended.status();
      co_return 0;
    }
    const auto batch = shard_.copies.BeginBatch();
    for (size_t index = 0; index < records.size(); ++index) {
      const ChunkHash& hash = records[index].chunk.descriptor.hash;
      if (!shard_.copies.NeedsRepair(hash)) continue;  // Deleted or uploaded meanwhile.
      if (!shard_.GetAssignment(hash).Matches(records[index].chunk.fragment)) {
        is_waiting_for_peer_ = true;  // The layout or the position has changed meanwhile.
        continue;
      }
      if (shard_.is_coded) shard_.node.cache.EraseChunk(hash);  // It may have another fragment.
      shard_.copies.PutLocation(hash, appended->locations[index]);
      byte_count += records[index].chunk.bytes.size();
    }
  }
  ++shard_.installed_batch_count;
  shard_.node.AddToCounter(&ChunkStoreCounters::repaired_bytes, byte_count);
  co_return byte_count;
}

// A holder repairs in hash order, so the first copies are usually the first to become surplus.
// Under load it lacks new chunks of every hash, so a second scan advances through the rest from
// pass to pass.
Task<> ChunkRepairer::DropSurplusCopies() {
  const std::optional<ChunkHash> last_hash = co_await DropSurplusCopiesAfter(std::nullopt);
  if (!last_hash) co_return;
  surplus_cursor_ = co_await DropSurplusCopiesAfter(std::max(surplus_cursor_, last_hash));
}

// Every pass repeats the first request while a holder lags, so the pages start small.
Task<std::optional<ChunkHash>> ChunkRepairer::DropSurplusCopiesAfter(
    std::optional<ChunkHash> cursor) {
  const auto is_surplus = [this] {
    // A leaving replica is removed as a whole.
    return !shard_.IsHolder() &&
           std::ranges::count(shard_.GetShardInfo().nodes, shard_.node.options.node) > 0;
  };
  for (size_t page_count = kFirstSurplusPageCount; shard_.copies.GetCopyCount() > 0 && is_surplus();
       page_count = kScanPageCount) {
    co_await shard_.table.WaitForMemtableSpace();
    const auto rows = co_await shard_.copies.ListLocations(cursor, page_count);
    const std::vector<ChunkHash> hashes = GetRowHashes(rows);
    if (hashes.empty()) break;
    cursor = hashes.back();
    const std::vector<bool> is_confirmed = co_await VerifyOnAllHolders(shard_, hashes);
    const auto confirmed_count = std::ranges::count(is_confirmed, true);
    is_waiting_for_peer_ |= confirmed_count < std::ssize(hashes);
    if (!is_surplus() || (confirmed_count == 0 && hashes.size() < page_count)) break;
    if (confirmed_count == 0) co_return cursor;
    shard_.copies.MarkSparse();
    const auto batch = shard_.copies.BeginBatch();
    for (size_t index = 0; index < hashes.size(); ++index) {
      // A chunk that was deleted and stored again meanwhile is not confirmed.
      if (is_confirmed[index] && shard_.copies.FindLocation(hashes[index]) == rows[index].second) {
        shard_.copies.EraseChunk(hashes[index]);
      } else {
        is_waiting_for_peer_ = true;
      }
    }
  }
  co_return std::nullopt;
}

}  // namespace hivefs
