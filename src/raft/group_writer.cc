#include "raft/group_writer.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kAttachmentRetryInterval = 200ms;
// An entry that no majority can store blocks all later ones, but its leader still serves reads.
constexpr Duration kAttachmentRetryTimeout = 15s;
// Lets a slightly lagging follower catch up from a restarted leader without a snapshot.
constexpr uint64_t kCheckpointEntryBytes = 64 * kKiB;

}  // namespace

RaftGroupWriter::RaftGroupWriter(const RaftServices& services, ShardId shard, RaftCore& core,
                                 RaftReplicaStores& stores, RaftDurableState state,
                                 std::function<void()> on_durable)
    : services_(services),
      shard_(shard),
      core_(core),
      stores_(stores),
      state_(std::move(state)),
      on_durable_(std::move(on_durable)) {
  if (state_.write_serial == 0) scope_.Spawn(FlushCheckpoint());
}

void RaftGroupWriter::SubmitWrite(RaftWrite write, StateMachine& state_machine) {
  std::vector<Task<>> tasks;
  for (uint64_t index = write.first_index; RaftEntry & entry : write.entries) {
    if (!entry.attachment.empty()) {
      tasks.push_back(PersistAttachment(state_machine, write.serial, index,
                                        {.term = entry.term,
                                         .command = entry.command,
                                         .attachment = std::exchange(entry.attachment, {})}));
    }
    ++index;
  }
  queue_.push_back({.write = std::move(write), .pending_attachment_count = tasks.size()});
  for (Task<>& task : tasks) scope_.Spawn(std::move(task));
  AppendReadyWrites();
}

Task<> RaftGroupWriter::PersistAttachment(StateMachine& state_machine, uint64_t serial,
                                          uint64_t index, RaftEntry entry) {
  const uint64_t size = GetTotalSize(entry.attachment);
  services_.counters.unpersisted_attachment_bytes += size;
  const absl::Cleanup release_bytes = [&] {
    services_.counters.unpersisted_attachment_bytes -= size;
  };
  // A snapshot may supersede the write.
  const auto is_queued = [&] { return !queue_.empty() && serial >= queue_.front().write.serial; };
  const TimePoint deadline = GetTime() + kAttachmentRetryTimeout;
  bool has_failed = false;
  while (true) {
    const Status status =
        co_await state_machine.PersistAttachment(index, entry.command, entry.attachment);
    if (status.ok()) break;
    if (!std::exchange(has_failed, true)) {
      ++failed_attachment_count_;
      spdlog::warn("shard {} cannot persist the attachment of entry {}: {}", shard_, index,
                   status.message());
    }
    co_await SleepFor(kAttachmentRetryInterval);
    if (index <= core_.commit_index() ||
        !core_.log().Contains({.term = entry.term, .index = index})) {
      ++services_.counters.omitted_attachment_count;
      break;
    }
    const bool blocks_election =
        !core_.leader() || entry.term < core_.term() || core_.HasDiscardedEntry();
    if ((blocks_election || GetTime() >= deadline) && is_queued() && core_.DiscardEntries(index)) {
      for (QueuedWrite& queued : queue_) TruncateRaftWrite(queued.write, index);
      on_durable_();
      break;
    }
  }
  if (has_failed) --failed_attachment_count_;
  if (!is_queued()) co_return;
  --queue_[serial - queue_.front().write.serial].pending_attachment_count;
  AppendReadyWrites();
}

void RaftGroupWriter::SetPaused(bool is_paused) {
  if (std::exchange(is_paused_, is_paused)) AppendReadyWrites();
}

void RaftGroupWriter::AppendReadyWrites() {
  while (!is_paused_ && unflushed_checkpoint_count_ == 0 && !queue_.empty() &&
         queue_.front().pending_attachment_count == 0) {
    RaftLogRecord record{
        .shard = shard_, .replica_id = state_.replica_id, .write = std::move(queue_.front().write)};
    queue_.pop_front();
    const auto& [committed, latest] = core_.memberships();
    const bool is_sole_copy = committed.voters.size() == 1 || latest.voters.size() == 1;
    scope_.Spawn(CompleteWrite(
        record.write.serial,
        services_.log.Append(EncodeToBuffers(record), is_sole_copy, services_.loop_scope)));
    state_.ApplyWrite(std::move(record.write));
  }
}

Task<> RaftGroupWriter::CompleteWrite(uint64_t serial, Future<> durable) {
  co_await durable;
  core_.CompleteWrite(serial);
  on_durable_();
}

void RaftGroupWriter::SubmitSnapshotWrite(RaftWrite write) {
  queue_.clear();
  state_.log = RaftEntryLog(stores_.applied().position);
  state_.write_serial = write.serial - 1;
  state_.ApplyWrite(std::move(write));
  scope_.Spawn(FlushCheckpoint());
}

Task<> RaftGroupWriter::FlushCheckpoint() {
  const uint64_t serial = state_.write_serial;
  ++unflushed_checkpoint_count_;
  PutCheckpoint();
  co_await YieldToLoop();  // The caller may add to the same atomic batch.
  stores_.WriteBatch();
  co_await CompleteWrite(serial, services_.flusher.Flush());
  --unflushed_checkpoint_count_;
  AppendReadyWrites();
}

void RaftGroupWriter::PutCheckpoint() {
  const std::pair version(state_.write_serial, state_.log.base().index);
  if (std::exchange(checkpoint_version_, version) != version) {
    stores_.PutCheckpoint(state_.EncodeCheckpoint());
  }
}

void RaftGroupWriter::TrimState() {
  RaftEntryLog& log = state_.log;
  while (
      log.base().index < stores_.applied().position.index &&
      (log.base().index < core_.log().base().index || log.memory_bytes() > kCheckpointEntryBytes)) {
    log.RemoveFirst();
  }
}

}  // namespace hivefs
