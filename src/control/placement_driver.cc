#include "control/placement_driver.h"

#include <spdlog/spdlog.h>

#include "control/code_change.h"
#include "control/pool_layout.h"
#include "io/credential_generation.h"
#include "protocol/shard_map_validation.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kPollIntervalDuringMoves = 200ms;
constexpr Duration kPollTimeout = 5s;
constexpr Duration kForkPollTimeout = 2s;
// A node that missed the last poll may have just returned, but otherwise delays every GC epoch.
constexpr Duration kSilentNodeForkPollTimeout = 100ms;
constexpr Duration kUploadProbePeriod = 4s;
// In units of dead_node_timeout. Reads of a chunk that only a silent node has wait this long, so
// that a reboot causes no error.
constexpr int kLostTimeoutFactor = 10;

// A node that has not applied the current map may be about to delete its earlier replica of a
// shard, so that replica must not become a voter again.
void PostponeMovesToOutdatedNodes(const ShardMap& current_map, const NodeReports& reports,
                                  ShardMap& next_map) {
  for (const std::span<ShardInfo> shards : GetShardsByKind(next_map)) {
    bool has_postponed_move = false;
    for (ShardInfo& shard : shards) {
      const ShardInfo& current_shard = *current_map.FindShard(shard.id);
      const auto is_outdated_target = [&](NodeId node) {
        return !current_shard.HasReplicaOn(node) &&
               reports.at(node).map_version != current_map.version;
      };
      if (std::ranges::none_of(shard.nodes, is_outdated_target)) continue;
      shard = current_shard;
      has_postponed_move = true;
    }
    if (!has_postponed_move) continue;
    // A new order of a shard's nodes can assume the postponed moves. The next plan could revert it,
    // and each such map would make the targets outdated again.
    for (ShardInfo& shard : shards) {
      const ShardInfo& current_shard = *current_map.FindShard(shard.id);
      if (shard.leaving_nodes.empty() && current_shard.leaving_nodes.empty() &&
          std::ranges::is_permutation(shard.nodes, current_shard.nodes)) {
        shard = current_shard;
      }
    }
  }
}

// The map of an abandoned history omits replicas that the present one uses. As leaving nodes they
// keep serving until an ordinary move has finished. Returns whether `map` has changed.
bool AddOmittedReplicas(const NodeReports& reports, ShardMap& map) {
  bool has_changed = false;
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    for (ShardInfo& shard : shards) {
      std::vector<NodeId> nodes;
      const NodeReport* leader = FindLeaderReport(reports, shard.id);
      if (leader != nullptr && leader->map_version == map.version)
        nodes = ListUnassignedVoters(map, *leader->FindReplica(shard.id));
      for (const auto& [node, report] : reports) {
        if (report.retained_shards && std::ranges::binary_search(*report.retained_shards, shard.id))
          nodes.push_back(node);
      }
      for (const NodeId node : nodes) {
        if (shard.HasReplicaOn(node) || map.FindNode(node) == nullptr) continue;
        spdlog::warn("{} still has a replica of shard {}", map.GetNodeName(node), shard.id);
        shard.leaving_nodes.push_back(node);
        has_changed = true;
      }
    }
  }
  return has_changed;
}

bool HasForkedReplica(const NodeReports& reports, ShardId shard) {
  return std::ranges::any_of(reports, [shard](const auto& report) {
    const RaftReplicaStatus* replica = report.second.FindReplica(shard);
    return replica != nullptr && replica->has_forked;
  });
}

}  // namespace

PlacementDriver::PlacementDriver(ShardRouter& router, Replica& replica, ControlState& state,
                                 const ControlOptions& options)
    : router_(router),
      replica_(replica),
      state_(state),
      dead_node_timeout_(options.dead_node_timeout),
      shard_split_bytes_(options.shard_split_bytes),
      stop_marks_(options.planned_stop_timeout) {
  tasks_.Spawn(RunRounds());
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(AddNodeRequest request) {
  return state_.UpdateShardMap([node = std::move(request.node)](ShardMap& map) mutable -> Status {
    const auto existing = map.GetNodeByName(node.name);
    if (existing.ok() && IsAddedNode(**existing, node)) return {};
    HIVEFS_TRY(CheckNewNode(node, map.nodes));
    if (map.nodes.size() >= kMaxNodeCount) {
      return MakeError(ErrorCode::kFailedPrecondition, "a pool is limited to {} nodes",
                       kMaxNodeCount);
    }
    node.id = {++map.last_node_id.value};
    map.nodes.push_back(node);
    return {};
  });
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(RemoveNodeRequest request) {
  return state_.UpdateShardMap([request](ShardMap& map) -> Status {
    const auto node = std::ranges::find(map.nodes, request.node, &NodeInfo::id);
    if (node == map.nodes.end()) return {};
    node->is_removing = true;
    node->accepts_data_loss |= request.accepts_data_loss;
    return CheckRemainingNodeCount(map, request.node);
  });
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(AnnounceStopRequest request) {
  ShardMap map = HIVEFS_CO_TRY(co_await state_.UpdateShardMap([&](ShardMap& next_map) {
    stop_marks_.MarkNode(next_map, request.node);
    return Status();
  }));
  SendMapToNodes(map);
  co_return map;
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(RevokeCredentialsRequest request) {
  Result<ShardMap> result = co_await state_.UpdateShardMap([&](ShardMap& map) {
    Timestamp& time = map.revocation_times[request.revocation_key];
    time = std::max(time, request.time);
    // A level 0 leader or administrator could neither revoke nor issue a later generation.
    if (!request.includes_present.value_or(false) || map.GetLevels().node < kLevel1)
      return Status();
    const auto current_map = router_.GetShardMap();  // `map` has only the new revocations.
    const auto entry = current_map->revocation_times.find(request.revocation_key);
    if (entry != current_map->revocation_times.end()) time = std::max(time, entry->second);
    time = GetNextGenerationStart(time);
    return Status();
  });
  if (result.ok()) co_await PollNodes();
  co_return result;
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(SplitShardRequest request) {
  ShardMap map = HIVEFS_CO_TRY(co_await state_.UpdateShardMap([&](ShardMap& next_map) -> Status {
    if (IsShardSplit(next_map, request.shard)) return {};
    HIVEFS_TRY(CheckShardCanSplit(next_map, request.shard));
    if (!GetConditions(next_map, dead_node_timeout_).allows_splits) {
      return {ErrorCode::kFailedPrecondition,
              "no shard splits while a history is forked or a data loss is unresolved; see `hivefs "
              "status`"};
    }
    SplitUntilShardExists(next_map, GetChildShards(request.shard).front());
    return {};
  }));
  SendMapToNodes(map);
  co_return map;
}

Task<Result<CheckPlacementReply>> PlacementDriver::HandleRequest(
    CheckPlacementRequest /*request*/) {
  const uint64_t round = started_round_count_ + 1;
  while (last_successful_round_ < round) {
    round_requested_.NotifyAll();
    co_await round_finished_.Wait();
  }
  const auto map = router_.GetShardMap();
  co_return CheckPlacementReply{*map, settled_map_version_ == map->version, blocked_moves_};
}

Task<Result<ShardMap>> PlacementDriver::HandleRequest(SetErasureCodeRequest request) {
  HIVEFS_CO_TRY(co_await HandleRequest(CheckPlacementRequest{}));
  ShardMap map = HIVEFS_CO_TRY(co_await state_.UpdateShardMap(
      [&](ShardMap& next_map) { return SetErasureCode(request.code, reports_, next_map); }));
  SendMapToNodes(map);
  co_return map;
}

Task<> PlacementDriver::RunRounds() {
  co_await YieldToLoop();
  while (true) {
    ++started_round_count_;
    if (const Status outcome = co_await RunRound(); outcome.ok()) {
      last_successful_round_ = started_round_count_;
      round_finished_.NotifyAll();
    } else {
      spdlog::debug("placement round failed: {}", outcome.message());
    }
    const bool is_moving = has_due_splits_ || CountMovingShards(*router_.GetShardMap()) != 0;
    co_await AwaitFor(is_moving ? kPollIntervalDuringMoves : kPollInterval,
                      round_requested_.Wait());
  }
}

Task<Status> PlacementDriver::RunRound() {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  stop_marks_.BeginPoll();
  reports_ = co_await PollNodes();
  debts_.RecordRound(*router_.GetShardMap(), reports_, long_slow_nodes_.nodes(), GetTime());
  HIVEFS_CO_TRY(co_await AdoptNewestMap());
  const size_t chunk_shard_count = router_.GetShardMap()->chunk_shards.size();
  HIVEFS_CO_TRY(co_await AdoptReportedSplits());
  HIVEFS_CO_TRY(co_await state_.ModifyShardMap([this](ShardMap& map) {
    stop_marks_.UpdateMarks(map, reports_, GetTime());
    UpdatePlacement(map);
    MarkSlowNodes(map);
    MarkLostNodes(map);  // Last, because `reports_` has the verdicts under the earlier marks.
    return Status();
  }));
  const auto updated_map = router_.GetShardMap();
  // Hosts that have the map wait until a majority of the split shard's nodes has it too.
  if (updated_map->chunk_shards.size() != chunk_shard_count) SendMapToNodes(*updated_map);
  MoveLeaders(*updated_map, leaders_.PlanRound(*updated_map, reports_, GetTime(),
                                               slow_nodes_.ListSuspectedNodes()));
  co_return Status();
}

// A group whose voters have all lost their disks starts again from the initial map. Maps derived
// from that one would make the other nodes delete every replica that has ever moved.
Task<Status> PlacementDriver::AdoptNewestMap() {
  for (const auto& [id, report] : reports_) {
    const auto map = router_.GetShardMap();
    const NodeInfo* node = map->FindNode(id);
    if (node == nullptr || report.map_version <= map->version) continue;
    ShardMap node_map = HIVEFS_CO_TRY(co_await CallNode(
        router_.GetEndpoint(), *node, GetShardMapRequest{}, GetTime() + kPollTimeout));
    if (IsForkedShardMap(*map, node_map)) {
      const auto keep_map = [](ShardMap& /*map*/) { return Status(); };
      HIVEFS_CO_TRY(
          co_await state_.ModifyShardMap(keep_map, GetSupersedingVersion(*map, node_map)));
    }
    router_.UpdateShardMap(std::move(node_map));
  }
  co_return Status();
}

// A restored control group can lack splits, but nodes cannot undo theirs. A new version also
// reaches the nodes whose map of the current version has fewer splits than the leader's.
Task<Status> PlacementDriver::AdoptReportedSplits() {
  for (const auto& [id, report] : reports_) {
    const auto map = router_.GetShardMap();
    const NodeInfo* node = map->FindNode(id);
    if (node == nullptr) continue;
    // The node's store can be ahead of its map.
    const std::vector<ShardId> stored_shards =
        report.retained_shards.value_or(std::vector<ShardId>());
    const auto is_unknown = [&](ShardId shard) {
      const std::span<const ShardInfo> shards = FindOverlappingShards(*map, shard);
      return !shards.empty() && IsAncestorShard(shards.front().id, shard);
    };
    const bool has_other_splits = report.map_version == map->version && report.split_digest &&
                                  report.split_digest != GetSplitDigest(*map);
    if (!has_other_splits && std::ranges::none_of(stored_shards, is_unknown)) continue;
    const ShardMap node_map = HIVEFS_CO_TRY(co_await CallNode(
        router_.GetEndpoint(), *node, GetShardMapRequest{}, GetTime() + kPollTimeout));
    spdlog::warn("{} knows other shard splits than map version {}", node->name, map->version);
    const auto add_splits = [&](ShardMap& next_map) {
      AddMissingSplits(node_map, next_map);
      for (const ShardId shard : stored_shards) SplitUntilShardExists(next_map, shard);
      return Status();
    };
    co_return co_await state_.ModifyShardMap(add_splits, map->version + 1);
  }
  co_return Status();
}

// `reports_` can precede the fork, and is empty until a new leader has finished its first poll.
Task<bool> PlacementDriver::PollForkedReplicas() {
  const auto map = router_.GetShardMap();
  std::vector<Task<Result<NodeReport>>> calls;
  calls.reserve(map->nodes.size());
  for (const NodeInfo& node : map->nodes) {
    const Duration timeout =
        silence_start_times_.contains(node.id) ? kSilentNodeForkPollTimeout : kForkPollTimeout;
    calls.push_back(
        CallNode(router_.GetEndpoint(), node, GetNodeReportRequest{}, GetTime() + timeout));
  }
  const std::vector<Result<NodeReport>> replies = co_await AwaitAll(std::move(calls));
  const auto has_forked = [](const NodeReport& report) {
    return std::ranges::any_of(report.replicas, &RaftReplicaStatus::has_forked);
  };
  co_return std::ranges::any_of(reports_, has_forked, &NodeReports::value_type::second) ||
      std::ranges::any_of(replies,
                          [&](const auto& reply) { return reply.ok() && has_forked(*reply); });
}

void PlacementDriver::UpdatePlacement(ShardMap& map) {
  if (AddOmittedReplicas(reports_, map)) return;
  if (capacities_.UpdateCapacities(map, reports_, GetTime())) settled_map_version_ = 0;
  // A node that returns, or that regains free space, can make a further move possible.
  const SpaceBudget space = CreateSpaceBudget(reports_);
  did_every_node_report_ = reports_.size() == map.nodes.size();
  const bool is_every_node_usable =
      did_every_node_report_ && std::ranges::all_of(reports_, [&](const auto& report) {
        return !report.second.IsFirstDiskLow() && space.HasSpaceForAnyShard(report.first);
      });
  const SplitTriggers triggers = GetSplitTriggers(map, space, shard_split_bytes_);
  if (long_slow_nodes_.UpdateNodes(map, debts_, GetTime())) settled_map_version_ = 0;
  if (std::exchange(split_triggers_, triggers) != triggers) settled_map_version_ = 0;
  if (std::exchange(was_every_node_usable_, is_every_node_usable) && is_every_node_usable &&
      settled_map_version_ == map.version && blocked_moves_.empty()) {
    return;
  }
  settled_map_version_ = 0;
  const ShardMap previous_map = map;
  FinishMoves(map);
  const PlacementConditions conditions = GetConditions(map, dead_node_timeout_);
  map = PlanReplicaMoves(map, conditions);
  PostponeMovesToOutdatedNodes(previous_map, reports_, map);
  const std::vector<ShardId> due_splits = ListDueSplits(map, conditions);
  has_due_splits_ = !due_splits.empty();
  if (map == previous_map && !conditions.has_growing_shards)
    StartSplits(map, due_splits, conditions);
  if (map != previous_map) {
    spdlog::info(
        "proposing shard map version {}: {} of {} nodes answer, {} shards are moving, {} are "
        "splitting",
        map.version + 1, reports_.size(), previous_map.nodes.size(), CountMovingShards(map),
        map.chunk_shards.size() - previous_map.chunk_shards.size());
    return;
  }
  const PlacementConditions worst_case = GetConditions(map, 0s);
  if (CountMovingShards(map) == blocked_moves_.size() && !worst_case.has_growing_shards &&
      !has_due_splits_ && !HasEstimatedStatistics(reports_) &&
      worst_case.available_shards.size() == map.ListShards().size() &&
      std::ranges::all_of(reports_,
                          [](const auto& report) {
                            return report.second.accepted_loss == AcceptedLossState::kNone;
                          }) &&
      PlanReplicaMoves(map, worst_case) == map) {
    settled_map_version_ = map.version;
  }
}

// A round would first wait for the report of the slow node.
Task<> PlacementDriver::PublishSlowMarks() {
  const Result<ShardMap> map = co_await state_.UpdateShardMap([this](ShardMap& next_map) {
    MarkSlowNodes(next_map);
    return Status();
  });
  if (!map.ok()) co_return;
  SendMapToNodes(*map);
  MoveLeaders(*map, PlanMovesFromSlowNodes(*map, reports_, slow_nodes_.ListSuspectedNodes()));
}

SyncNodeRequest PlacementDriver::MakeSyncRequest(const ShardMap& map, NodeId node) const {
  const auto report = reports_.find(node);
  return {.map_version = map.version,
          .are_shards_founded = state_.gc_progress().finished_epoch > 0,
          .upload_probe_round = GetTime().time_since_epoch() / kUploadProbePeriod,
          .upload_cost_per_second =
              report != reports_.end() ? debts_.GetUploadRate(map, report->second) : std::nullopt};
}

void PlacementDriver::SendMapToNodes(const ShardMap& map) {
  for (const NodeInfo& node : map.nodes) {
    SyncNodeRequest request = MakeSyncRequest(map, node.id);
    request.map = map;
    router_.GetEndpoint().Send(node.address, ShardId{}, request);
  }
}

void PlacementDriver::MarkSlowNodes(ShardMap& map) const {
  for (NodeInfo& node : map.nodes) {
    // Each upload would wait for a node that cannot store it.
    if (node.is_slow != (IsUnwritable(reports_, node.id) || slow_nodes_.IsSlow(node.id))) {
      node.is_slow = !node.is_slow;
      spdlog::warn("{} is {} marked as slow", node.name, node.is_slow ? "now" : "no longer");
    }
  }
}

void PlacementDriver::MarkLostNodes(ShardMap& map) const {
  for (NodeInfo& node : map.nodes) {
    if (reports_.contains(node.id)) node.is_lost = false;
    const auto start_time = silence_start_times_.find(node.id);
    if (start_time == silence_start_times_.end() || node.remaining_stop_seconds != 0) continue;
    node.is_lost |=
        (GetTime() - start_time->second) / (node.accepts_data_loss ? 1 : kLostTimeoutFactor) >=
        dead_node_timeout_;
  }
}

Task<NodeReports> PlacementDriver::PollNodes() {
  const auto map = router_.GetShardMap();
  std::vector<Task<Result<NodeReport>>> calls;
  for (const NodeInfo& node : map->nodes) {
    SyncNodeRequest request = MakeSyncRequest(*map, node.id);
    const auto report = reports_.find(node.id);
    if (report == reports_.end() || report->second.map_version != map->version) request.map = *map;
    calls.push_back(
        CallNode(router_.GetEndpoint(), node, std::move(request), GetTime() + kPollTimeout));
  }
  std::vector<Result<NodeReport>> replies = co_await AwaitAll(std::move(calls));
  NodeReports reports;
  for (size_t index = 0; index < replies.size(); ++index) {
    const NodeId node = map->nodes[index].id;
    if (replies[index].ok() && replies[index]->node == node) {
      reports[node] = *std::move(replies[index]);
      silence_start_times_.erase(node);
    } else {
      silence_start_times_.try_emplace(node, GetTime());
    }
  }
  co_return reports;
}

PlacementConditions PlacementDriver::GetConditions(const ShardMap& map,
                                                   Duration dead_node_timeout) const {
  PlacementConditions conditions = GetReportedConditions(map, reports_);
  conditions.blocked_move_count = blocked_moves_.size();
  conditions.long_slow_nodes = long_slow_nodes_.nodes();
  conditions.shard_split_bytes = shard_split_bytes_;
  if (state_.loss_progress().state != AcceptedLossState::kNone) conditions.allows_splits = false;
  for (const auto& [node, start_time] : silence_start_times_) {
    if (GetTime() - start_time >= dead_node_timeout && !reports_.contains(node)) {
      conditions.dead_nodes.insert(node);
    }
  }
  return conditions;
}

bool PlacementDriver::IsMoveFinished(const ShardMap& map, const ShardInfo& shard) {
  const NodeReport* leader_report = FindLeaderReport(reports_, shard.id);
  if (leader_report == nullptr || leader_report->map_version != map.version) return false;
  const RaftReplicaStatus& leader = *leader_report->FindReplica(shard.id);
  if (!HasMembership(leader, shard.nodes) || AwaitsLossScan(map, shard, reports_) ||
      HasForkedReplica(reports_, shard.id) ||
      std::ranges::count(leader_report->changing_shards, shard.id) != 0) {
    return false;
  }
  // Only entries up to the membership change can owe their majority to a leaving node. A voter with
  // an older map could undo that change if it became the leader.
  return std::ranges::all_of(shard.nodes, [&](NodeId node) {
    const auto report = reports_.find(node);
    if (report == reports_.end() || report->second.map_version != map.version) return false;
    const RaftReplicaStatus* replica = report->second.FindReplica(shard.id);
    return replica != nullptr && replica->applied_index >= leader.membership_index &&
           HasCompleteReplica(map, shard, report->second);
  });
}

void PlacementDriver::FinishMoves(ShardMap& map) {
  blocked_moves_.clear();
  std::set<NodeId> occupied_nodes;
  for (const std::span<ShardInfo> shards : GetShardsByKind(map)) {
    for (ShardInfo& shard : shards) {
      if (!shard.leaving_nodes.empty() && IsMoveFinished(map, shard)) {
        if (const NodeId node = FindNodeBlockingMove(map, shard, reports_)) {
          blocked_moves_[shard.id] = node;
        } else {
          shard.leaving_nodes.clear();
          shard.substitute_node = {};
        }
      }
      occupied_nodes.insert(shard.nodes.begin(), shard.nodes.end());
      occupied_nodes.insert(shard.leaving_nodes.begin(), shard.leaving_nodes.end());
    }
  }
  std::erase_if(map.nodes, [&](const NodeInfo& node) {
    const auto report = reports_.find(node.id);
    const bool has_unrecorded_loss =
        report != reports_.end() && report->second.accepted_loss != AcceptedLossState::kNone;
    return node.is_removing && !occupied_nodes.contains(node.id) && !has_unrecorded_loss;
  });
}

void PlacementDriver::MoveLeaders(const ShardMap& map, const std::vector<LeaderMove>& moves) {
  for (const LeaderMove& move : moves) {
    if (const NodeInfo* node = map.FindNode(move.leader))
      router_.GetEndpoint().Send(node->address, ShardId{}, move.request);
  }
}

}  // namespace hivefs
