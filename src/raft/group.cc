#include "raft/group.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "protocol/shard_split.h"
#include "protocol/voter_roles.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxEntryBytes = 16 * kMiB;
constexpr uint64_t kMaxProposalBytes = 256 * kMiB;
// Limits how long one step keeps the loop from other work.
constexpr uint64_t kApplyBytesPerStep = 128 * kKiB;
constexpr Duration kApplyTimePerStep = 20ms;  // A short command, such as a sweep, may cost much.
// Limits how long a write on the loop, which an iterator needs, can take.
constexpr uint64_t kMaxWriteBufferBytes = 4 * kMiB;
// A follower that catches up has one window of entries in flight, and two that wait to be applied.
constexpr uint64_t kMaxBacklogWindowCount = 4;
constexpr uint64_t kMinCatchUpWindowBytes = 64 * kKiB;
constexpr uint64_t kMaxCatchUpWindowBytes = 4 * kMiB;  // Each checkpoint copies unapplied entries.
constexpr Duration kCatchUpPollInterval = 100ms;
constexpr uint64_t kSpillBatchBytes = 1 * kMiB;
constexpr Duration kSpillPollInterval = 5ms;
constexpr Duration kSpillRetryInterval = 2s;
constexpr int kMaxSpillAttemptCount = 10;
constexpr Duration kCatchUpSilenceTimeout = 10s;
constexpr Duration kLeadershipOfferTimeout = 2s;
constexpr Duration kDivergedSnapshotRetryInterval = 30s;

bool HasAttachment(const RaftMessage& message) {
  const auto* request = std::get_if<RaftAppendRequest>(&message.body);
  return request != nullptr && std::ranges::any_of(request->entries, [](const RaftEntry& entry) {
           return !entry.attachment.empty();
         });
}

}  // namespace

RaftGroup::RaftGroup(const RaftServices& services, ShardId shard, RaftStoredReplica stored,
                     const StateMachineFactory& factory)
    : services_(services),
      shard_(shard),
      stores_(services.environment, services.store, shard, std::move(stored.applied),
              [this] { ScheduleStep(); }),
      core_(*this, services.options.node, stored.state, stores_.applied(), stored.parent),
      writer_(services, shard, core_, stores_, std::move(stored.state),
              [this] { ScheduleStep(); }) {
  ++services_.counters.group_count;
  stores_.ClearStagedSnapshot();
  state_machine_ = factory(*this);
  comparer_ =
      std::make_unique<RaftReplicaComparer>(services, *this, core_, stores_, *state_machine_);
  ServeMessages<RaftControlRequest>();
  ServeMessages<RaftBulkRequest>();
  registrations_.push_back(services_.router.GetEndpoint().Serve<RaftSnapshotPageRequest>(
      shard_, [this](const Identity&, RaftSnapshotPageRequest page) -> Task<Result<EmptyReply>> {
        HIVEFS_CO_TRY(co_await ReceiveSnapshotPage(std::move(page)));
        co_return EmptyReply{};
      }));
  registrations_.push_back(services_.router.GetEndpoint().Serve<RaftHistoryRequest>(
      shard_, [this](const Identity&, RaftHistoryRequest) -> Task<Result<RaftHistoryReply>> {
        HIVEFS_CO_TRY(co_await AwaitReadBarrier());
        co_return RaftHistoryReply{core_.term(), core_.memberships(), core_.history()};
      }));
  ScheduleStep();
}

RaftGroup::~RaftGroup() {
  *step_target_ = nullptr;
  leader_tasks_.CancelAll();
  registrations_.clear();
  writer_.CancelWrites();
  comparer_.reset();
  state_machine_.reset();
  if (tick_timer_) loop_.CancelTimer(*tick_timer_);
  services_.monitor.SetLinks(shard_, 0, {});
  services_.counters.entry_bytes -= counted_entry_bytes_;
  --services_.counters.group_count;
}

Task<> RaftGroup::FlushStores() {
  co_await YieldToLoop();  // The caller may be inside Apply.
  stores_.WriteBatch();
  co_await services_.flusher.Flush();
}

Status RaftGroup::MakeNotLeaderError() const {
  return {ErrorCode::kNotLeader,
          fmt::format("node {} is not the leader of shard {}", services_.options.node, shard_),
          core_.leader().value};
}

Status RaftGroup::CheckLeader() const {
  const bool still_leads = is_leading_ && core_.IsLeader() && core_.term() == led_term_;
  return still_leads ? Status() : MakeNotLeaderError();
}

Future<Result<std::any>> RaftGroup::Propose(Buffer command, BufferList attachment) {
  const uint64_t size = command.size() + GetTotalSize(attachment);
  const Status status = [&] {
    HIVEFS_TRY(CheckLeader());
    if (size > kMaxEntryBytes) {
      return MakeError(ErrorCode::kInvalidArgument, "an entry of {} bytes exceeds the limit of {}",
                       size, kMaxEntryBytes);
    }
    if (proposal_bytes_ + (proposals_.size() * sizeof(RaftEntry)) > kMaxProposalBytes) {
      return MakeError(ErrorCode::kUnavailable, "shard {} has {} bytes of unapplied proposals",
                       shard_, proposal_bytes_);
    }
    return core_.CheckProposalsAllowed();
  }();
  if (!status.ok()) return MakeReadyFuture(Result<std::any>(status));
  const uint64_t index = GetMutableCore().ProposeCommand(std::move(command), std::move(attachment));
  proposal_bytes_ += size;
  proposals_.push_back({.index = index, .size = size});
  return proposals_.back().result.GetFuture();
}

Future<Status> RaftGroup::AwaitReadBarrier() {
  if (const Status status = CheckLeader(); !status.ok()) return MakeReadyFuture(status);
  read_barriers_.push_back(
      {.round = GetMutableCore().RequestReadRound(), .commit_index = core_.commit_index()});
  return read_barriers_.back().result.GetFuture();
}

RaftCore& RaftGroup::GetMutableCore() {
  ScheduleStep();
  return core_;
}

RaftReplicaStatus RaftGroup::GetStatus() const {
  RaftReplicaStatus status = core_.GetStatus();
  status.shard = shard_;
  status.applied_index = GetAppliedIndex();
  status.has_undecodable_entry = has_undecodable_entry_;
  status.has_lost_state = core_.disk_condition() != RaftDiskCondition::kIntact;
  status.has_diverged = is_leading_ && comparer_->has_diverged();
  return status;
}

void RaftGroup::RefreshVoterRoles() {
  if (services_.router.IsCurrentMap(voter_role_map_.get())) return;
  voter_role_map_ = services_.router.GetShardMap();
  index_only_voters_ = GetIndexOnlyVoters(*voter_role_map_, shard_);
  slow_nodes_.clear();
  for (const NodeInfo& node : voter_role_map_->nodes) {
    // A restarted node still has its own mark, which must not delay its elections.
    if (node.is_slow || (node.is_stopping && node.id != services_.options.node))
      slow_nodes_.push_back(node.id);
  }
}

bool RaftGroup::IsIndexOnlyVoter(NodeId node) {
  RefreshVoterRoles();
  return std::ranges::count(index_only_voters_, node) != 0;
}

bool RaftGroup::IsNodeLate(NodeId node) {
  RefreshVoterRoles();
  return !index_only_voters_.empty() &&
         voter_role_map_->replica_count <= kReplaceableBaseVoterCount &&
         services_.delays.IsLate(node, voter_role_map_->nodes.size() - 1, GetTime());
}

RaftPlacement RaftGroup::GetPlacement() {
  const std::shared_ptr<const ShardMap> map = services_.router.GetShardMap();
  const ShardInfo* shard = map->FindShard(shard_);
  // Until its clone, a parent awaits the nodes of all its descendants.
  const std::span<const ShardInfo> shards =
      shard != nullptr ? std::span(shard, 1) : FindOverlappingShards(*map, shard_);
  if (shards.empty()) return {};
  RaftPlacement placement{
      .unverified_nodes = services_.monitor.ListUnverifiedNodes(*map),
      .has_sole_voter = shards.front().nodes.size() == 1,
      .may_omit_announcements = map->GetLevels().node < kLevel1,
      // The control leader confirms the map for sole voters, and cannot do so for its own shard.
      .must_verify_map = shard_ == kControlShard || HasRestoredDisk()};
  for (const ShardInfo& info : shards) {
    for (const NodeId node : info.ListReplicaNodes()) {
      if (!ContainsNode(placement.assigned_nodes, node)) placement.assigned_nodes.push_back(node);
    }
  }
  std::ranges::copy_if(placement.unverified_nodes, std::back_inserter(placement.unlisted_nodes),
                       [&](NodeId node) { return map->FindNode(node) == nullptr; });
  if (services_.options.last_node_id > map->last_node_id)
    placement.unverified_nodes.push_back(services_.options.last_node_id);
  return placement;
}

void RaftGroup::CheckPeerLinks() {
  is_quiescent_follower_ = false;
  if (!core_.IsQuiescent()) GetMutableCore().RunTick();
}

template <typename Request>
void RaftGroup::ServeMessages() {
  registrations_.push_back(services_.router.GetEndpoint().ServeRaw(
      shard_, Request::kMethod, [this](const Identity&, Buffer bytes) -> Task<Result<BufferList>> {
        ReceiveMessage(HIVEFS_CO_TRY(DecodeMessage<Request>(bytes)).message);
        co_return BufferList();
      }));
}

uint64_t RaftGroup::GetCatchUpWindowBytes() {
  return std::clamp(services_.options.catch_up_entry_bytes /
                        (kMaxBacklogWindowCount * services_.counters.group_count),
                    kMinCatchUpWindowBytes, kMaxCatchUpWindowBytes);
}

// Uncommitted entries do not count, because their commit can need a later entry.
bool RaftGroup::HasMemoryFor(const RaftMessage& message) {
  const auto* request = std::get_if<RaftAppendRequest>(&message.body);
  if (request == nullptr || request->entries.empty()) return true;
  if (HasAttachment(message) && services_.counters.unpersisted_attachment_bytes >
                                    services_.options.received_attachment_bytes) {
    return false;
  }
  return !IsEntryMemoryFull() ||
         core_.log().GetBytesBetween(GetAppliedIndex(), core_.commit_index()) <=
             kMaxBacklogWindowCount * GetCatchUpWindowBytes();
}

// A paused follower acknowledges nothing, so its leader sends no faster than it applies. The
// entries that count need no further write to be applied, so the pause ends.
bool RaftGroup::MustPauseWriter() {
  if (state_machine_->IsBacklogged()) return true;
  if (core_.IsLeader() || has_undecodable_entry_) return false;
  const uint64_t last_index = std::min(core_.commit_index(), core_.durable_index());
  return last_index > GetAppliedIndex() &&
         core_.log().GetBytesBetween(GetAppliedIndex(), last_index) > GetCatchUpWindowBytes();
}

void RaftGroup::ReceiveMessage(RaftMessage message) {
  // The leader sends the entries again, and without attachments once they have committed.
  if (!HasMemoryFor(message)) return;
  const NodeId sender = message.header.sender;
  const bool had_forked = core_.has_forked();
  GetMutableCore().ReceiveMessage(std::move(message));
  if (core_.has_forked() && !had_forked) {
    spdlog::error(
        "shard {} on node {} has stopped: its log and that of node {} have forked, with "
        "different committed entries",
        shard_, services_.options.node, sender);
  }
}

Task<Status> RaftGroup::ReceiveSnapshotPage(RaftSnapshotPageRequest page) {
  const Semaphore::Permit lock = co_await snapshot_page_mutex_.Acquire();
  // Staged rows count as part of the store, so each page needs only a check.
  if (services_.options.temporary_space && !page.rows.empty()) {
    SpaceReservation reservation(services_.options.temporary_space, ReservationKind::kReplacement);
    HIVEFS_CO_TRY(co_await reservation.ReserveBytes(services_.options.snapshot_page_bytes));
  }
  HIVEFS_CO_TRY(AcceptSnapshotLeader(page));
  const bool is_complete =
      HIVEFS_CO_TRY(co_await snapshot_receiver_.StagePage(page, stores_, *state_machine_));
  if (!is_complete || !page.snapshot_state) co_return Status();
  HIVEFS_CO_TRY(AcceptSnapshotLeader(page));  // The term may have changed during the staging.
  InstallSnapshot(*page.snapshot_state);
  co_return Status();
}

Status RaftGroup::AcceptSnapshotLeader(const RaftSnapshotPageRequest& page) {
  if (!GetMutableCore().AcceptLeader(page.leader, page.term)) {
    return MakeError(ErrorCode::kConflict, "snapshot term {} precedes term {}", page.term,
                     core_.term());
  }
  EndLostLeadership();
  return {};
}

void RaftGroup::InstallSnapshot(const RaftAppliedState& state) {
  std::optional<RaftWrite> write = core_.InstallSnapshot(state);
  if (!write) {
    stores_.ClearStagedSnapshot();
    return;
  }
  stores_.ActivateSnapshot(state);
  writer_.SubmitSnapshotWrite(std::move(*write));
  ++services_.counters.installed_snapshot_count;
  spdlog::info("shard {} on node {} installed a snapshot at index {}", shard_,
               services_.options.node, GetAppliedIndex());
  state_machine_->ReloadState();
  stores_.WriteBatch();
}

void RaftGroup::ScheduleStep() {
  if (std::exchange(is_step_scheduled_, true)) return;
  loop_.Post([target = step_target_] {
    if (*target != nullptr) (*target)->RunStep();
  });
}

void RaftGroup::RunStep() {
  is_step_scheduled_ = false;
  EndLostLeadership();
  RaftOutput output = core_.TakeOutput();
  if (output.must_rebuild) services_.rebuild_replica(shard_, output.common_position);
  SendMessages(std::move(output.messages));
  if (output.write) SubmitWrite(std::move(*output.write));
  for (const NodeId target : output.snapshot_targets) leader_tasks_.Spawn(SendSnapshot(target));
  for (const RaftPosition position : output.attachment_loads) {
    leader_tasks_.Spawn(LoadAttachment(position));
  }
  ApplyCommittedEntries();
  writer_.SetPaused(MustPauseWriter());
  if (!is_leading_ && led_term_ != 0 && stores_.applied().position.term == led_term_) {
    spdlog::info("node {} leads shard {} in term {}", services_.options.node, shard_, led_term_);
    ++services_.counters.election_count;
    is_leading_ = true;
    state_machine_->StartLeading();
  }
  CompleteReadBarriers();
  // A group has two buffers.
  stores_.StartWriteIfLarge(
      std::min(kMaxWriteBufferBytes,
               services_.options.write_buffer_bytes / (2 * services_.counters.group_count)));
  TrimLog();
  AnnounceLinks();
  ScheduleTick();
}

void RaftGroup::SendMessages(std::vector<RaftMessage> messages) {
  if (messages.empty()) return;
  RefreshVoterRoles();
  RpcEndpoint& endpoint = services_.router.GetEndpoint();
  for (RaftMessage& message : messages) {
    const NodeInfo* node = voter_role_map_->FindNode(message.header.receiver);
    if (node == nullptr) continue;
    // All later append requests follow on the same channel, so that none overtakes another.
    uses_bulk_channel_ = uses_bulk_channel_ || HasAttachment(message);
    if (uses_bulk_channel_ && std::holds_alternative<RaftAppendRequest>(message.body)) {
      endpoint.Send(node->address, shard_, RaftBulkRequest{std::move(message)});
    } else {
      endpoint.Send(node->address, shard_, RaftControlRequest{std::move(message)});
    }
  }
}

void RaftGroup::SubmitWrite(RaftWrite write) {
  for (const RaftEntry& entry : write.entries) {
    if (entry.has_attachment && entry.attachment.empty() &&
        !IsIndexOnlyVoter(services_.options.node)) {
      ++services_.counters.omitted_attachment_count;
    }
  }
  writer_.SubmitWrite(std::move(write), *state_machine_);
}

void RaftGroup::EndLostLeadership() {
  const uint64_t term = core_.IsLeader() ? core_.term() : 0;
  if (std::exchange(led_term_, term) == term) return;
  leader_tasks_.CancelAll();
  for (const Proposal& proposal : std::exchange(proposals_, {})) {
    proposal.result.SetValue(MakeError(ErrorCode::kOutcomeUnknown,
                                       "shard {} changed its leader before entry {} was applied",
                                       shard_, proposal.index));
  }
  proposal_bytes_ = 0;
  for (const ReadBarrier& barrier : std::exchange(read_barriers_, {})) {
    barrier.result.SetValue(MakeNotLeaderError());
  }
  if (std::exchange(is_leading_, false)) state_machine_->StopLeading();
}

void RaftGroup::ApplyCommittedEntries() {
  const uint64_t first_index = GetAppliedIndex() + 1;
  const uint64_t last_index = std::min(core_.commit_index(), core_.durable_index());
  if (first_index > last_index) return;
  uint64_t index = first_index;
  const TimePoint deadline = GetTime() + kApplyTimePerStep;
  for (uint64_t size = 0; index <= last_index && size < kApplyBytesPerStep; ++index) {
    if (IsStalled() || GetTime() > deadline) break;
    const RaftEntry& entry = core_.log().GetEntry(index);
    size += sizeof(entry) + entry.command.size();
    std::any result;
    stores_.BeginApply();
    const bool is_marker = RaftReplicaComparer::IsMarker(entry);
    if (entry.type == RaftEntryType::kCommand && !is_marker) {
      result = state_machine_->Apply(index, entry.command);
      if (state_machine_->HasSnapshotParts()) stores_.RecordStateChange();
    }
    if (const auto* undecodable = std::any_cast<UndecodableCommand>(&result)) {
      StopApplying(index, undecodable->error);
      break;
    }
    stores_.EndApply(index, entry);
    if (is_marker) result = comparer_->CaptureView();
    if (!proposals_.empty() && proposals_.front().index == index) {
      proposals_.front().result.SetValue(std::move(result));
      proposal_bytes_ -= proposals_.front().size;
      proposals_.pop_front();
    }
  }
  core_.SetUnappliedCount(last_index - GetAppliedIndex());
  services_.counters.applied_entry_count += index - first_index;
  if (index <= last_index && !IsStalled()) ScheduleStep();
}

void RaftGroup::StopApplying(uint64_t index, const Status& error) {
  stores_.CancelApply();
  has_undecodable_entry_ = true;
  GetMutableCore().StopAppending();
  EndLostLeadership();
  spdlog::error(
      "shard {} on node {} has stopped before entry {} ({}): upgrade this node to the version of "
      "the other nodes",
      shard_, services_.options.node, index, error.message());
}

void RaftGroup::CompleteReadBarriers() {
  if (read_barriers_.empty()) return;
  const uint64_t confirmed_round = core_.GetConfirmedRound();
  while (!read_barriers_.empty() && read_barriers_.front().round <= confirmed_round &&
         read_barriers_.front().commit_index <= GetAppliedIndex()) {
    read_barriers_.front().result.SetValue(Status());
    read_barriers_.pop_front();
  }
}

// Applied entries stay for lagging followers. Once the node's budget is used, a group keeps only an
// equal share of it for the unresponsive ones.
void RaftGroup::TrimLog() {
  RaftCounters& counters = services_.counters;
  core_.TrimLog(std::min(GetAppliedIndex(), core_.GetReplicatedIndex(/*responsive_only=*/false)),
                0);
  if (counters.entry_bytes > services_.options.retained_entry_bytes) TrimLogBeyondBudget();
  writer_.TrimState();
  const uint64_t entry_bytes = core_.log().memory_bytes();
  if (entry_bytes == counted_entry_bytes_) return;
  counters.entry_bytes += entry_bytes - std::exchange(counted_entry_bytes_, entry_bytes);
}

// The entries that a responsive follower needs move to a spill file, because a snapshot would slow
// that follower further.
void RaftGroup::TrimLogBeyondBudget() {
  const RaftHostOptions& options = services_.options;
  const uint64_t group_count = services_.counters.group_count;
  const uint64_t applied_index = GetAppliedIndex();
  const bool is_full = IsEntryMemoryFull();
  const uint64_t max_applied_bytes =
      std::min(options.max_group_entry_bytes,
               is_full ? options.catch_up_entry_bytes / group_count : UINT64_MAX);
  for (const auto& [node, index] : core_.SuspendLaggingFollowers(applied_index, max_applied_bytes))
    leader_tasks_.Spawn(CatchUpFromSpill(node, index));
  uint64_t last_index = applied_index;
  for (auto& [index, spill, has_snapshot] : catch_ups_) {
    if (spill && spill->AppendEntries(core_.log(), index, applied_index)) index = applied_index;
    if (!is_full) last_index = std::min(last_index, index);
  }
  core_.TrimLog(std::min(last_index, core_.GetReplicatedIndex(/*responsive_only=*/true)),
                options.retained_entry_bytes / group_count);
  core_.TrimLog(last_index,
                max_applied_bytes + core_.log().GetBytesBetween(applied_index, GetLastIndex()));
}

void RaftGroup::AnnounceLinks() {
  const std::tuple view(core_.term(), core_.leader(), core_.memberships().committed.position,
                        core_.membership().position);
  if (std::exchange(announced_view_, view) == view) return;
  is_quiescent_follower_ = false;
  services_.monitor.SetLinks(shard_, core_.term(), core_.GetLinkedNodes());
}

void RaftGroup::ScheduleTick() {
  if (tick_timer_) return;
  const bool is_quiescent =
      (is_quiescent_follower_ && core_.IsPlainFollower()) || core_.IsQuiescent();
  is_quiescent_follower_ = is_quiescent && !core_.IsLeader();
  if (is_quiescent && !state_machine_->IsBacklogged()) return;
  // Aligned deadlines let all groups of a loop share one wakeup.
  const TimePoint now = GetTime();
  const TimePoint deadline = now + kRaftTickInterval - (now.time_since_epoch() % kRaftTickInterval);
  tick_timer_ = loop_.AddTimer(deadline, [this] {
    tick_timer_.reset();
    GetMutableCore().RunTick();
  });
}

// The log of an unverified replica starts at its snapshot. Another voter may have the entries that
// `target` lacks, which then keeps its rows for a comparison. A transfer cancels this task.
Task<> RaftGroup::OfferLeadershipBeforeSnapshot(NodeId target) {
  for (const TimePoint deadline = GetTime() + kLeadershipOfferTimeout; GetTime() < deadline;) {
    co_await SleepFor(kCatchUpPollInterval);
    for (const NodeId voter : core_.membership().voters) {
      if (voter != target) std::ignore = GetMutableCore().StartLeadershipTransfer(voter);
    }
  }
}

Task<> RaftGroup::SendSnapshot(NodeId target) {
  // Only once, so that two unverified voters do not keep exchanging the leadership.
  if (stores_.applied().unverified_index != 0 && !std::exchange(has_offered_leadership_, true))
    co_await OfferLeadershipBeforeSnapshot(target);
  const auto catch_up = catch_ups_.emplace(catch_ups_.end());
  const absl::Cleanup release_entries = [&] { catch_ups_.erase(catch_up); };
  std::optional slot = co_await services_.snapshot_slots.Acquire();
  catch_up->has_snapshot = true;
  StartSpill(*catch_up, GetAppliedIndex());
  const Result<uint64_t> index = co_await SendRaftSnapshot(services_, shard_, *state_machine_,
                                                           *comparer_, target, core_.term());
  slot.reset();
  if (!index.ok()) {
    spdlog::warn("shard {} cannot send a snapshot to node {}: {}", shard_, target,
                 index.status().message());
  }
  if (index.status().code() == ErrorCode::kCorruption) {
    std::ignore = co_await comparer_->CompareReplicas();
    if (comparer_->has_diverged()) co_await SleepFor(kDivergedSnapshotRetryInterval);
  }
  if (index.ok()) co_return co_await FinishCatchUp(target, *index, *catch_up);
  GetMutableCore().CompleteSnapshotTransfer(target, 0);
}

Task<> RaftGroup::CatchUpFromSpill(NodeId target, uint64_t matched_index) {
  const auto catch_up = catch_ups_.emplace(catch_ups_.end());
  const absl::Cleanup release_entries = [&] { catch_ups_.erase(catch_up); };
  StartSpill(*catch_up, matched_index);
  co_await YieldToLoop();  // The caller fills the spill.
  co_await FinishCatchUp(target, matched_index, *catch_up);
}

void RaftGroup::StartSpill(CatchUp& catch_up, uint64_t previous_index) {
  const RaftHostOptions& options = services_.options;
  catch_up.index = previous_index;
  catch_up.spill.emplace(
      services_.environment.GetDisk(), options.spill_directory, options.temporary_space,
      std::min({kSpillBatchBytes, options.catch_up_entry_bytes, GetCatchUpWindowBytes()}));
}

Task<> RaftGroup::FinishCatchUp(NodeId target, uint64_t matched_index, CatchUp& catch_up) {
  catch_up.index = co_await SendSpilledEntries(target, matched_index, catch_up);
  catch_up.spill.reset();
  GetMutableCore().CompleteSnapshotTransfer(target, catch_up.index);
  co_await WaitForCatchUp(target, catch_up.index);
}

// Returns the last index that `target` has. If the log has dropped the next, another snapshot
// follows.
Task<uint64_t> RaftGroup::SendSpilledEntries(NodeId target, uint64_t matched_index,
                                             CatchUp& catch_up) {
  // A follower that has acknowledged a batch is overloaded and not dead, and may stall for a while.
  for (bool tolerates_silence = catch_up.has_snapshot; matched_index < core_.log().base().index;) {
    Result<RaftEntryBatch> batch = co_await catch_up.spill->TakeBatch();
    if (!batch.ok()) break;
    const uint64_t last_index = batch->previous.index + batch->entries.size();
    if (last_index <= matched_index) continue;
    if (!co_await SendEntryBatch(target, *std::move(batch), tolerates_silence)) break;
    matched_index = last_index;
    tolerates_silence = true;
  }
  co_return matched_index;
}

// Returns whether `target` has acknowledged the entries.
Task<bool> RaftGroup::SendEntryBatch(NodeId target, RaftEntryBatch batch, bool tolerates_silence) {
  const uint64_t last_index = batch.previous.index + batch.entries.size();
  for (int attempt = 0; attempt < kMaxSpillAttemptCount; ++attempt) {
    GetMutableCore().SendCommittedEntries(target, batch.previous, batch.entries);
    for (const TimePoint deadline = GetTime() + kSpillRetryInterval; GetTime() < deadline;) {
      co_await SleepFor(kSpillPollInterval);
      const RaftReplicaStatus status = core_.GetStatus();
      const auto progress = std::ranges::find(status.followers, target, &RaftFollowerStatus::node);
      if (progress == status.followers.end()) co_return false;
      if (status.commit_index - progress->lag_entries >= last_index) co_return true;
      if (!progress->is_responsive && !tolerates_silence) co_return false;
    }
  }
  co_return false;
}

// Advances `matched_index` until the usual limits of TrimLog suffice, or the follower has failed.
Task<> RaftGroup::WaitForCatchUp(NodeId follower, uint64_t& matched_index) {
  while (core_.log().GetBytesBetween(std::max(matched_index, core_.log().base().index),
                                     GetLastIndex()) > GetCatchUpWindowBytes()) {
    co_await SleepFor(kCatchUpPollInterval);
    const RaftReplicaStatus status = core_.GetStatus();
    const auto progress = std::ranges::find(status.followers, follower, &RaftFollowerStatus::node);
    ScheduleStep();
    if (progress == status.followers.end() || progress->is_receiving_snapshot ||
        services_.monitor.GetSilenceDuration(follower) > kCatchUpSilenceTimeout) {
      break;
    }
    matched_index = std::max(matched_index, status.commit_index - progress->lag_entries);
    if (progress->lag_entries == 0) break;
  }
}

Task<> RaftGroup::LoadAttachment(RaftPosition position) {
  const Result<BufferList> attachment = co_await state_machine_->LoadAttachment(
      position.index, core_.log().GetEntry(position.index).command);
  if (!attachment.ok()) {
    spdlog::warn("shard {} replicates entry {} without its attachment: {}", shard_, position.index,
                 attachment.status().message());
  }
  GetMutableCore().CompleteAttachmentLoad(position, attachment.ok() ? *attachment : BufferList());
}

}  // namespace hivefs
