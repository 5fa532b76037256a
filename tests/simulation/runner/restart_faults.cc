// The faults of a FaultSchedule in which nodes stop as planned, or restart while another is absent.

#include "admin/pool_status.h"
#include "control/node_requests.h"
#include "simulation/runner/fault_schedule.h"

namespace hivefs {
namespace {

constexpr Duration kServiceTimeout = 10s;

// A pool also settles without a restarted node that the control leader has yet to reach. So the map
// must be settled twice in a row, while all nodes answer.
Task<ShardMap> WaitForSettledMap(ShardRouter& router) {
  for (uint64_t settled_version = 0;;) {
    co_await WaitUntilHealthy(router);
    if (settled_version != 0) co_await SleepFor(1s);  // New voters sync the end of their recovery.
    const auto placement = co_await router.Call(kControlShard, CheckPlacementRequest{});
    if (!placement.ok() || !placement->is_settled) {
      settled_version = 0;
      co_await SleepFor(500ms);
    } else if (std::exchange(settled_version, placement->map.version) == placement->map.version) {
      co_return placement->map;
    }
  }
}

}  // namespace

// One node returns late, and the disk of another may be restored meanwhile.
Task<> FaultSchedule::CutSitePower() {
  SimulatedNode& restored_node = PickNode();
  const bool restores_disk = damaged_node_ == nullptr && cluster_.options().replica_count > 1;
  if (restores_disk) damaged_node_ = &restored_node;
  const SimulatedDiskImage backup = restored_node.process().disk().TakeSnapshot();
  // Longer than a ConfirmDisk request can be in flight.
  co_await SleepFor(random_.GenerateDuration(200ms, 3s));
  // Two nodes miss the last commits, so that those rest on a bare majority.
  for (int count = 0; count < 2; ++count) faults_.Spawn(CrashDaemons({&PickNode()}, [] {}, 2s));
  co_await SleepFor(2s);
  RecordFault("site_power_cut", "");
  faults_.Spawn(CrashDaemons({&PickNode()}, [] {}, random_.GenerateDuration(3s, 15s)));
  const auto restore_disk = [&] {
    if (restores_disk && !restored_node.IsStarted()) RestoreDisk(restored_node, backup);
  };
  co_await CrashDaemons(cluster_.ListDaemons(), restore_disk, 100ms);
  if (!restores_disk) co_return;
  co_await WaitUntilHealthy(cluster_.router());
  damaged_node_ = nullptr;
}

Task<Status> FaultSchedule::RestartWithoutOneNode() {
  const ShardMap map = co_await WaitForSettledMap(cluster_.router());
  const auto has_extra_voter = [](const ShardInfo* shard) { return shard->nodes.size() > 3; };
  if (!std::ranges::all_of(map.ListShards(), has_extra_voter)) co_return Status();
  SimulatedNode& absent_node = PickNode();
  SimulatedNode& restored_node = PickNode();
  const SimulatedDiskImage backup = restored_node.process().disk().TakeSnapshot();
  co_await SleepFor(random_.GenerateDuration(0s, 3s));
  const bool is_rolling = random_.GenerateBool(0.3);
  RecordFault(is_rolling ? "rolling_restart_without_node" : "site_restart_without_node",
              absent_node.name());
  for (const SimulatedNode& node : cluster_.nodes()) context_.BeginDisconnection(node.name());
  absent_node.process().CutPower();
  for (SimulatedNode& node : cluster_.nodes()) {
    if (&node == &absent_node) continue;
    if (is_rolling) co_await SleepFor(random_.GenerateDuration(0s, 2s));
    node.process().CutPower();
    if (&node == &restored_node) RestoreDisk(node, backup);
    node.Start();
  }
  const TimePoint deadline = GetTime() + kServiceTimeout;
  HIVEFS_CO_TRY(co_await WaitUntilAvailable(cluster_.router(), deadline));
  for (SimulatedHost& host : cluster_.hosts()) {
    const auto drain = [](SimulatedMount& mount) { return mount.filesystem().Drain(); };
    const auto status = co_await AwaitFor(deadline - GetTime(), host.RunApplication(drain));
    HIVEFS_CO_TRY(status.value_or(MakeError(ErrorCode::kTimeout, "{} cannot commit without {}",
                                            host.name(), absent_node.name())));
  }
  co_await SleepFor(GenerateOutageDuration());
  absent_node.Start();
  for (const SimulatedNode& node : cluster_.nodes()) context_.EndDisconnection(node.name());
  co_return Status();
}

Task<> FaultSchedule::RebootNodes() {
  const double probability = random_.PickValue({0.0, 0.0, 0.3, 1.0});
  for (SimulatedNode& node : cluster_.nodes()) {
    if (random_.GenerateBool(probability)) faults_.Spawn(RebootNode(node));
  }
  return RebootNode(PickNode());
}

Task<> FaultSchedule::RebootNode(SimulatedNode& node) {
  if (!stopped_names_.insert(node.name()).second) co_return;
  RecordFault("planned_stop", node.name());
  context_.BeginDisconnection(node.name());
  co_await node.Stop();
  if (random_.GenerateBool()) node.process().CutPower();
  co_await SleepFor(GenerateOutageDuration());
  node.Start();
  EndOutage(node.name());
}

Task<Status> FaultSchedule::CheckPlannedStop() {
  const ShardMap expected_map = co_await WaitForSettledMap(cluster_.router());
  if (expected_map.control_shard.nodes.size() < 3) co_return Status();
  SimulatedNode& node = PickNode();
  RecordFault("long_planned_stop", node.name());
  context_.BeginDisconnection(node.name());
  co_await node.Stop();
  node.process().CutPower();
  co_await SleepFor(cluster_.options().node.control.dead_node_timeout + 4s);
  const CheckPlacementReply placement =
      HIVEFS_CO_TRY(co_await cluster_.router().Call(kControlShard, CheckPlacementRequest{}));
  node.Start();
  context_.EndDisconnection(node.name());
  for (const ShardInfo* shard : placement.map.ListShards()) {
    // A shard may have reached its split size just before the stop.
    const ShardInfo* expected = expected_map.FindShard(shard->id);
    if (expected == nullptr || *shard == *expected) continue;
    context_.ReportViolation(
        "planned stop", fmt::format("shard {} moved while {} was stopped", shard->id, node.name()));
  }
  co_return Status();
}

void FaultSchedule::RestoreDisk(SimulatedNode& node, const SimulatedDiskImage& backup) {
  RecordFault("restored_disk", node.name());
  node.process().disk().RestoreSnapshot(backup);
}

}  // namespace hivefs
