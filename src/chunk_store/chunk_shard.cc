#include "chunk_store/chunk_shard.h"

#include <spdlog/spdlog.h>

#include "base/overloaded.h"
#include "chunk_store/node_tick.h"
#include "chunk_store/stored_rows.h"

namespace hivefs {
namespace {

constexpr Duration kCatchUpTimeout = 20s;
// A leaving replica may receive no more entries, and the audit that waits for it holds GC.
constexpr Duration kLeavingCatchUpTimeout = 2s;
constexpr Duration kRepairDelay = 20ms;  // Lets a batch accumulate.
constexpr Duration kRepairInterval = 1s;
constexpr Duration kScrubInterval = 60s;
constexpr uint64_t kScrubBatchCount = 16;
constexpr std::string_view kScrubCursorKey = "s";
constexpr Duration kSplitRetryInterval = 200ms;

// Estimates the part of `shard` in a count that covers `counted_shard`, itself or an ancestor.
uint64_t EstimateCount(uint64_t count, ShardId counted_shard, ShardId shard) {
  for (; IsAncestorShard(counted_shard, shard); shard = GetParentShard(shard))
    count = (count + 1) / 2;
  return count;
}

}  // namespace

template <typename Request, typename Component>
void ChunkShard::ServeRequest(
    Component& component, Task<Result<typename Request::Reply>> (Component::*handler)(Request)) {
  handlers_.push_back(context_.node.router.GetEndpoint().Serve<Request>(
      context_.id, [&component, handler](const Identity& /*caller*/, Request request) {
        return (component.*handler)(std::move(request));
      }));
}

ChunkShard::ChunkShard(ChunkNodeContext& node, ChunkShardRegistry& registry, Replica& replica,
                       std::shared_ptr<const ShardMap> map)
    : registry_(registry),
      container_state_(registry.ClaimContainerState(replica.GetShardId(),
                                                    *FindPrefixRange(*map, replica.GetShardId()))),
      context_(node, replica, std::move(map), container_state_->usage) {
  RpcEndpoint& endpoint = node.router.GetEndpoint();
  handlers_.push_back(endpoint.Serve<OfferRequest>(
      context_.id, std::bind_front(&ChunkUploadService::HandleOffer, &uploads_)));
  handlers_.push_back(endpoint.Serve<UploadRequest>(
      context_.id, std::bind_front(&ChunkUploadService::HandleUpload, &uploads_)));
  handlers_.push_back(endpoint.Serve<ReadChunksRequest>(
      context_.id, std::bind_front(&CodedShard::HandleRead, &coded_)));
  ServeRequest(reader_, &CopyReader::HandleLocate);
  ServeRequest(repairer_, &ChunkRepairer::HandleConfirmCopies);
  ServeRequest(*this, &ChunkShard::HandleLookup);
  ServeRequest(*this, &ChunkShard::HandleListIndex);
  ServeRequest(*this, &ChunkShard::HandleListRecords);
  ServeRequest(*this, &ChunkShard::HandleCollect);
  ServeRequest(*this, &ChunkShard::HandleGetStatistics);
  scope_.Spawn(CatchUpAfterStart());
  scope_.Spawn(RunRepairLoop());
  scope_.Spawn(RunScrubLoop());
  registry_.AttachShard(context_.id, *this, scope_);
}

ChunkShard::~ChunkShard() { registry_.DetachShard(context_.id); }

std::any ChunkShard::Apply(uint64_t log_index, const Buffer& command) {
  const Result<ChunkCommand> decoded = Decode<ChunkCommand>(command);
  if (!decoded.ok()) return UndecodableCommand{decoded.status()};
  ChunkIndex& index = context_.index;
  const auto batch = context_.copies.BeginBatch();
  std::visit(
      Overloaded{
          [&](const StoreChunksCommand& store) { attachments_.ApplyCommand(log_index, store); },
          [&](const IndexRecordsCommand& records) { coded_.GetStage().ApplyCommand(records); },
          [&](const ReviveChunksCommand& revival) { index.ReviveChunks(revival); },
          [&](const StartRecountCommand& start) { index.StartRecount(start); },
          [&](const DeliverDeltasCommand& page) { index.DeliverDeltas(page); },
          [&](const NarrowRangeCommand& narrowing) { index.NarrowRange(narrowing); },
          [&](const CorrectTotalsCommand& correction) { index.CorrectTotals(correction); },
          [&](const SweepChunksCommand& sweep) {
            const std::vector<ChunkHash> deleted = index.SweepChunks(sweep);
            context_.table.StartPrefetch(deleted, kLocationColumn);
            for (const ChunkHash& hash : deleted) context_.copies.EraseChunk(hash);
            context_.node.AddToCounter(&ChunkStoreCounters::deleted_count, deleted.size());
          }},
      *decoded);
  return {};
}

Task<Status> ChunkShard::PersistAttachment(uint64_t log_index, Buffer command,
                                           BufferList attachment) {
  return attachments_.PersistAttachment(log_index, std::move(command), std::move(attachment));
}

Task<Result<BufferList>> ChunkShard::LoadAttachment(uint64_t log_index, Buffer command) {
  return attachments_.LoadAttachment(log_index, std::move(command));
}

Status ChunkShard::VisitNormalizedRows(const SnapshotPart& part, RowVisitor visitor) const {
  return ChunkTable::VisitSnapshotRows(part, [visitor](const TableRow& row) -> Status {
    const auto entry = HIVEFS_TRY(Decode<ChunkIndexEntry>(row.values[kEntryColumn].value_or("")));
    visitor(row.hash.view(), EncodeToString(entry));
    return {};
  });
}

void ChunkShard::StartLeading() {
  coded_.GetWriter().StartLeading();
  leader_scope_.Spawn(CompleteSplit());
}

// No request waits for these commands: the other entries change only by the parent's candidates.
Task<> ChunkShard::CompleteSplit() {
  const ChunkIndex& index = context_.index;
  while (index.GetSplitSummary().counted_shard != context_.id) {
    Status status;
    if (index.GetSplitSummary().narrowed_shard != context_.id) {
      status = co_await context_.ProposeCommand(
          NarrowRangeCommand{context_.id, context_.table.GetRange()});
    } else if (const auto correction = co_await index.PlanTotalsCorrection(); correction.ok()) {
      status = co_await context_.ProposeCommand(*correction);
    } else {
      status = correction.status();
    }
    if (!status.ok()) co_await SleepFor(kSplitRetryInterval);
  }
}

void ChunkShard::ReloadState() {
  context_.copies.RequestReconciliation();
  context_.table.ActivateSnapshot();
  context_.index.Reload();
}

ChunkShardStatistics ChunkShard::GetStatistics() {
  const ChunkIndexSummary& summary = context_.index.GetSummary();
  const ShardId totals_shard = context_.index.GetSplitSummary().counted_shard;
  const ShardId usage_shard = context_.copies.GetCountedShard();
  const auto estimate_total = [&](uint64_t count) {
    return EstimateCount(count, totals_shard, context_.id);
  };
  const bool is_estimate = totals_shard != context_.id || usage_shard != context_.id;
  return {
      .shard = context_.id,
      .is_leader = context_.replica.IsLeader(),
      .chunk_count = estimate_total(summary.chunk_count),
      .distinct_bytes = estimate_total(summary.distinct_bytes),
      .condemned_count = estimate_total(summary.condemned_count),
      .condemned_bytes = estimate_total(summary.condemned_bytes),
      .candidate_batch_count = summary.released.GetBatchCount() + summary.uploaded.GetBatchCount(),
      .swept_epoch = summary.swept_epoch,
      .held_count = EstimateCount(context_.copies.GetCopyCount(), usage_shard, context_.id),
      .stored_bytes = EstimateCount(context_.copies.GetStoredBytes(), usage_shard, context_.id),
      .repair_count = context_.copies.GetRepairCount(),
      .unrepairable_count = repairer_.GetUnrepairableCount(),
      .is_complete = has_caught_up_ && repairer_.IsComplete(),
      .applied_index = context_.replica.GetAppliedIndex(),
      .data_loss_count = context_.replica.GetDataLossCount(),
      .loss_scan = context_.loss_scan,
      .is_recounting = summary.IsRecounting(),
      .unconverted_count = context_.is_coded
                               ? estimate_total(summary.GetCodingSummary().unconverted_count)
                               : Extension<uint64_t>(),
      .is_estimate = is_estimate ? Extension<bool>(true) : std::nullopt,
      .recount_epoch = summary.recount_epoch != 0 ? summary.recount_epoch : Extension<uint64_t>()};
}

Task<Status> ChunkShard::Settle(bool scrubs) {
  const bool is_leaving = context_.IsLeaving();  // It may receive no more entries.
  Status status;
  if (!is_leaving) status = co_await CatchUpWithLeader();
  if (!status.ok()) spdlog::warn("settling an outdated replica: {}", status.message());
  co_await ReleaseStagedCopies();
  if (status.ok() && !is_leaving) attachments_.ReleaseTruncatedCopies();
  if (scrubs) co_await ScrubCopies(std::nullopt, UINT64_MAX);
  const Status repair_status = co_await repairer_.RunUrgentPasses();
  co_await repairer_.FlushRepairs();
  HIVEFS_CO_TRY(status);
  co_return repair_status.WithContext(fmt::format("shard {}", context_.id));
}

Task<Result<LookupChunksReply>> ChunkShard::HandleLookup(LookupChunksRequest request) {
  HIVEFS_CO_TRY(context_.CheckHashes(request.hashes));
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  LookupChunksReply reply;
  const ChunkIndex& index = context_.index;
  HIVEFS_CO_TRY(context_.CheckMapHasCode());
  for (const ChunkHash& hash : request.hashes) {
    ChunkIndexEntry& entry = reply.entries.emplace_back(context_.is_coded ? index.ReadEntry(hash)
                                                                          : index.GetEntry(hash));
    entry.layout = context_.GetLayout(entry);
  }
  co_return reply;
}

Task<Result<ListChunkIndexReply>> ChunkShard::HandleListIndex(ListChunkIndexRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  const size_t max_count = std::clamp<size_t>(request.max_count, 1, kMaxListedChunkCount);
  auto entries = co_await context_.index.ListEntries(request.after_hash, max_count);
  HIVEFS_CO_TRY(context_.CheckMapHasCode());
  for (auto& [hash, entry] : entries) entry.layout = context_.GetLayout(entry);
  const ChunkIndexSummary& summary = context_.index.GetSummary();
  ListChunkIndexReply reply{.entries = std::move(entries),
                            .delivered_epoch = summary.delivered_epoch,
                            .is_delivery_partial = summary.delivery_watermark.has_value()};
  reply.is_end = reply.entries.size() < max_count;
  co_return reply;
}

Task<Result<ListReplicaRecordsReply>> ChunkShard::HandleListRecords(
    ListReplicaRecordsRequest request) {
  HIVEFS_CO_TRY(co_await CatchUpWithLeader());
  co_return co_await auditor_.HandleListRecords(request);
}

Task<Result<ChunkShardStatistics>> ChunkShard::HandleCollect(CollectChunksRequest request) {
  HIVEFS_CO_TRY(co_await collector_.CollectEpoch(request.epoch));
  // After a restart, a member has staged the records of the last batches again.
  if (context_.is_coded)
    HIVEFS_CO_TRY(co_await coded_.GetWriter().AdvanceFence(/*covers_all_batches=*/true));
  co_return GetStatistics();
}

Task<Result<ChunkShardStatistics>> ChunkShard::HandleGetStatistics(
    GetChunkShardStatisticsRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  co_return GetStatistics();
}

Task<Status> ChunkShard::CatchUpWithLeader() {
  const TimePoint deadline = GetTime() + kCatchUpTimeout;
  const ChunkShardStatistics leader = HIVEFS_CO_TRY(
      co_await context_.node.router.Call(context_.id, GetChunkShardStatisticsRequest{}, deadline));
  const TimePoint leaving_deadline = GetTime() + kLeavingCatchUpTimeout;
  while (context_.replica.GetAppliedIndex() < leader.applied_index) {
    if (GetTime() >= deadline || (context_.IsLeaving() && GetTime() >= leaving_deadline)) {
      co_return MakeError(ErrorCode::kTimeout,
                          "shard {} has applied entry {}, and its leader entry {}", context_.id,
                          context_.replica.GetAppliedIndex(), leader.applied_index);
    }
    co_await SleepFor(5ms);
  }
  has_caught_up_ = true;
  co_return Status();
}

Task<> ChunkShard::CatchUpAfterStart() {
  while (!has_caught_up_) {
    co_await SleepFor(kRepairDelay);
    std::ignore = co_await CatchUpWithLeader();
  }
}

Task<> ChunkShard::ReleaseStagedCopies() {
  co_await attachments_.ReleaseAppliedCopies();
  co_await coded_.GetStage().ReleaseFencedRecords();
}

Task<> ChunkShard::RunRepairLoop() {
  CopyTable& copies = context_.copies;
  for (bool has_new_work = true;;) {
    if (has_new_work) co_await SleepFor(kRepairDelay);
    Future<> new_work = copies.WaitForWork();
    co_await ReleaseStagedCopies();
    if (context_.is_coded) coded_.StartLeaderLoop();
    std::ignore = co_await repairer_.RunPass();
    // A flush affects the whole node, so it waits for a pause unless a replica move depends on it.
    if (!context_.GetShardInfo().leaving_nodes.empty()) co_await repairer_.FlushRepairs();
    // The idle shards of a node share one wakeup.
    TimePoint deadline = GetNextNodeTick(context_.node.options.node, kRepairInterval);
    if (deadline < GetTime() + (kRepairInterval / 2)) deadline += kRepairInterval;
    has_new_work = (co_await AwaitUntil(deadline, std::move(new_work))).has_value();
    if (!has_new_work) co_await repairer_.FlushRepairs();
  }
}

Task<> ChunkShard::RunScrubLoop() {
  const Duration period = context_.node.options.scrub_period;
  const Duration interval = std::min(period, kScrubInterval);
  ShardStore& store = context_.replica.GetLocalStore();
  co_await SleepFor(Duration(GenerateRandom() % interval.count()));
  while (true) {
    co_await SleepFor(interval);
    if (context_.copies.GetCopyCount() == 0) continue;
    const std::optional<ChunkHash> cursor = co_await ScrubCopies(
        FindStoredValue<ChunkHash>(store, kScrubCursorKey),
        (context_.copies.GetCopyCount() / (period / interval)) + kScrubBatchCount);
    if (cursor) {
      store.Put(kScrubCursorKey, EncodeToString(*cursor));
    } else {
      store.Delete(kScrubCursorKey);
    }
  }
}

Task<std::optional<ChunkHash>> ChunkShard::ScrubCopies(std::optional<ChunkHash> cursor,
                                                       uint64_t copy_count) {
  while (copy_count > 0) {
    const size_t page_count = std::min<uint64_t>(copy_count, kMaxRequestChunkCount);
    const std::vector<ChunkHash> hashes =
        GetRowHashes(co_await context_.copies.ListLocations(cursor, page_count));
    for (const std::vector<ChunkHash>& batch : SplitHashes(hashes, kScrubBatchCount)) {
      for (const Result<LocatedChunk>& copy : co_await reader_.ReadCopies(batch, true)) {
        if (copy.ok())
          context_.node.AddToCounter(&ChunkStoreCounters::scrubbed_bytes,
                                     copy->location.stored_size);
      }
      if (context_.is_coded && context_.replica.IsLeader())
        co_await coded_.GetConverter().ScrubParity(batch);
    }
    if (hashes.size() < page_count) co_return std::nullopt;
    copy_count -= page_count;
    cursor = hashes.back();
  }
  co_return cursor;
}

}  // namespace hivefs
