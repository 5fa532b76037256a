#include "chunk_store/coding/batch_writer.h"

#include <bit>

#include "chunk_store/coding/batch_plan.h"

namespace hivefs {
namespace {

// The last members are late once they take this many times as long as the others.
constexpr int kLateMemberFactor = 4;
constexpr Duration kMinLateMemberDelay = 300ms;
constexpr Duration kMinLateConversionDelay = 10s;  // No writer waits for a conversion.
// The longest wait for a member that keeps answering earlier calls.
constexpr Duration kMaxQueuedMemberDelay = 4s;
constexpr Duration kMemberWaitInterval = 50ms;

// The PutRecords calls of one batch, which continue after it is abandoned.
struct BatchCalls {
  uint32_t pending_positions = 0;
  bool has_failed = false;
  std::optional<Duration> usual_latency;  // Until `data_count` members had their fragments.
  Notifier call_ended;
};

}  // namespace

void BatchWriter::StartLeading() {
  ++leadership_count_;
  required_fence_ = shard_.replica.GetAppliedIndex();  // Earlier leaders had applied less.
}

Task<Status> BatchWriter::CommitBatch(StoreChunksCommand command, BufferList chunk_bytes,
                                      bool is_conversion) {
  for (auto bytes = chunk_bytes.begin(); StoredChunkHeader & chunk : command.chunks) {
    const auto stored_size = static_cast<uint32_t>(bytes++->size());
    chunk.layout = ChunkLayout{.encoding = {chunk.compression, stored_size, chunk.checksum}};
  }
  IndexRecordsCommand entry{.is_conversion = is_conversion, .store = std::move(command)};
  while (true) {
    HIVEFS_CO_TRY(shard_.replica.CheckLeader());
    if (is_conversion && !members_.AreAllUsable(/*accepts_marked_members=*/true)) {
      co_return MakeError(ErrorCode::kUnavailable, "a member of shard {} cannot take fragments",
                          shard_.id);
    }
    const bool is_committed = HIVEFS_CO_TRY(co_await AttemptBatch(entry, chunk_bytes));
    if (is_committed) co_return Status();
  }
}

Task<Result<bool>> BatchWriter::AttemptBatch(IndexRecordsCommand& command,
                                             const BufferList& chunk_bytes) {
  const std::shared_ptr<const ShardMap> map = shard_.node.router.GetShardMap();
  const ErasureCode code = GetErasureCode(*map);
  if (!map->erasure_code)  // Only an accepted data loss can undo the pool's conversion.
    co_return Status(ErrorCode::kUnavailable, "the shard map has lost its erasure code");
  MemberStates states = members_.GetMemberStates(*map);
  if (command.is_conversion) states.usable_positions = states.responsive_positions;
  if (std::cmp_less(std::popcount(states.responsive_positions), GetCopyCount(code))) {
    co_await SleepFor(kMemberWaitInterval);
    co_return false;
  }
  AssignLayouts(*map, shard_.id, states, command.store);

  const uint64_t leadership_count = leadership_count_;
  const uint64_t batch_id = command.batch_id = last_batch_id_ = shard_.replica.GetAppliedIndex();
  const auto open_batch = open_batch_ids_.insert(batch_id);
  absl::Cleanup close_batch = [&] { open_batch_ids_.erase(open_batch); };
  absl::Cleanup abandon_batch = [&] { required_fence_ = std::max(required_fence_, batch_id + 1); };
  auto make_records = [code, store = command.store, chunk_bytes] {
    return MakePositionRecords(code, store, chunk_bytes);
  };
  PositionRecords records = HIVEFS_CO_TRY(co_await shard_.node.environment.RunOnWorkerIfLarge(
      GetTotalSize(chunk_bytes), std::move(make_records)));
  const bool are_synced = co_await DistributeRecords(*map, command, std::move(records));
  // Another leader may have moved the fence past this batch.
  if (!are_synced || leadership_count != leadership_count_ || !ArePositionsUnchanged(*map))
    co_return false;

  std::move(close_batch).Invoke();
  command.fence = GetFence();
  const Future<Result<std::any>> outcome =
      shard_.replica.Propose(EncodeToBuffer(ChunkCommand(std::move(command))), {});
  HIVEFS_CO_TRY(co_await outcome);
  std::move(abandon_batch).Cancel();
  co_return true;
}

Task<bool> BatchWriter::DistributeRecords(const ShardMap& map, const IndexRecordsCommand& command,
                                          PositionRecords records) {
  const std::span<const NodeId> nodes = GetPositions(map, shard_.id);
  const ErasureCode code = GetErasureCode(map);
  const TimePoint start_time = GetTime();
  const auto calls = std::make_shared<BatchCalls>();
  const bool has_fragments = std::ranges::none_of(records, &PositionRecords::value_type::empty);
  for (uint32_t position = 0; position < nodes.size(); ++position) {
    if (records[position].empty()) continue;
    calls->pending_positions |= 1U << position;
    scope_.Spawn([this, calls, code, start_time, has_fragments, position, id = nodes[position],
                  node = *map.FindNode(nodes[position]),
                  request = PutRecordsRequest{command.batch_id,
                                              std::move(records[position])}]() mutable -> Task<> {
      const Status status = co_await members_.PutRecords(std::move(node), std::move(request));
      calls->pending_positions &= ~(1U << position);
      calls->has_failed |= !status.ok();
      if (has_fragments && !calls->has_failed) {
        const Duration latency = GetTime() - start_time;
        if (std::cmp_equal(std::popcount(calls->pending_positions), code.parity_count))
          calls->usual_latency = latency;
        shard_.node.member_delays.RecordCall(id, latency, calls->usual_latency.value_or(latency),
                                             GetTime());
      }
      calls->call_ended.NotifyAll();
    });
  }
  const auto wait_for_calls = [&](uint32_t max_pending_count) -> Task<> {
    while (!calls->has_failed &&
           std::cmp_greater(std::popcount(calls->pending_positions), max_pending_count)) {
      co_await calls->call_ended.Wait();
    }
  };
  // While more members are pending, the pool is overloaded, and whole copies would add to the load.
  co_await wait_for_calls(code.parity_count);
  const Duration delay =
      std::max(command.is_conversion ? kMinLateConversionDelay : kMinLateMemberDelay,
               (kLateMemberFactor - 1) * (GetTime() - start_time));
  // In a saturated pool the queue forms at one member. Whole copies would add to the load, so only
  // a slow mark ends the wait for a member that is working through its queue.
  const TimePoint queue_deadline = GetTime() + kMaxQueuedMemberDelay;
  const auto are_calls_queued = [&] {
    for (uint32_t position = 0; position < nodes.size(); ++position) {
      if (HasPosition(calls->pending_positions, position) &&
          (shard_.node.member_delays.PredictAnswerTime(nodes[position]) < GetTime() - delay ||
           shard_.node.router.GetShardMap()->HasNodeFlag(nodes[position], &NodeInfo::is_slow))) {
        return false;
      }
    }
    return GetTime() < queue_deadline;
  };
  while (!co_await AwaitFor(delay, wait_for_calls(0))) {
    if (are_calls_queued()) continue;
    const uint32_t other_positions =
        members_.GetMemberStates(map).responsive_positions & ~calls->pending_positions;
    if (std::cmp_less(std::popcount(other_positions), GetCopyCount(code))) continue;
    for (uint32_t position = 0; position < nodes.size(); ++position) {
      if (HasPosition(calls->pending_positions, position)) members_.MarkLate(nodes[position]);
    }
    co_return false;
  }
  co_return !calls->has_failed;
}

bool BatchWriter::ArePositionsUnchanged(const ShardMap& map) {
  // It takes three maps to start a move, to finish it, and to give the source its position back.
  constexpr uint64_t kMinMoveCycleVersionCount = 3;
  const std::shared_ptr<const ShardMap> current_map = shard_.node.router.GetShardMap();
  return current_map->version < map.version + kMinMoveCycleVersionCount &&
         std::ranges::equal(GetPositions(map, shard_.id), GetPositions(*current_map, shard_.id));
}

uint64_t BatchWriter::GetFence() const {
  return open_batch_ids_.empty() ? shard_.replica.GetAppliedIndex() : *open_batch_ids_.begin();
}

Task<Status> BatchWriter::AdvanceFence(bool covers_all_batches) {
  const uint64_t fence = std::max(required_fence_, covers_all_batches ? last_batch_id_ + 1 : 0);
  // The first entry may only raise the applied index above the last id. An open batch holds the
  // fence back, and its own entry advances it later.
  while (shard_.index.GetSummary().GetCodingSummary().fence < fence &&
         (open_batch_ids_.empty() || *open_batch_ids_.begin() >= fence)) {
    HIVEFS_CO_TRY(co_await shard_.ProposeCommand(IndexRecordsCommand{.fence = GetFence()}));
  }
  co_return Status();
}

}  // namespace hivefs
