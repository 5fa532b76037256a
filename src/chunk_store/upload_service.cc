#include "chunk_store/upload_service.h"

#include <bit>

#include "async/wait.h"
#include "base/checksum.h"
#include "chunk_store/node_tick.h"
#include "transfer/chunk_verification.h"

namespace hivefs {
namespace {

// The claim of an upload that has arrived. Callers use odd ids.
constexpr uint64_t kArrivedClaimId = 2;
// Halves the network queues of a replay storm (journal/decisions/163-storm-bystanders.md).
constexpr uint64_t kReplayCreditFactor = 2;
// A host that wrote while it had the hive to itself cannot drain its backlog with an equal share.
constexpr Duration kOverdueAge = 2s;
constexpr Duration kMaxReplayDelay = 10s;
constexpr Duration kScheduleInterval = 25ms;
// Older data must commit at once, even if a slow node's debt then exceeds its limit.
constexpr Duration kMaxPacedAge = 7s;
constexpr Duration kUnwritablePollInterval = 100ms;
// Replays are delayed only for this long after another request of a host.
constexpr Duration kForegroundRetention = 5s;

// Returns nullopt unless `request` is part of a replay.
std::optional<TimePoint> GetReplayDeadline(const ChunkNodeContext& node,
                                           const OfferRequest& request) {
  if (!request.is_replay) return std::nullopt;
  const TimePoint now = GetTime();
  if (now > node.foreground_request_time.load() + kForegroundRetention) return now;
  return now + std::min<Duration>(request.replay_spare_ms.value_or(0) * 1ms, kMaxReplayDelay);
}

// True if an upload would block the log, and with it GC. The map marks unwritable nodes as slow.
bool LacksWritableMajority(ChunkShardContext& shard) {
  if (shard.node.containers.ListUnwritableDirectories().empty()) return false;
  const std::shared_ptr<const ShardMap> map = shard.node.router.GetShardMap();
  const std::vector<NodeId>& voters = shard.GetShardInfo().nodes;
  const size_t slow_count = std::ranges::count_if(
      voters, [&](NodeId voter) { return map->HasNodeFlag(voter, &NodeInfo::is_slow); });
  return 2 * slow_count >= voters.size();
}

bool NeedsUpload(OfferAnswer answer) {
  return answer != OfferAnswer::kStored && answer != OfferAnswer::kInFlight;
}

Status CheckChunkSize(const ChunkDescriptor& chunk, size_t stored_size) {
  if (chunk.size > 0 && chunk.size <= kMaxChunkSize && stored_size <= chunk.size) return {};
  return MakeError(
      ErrorCode::kInvalidArgument,
      "chunk {} has size {} and stored size {}; expected 1 <= stored size <= size <= {}",
      chunk.hash.ToHex(), chunk.size, stored_size, kMaxChunkSize);
}

Result<std::vector<ContainerRecord>> VerifyUploadedChunks(std::vector<EncodedChunk> chunks) {
  std::vector<ContainerRecord> records;
  records.reserve(chunks.size());
  for (EncodedChunk& chunk : chunks) {
    // The checksum reads sequentially, and so loads the CPU cache faster than the hash would.
    const uint32_t checksum = ComputeCrc32c(chunk.bytes.view());
    const Result<Buffer> bytes = VerifyChunk(chunk);
    if (!bytes.ok()) return Status(ErrorCode::kInvalidArgument, bytes.status().message());
    records.push_back({.chunk = std::move(chunk), .checksum = checksum});
  }
  return records;
}

}  // namespace

ChunkUploadService::ChunkUploadService(ChunkShardContext& shard, CopyReader& reader,
                                       CodedShard& coded)
    : shard_(shard), reader_(reader), coded_(coded) {}

Task<Result<OfferReply>> ChunkUploadService::HandleOffer(const Identity& caller,
                                                         OfferRequest request) {
  HIVEFS_CO_TRY(shard_.replica.CheckLeader());
  std::vector<ChunkHash> hashes;
  hashes.reserve(request.chunks.size());
  for (const ChunkDescriptor& chunk : request.chunks) hashes.push_back(chunk.hash);
  HIVEFS_CO_TRY(shard_.CheckHashes(hashes));
  if (request.claim_id != 0 && !request.is_replay) shard_.node.foreground_request_time = GetTime();
  if (request.waits_for_uploads) {
    batcher_.ExpediteOpenBatch();
    co_await claims_.WaitForRelease(hashes, request.claim_id);
  }

  OfferReply reply;
  const SpaceLevel level = co_await shard_.node.space.CheckSpace(shard_.id, 0);
  reply.is_pool_full = level != SpaceLevel::kAvailable;
  if (shard_.table.ExceedsMemory()) co_await shard_.index.PrefetchEntries(hashes);
  const auto is_indexed = [this](const ChunkHash& hash) {
    return shard_.index.GetEntry(hash).size != 0;
  };
  if (request.claim_id != 0 && std::ranges::none_of(hashes, is_indexed)) {
    // An outdated kMissing costs an uploader only the upload, so it needs no read barrier.
    reply.answers.assign(hashes.size(), OfferAnswer::kMissing);
  } else {
    // However outdated this replica is, a chunk that it has not condemned cannot be deleted before
    // epoch swept_epoch + 2. If that epoch counts the caller's Prepare, kStored is safe.
    const bool is_prepare_counted =
        request.claim_id != 0 && request.prepare_epoch != 0 &&
        request.prepare_epoch <= shard_.index.GetSummary().swept_epoch + 2;
    if (!is_prepare_counted) HIVEFS_CO_TRY(co_await shard_.replica.AwaitReadBarrier());
    reply.answers = HIVEFS_CO_TRY(co_await LookUpAndRevive(hashes));
    if (!request.has_no_bytes)
      HIVEFS_CO_TRY(co_await VerifySoleCopies(caller, hashes, reply.answers));
    co_await ResolveAbsentChunks(hashes, request.has_no_bytes, reply.answers);
  }
  HIVEFS_CO_TRY(co_await ClaimMissingChunks(caller, request, reply.answers));
  if (const auto rate = shard_.node.upload_credits.GetFairRate()) reply.fair_upload_rate = *rate;
  shard_.node.AddToCounter(&ChunkStoreCounters::offered_count, hashes.size());
  shard_.node.AddToCounter(&ChunkStoreCounters::duplicate_count,
                           std::ranges::count(reply.answers, OfferAnswer::kStored));
  co_return reply;
}

Task<Result<std::vector<OfferAnswer>>> ChunkUploadService::LookUpAndRevive(
    const std::vector<ChunkHash>& hashes) {
  std::vector<OfferAnswer> answers(hashes.size(), OfferAnswer::kMissing);
  while (true) {
    HIVEFS_CO_TRY(shard_.CheckMapHasCode());
    ReviveChunksCommand revival;
    for (size_t index = 0; index < hashes.size(); ++index) {
      if (answers[index] == OfferAnswer::kStored) continue;
      const ChunkIndexEntry entry = shard_.index.GetEntry(hashes[index]);
      if (entry.size == 0) {
        answers[index] = OfferAnswer::kMissing;
      } else if (entry.condemned_epoch != 0) {
        revival.hashes.push_back(hashes[index]);
      } else {
        answers[index] = shard_.copies.HoldsIndexedChunk(hashes[index]) ? OfferAnswer::kStored
                                                                        : OfferAnswer::kRepairing;
      }
    }
    if (revival.hashes.empty()) break;
    // A sweep may precede the revival in the log, so the entries are read again.
    HIVEFS_CO_TRY(co_await shard_.ProposeCommand(std::move(revival)));
  }
  co_return answers;
}

Task<Status> ChunkUploadService::VerifySoleCopies(const Identity& caller,
                                                  const std::vector<ChunkHash>& hashes,
                                                  std::vector<OfferAnswer>& answers) {
  if (shard_.is_coded || holders_.CountCompletePeers(1) > 0) co_return Status();
  std::vector<ChunkHash> stored;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (answers[index] == OfferAnswer::kStored) stored.push_back(hashes[index]);
  }
  HIVEFS_CO_TRY(co_await reader_.VerifyCopies(caller.name, std::move(stored)));
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (answers[index] == OfferAnswer::kStored && !shard_.copies.HoldsIndexedChunk(hashes[index]))
      answers[index] = OfferAnswer::kRepairing;
  }
  co_return Status();
}

Task<> ChunkUploadService::ResolveAbsentChunks(const std::vector<ChunkHash>& hashes,
                                               bool has_no_bytes,
                                               std::vector<OfferAnswer>& answers) {
  if (shard_.is_coded) co_await coded_.GetOfferChecker().CheckIndexedChunks(hashes, answers);
  std::vector<ChunkHash> absent;
  std::vector<size_t> absent_indexes;
  for (size_t index = 0; index < hashes.size(); ++index) {
    if (answers[index] != OfferAnswer::kRepairing) continue;
    absent.push_back(hashes[index]);
    absent_indexes.push_back(index);
  }
  if (absent.empty()) co_return;
  if (has_no_bytes) {
    // The entry that indexed the chunk made it durable on a majority, and the caller has no copy
    // to drop. So kStored needs only the evidence that the chunk is still readable.
    const std::vector<Status> checks = co_await fetcher_.CheckCopies(shard_.id, std::move(absent));
    for (size_t index = 0; index < checks.size(); ++index) {
      OfferAnswer& answer = answers[absent_indexes[index]];
      if (checks[index].ok()) answer = OfferAnswer::kStored;
      if (checks[index].code() == ErrorCode::kCorruption) answer = OfferAnswer::kLost;
    }
  } else if (!shard_.is_coded && shard_.copies.IsSparse() && !shard_.IsHolder()) {
    const std::vector<bool> is_confirmed =
        co_await shard_.ConfirmHolderCopies(std::move(absent), /*needs_all_holders=*/false,
                                            /*verifies_copies=*/holders_.CountCompletePeers(2) < 2);
    for (size_t index = 0; index < is_confirmed.size(); ++index) {
      if (is_confirmed[index]) answers[absent_indexes[index]] = OfferAnswer::kStored;
    }
  }
}

Task<Status> ChunkUploadService::ClaimMissingChunks(const Identity& caller,
                                                    const OfferRequest& request,
                                                    std::vector<OfferAnswer>& answers) {
  // Marks the chunks that others upload, and returns the size of the remaining ones.
  const auto skip_claimed_chunks = [&] {
    uint64_t byte_count = 0;
    for (size_t index = 0; index < answers.size(); ++index) {
      if (!NeedsUpload(answers[index])) continue;
      const std::shared_ptr<UploadClaim> claim = claims_.FindClaim(request.chunks[index].hash);
      if (claim && claim->id != request.claim_id) {
        answers[index] = OfferAnswer::kInFlight;
      } else {
        byte_count += request.chunks[index].size;
      }
    }
    return byte_count;
  };
  const uint64_t byte_count = skip_claimed_chunks();
  if (request.claim_id == 0 || byte_count == 0) co_return Status();
  if (request.is_replay || request.age_ms * 1ms >= kMaxPacedAge)
    shard_.node.upload_limiter.SuspendLimit(GetTime());

  // The claim follows the credit, so that no host depends on another's position in the queue.
  const uint64_t memory_bytes = (2 * kKiB) + (4 * sizeof(ChunkDescriptor) * answers.size());
  const uint64_t upload_count = batcher_.GetFinishedCount();
  const uint64_t credit_bytes = std::min<uint64_t>(byte_count, kMaxRequestChunkBytes) *
                                (request.is_replay ? kReplayCreditFactor : 1);
  // In a replay storm all data is old, and would leave little to the other hosts.
  const TimePoint due_time =
      request.is_replay ? kNoDeadline : GetTime() + kOverdueAge - (request.age_ms * 1ms);
  TransferCredit credit = HIVEFS_CO_TRY(co_await AcquireCredit(
      caller, credit_bytes, memory_bytes, due_time, GetReplayDeadline(shard_.node, request)));
  skip_claimed_chunks();
  std::vector<ChunkHash> hashes;
  for (size_t index = 0; index < answers.size(); ++index) {
    const ChunkHash& hash = request.chunks[index].hash;
    if (answers[index] == OfferAnswer::kMissing && batcher_.GetFinishedCount() != upload_count &&
        shard_.index.GetEntry(hash).size != 0) {
      answers[index] = OfferAnswer::kInFlight;
    }
    if (NeedsUpload(answers[index])) hashes.push_back(hash);
  }
  if (hashes.empty()) co_return Status();
  const std::shared_ptr<UploadClaim> claim = claims_.AddClaim(request.claim_id, std::move(hashes));
  claim->credit = std::move(credit);
  claims_.ReleaseAfterTimeout(claim);
  co_return Status();
}

Task<Result<TransferCredit>> ChunkUploadService::AcquireCredit(
    const Identity& caller, uint64_t byte_count, uint64_t memory_bytes, TimePoint due_time,
    std::optional<TimePoint> replay_deadline) {
  HIVEFS_CO_TRY(shard_.replica.CheckLeader());
  if (replay_deadline > GetTime()) {
    last_replay_deadline_ = std::max(last_replay_deadline_, *replay_deadline);
    if (schedule_scope_.size() == 0) schedule_scope_.Spawn(AdvanceReplaySchedule());
  }
  Result<TransferCredit> credit = co_await shard_.node.upload_credits.Acquire(
      caller.name, byte_count, memory_bytes, due_time, shard_.id, replay_deadline);
  HIVEFS_CO_TRY(shard_.replica.CheckLeader());
  co_return credit;
}

Task<> ChunkUploadService::AdvanceReplaySchedule() {
  while (GetTime() <= last_replay_deadline_) {
    co_await SleepFor(kScheduleInterval);
    shard_.node.upload_credits.AdvanceSchedule();
  }
}

// The uploads go to the next leader, so their credits would be idle until the claims expire.
void ChunkUploadService::StopLeading() {
  shard_.node.upload_credits.FailWaiters(shard_.id,
                                         {ErrorCode::kNotLeader, "the leadership has ended"});
  claims_.ReleaseAnnouncedClaims();
}

Task<Result<UploadReply>> ChunkUploadService::HandleUpload(const Identity& caller,
                                                           UploadRequest request) {
  HIVEFS_CO_TRY(shard_.replica.CheckLeader());
  std::vector<ChunkHash> hashes;
  uint64_t size = 0;
  uint64_t stored_size = 0;
  for (const EncodedChunk& chunk : request.chunks) {
    HIVEFS_CO_TRY(CheckChunkSize(chunk.descriptor, chunk.bytes.size()));
    hashes.push_back(chunk.descriptor.hash);
    size += chunk.descriptor.size;
    stored_size += chunk.bytes.size();
  }
  HIVEFS_CO_TRY(shard_.CheckHashes(hashes));
  if (size == 0 || size > kMaxRequestChunkBytes) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the upload has {} bytes; expected 1 to {}",
                        size, kMaxRequestChunkBytes);
  }
  shard_.node.AddToCounter(&ChunkStoreCounters::uploaded_bytes, stored_size);

  const std::shared_ptr<UploadClaim> announced = claims_.FindClaim(hashes.front());
  const std::shared_ptr<UploadClaim> claim = claims_.AddClaim(kArrivedClaimId, std::move(hashes));
  const absl::Cleanup release_claim = [&] { claims_.Release(*claim); };
  if (!announced) shard_.node.foreground_request_time = GetTime();  // A small batch has no Offer.
  if (announced && announced->id != kArrivedClaimId) {
    claim->credit = announced->credit;
    claims_.Release(*announced);
  }
  if (!claim->credit) {
    // Usually the Offer's credit has expired, or came from the previous leader. The upload has then
    // waited for its turn already, so it precedes all Offers, also the overdue ones.
    claim->credit =
        HIVEFS_CO_TRY(co_await AcquireCredit(caller, stored_size, stored_size, TimePoint::min()));
  }

  const TimePoint start_time = GetTime();
  const SpaceLevel level = co_await shard_.node.space.CheckSpace(shard_.id, stored_size);
  if (level == SpaceLevel::kExhausted) {
    co_return MakeError(ErrorCode::kNoSpace,
                        "a node of shard {} is full; delete files or add nodes", shard_.id);
  }
  std::vector<ContainerRecord> records =
      HIVEFS_CO_TRY(co_await shard_.node.environment.RunOnWorkerIfLarge(
          size, [chunks = std::move(request.chunks)]() mutable {
            return VerifyUploadedChunks(std::move(chunks));
          }));
  // The shards of a node commit at the same ticks, and so share their messages and syncs.
  const uint32_t delay_ms = std::min(request.max_delay_ms.value_or(0), kMaxUploadDelayMs);
  const TimePoint due_time =
      delay_ms == 0 ? GetTime()
                    : GetNextNodeTick(shard_.node.options.node, std::bit_floor(delay_ms) * 1ms);
  const Duration deferral =
      HIVEFS_CO_TRY(co_await StoreRecords(caller, std::move(records), due_time));
  shard_.node.upload_credits.RecordUpload(size, GetTime() - start_time - deferral);
  co_return UploadReply{.is_pool_full = level != SpaceLevel::kAvailable};
}

Task<Result<Duration>> ChunkUploadService::StoreRecords(const Identity& caller,
                                                        std::vector<ContainerRecord> records,
                                                        TimePoint due_time) {
  const TimePoint start_time = GetTime();
  Duration deferral{};
  // A coded chunk can need its bytes again although the leader has its own record.
  for (bool needs_bytes = false; !records.empty(); needs_bytes = shard_.is_coded) {
    // A chunk that is stored, or part of an older entry, needs only the linearizable check.
    std::vector<ContainerRecord> duplicates;
    std::vector<ChunkHash> duplicate_hashes;
    std::vector<std::shared_ptr<UploadBatch>> awaited;
    for (ContainerRecord& record : std::exchange(records, {})) {
      const ChunkHash& hash = record.chunk.descriptor.hash;
      if (std::shared_ptr<UploadBatch> batch = batcher_.FindBatch(hash)) {
        awaited.push_back(std::move(batch));
      } else if (needs_bytes || shard_.index.GetEntry(hash).size == 0 ||
                 !shard_.copies.HoldsIndexedChunk(hash)) {
        awaited.push_back(batcher_.AddChunk(record));
        continue;
      }
      duplicate_hashes.push_back(hash);
      duplicates.push_back(std::move(record));
    }
    awaited.erase(std::ranges::unique(awaited).begin(), awaited.end());
    for (const auto& batch : awaited) batcher_.ScheduleBatch(*batch, due_time);
    for (const auto& batch : awaited) {
      while (!batch->outcome) co_await batch->finished.Wait();
      HIVEFS_CO_TRY(*batch->outcome);
      deferral = std::max(deferral, batch->due_time - start_time);
    }
    if (duplicates.empty()) break;
    HIVEFS_CO_TRY(co_await shard_.replica.AwaitReadBarrier());
    std::vector<OfferAnswer> answers = HIVEFS_CO_TRY(co_await LookUpAndRevive(duplicate_hashes));
    HIVEFS_CO_TRY(co_await VerifySoleCopies(caller, duplicate_hashes, answers));
    co_await ResolveAbsentChunks(duplicate_hashes, /*has_no_bytes=*/false, answers);
    for (size_t index = 0; index < answers.size(); ++index) {
      if (answers[index] != OfferAnswer::kStored) records.push_back(std::move(duplicates[index]));
    }
  }
  co_return deferral;
}

Task<Status> ChunkUploadService::CommitBatch(StoreChunksCommand command, BufferList chunk_bytes) {
  while (!shard_.is_coded && shard_.replica.CheckLeader().ok() && LacksWritableMajority(shard_)) {
    co_await SleepFor(kUnwritablePollInterval);
  }
  co_await shard_.node.upload_limiter.AdmitBatch(command, shard_.node.upload_credits.GetMeanWait());
  if (!shard_.is_coded) co_await pacer_.AdmitEntry(GetTotalSize(chunk_bytes), chunk_bytes.size());
  // No StoreChunksCommand may follow an IndexRecordsCommand, so no wait follows this check.
  HIVEFS_CO_TRY(shard_.CheckMapHasCode());
  if (shard_.is_coded) {
    co_return co_await coded_.GetWriter().CommitBatch(std::move(command), std::move(chunk_bytes),
                                                      /*is_conversion=*/false);
  }
  co_return co_await shard_.ProposeCommand(std::move(command), std::move(chunk_bytes));
}

}  // namespace hivefs
