#include "raft/raft_host.h"

#include <spdlog/spdlog.h>

#include <map>
#include <set>

#include "async/wait.h"
#include "protocol/shard_split.h"
#include "protocol/voter_roles.h"
#include "raft/abandoned_replica.h"
#include "raft/group.h"
#include "raft/log_replay.h"
#include "raft/membership_plan.h"
#include "raft/recovery/history.h"

namespace hivefs {
namespace {

constexpr uint64_t kSnapshotSlotsPerLoop = 4;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kLeaderPollInterval = 100ms;
constexpr Duration kTransferTimeout = 1s;

// The groups of one loop. Other loops use only `scope.Submit`.
struct LoopGroups {
  Semaphore snapshot_slots{kSnapshotSlotsPerLoop};
  TaskScope scope;
  std::unique_ptr<RaftServices> services;
  std::map<ShardId, std::unique_ptr<RaftGroup>> groups;
  std::map<ShardId, StateMachineFactory> factories;
};

// Returns whether the group was open.
bool CloseGroup(LoopGroups& loop, ShardId shard) {
  const auto group = loop.groups.extract(shard);
  if (group) group.mapped()->SealCheckpoint()->WriteOnce();
  return !group.empty();
}

// Closes the group if it is open.
std::optional<RaftParentState> CloseParent(LoopGroups& loop, ShardId shard) {
  const auto group = loop.groups.find(shard);
  if (group == loop.groups.end()) return std::nullopt;
  const std::optional<RaftParentState> state = group->second->GetMutableCore().GetParentState();
  CloseGroup(loop, shard);
  loop.factories.erase(shard);
  return state;
}

Future<> StartGroup(LoopGroups& loop, ShardId shard, RaftStoredReplica stored,
                    StateMachineFactory factory) {
  return loop.scope.Submit(
      [&loop, shard, stored = std::move(stored), factory = std::move(factory)]() mutable -> Task<> {
        loop.factories[shard] = factory;
        loop.groups[shard] =
            std::make_unique<RaftGroup>(*loop.services, shard, std::move(stored), factory);
        co_return;
      });
}

Task<> RebuildGroup(LoopGroups& loop, ShardId shard, std::optional<RaftPosition> common_position) {
  co_await YieldToLoop();  // The caller is a task of the group.
  if (!CloseGroup(loop, shard)) co_return;
  // This decodes only what CloseGroup has just encoded.
  RaftStoredReplica stored =
      TakeValue(ResetRaftReplica(loop.services->store, shard, common_position));
  if (const uint64_t index = stored.applied.state.position.index; index != 0) {
    spdlog::warn("the forked replica of shard {} keeps its rows, and continues from index {}",
                 shard, index);
  } else {
    spdlog::error("rebuilding the replica of shard {}, which differs from the majority", shard);
  }
  loop.groups[shard] = std::make_unique<RaftGroup>(*loop.services, shard, std::move(stored),
                                                   loop.factories.at(shard));
}

// Asks only the nodes of the map: the router may remember this node as the leader of a fork.
Task<Result<RaftHistoryReply>> FetchLeaderHistory(ShardRouter& router,
                                                  std::shared_ptr<const ShardMap> map,
                                                  ShardId shard, TimePoint deadline) {
  const Promise<RaftHistoryReply> outcome;
  TaskScope calls;
  for (const NodeId node : map->FindShard(shard)->ListReplicaNodes()) {
    calls.Spawn([&, node]() -> Task<> {
      while (true) {
        Result<RaftHistoryReply> reply = co_await router.GetEndpoint().Call(
            map->FindNode(node)->address, shard, RaftHistoryRequest{});
        if (reply.ok()) co_return outcome.SetValue(*std::move(reply));
        co_await SleepFor(kLeaderPollInterval);
      }
    });
  }
  if (auto reply = co_await AwaitUntil(deadline, outcome.GetFuture())) co_return *std::move(reply);
  co_return Status(ErrorCode::kTimeout, "none of the assigned nodes leads the shard");
}

// Returns whether the leader lacks committed entries whose loss the operator has accepted.
Result<bool> CheckLeaderHasLog(const RaftHistoryReply& leader, const RaftHistory& history,
                               const RaftEntryLog& log, uint64_t commit_index) {
  if (!IsRaftHistoryForked(history, log.GetPosition(commit_index), leader.history)) return false;
  if (IsRaftLossAccepted(leader.term, log.GetLastPosition().term)) return true;
  return Status(ErrorCode::kConflict, "its log and the leader's have forked");
}

Result<bool> CheckLeaderHasLog(const RaftHistoryReply& leader, const RaftStoredReplica& stored) {
  const RaftAppliedState& applied = stored.applied.state;
  const RaftEntryLog& log = stored.state.log;
  const uint64_t commit_index = std::max(stored.state.commit_index, applied.position.index);
  RaftHistory history = applied.history.value_or(RaftHistory());
  for (uint64_t index = applied.position.index + 1; index <= log.GetLastIndex(); ++index) {
    ExtendRaftHistory(history, index, log.GetEntry(index), commit_index);
  }
  return CheckLeaderHasLog(leader, history, log, commit_index);
}

RaftPeerPresences GetPeerPresences(const ShardMap& map, const RaftRunningNodes& running_nodes,
                                   ShardId shard) {
  const auto overlaps = [shard](ShardId other) {
    return other == shard || IsAncestorShard(other, shard) || IsAncestorShard(shard, other);
  };
  RaftPeerPresences peers{.default_presence = RaftPeerPresence::kNotInMap};
  for (const NodeInfo& node : map.nodes) {
    RaftPeerPresence& presence = peers.nodes[node.id] = RaftPeerPresence::kUnknown;
    const auto entry = running_nodes.find(node.id);
    if (entry == running_nodes.end()) continue;
    const bool lacks_replica = entry->second && std::ranges::none_of(*entry->second, overlaps);
    presence =
        lacks_replica ? RaftPeerPresence::kRunningWithoutReplica : RaftPeerPresence::kRunning;
  }
  return peers;
}

// Returns the result of `function`, which runs on `loop`.
template <typename Function>
auto RunOnLoop(EventLoop& loop, Function function) {
  const Promise<std::invoke_result_t<Function>> promise;
  loop.Post([promise, function = std::move(function)]() mutable { promise.SetValue(function()); });
  return promise.GetFuture();
}

class RaftHostImpl final : public RaftHost {
 public:
  RaftHostImpl(Environment& environment, KeyValueStore& store, ShardRouter& router,
               RaftHostOptions options, std::set<ShardId> stored_groups,
               std::unique_ptr<RaftSharedLog> log, std::vector<std::unique_ptr<LoopGroups>> loops)
      : environment_(environment),
        store_(store),
        options_(std::move(options)),
        stored_groups_(std::move(stored_groups)),
        log_(std::move(log)),
        flusher_(environment, store),
        monitor_(router, options_.node, options_.max_full_mesh_node_count,
                 [this] { peer_links_changed_.NotifyAll(); }),
        loops_(std::move(loops)) {
    for (const auto& loop : loops_) {
      loop->services = std::make_unique<RaftServices>(options_, environment, store, router, *log_,
                                                      flusher_, monitor_, delays_, counters_,
                                                      loop->snapshot_slots, loop->scope);
      loop->services->rebuild_replica = [this, &groups = *loop](ShardId shard, auto position) {
        if (!groups.groups.at(shard)->GetMutableCore().has_forked())
          return groups.scope.Spawn(RebuildGroup(groups, shard, position));
        std::ignore = scope_.Submit([=, this] { return RebuildForkedGroup(shard, position); });
      };
    }
    for (const ShardId shard : stored_groups_) RecordSplitAncestors(shard);
    for (const ShardId shard : ListRaftTombstones(store)) RecordSplitAncestors(shard);
    scope_.Spawn(WriteCheckpoints());
    scope_.Spawn(ForwardLinkChanges());
  }

  Task<> Stop() override {
    scope_.CancelAll();
    open_groups_.clear();
    for (const auto& loop : loops_) {
      co_await RunOnLoop(loop->scope.loop(), [&loop] {
        loop->scope.CancelAll();
        loop->groups.clear();
        return Unit{};
      });
    }
  }

  std::vector<ShardId> ListStoredGroups() const override {
    return {stored_groups_.begin(), stored_groups_.end()};
  }

  bool IsGroupOpen(ShardId shard) const override { return open_groups_.contains(shard); }

  bool IsGroupSplit(ShardId shard) const override { return split_groups_.contains(shard); }

  Task<Status> OpenGroup(ShardId shard, std::vector<NodeId> initial_voters,
                         StateMachineFactory factory) override {
    if (!initial_voters.empty()) HIVEFS_CO_TRY(ValidateRaftMembers({.voters = initial_voters}));
    const Semaphore::Permit permit = co_await group_set_mutex_.Acquire();
    if (IsGroupOpen(shard)) {
      co_return MakeError(ErrorCode::kAlreadyExists, "shard {} is already open", shard);
    }
    if (IsGroupSplit(shard) || HasStoredAncestor(shard)) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "shard {} overlaps another replica of node {}", shard, options_.node);
    }
    if (GetParentShard(shard) && !stored_groups_.contains(shard))
      DeletePartialRaftClone(store_, shard);
    LoopGroups& loop = SelectLoop(!initial_voters.empty() && initial_voters[0] == options_.node);
    RaftStoredReplica stored = HIVEFS_CO_TRY(LoadRaftReplica(store_, shard, initial_voters));
    RaftDiskCondition& condition = stored.state.hard_state.disk_condition;
    if (has_held_replicas_ && !initial_voters.empty() && !stored_groups_.contains(shard) &&
        condition == RaftDiskCondition::kEmpty) {
      condition = RaftDiskCondition::kDamaged;
    }
    stored_groups_.insert(shard);
    RecordSplitAncestors(shard);
    open_groups_[shard].loop = &loop;
    co_await StartGroup(loop, shard, std::move(stored), std::move(factory));
    co_return Status();
  }

  Task<Status> SplitGroups(std::vector<RaftGroupSplit> splits) override {
    const Semaphore::Permit permit = co_await group_set_mutex_.Acquire();
    std::vector<Task<Status>> tasks;  // They share the flushes of the store.
    tasks.reserve(splits.size());
    for (RaftGroupSplit& split : splits) tasks.push_back(SplitGroup(std::move(split)));
    for (const Status& status : co_await AwaitAll(std::move(tasks))) HIVEFS_CO_TRY(status);
    co_return Status();
  }

  void RecordLostReplicas() override { has_held_replicas_ = true; }

  Task<Status> CheckReplicaObsolete(ShardId shard, TimePoint deadline) override {
    ShardRouter& router = GetRouter();
    const std::shared_ptr<const ShardMap> map = router.GetShardMap();
    const ShardInfo* info = map->FindShard(shard);
    if (info == nullptr) co_return Status(ErrorCode::kShardSplit, "the shard has been split");
    deadline += monitor_.GetMaxRoundTripTime(info->nodes);
    const RaftHistoryReply leader =
        HIVEFS_CO_TRY(co_await FetchLeaderHistory(router, map, shard, deadline));
    if (leader.memberships.HasVoter(options_.node))
      co_return Status(ErrorCode::kFailedPrecondition, "this node is still a voter");
    Result<bool> has_lost_entries = false;
    if (IsGroupOpen(shard)) {
      has_lost_entries =
          co_await CallGroup(shard, ErrorCode::kNotFound, [leader](RaftGroup& group) {
            RaftCore& core = group.GetMutableCore();
            Result<bool> outcome =
                CheckLeaderHasLog(leader, core.history(), core.log(), core.commit_index());
            // The operator may already have given up the history of that leader.
            if (!outcome.ok() && !IsRaftLossAccepted(core.term(), leader.term))
              core.StopForkedReplica();
            return outcome;
          });
    } else {
      has_lost_entries =
          CheckLeaderHasLog(leader, HIVEFS_CO_TRY(LoadRaftReplica(store_, shard, {})));
    }
    if (!HIVEFS_CO_TRY(std::move(has_lost_entries))) co_return Status();
    const Semaphore::Permit permit = co_await group_set_mutex_.Acquire();
    co_return co_await SetAsideReplica(shard, std::nullopt);
  }

  Task<Status> RemoveGroup(ShardId shard) override {
    const Semaphore::Permit permit = co_await group_set_mutex_.Acquire();
    if (stored_groups_.erase(shard) == 0) co_return Status();
    LoopGroups& loop = IsGroupOpen(shard) ? *open_groups_[shard].loop : *loops_.front();
    open_groups_.erase(shard);
    co_return co_await loop.scope.Submit([this, &loop, shard]() -> Task<Status> {
      CloseGroup(loop, shard);
      HIVEFS_CO_TRY(DeleteRaftReplica(store_, shard));
      co_await flusher_.Flush();
      co_return Status();
    });
  }

  Task<Status> ChangeMembership(ShardId shard, std::vector<NodeId> voters,
                                std::vector<NodeId> learners, TimePoint deadline) override {
    const RaftMemberSets target{.voters = std::move(voters), .learners = std::move(learners)};
    HIVEFS_CO_TRY(ValidateRaftMembers(target));
    const uint64_t serial = IsGroupOpen(shard) ? ++open_groups_[shard].membership_change_serial : 0;
    const auto advance = [target](RaftGroup& group) -> Result<bool> {
      HIVEFS_TRY(group.CheckLeader());
      return AdvanceRaftMembership(group.GetMutableCore(), target);
    };
    while (true) {
      const bool is_complete =
          HIVEFS_CO_TRY(co_await CallGroup(shard, ErrorCode::kNotLeader, advance));
      if (is_complete) co_return Status();
      if (GetTime() >= deadline) {
        co_return MakeError(ErrorCode::kTimeout, "shard {} has not reached voters [{}] in time",
                            shard, fmt::join(target.voters, ", "));
      }
      co_await SleepFor(kPollInterval);
      if (IsGroupOpen(shard) && open_groups_[shard].membership_change_serial != serial) {
        co_return MakeError(ErrorCode::kConflict, "shard {} has a newer membership target", shard);
      }
    }
  }

  Task<Status> TransferLeadership(ShardId shard, NodeId target) override {
    const auto start_transfer = [target, self = options_.node](RaftGroup& group) {
      HIVEFS_TRY(group.CheckLeader());
      return target == self ? Status() : group.GetMutableCore().StartLeadershipTransfer(target);
    };
    HIVEFS_CO_TRY(co_await CallGroup(shard, ErrorCode::kNotLeader, start_transfer));
    for (const TimePoint deadline = GetTime() + kTransferTimeout; GetTime() < deadline;) {
      const RaftReplicaStatus status = HIVEFS_CO_TRY(co_await GetReplicaStatus(shard));
      if (status.leader == target) co_return Status();
      co_await SleepFor(kPollInterval);
    }
    co_return MakeError(ErrorCode::kUnavailable, "node {} has not taken over shard {}", target,
                        shard);
  }

  Task<> TransferAllLeaderships() override {
    std::vector<Task<Status>> transfers;
    for (const RaftReplicaStatus& status : co_await GetReplicaStatuses()) {
      if (status.role != RaftRole::kLeader) continue;
      const auto map = GetRouter().GetShardMap();
      std::vector<NodeId> candidates = status.voters;
      // A leader that lacks chunks would make hosts upload duplicates.
      std::ranges::sort(candidates, {}, [&](NodeId node) {
        return std::tuple(map->HasNodeFlag(node, &NodeInfo::is_stopping),
                          map->HasNodeFlag(node, &NodeInfo::is_slow),
                          std::ranges::count(GetIndexOnlyVoters(*map, status.shard), node), node);
      });
      if (const NodeId successor = SelectRaftSuccessor(status, candidates)) {
        transfers.push_back(TransferLeadership(status.shard, successor));
      }
    }
    co_await AwaitAll(std::move(transfers));
  }

  Task<Result<RaftConfirmation>> ConfirmDisk(bool accept_data_loss,
                                             RaftRunningNodes running_nodes) override {
    const std::vector<bool> has_lost_state = co_await CallAllGroups(
        [](RaftGroup& group) { return group.GetMutableCore().WouldConfirmationLoseData(); });
    const auto lost_count = std::ranges::count(has_lost_state, true);
    if (lost_count > 0 && !accept_data_loss) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "{} replicas on node {} have forked, or started from a restored, empty "
                          "or damaged disk and may lack committed data: start the awaited nodes, "
                          "or accept the data loss",
                          lost_count, options_.node);
    }
    const auto confirm_group = [accept_data_loss, running_nodes,
                                map = GetRouter().GetShardMap()](RaftGroup& group) {
      RaftCore& core = group.GetMutableCore();
      const RaftPeerPresences peers = GetPeerPresences(*map, running_nodes, group.GetShardId());
      const std::vector<NodeId> nodes = core.ListAwaitedLiveNodes(peers);
      // The replica may have begun to need an accepted loss since the check above.
      const bool is_permitted = accept_data_loss ? core.ListSilentSuccessors().empty()
                                                 : !core.WouldConfirmationLoseData();
      return RaftConfirmation{is_permitted && core.ConfirmDisk(peers),
                              {nodes.begin(), nodes.end()}};
    };
    RaftConfirmation total;
    for (RaftConfirmation& outcome : co_await CallAllGroups(confirm_group)) {
      total.replica_count += outcome.replica_count;
      total.awaited_live_nodes.merge(outcome.awaited_live_nodes);
    }
    co_return total;
  }

  Task<std::set<NodeId>> ListSilentSuccessors() override {
    const std::vector<std::vector<NodeId>> successors = co_await CallAllGroups(
        [](RaftGroup& group) { return group.GetMutableCore().ListSilentSuccessors(); });
    std::set<NodeId> nodes;
    for (const auto& group_nodes : successors) nodes.insert(group_nodes.begin(), group_nodes.end());
    co_return nodes;
  }

  Task<Status> CompactLog() override {
    co_await WriteCheckpoint();
    co_return co_await log_->RemoveSpareSegments();
  }

  Task<std::vector<RaftReplicaStatus>> GetReplicaStatuses() override {
    auto statuses = co_await CallAllGroups([](RaftGroup& group) { return group.GetStatus(); });
    std::ranges::sort(statuses, {}, &RaftReplicaStatus::shard);
    co_return std::move(statuses);
  }

  Task<Result<RaftReplicaStatus>> GetReplicaStatus(ShardId shard) override {
    co_return co_await CallGroup(
        shard, ErrorCode::kNotFound,
        [](RaftGroup& group) -> Result<RaftReplicaStatus> { return group.GetStatus(); });
  }

  Duration GetSilenceDuration(NodeId node) const override {
    return monitor_.GetSilenceDuration(node);
  }

  std::set<NodeId> ListRecentlyLatePeers() const override {
    const size_t node_count = loops_.front()->services->router.GetShardMap()->nodes.size();
    return delays_.ListRecentlyLatePeers(node_count - 1, GetTime());
  }

  RaftHostStatistics GetStatistics() const override {
    RaftHostStatistics statistics{.election_count = counters_.election_count,
                                  .applied_entry_count = counters_.applied_entry_count,
                                  .installed_snapshot_count = counters_.installed_snapshot_count,
                                  .omitted_attachment_count = counters_.omitted_attachment_count,
                                  .checkpoint_count = checkpoint_count_};
    log_->AddStatistics(statistics);
    return statistics;
  }

 private:
  struct OpenGroupState {
    LoopGroups* loop = nullptr;
    uint64_t membership_change_serial = 0;
  };

  ShardRouter& GetRouter() const { return loops_.front()->services->router; }

  // Requires `group_set_mutex_`. A chunk index is not copied: the containers describe the chunks,
  // and GC restores the reference counts.
  Task<Status> SetAsideReplica(ShardId shard, std::optional<RaftPosition> common_position) {
    if (!stored_groups_.contains(shard) || GetRouter().GetShardMap()->IsChunkShard(shard))
      co_return Status();
    const auto open_rows = [&store = store_, shard](RaftGroup& group) -> Result<RaftReplicaRows> {
      group.SealCheckpoint()->WriteOnce();
      return OpenRaftReplicaRows(store, shard);
    };
    RaftReplicaRows rows;
    if (IsGroupOpen(shard)) {
      rows = HIVEFS_CO_TRY(co_await CallGroup(shard, ErrorCode::kNotFound, open_rows));
    } else {
      rows = OpenRaftReplicaRows(store_, shard);
    }
    const RaftStoredReplica stored = HIVEFS_CO_TRY(LoadRaftReplica(store_, shard, {}));
    if (CanKeepRaftRows(stored.applied, common_position)) co_return Status();
    co_return co_await SetAsideRaftReplica(environment_, std::move(rows),
                                           options_.abandoned_directory_prefix);
  }

  // The replica stays stopped unless its copy is durable.
  Task<> RebuildForkedGroup(ShardId shard, std::optional<RaftPosition> common_position) {
    const Semaphore::Permit permit = co_await group_set_mutex_.Acquire();
    const Result<RaftReplicaStatus> replica = co_await GetReplicaStatus(shard);
    if (!replica.ok() || !replica->has_forked) co_return;  // It has been rebuilt, split or removed.
    if (const Status status = co_await SetAsideReplica(shard, common_position); !status.ok()) {
      spdlog::error("keeping the forked replica of shard {}: {}", shard, status.message());
      co_return;
    }
    LoopGroups& loop = *open_groups_.at(shard).loop;
    co_await loop.scope.Submit([=, &loop] { return RebuildGroup(loop, shard, common_position); });
  }

  void RecordSplitAncestors(ShardId shard) {
    while ((shard = GetParentShard(shard))) split_groups_.insert(shard);
  }

  bool HasStoredAncestor(ShardId shard) const {
    return std::ranges::any_of(stored_groups_,
                               [shard](ShardId other) { return IsAncestorShard(other, shard); });
  }

  Task<Status> SplitGroup(RaftGroupSplit split) {
    const ShardId parent = split.parent;
    if (!stored_groups_.contains(parent))
      co_return MakeError(ErrorCode::kNotFound, "shard {} has no replica to split", parent);
    const bool was_open = IsGroupOpen(parent);
    LoopGroups& parent_loop = was_open ? *open_groups_[parent].loop : *loops_.front();
    open_groups_.erase(parent);
    const std::optional<RaftParentState> parent_state =
        co_await RunOnLoop(parent_loop.scope.loop(),
                           [&parent_loop, parent] { return CloseParent(parent_loop, parent); });
    auto clone_replica = [&store = store_, split] {
      return CloneRaftReplica(store, split.parent, split.children, split.inherits_local_row);
    };
    HIVEFS_CO_TRY(co_await environment_.RunOnWorker(std::move(clone_replica)));
    // After a crash the parent would return, without what a child had promised meanwhile.
    co_await flusher_.Flush();
    stored_groups_.erase(parent);
    for (const ShardId child : split.children) {
      stored_groups_.insert(child);
      RecordSplitAncestors(child);
    }
    if (!was_open) co_return Status();
    std::vector<Future<>> starts;
    for (const ShardId child : split.children) {
      // This decodes only what CloseGroup has just encoded.
      RaftStoredReplica stored = TakeValue(LoadRaftReplica(store_, child, {}));
      stored.parent = parent_state;
      LoopGroups& loop = SelectLoop(parent_state && parent_state->was_leader);
      open_groups_[child].loop = &loop;
      starts.push_back(StartGroup(loop, child, std::move(stored), split.factory));
    }
    for (const Future<>& start : starts) co_await start;
    co_return Status();
  }

  // Leaders do more work than followers, so each kind is spread over the loops separately.
  LoopGroups& SelectLoop(bool is_preferred_leader) {
    const size_t index = is_preferred_leader ? ++leader_count_ : ++follower_count_;
    return *loops_[index % loops_.size()];
  }

  // Runs `function`, which returns a Status or a Result, on the group's loop.
  template <typename Function, typename Outcome = std::invoke_result_t<Function, RaftGroup&>>
  Future<Outcome> CallGroup(ShardId shard, ErrorCode code_if_closed, Function function) {
    if (!IsGroupOpen(shard)) {
      return MakeReadyFuture<Outcome>(
          MakeError(code_if_closed, "shard {} is not open on node {}", shard, options_.node));
    }
    LoopGroups& loop = *open_groups_[shard].loop;
    return loop.scope.Submit([&loop, shard, function = std::move(function)]() -> Task<Outcome> {
      co_return function(*loop.groups.at(shard));
    });
  }

  template <typename Function, typename Value = std::invoke_result_t<Function, RaftGroup&>>
  std::vector<Future<std::vector<Value>>> PostToAllGroups(Function function) {
    std::vector<Future<std::vector<Value>>> futures;
    futures.reserve(loops_.size());
    for (const auto& loop : loops_) {
      futures.push_back(
          loop->scope.Submit([&groups = loop->groups, function]() -> Task<std::vector<Value>> {
            std::vector<Value> values;
            values.reserve(groups.size());
            for (const auto& [shard, group] : groups) values.push_back(function(*group));
            co_return std::move(values);
          }));
    }
    return futures;
  }

  template <typename Function, typename Value = std::invoke_result_t<Function, RaftGroup&>>
  Task<std::vector<Value>> CallAllGroups(Function function) {
    std::vector<Value> values;
    for (const Future<std::vector<Value>>& future : PostToAllGroups(function)) {
      const std::vector<Value> loop_values = co_await future;
      values.insert(values.end(), loop_values.begin(), loop_values.end());
    }
    co_return std::move(values);
  }

  Task<> ForwardLinkChanges() {
    while (true) {
      co_await peer_links_changed_.Wait();
      PostToAllGroups([](RaftGroup& group) {
        group.CheckPeerLinks();
        return Unit{};
      });
    }
  }

  Task<> WriteCheckpoints() {
    while (true) {
      co_await log_->WaitUntilCheckpointDue();
      co_await WriteCheckpoint();
    }
  }

  Task<> WriteCheckpoint() {
    const Semaphore::Permit permit = co_await checkpoint_mutex_.Acquire();
    const RaftLogAnchor anchor = log_->GetEndAnchor();
    auto buffers = co_await CallAllGroups([](RaftGroup& group) { return group.SealCheckpoint(); });
    co_await environment_.RunOnWorker([sealed = std::move(buffers)] {
      for (const auto& buffer : sealed) buffer->WriteOnce();
      return Unit{};
    });
    KeyValueBatch batch;
    PutRaftLogAnchor(batch, anchor);
    store_.Write(batch);
    co_await flusher_.Flush();
    log_->ReleaseSegments(anchor.first_sequence);
    ++checkpoint_count_;
  }

  Environment& environment_;
  KeyValueStore& store_;
  const RaftHostOptions options_;
  std::set<ShardId> stored_groups_;
  std::set<ShardId> split_groups_;
  std::map<ShardId, OpenGroupState> open_groups_;
  bool has_held_replicas_ = options_.has_held_replicas;
  size_t leader_count_ = 0;
  size_t follower_count_ = 0;
  uint64_t checkpoint_count_ = 0;
  Semaphore group_set_mutex_{1};
  Semaphore checkpoint_mutex_{1};
  Notifier peer_links_changed_;
  RaftCounters counters_;
  const std::unique_ptr<RaftSharedLog> log_;
  RaftStoreFlusher flusher_;
  RaftPeerMonitor monitor_;
  RaftPeerDelays delays_;
  std::vector<std::unique_ptr<LoopGroups>> loops_;
  TaskScope scope_;
};

}  // namespace

Task<Result<std::unique_ptr<RaftHost>>> RaftHost::Open(Environment& environment,
                                                       KeyValueStore& store, ShardRouter& router,
                                                       RaftHostOptions options) {
  HIVEFS_CHECK(options.node);
  Disk& disk = environment.GetDisk();
  HIVEFS_CO_TRY(co_await disk.CreateDirectories(options.log_directory));
  const uint64_t salt = GenerateRandom();
  auto stored_groups =
      HIVEFS_CO_TRY(co_await ReplayRaftLog(disk, store, options.log_directory, salt));
  auto log = HIVEFS_CO_TRY(co_await RaftSharedLog::Create(environment, options, salt));
  std::vector<std::unique_ptr<LoopGroups>> loops;
  for (EventLoop* loop : environment.GetLoops()) {
    loops.push_back(co_await RunOnLoop(*loop, [] { return std::make_unique<LoopGroups>(); }));
  }
  co_return std::make_unique<RaftHostImpl>(environment, store, router, std::move(options),
                                           std::move(stored_groups), std::move(log),
                                           std::move(loops));
}

}  // namespace hivefs
