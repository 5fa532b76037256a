#include "client/push/push_components.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "protocol/metadata_admin.h"

namespace hivefs {
namespace {

constexpr Duration kProgressCheckInterval = 250ms;
constexpr Duration kProbeTimeout = 1s;
constexpr Duration kFailoverTimeout = 5s;
constexpr uint64_t kMinRecordMemoryBytes = 8 * kMiB;

// Includes the record's entries in the overlay of its file.
uint64_t EstimateMemoryBytes(const PendingRecord& record) {
  return 768 + (320 * record.chunks.size());
}

// True if any of a few nodes answers, so that one failed node does not end flow control.
Task<bool> IsHiveReachable(ShardRouter& router) {
  const auto map = router.GetShardMap();
  const ShardInfo& shard = map->GetMetadataShard(kRootInode);
  const Promise<> answered;
  TaskScope probes;
  for (const NodeId node : shard.nodes) {
    probes.Spawn([&, node]() -> Task<> {
      const auto reply = co_await router.GetEndpoint().Call(map->FindNode(node)->address, shard.id,
                                                            InspectInodesRequest{});
      if (reply.ok() || reply.status().code() == ErrorCode::kNotLeader) answered.SetValue();
    });
  }
  co_return (co_await AwaitFor(kProbeTimeout, answered.GetFuture())).has_value();
}

}  // namespace

PushComponents::PushComponents(Environment& environment, ShardRouter& router,
                               std::shared_ptr<Journal> journal, MountId mount,
                               uint64_t memory_bytes)
    : environment(environment),
      router(router),
      journal(std::move(journal)),
      mount(mount),
      throttle(memory_bytes, router.GetShardMap()->chunk_shards.size()),
      uploader(environment, router),
      pusher(environment, *this->journal, uploader, memory_bytes / 3,
             [this](uint64_t byte_count) { throttle.RecordUploaded(byte_count, GetTime()); }),
      max_record_memory_bytes_(std::max(memory_bytes / 3, kMinRecordMemoryBytes)) {
  const auto map = router.GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards) shards.try_emplace(shard.id, *this, shard.id);
}

ShardPipeline& PushComponents::GetShard(InodeId inode) {
  return shards.at(router.GetShardMap()->GetMetadataShard(inode).id);
}

void PushComponents::SetFailure(const Status& error) {
  if (!failure.ok()) return;
  failure = error;
  spdlog::error("journal {:x} accepts no further changes until the next mount: {}", mount.journal,
                error.message());
  capacity_changed.NotifyAll();
  failed_.NotifyAll();
  for (auto& [id, shard] : shards) shard.NotifyWaiters();
}

Task<Status> PushComponents::WaitForWriteCapacity(const uint64_t& file_backlog_bytes) {
  // A full pool does not drain, and must not delay the changes that free space.
  while (failure.ok() && !uploader.IsPoolFull() &&
         !throttle.AdmitsWrite(file_backlog_bytes, GetTime())) {
    LimitPrepareDelays();
    if (!std::exchange(is_monitoring_, true)) scope_.Spawn(MonitorProgress());
    co_await capacity_changed.Wait();
  }
  co_return failure;
}

// A writer that waits for the backlog to shrink cannot enlarge any batch.
void PushComponents::LimitPrepareDelays() {
  pusher.Resume();
  for (auto& [id, shard] : shards) shard.LimitPrepareDelay();
}

// Tells a slow hive, for which writers wait, from an unreachable one.
Task<> PushComponents::MonitorProgress() {
  const TimePoint progress_time = throttle.GetProgressTime();
  co_await SleepFor(kProgressCheckInterval);
  const auto is_stalled = [&] { return throttle.GetProgressTime() == progress_time; };
  const bool is_shard_unavailable = router.GetLastRetryTime() > progress_time + kFailoverTimeout;
  if (is_stalled() && (is_shard_unavailable || !co_await IsHiveReachable(router)) && is_stalled())
    throttle.RecordDisconnection();
  is_monitoring_ = false;
  capacity_changed.NotifyAll();
}

Task<Result<JournalReservation>> PushComponents::ReserveJournalSpace(uint64_t byte_count) {
  while (failure.ok() && record_memory_bytes_ > max_record_memory_bytes_) {
    LimitPrepareDelays();
    co_await capacity_changed.Wait();
  }
  if (auto reservation = journal->TryReserve(byte_count)) co_return *std::move(reservation);
  LimitPrepareDelays();
  // After a failure no commit may ever free the space.
  co_return co_await AwaitUnlessFailed(journal->Reserve(byte_count));
}

Status PushComponents::CheckJournalCanDrain() const {
  if (!uploader.IsPoolFull() || GetTime() < throttle.GetProgressTime() + kFullPoolStallTimeout) {
    return {};
  }
  return Status::FromErrno(ENOSPC, "the pool and the journal are full");
}

Task<Status> PushComponents::CheckSync(Task<Status> sync) {
  if (const Status status = co_await sync; !status.ok()) SetFailure(status);
  co_return failure;
}

void PushComponents::RetainRecord(const PendingRecord& record) {
  record_positions_.insert(record.position);
  record_memory_bytes_ += EstimateMemoryBytes(record);
  throttle.RecordJournaled(record.byte_count);
  capacity_changed.NotifyAll();
}

void PushComponents::ReleaseRecord(const PendingRecord& record) {
  record_positions_.erase(record_positions_.find(record.position));
  record_memory_bytes_ -= EstimateMemoryBytes(record);
  const TimePoint now = GetTime();
  throttle.RecordCommitted(record.byte_count, now - record.GetStartTime(), now);
  capacity_changed.NotifyAll();
}

void PushComponents::ReleaseJournalSpace() {
  journal->ReleaseBefore(record_positions_.empty() ? journal->GetHeadPosition()
                                                   : *record_positions_.begin());
}

}  // namespace hivefs
