#include "chunk_store/compactor.h"

#include <spdlog/spdlog.h>

#include <cerrno>
#include <cmath>

#include "chunk_store/chunk_shard.h"
#include "chunk_store/container_recovery.h"

namespace hivefs {
namespace {

constexpr double kMaxLiveFraction = 0.5;
constexpr double kUrgentMaxLiveFraction = 0.8;
constexpr double kNearlyFullMaxLiveFraction = 0.9;
// More than the padding of a few groups.
constexpr uint64_t kMinGarbageBytes = 64 * kKiB;
constexpr uint64_t kMoveWindowBytes = 16 * kMiB;
constexpr size_t kMoveWindowCount = 512;
constexpr Duration kCompactionRetryInterval = 30s;
constexpr Duration kMergeWaitTimeout = 20s;
constexpr Duration kMergePollInterval = 100ms;
// A new location is in the store's log and in a run, and then in the output of a merge.
constexpr uint64_t kIndexBytesPerMovedCopy = 150;
// A drain moves this much in one pass, so that new garbage does not wait for all of it.
constexpr uint64_t kMaxDrainedBytesPerPass = 8 * kGiB;
// A restart reads one header for each group written since the last flush.
constexpr uint64_t kMaxUnflushedGroupCount = 32768;

// Containers mix shards, so a shard that moves away, like scattered deletions, leaves a little
// garbage in each. The limit therefore rises as the available space falls to 0.
double SelectMaxLiveFraction(const ChunkSpace& space, bool is_urgent) {
  if (!IsNearlyFull(space)) return is_urgent ? kUrgentMaxLiveFraction : kMaxLiveFraction;
  const double available_percent =
      100 * static_cast<double>(space.available_bytes) / static_cast<double>(space.capacity_bytes);
  return std::lerp(kMaxCompactedLiveFraction, kNearlyFullMaxLiveFraction,
                   available_percent / kLowSpacePercent);
}

// Puts the emptiest first, and leaves most of a large drain to later passes.
void OrderDueContainers(std::vector<ContainerSummary>& due) {
  std::ranges::sort(due, {}, [](const ContainerSummary& container) {
    return static_cast<double>(container.live_bytes) / static_cast<double>(container.size + 1);
  });
  uint64_t drained_bytes = 0;
  std::erase_if(due, [&](const ContainerSummary& container) {
    return container.must_move &&
           std::exchange(drained_bytes, drained_bytes + container.size) >= kMaxDrainedBytesPerPass;
  });
}

// Returns the readable ones of the shard's chunks that are still in `container`.
Task<std::vector<LocatedChunk>> ReadLiveCopies(ChunkShard& shard, ContainerId container,
                                               std::vector<ChunkHash> hashes) {
  ChunkShardContext& context = shard.GetContext();
  co_await context.table.WaitForMemtableSpace();
  co_await context.copies.PrefetchLocations(hashes);
  std::erase_if(hashes, [&](const ChunkHash& hash) {
    return context.copies.FindLocation(hash).value_or(ChunkLocation()).container != container;
  });
  std::vector<LocatedChunk> copies;
  for (Result<LocatedChunk>& copy : co_await shard.GetReader().ReadCopies(hashes, false)) {
    if (copy.ok()) copies.push_back(*std::move(copy));
  }
  co_return copies;
}

// Returns the live bytes that MoveCopies could take from `container`.
Task<uint64_t> MeasureCopies(ChunkShard& shard, ContainerId container,
                             std::vector<ChunkHash> hashes) {
  ContainerUsage usage;
  for (const LocatedChunk& copy : co_await ReadLiveCopies(shard, container, std::move(hashes))) {
    ++usage.copy_count;
    usage.stored_bytes += copy.location.stored_size;
  }
  co_return usage.GetLiveBytes();
}

// Returns the size of the moved copies.
template <auto kAppend>
Task<uint64_t> MoveCopies(ChunkShard& shard, ContainerId container, std::vector<ChunkHash> hashes) {
  ChunkShardContext& context = shard.GetContext();
  std::vector<ContainerRecord> records;
  std::vector<ChunkLocation> old_locations;
  for (const LocatedChunk& copy : co_await ReadLiveCopies(shard, container, std::move(hashes))) {
    records.push_back(
        {.shard = context.id, .chunk = copy.chunk, .checksum = copy.location.checksum});
    old_locations.push_back(copy.location);
  }
  if (records.empty()) co_return 0;
  const Result<AppendedRecords> appended =
      co_await (context.node.background_writers.*kAppend)(records);
  if (!appended.ok()) co_return 0;
  context.node.containers.AddOverheadBytes(appended->locations.front().container,
                                           appended->overhead_bytes);
  uint64_t moved_bytes = 0;
  const auto batch = context.copies.BeginBatch();
  for (size_t index = 0; index < records.size(); ++index) {
    const ChunkHash& hash = records[index].chunk.descriptor.hash;
    if (context.copies.FindLocation(hash) != old_locations[index]) continue;
    // A record that awaits its replacement can be intact, and still not the assigned one.
    const bool needs_repair = context.is_coded && context.copies.NeedsRepair(hash);
    context.copies.PutLocation(hash, appended->locations[index]);
    if (needs_repair) context.copies.EnqueueRepair(hash);
    moved_bytes += old_locations[index].stored_size;
  }
  context.node.AddToCounter(&ChunkStoreCounters::compacted_bytes, moved_bytes);
  co_return moved_bytes;
}

// Finds the records whose headers are damaged, by scanning all locations of the shard.
Task<uint64_t> VisitLocations(ChunkShard& shard, ContainerId container,
                              ContainerCompactor::CopyVisitor visit) {
  const CopyTable& copies = shard.GetContext().copies;
  uint64_t byte_count = 0;
  std::optional<ChunkHash> cursor;
  while (copies.UsesContainer(container)) {
    const auto rows = co_await copies.ListLocations(cursor, kMaxRequestChunkCount);
    if (rows.empty()) break;
    std::vector<ChunkHash> hashes;
    for (const auto& [hash, location] : rows) {
      cursor = hash;
      if (location.container == container) hashes.push_back(hash);
      if (hashes.size() == kMoveWindowBytes / kMaxChunkSize) break;
    }
    byte_count += co_await visit(shard, container, std::move(hashes));
    co_await YieldToLoop();
  }
  co_return byte_count;
}

}  // namespace

Task<> ContainerCompactor::CheckpointContainers() {
  std::vector<ContainerSummary> containers = node_.containers.ListContainers();
  std::erase_if(containers, [this](const ContainerSummary& container) {
    return container.is_pinned || container.is_checkpointed ||
           !node_.containers.IsAvailable(container.id);
  });
  if (containers.empty() || !co_await CommitShardWrites()) co_return;
  KeyValueBatch batch;
  for (const ContainerSummary& container : containers) {
    if (!node_.containers.IsAvailable(container.id)) continue;  // Removed meanwhile.
    batch.values[MakeContainerCheckpointKey(container.id)] = EncodeToString(container.size);
    node_.containers.MarkCheckpointed(container.id);
  }
  store_.Write(batch);
  const uint64_t group_count =
      node_.ingest_writers.GetGroupCount() + node_.surplus_writers.GetGroupCount();
  if (group_count > flushed_group_count_ + kMaxUnflushedGroupCount &&
      (co_await store_.Flush()).ok()) {
    flushed_group_count_ = group_count;
  }
}

Task<Status> ContainerCompactor::RunPass(bool is_urgent, bool verifies_all) {
  urgent_pass_count_ += is_urgent ? 1 : 0;
  const absl::Cleanup end_urgency = [&] { urgent_pass_count_ -= is_urgent ? 1 : 0; };
  const Semaphore::Permit lock = co_await mutex_.Acquire();
  co_await verifier_.DetectLosses();
  if (is_urgent) retry_times_.clear();
  awaits_merges_ = is_urgent;
  const ChunkSpace space = node_.containers.GetSpace();
  const double max_live_fraction = SelectMaxLiveFraction(space, is_urgent);
  const bool is_nearly_full = IsNearlyFull(space);

  SealDueContainers(max_live_fraction, /*only_draining=*/!is_urgent && !is_nearly_full);
  std::vector<ContainerSummary> unverified = node_.containers.ListContainers();
  std::erase_if(unverified, [&](const ContainerSummary& container) {
    return container.is_pinned || verifier_.IsVerified(container.id) ||
           (!verifies_all && !IsDue(container, max_live_fraction));
  });
  std::vector<ContainerSummary> unverified_due = unverified;
  std::erase_if(unverified_due, [&](const ContainerSummary& container) {
    return !IsDue(container, max_live_fraction);
  });
  const bool is_awaited =
      is_urgent || std::ranges::any_of(unverified, &ContainerSummary::must_move);
  if (!unverified.empty()) co_await VerifyContainers(std::move(unverified), is_awaited);
  std::erase_if(unverified_due, [this](const ContainerSummary& container) {
    return verifier_.IsVerified(container.id);
  });

  std::vector<ContainerSummary> due = node_.containers.ListContainers();
  std::erase_if(due, [&](const ContainerSummary& container) {
    return container.is_pinned || !verifier_.IsVerified(container.id) ||
           !IsDue(container, max_live_fraction);
  });
  if (!is_urgent && !is_nearly_full) co_await DeferUntilNextSweep(due);
  OrderDueContainers(due);
  // Each removal costs a flush of the key-value store, so it waits for a part of the free space.
  uint64_t moved_bytes = 0;
  for (const ContainerSummary& container : due) {
    retry_times_[container.id] = GetTime() + kCompactionRetryInterval;
    if (container.live_bytes == 0) {
      evacuated_containers_.erase(container.id);
      continue;
    }
    evacuated_containers_.insert(container.id);
    if (moved_bytes >= std::min(node_.containers.GetSpace().available_bytes / 8, 4 * kGiB)) {
      co_await RemoveEmptyContainers();
      moved_bytes = 0;
    }
    co_await EvacuateContainer(container, MoveCopies<&ContainerWriterSet::AppendRecords>);
    moved_bytes += container.live_bytes;
  }
  if (!due.empty()) co_await RemoveEmptyContainers();
  co_await RelieveFirstDisk(is_urgent);
  std::erase_if(retry_times_, [](const auto& retry) { return retry.second <= GetTime(); });
  std::erase_if(evacuated_containers_,
                [this](ContainerId id) { return !retry_times_.contains(id); });
  const size_t remaining_count =
      unverified_due.size() + std::ranges::count_if(due, [this](const ContainerSummary& container) {
        return node_.containers.IsAvailable(container.id);
      });
  if (remaining_count == 0) co_return Status();
  co_return MakeError(
      ErrorCode::kUnavailable,
      "{} containers with garbage could not be compacted; run it again, and see the node's log",
      remaining_count);
}

void ContainerCompactor::SealDueContainers(double max_live_fraction, bool only_draining) {
  for (const ContainerSummary& container : node_.containers.ListContainers()) {
    if (!container.is_pinned || (only_draining && !container.must_move) ||
        !IsDue(container, max_live_fraction)) {
      continue;
    }
    for (ContainerWriterSet* writers : node_.ListWriterSets()) writers->SealContainer(container.id);
  }
}

bool ContainerCompactor::IsDue(const ContainerSummary& container, double max_live_fraction) const {
  const bool has_enough_garbage =
      container.live_bytes + kMinGarbageBytes <= container.size &&
      static_cast<double>(container.live_bytes) <
          max_live_fraction * static_cast<double>(container.size - container.overhead_bytes);
  if (container.live_bytes != 0 && !has_enough_garbage && !container.must_move) return false;
  const auto retry = retry_times_.find(container.id);
  return (retry == retry_times_.end() || retry->second <= GetTime() ||
          (container.live_bytes == 0 && evacuated_containers_.contains(container.id))) &&
         node_.containers.IsAvailable(container.id);
}

Task<> ContainerCompactor::VerifyContainers(std::vector<ContainerSummary> containers,
                                            bool is_urgent) {
  auto query = is_urgent ? verifier_.WaitForEvidence() : verifier_.RequestEvidence();
  const ContainerVerifier::Evidence evidence = co_await query;
  for (const ContainerSummary& container : containers) {
    const Status status = co_await verifier_.VerifyContainer(container.id, evidence);
    if (status.ok()) continue;
    spdlog::warn("keeping container {}, which may hold needed chunks: {}",
                 GetContainerFileName(container.id), status.message());
    retry_times_[container.id] = GetTime() + kCompactionRetryInterval;
  }
}

// Chunks that were written together tend to be deleted together, so the rest of a container that
// has just become due is often condemned already.
Task<> ContainerCompactor::DeferUntilNextSweep(std::vector<ContainerSummary>& due) {
  std::map<ContainerId, uint64_t> earlier_epochs = std::exchange(due_epochs_, {});
  if (due.empty()) co_return;
  const auto shards = co_await registry_.RunOnAllShards(
      [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
  uint64_t swept_epoch = UINT64_MAX;
  for (const std::optional<ChunkShardStatistics>& shard : shards) {
    if (shard && shard->condemned_count > 0)
      swept_epoch = std::min(swept_epoch, shard->swept_epoch);
  }
  if (swept_epoch == UINT64_MAX) co_return;
  std::erase_if(due, [&](const ContainerSummary& container) {
    const uint64_t due_epoch = earlier_epochs.try_emplace(container.id, swept_epoch).first->second;
    due_epochs_[container.id] = due_epoch;
    return container.live_bytes != 0 && !container.must_move && due_epoch == swept_epoch;
  });
}

Task<> ContainerCompactor::RelieveFirstDisk(bool is_urgent) {
  ContainerTable& table = node_.containers;
  if (table.GetFirstDiskExcess(0) == 0 || (!is_urgent && GetTime() < relief_retry_time_)) co_return;
  const uint64_t failure_count = node_.background_writers.GetFailedLaterAppendCount();
  for (const ContainerSummary& container : table.ListContainers()) {
    if (!container.is_on_first_disk || !container.is_pinned) continue;
    for (ContainerWriterSet* writers : node_.ListWriterSets()) writers->SealContainer(container.id);
  }
  uint64_t evacuated_bytes = 0;
  for (const ContainerSummary& container : table.ListContainers()) {
    if (!container.is_on_first_disk || container.is_pinned || retry_times_.contains(container.id) ||
        !table.IsAvailable(container.id) ||
        table.GetFirstDiskExcess(container.size) <= evacuated_bytes) {
      continue;
    }
    if (!verifier_.IsVerified(container.id)) {
      const bool blocks_writers = table.GetSpace().first_disk_level != FirstDiskLevel::kAvailable;
      co_await VerifyContainers({container}, is_urgent || blocks_writers);
      if (!verifier_.IsVerified(container.id)) break;
    }
    co_await EvacuateContainer(container, MoveCopies<&ContainerWriterSet::AppendToLaterDisks>);
    if (table.GetLiveBytes(container.id) != 0) {
      retry_times_[container.id] = GetTime() + kCompactionRetryInterval;
      if (node_.background_writers.GetFailedLaterAppendCount() != failure_count)
        relief_retry_time_ = GetTime() + kCompactionRetryInterval;
      break;
    }
    evacuated_bytes += container.size;
    if (evacuated_bytes >= table.GetTargetContainerSize()) {
      co_await RemoveEmptyContainers();
      evacuated_bytes = 0;
    }
  }
  if (evacuated_bytes > 0) co_await RemoveEmptyContainers();
}

// Moving tiny chunks adds more to the index than it frees, until the next merge of the whole table.
Task<bool> ContainerCompactor::WaitForEvacuationSpace(const ContainerSummary& container,
                                                      size_t record_count) {
  const bool has_one_disk = node_.containers.CountWorkingDisks() == 1;
  const uint64_t freed_bytes =
      container.size - (has_one_disk ? std::min(container.size, container.live_bytes) : 0);
  const uint64_t index_bytes = record_count * kIndexBytesPerMovedCopy;
  if (freed_bytes < index_bytes) {
    for (const TimePoint deadline = GetTime() + kMergeWaitTimeout;
         node_.runs.IsMergeShortOfSpace();) {
      awaits_merges_ = awaits_merges_ && GetTime() < deadline;
      if (!awaits_merges_) co_return false;
      co_await SleepFor(kMergePollInterval);
    }
  }
  // Relief of a full first disk must proceed, if it frees more than it takes.
  if (!has_one_disk && container.is_on_first_disk && freed_bytes >= index_bytes) co_return true;
  SpaceReservation reservation(node_.temporary_space, ReservationKind::kReclamation);
  co_return (
      co_await reservation.ReserveBytes(index_bytes + (has_one_disk ? container.live_bytes : 0)))
      .ok();
}

Task<> ContainerCompactor::EvacuateContainer(ContainerSummary summary, CopyVisitor move_copies) {
  const ContainerId container = summary.id;
  const Result<std::shared_ptr<File>> file = co_await node_.containers.OpenContainer(container);
  Result<ContainerContents> contents = ContainerContents();
  if (file.ok()) contents = co_await ScanContainer(*file, container);
  if (contents.status().code() == ErrorCode::kUnsupportedVersion) co_return;
  std::span<const ScannedRecord> records;
  if (contents.ok()) records = contents->records;
  if (!co_await WaitForEvacuationSpace(summary, records.size())) co_return;
  // One unreadable copy keeps the container, so moving the others would only use up the reserves.
  const ContainerTable& table = node_.containers;
  if (table.GetLiveBytes(container) > table.GetSpace().available_bytes) {
    uint64_t readable_bytes = co_await VisitRecords(container, records, MeasureCopies);
    if (readable_bytes < table.GetLiveBytes(container))
      readable_bytes = co_await VisitAllLocations(container, MeasureCopies);
    if (readable_bytes < table.GetLiveBytes(container)) co_return;
  }
  co_await VisitRecords(container, records, move_copies);
  co_await VisitAllLocations(container, move_copies);
}

Task<uint64_t> ContainerCompactor::VisitRecords(ContainerId container,
                                                std::span<const ScannedRecord> records,
                                                CopyVisitor visit) {
  uint64_t total_bytes = 0;
  while (!records.empty()) {
    size_t count = 0;
    for (uint64_t size = 0;
         count < std::min(records.size(), kMoveWindowCount) && size < kMoveWindowBytes; ++count) {
      size += records[count].location.stored_size;
    }
    const auto shard_records = registry_.GroupRecords(records.first(count));
    records = records.subspan(count);
    std::vector<Future<std::optional<uint64_t>>> visits;
    visits.reserve(shard_records.size());
    for (const auto& [id, window] : shard_records) {
      std::vector<ChunkHash> hashes(window.size());
      std::ranges::transform(window, hashes.begin(), &ScannedRecord::hash);
      visits.push_back(registry_.RunOnShard(
          id, [container, visit, hashes = std::move(hashes)](ChunkShard& shard) {
            return visit(shard, container, hashes);
          }));
    }
    uint64_t byte_count = 0;
    for (const auto& outcome : visits) byte_count += (co_await outcome).value_or(0);
    if (urgent_pass_count_ == 0) co_await SleepUntil(limiter_.ChargeBytes(byte_count));
    total_bytes += byte_count;
  }
  co_return total_bytes;
}

Task<uint64_t> ContainerCompactor::VisitAllLocations(ContainerId container, CopyVisitor visit) {
  const auto outcomes = co_await registry_.RunOnAllShards(
      [container, visit](ChunkShard& shard) { return VisitLocations(shard, container, visit); });
  uint64_t byte_count = 0;
  for (const std::optional<uint64_t>& outcome : outcomes) byte_count += outcome.value_or(0);
  co_return byte_count;
}

Task<> ContainerCompactor::RemoveEmptyContainers() {
  ContainerTable& table = node_.containers;
  std::vector<ContainerSummary> containers = table.ListContainers();
  // A replica counts a loss before it drops the locations that its new index lacks.
  co_await verifier_.DetectLosses();
  std::erase_if(containers, [&](const ContainerSummary& container) {
    return container.is_pinned || container.live_bytes != 0 || !table.IsAvailable(container.id) ||
           !verifier_.IsVerified(container.id);
  });
  // After a crash, no location and no entry that is applied again may need these containers.
  if (containers.empty() || !co_await FlushShardWrites()) co_return;
  for (const ContainerSummary& container : containers) {
    const Status status = co_await table.GetDisk().RemoveFile(table.GetPath(container.id));
    if (!status.ok() && status.ToErrno() != ENOENT) {
      spdlog::warn("cannot remove an empty container: {}", status.message());
      continue;
    }
    table.EraseContainer(container.id);
    store_.Write({.values = {{MakeContainerCheckpointKey(container.id), std::nullopt}}});
  }
}

Task<bool> ContainerCompactor::FlushShardWrites() {
  if (!co_await CommitShardWrites()) co_return false;
  co_return (co_await store_.Flush()).ok();
}

Task<bool> ContainerCompactor::CommitShardWrites() {
  const auto results = co_await registry_.RunOnAllShards([](ChunkShard& shard) -> Task<bool> {
    shard.GetContext().replica.CommitStoreWrites();
    co_return true;
  });
  co_return std::ranges::all_of(results, [](const auto& result) { return result.has_value(); });
}

}  // namespace hivefs
