#include "client/push/push_session.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kProgressCheckInterval = 250ms;

}  // namespace

PushSession::PushSession(Environment& environment, ShardRouter& router, Journal& journal,
                         MountId mount, uint64_t memory_bytes, const RefusalHandler& on_refusal)
    : router_(router),
      journal_(journal),
      mount_(mount),
      failure_([this] { HandleFailure(); }),
      backlog_(journal, memory_bytes, router.GetShardMap()->chunk_shards.size()),
      monitor_(router,
               [this] {
                 pusher_.EnqueueDeferredChunks();
                 backlog_.capacity_changed().NotifyAll();
               }),
      pusher_(environment, router, journal, monitor_, memory_bytes / 3,
              [this](uint64_t byte_count) { throttle().RecordUploaded(byte_count, GetTime()); }) {
  const auto map = router.GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards) {
    shards_.try_emplace(shard.id, shard.id, mount_, router, journal, pusher_, backlog_, failure_,
                        on_refusal);
  }
}

ShardPipeline& PushSession::GetShard(InodeId inode) {
  return shards_.at(router_.GetShardMap()->GetMetadataShard(inode).id);
}

void PushSession::HandleFailure() {
  spdlog::error("journal {:016x} accepts no further changes: {}", mount_.journal,
                failure_.status().message());
  backlog_.capacity_changed().NotifyAll();
  for (auto& [id, shard] : shards_) shard.NotifyWaiters();
}

RecordsByShard PushSession::Stop() {
  HIVEFS_CHECK(!failure_.status().ok());
  pusher_.Stop();
  RecordsByShard records;
  for (auto& [id, shard] : shards_) records[id] = shard.Stop();
  return records;
}

bool PushSession::IsBlocked(const ShardPipeline& shard) const {
  if (!monitor_.HasUnavailableShards()) return false;
  const auto is_blocked = [&](const auto& chunk) {
    return chunk->state == PendingChunkState::kPushing &&
           monitor_.IsChunkShardUnavailable(chunk->descriptor.hash);
  };
  return monitor_.IsUnavailable(shard.id()) ||
         std::ranges::any_of(shard.GetFirstRecordChunks(), is_blocked);
}

// Pacing keeps the lag short, which is pointless for changes that cannot commit. They fill the
// journal instead, and their backlog does not count against the other shards' writers.
bool PushSession::AdmitsWrite(const ShardPipeline& shard, uint64_t file_backlog_bytes) {
  uint64_t blocked_bytes = 0;
  if (monitor_.HasUnavailableShards()) {
    for (const auto& [id, other] : shards_) {
      if (IsBlocked(other)) blocked_bytes += other.GetBacklogBytes();
    }
  }
  throttle().SetBlockedBytes(blocked_bytes);
  throttle().SetFairRate(pusher_.uploader().GetFairRate());
  return IsBlocked(shard) || IsPoolFull() ? throttle().HasBufferSpace(file_backlog_bytes)
                                          : throttle().AdmitsWrite(file_backlog_bytes, GetTime());
}

Task<Status> PushSession::WaitForWriteCapacity(const ShardPipeline& shard,
                                               const uint64_t& file_backlog_bytes,
                                               uint64_t byte_count, std::function<bool()> is_exempt,
                                               bool is_writeback) {
  // A full pool does not drain, and must not delay the changes that free space.
  while (failure_.status().ok() && (is_writeback || !IsPoolFull())) {
    const bool has_journal_space = backlog_.CanJournalChange(byte_count);
    if (AdmitsWrite(shard, file_backlog_bytes) && has_journal_space) break;
    if (is_exempt && is_exempt()) break;
    LimitPrepareDelays();
    if (!has_journal_space) {
      HIVEFS_CO_TRY(CheckJournalCanDrain());
      for (auto& [id, other] : shards_) other.ExpediteChunks();
    }
    if (!std::exchange(is_monitoring_, true)) scope_.Spawn(MonitorProgress());
    co_await backlog_.capacity_changed().Wait();
  }
  co_return failure_.status();
}

// A writer that waits for the backlog to shrink cannot enlarge any batch.
void PushSession::LimitPrepareDelays() {
  for (auto& [id, shard] : shards_) shard.LimitPrepareDelay();
}

// Tells a slow hive, for which writers wait, from one that is partly or wholly unreachable.
Task<> PushSession::MonitorProgress() {
  for (const auto& [id, shard] : shards_) {
    if (shard.GetBacklogBytes() > 0) monitor_.ProbeMetadataShard(id);
    for (const auto& chunk : shard.GetFirstRecordChunks()) {
      if (chunk->state == PendingChunkState::kPushing)
        monitor_.ProbeChunkShard(chunk->descriptor.hash);
    }
  }
  const TimePoint progress_time = throttle().GetProgressTime();
  co_await SleepFor(kProgressCheckInterval);
  const auto is_stalled = [&] { return throttle().GetProgressTime() == progress_time; };
  if (is_stalled() && !co_await monitor_.IsHiveReachable() && is_stalled())
    throttle().RecordDisconnection();
  is_monitoring_ = false;
  backlog_.capacity_changed().NotifyAll();
}

Task<Result<JournalReservation>> PushSession::ReserveJournalSpace(uint64_t byte_count) {
  while (failure_.status().ok() && backlog_.ExceedsMemoryLimit()) {
    LimitPrepareDelays();
    co_await backlog_.capacity_changed().Wait();
  }
  if (auto reservation = journal_.TryReserve(byte_count)) co_return *std::move(reservation);
  LimitPrepareDelays();
  // After a failure no commit may ever free the space.
  co_return co_await failure_.AwaitUnlessFailed(journal_.Reserve(byte_count));
}

Status PushSession::CheckJournalCanDrain() {
  if (!IsPoolFull() || GetTime() < throttle().GetProgressTime() + kFullPoolStallTimeout) return {};
  return Status::FromErrno(ENOSPC, "the pool and the journal are full");
}

}  // namespace hivefs
