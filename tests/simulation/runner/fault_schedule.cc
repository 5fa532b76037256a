#include "simulation/runner/fault_schedule.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "admin/maintenance.h"
#include "admin/node_addition.h"
#include "admin/pool_status.h"
#include "admin/pool_warnings.h"
#include "audit/pool_audit.h"

namespace hivefs {
namespace {

constexpr size_t kMaxSimulatedNodeCount = 7;

// Returns when the process probably has unsynced data.
Task<> WaitForDiskWrite(SimulatedProcess& process) {
  for (uint64_t count = 1 + GenerateRandom() % 3; count > 0; --count) {
    co_await AwaitFor(500ms, process.disk().WaitForWrite());
  }
}

}  // namespace

FaultSchedule::FaultSchedule(WorkloadContext& context)
    : context_(context), cluster_(context.cluster()), random_(context.random()) {
  using Self = FaultSchedule;
  const double probability = random_.PickValue({0.2, 0.5, 0.5, 1.0});
  for (const Fault fault : {&Self::CrashHost,
                            &Self::CrashHost,
                            &Self::CrashHost,
                            &Self::CrashNode,
                            &Self::CrashNode,
                            &Self::CrashRack,
                            &Self::PauseProcess,
                            &Self::PartitionNetwork,
                            &Self::PartitionNetwork,
                            &Self::ResetConnections,
                            &Self::JumpClock,
                            &Self::SlowDisk,
                            &Self::DamageNodeDisk,
                            &Self::ChangeMembership,
                            &Self::ResizeNodeDisk,
                            &Self::ChangeNodeDisks,
                            &Self::ConfirmDisk,
                            &Self::RunMaintenance,
                            &Self::CrashHostAfterConfirmation,
                            &Self::HideAllFirstDisks,
                            &Self::SlowNode,
                            &Self::CutSitePower,
                            &Self::SplitShards,
                            &Self::RebootNodes}) {
    if (random_.GenerateBool(probability)) enabled_faults_.push_back(fault);
  }
}

Task<> FaultSchedule::Run(Duration duration) {
  const TimePoint end_time = GetTime() + duration;
  const auto max_interval = random_.PickValue<Duration>({1s, 3s, 6s});
  SimulatedFabric& fabric = context_.simulator().fabric();
  while (GetTime() < end_time) {
    co_await SleepFor(random_.GenerateDuration(0s, max_interval));
    // Operations take milliseconds, so a uniformly random instant would rarely interrupt one.
    const TimePoint deadline = GetTime() + 300ms;
    for (uint64_t sent_bytes = UINT32_MAX;
         fabric.sent_bytes() < sent_bytes + kKiB && GetTime() < deadline;) {
      sent_bytes = fabric.sent_bytes();
      co_await SleepFor(random_.GenerateDuration(0s, 3ms));
    }
    if (!enabled_faults_.empty()) faults_.Spawn((this->*random_.PickElement(enabled_faults_))());
  }
}

Task<> FaultSchedule::WaitUntilFaultsEnd() {
  while (faults_.size() > 0) co_await SleepFor(100ms);
}

Task<> FaultSchedule::CutLinkPermanently() {
  if (cluster_.options().node_count < 3) co_return;
  const Daemons daemons = cluster_.ListDaemons();
  std::array names{random_.PickElement(daemons)->name(), PickNode().name()};
  if (random_.GenerateBool()) std::ranges::reverse(names);
  RecordFault("permanent_link_cut", fmt::format("{} to {}", names[0], names[1]));
  context_.simulator().fabric().BlockLink(names[0], names[1]);
  for (const std::string& name : names) context_.BeginDisconnection(name);
  co_await SleepFor(20s);  // An idle host probes its connections every 15 s.
  for (const std::string& name : names) context_.EndDisconnection(name);
  co_await SleepFor(5s);
}

Task<> FaultSchedule::CrashHost() { return CrashDaemons({&random_.PickElement(cluster_.hosts())}); }

Task<> FaultSchedule::CrashHostAfterConfirmation() {
  if (const auto host = co_await AwaitFor(3s, context_.WaitForConfirmation())) {
    co_await CrashDaemons(Daemons(1, *host));
  }
}

Task<> FaultSchedule::CrashNode() { return CrashDaemons({&PickNode()}); }

// The control leader then moves replicas by the new capacities.
Task<> FaultSchedule::ResizeNodeDisk() {
  SimulatedNode& node = PickNode();
  return CrashDaemons({&node}, [this, &node] {
    RecordFault("disk_resize", node.name());
    node.process().disk().options().capacity_bytes = random_.PickValue({256, 1024, 3072}) * kGiB;
  });
}

Task<> FaultSchedule::CrashRack() {
  return CrashDaemons(PickDaemons(random_.PickValue({0.5, 1.0})));
}

Task<> FaultSchedule::CrashDaemons(Daemons daemons, std::function<void()> while_down,
                                   std::optional<Duration> outage) {
  std::erase_if(daemons,
                [&](auto* daemon) { return !stopped_names_.insert(daemon->name()).second; });
  if (daemons.empty()) co_return;
  for (bool is_first = true; is_first || random_.GenerateBool(0.3); is_first = false) {
    // A later crash interrupts the recovery from the previous one.
    if (!is_first) {
      co_await SleepFor(random_.GenerateDuration(0s, random_.PickValue({5ms, 30ms, 500ms})));
    }
    if (random_.GenerateBool()) co_await WaitForDiskWrite(random_.PickElement(daemons)->process());
    const bool is_power_cut = random_.GenerateBool(0.7);
    for (SimulatedDaemon* daemon : daemons) {
      if (is_first) context_.BeginDisconnection(daemon->name());
      RecordFault(is_power_cut ? "power_cut" : "kill", daemon->name());
      is_power_cut ? daemon->process().CutPower() : daemon->process().Kill();
    }
    if (is_first) while_down();
    co_await SleepFor(is_first ? outage.value_or(GenerateOutageDuration()) : 1ms);
    for (SimulatedDaemon* daemon : daemons) {
      RecordFault("restart", daemon->name());
      daemon->Start();
    }
  }
  for (const SimulatedDaemon* daemon : daemons) EndOutage(daemon->name());
}

// A starting host has only the addresses of the first nodes. So it is not connected while all of
// those are stopped, even if an added node serves other hosts.
void FaultSchedule::EndOutage(const std::string& name) {
  const bool are_first_nodes_stopped = std::ranges::all_of(
      cluster_.nodes() | std::views::take(cluster_.options().node_count),
      [this](const auto& node) { return stopped_names_.contains(node.name()); });
  for (const SimulatedHost& host : cluster_.hosts()) {
    if (!are_first_nodes_stopped || host.IsMounted()) continue;
    context_.BeginDisconnection(host.name());
    context_.EndDisconnection(host.name());
  }
  stopped_names_.erase(name);
  context_.EndDisconnection(name);
}

Task<> FaultSchedule::PauseProcess() {
  const Daemons daemons = cluster_.ListDaemons();
  SimulatedProcess& process = random_.PickElement(daemons)->process();
  if (!stopped_names_.insert(process.name()).second) co_return;
  RecordFault("pause", process.name());
  context_.BeginDisconnection(process.name());
  process.Pause();
  co_await SleepFor(GenerateOutageDuration());
  RecordFault("resume", process.name());
  process.Resume();
  EndOutage(process.name());
}

Task<> FaultSchedule::PartitionNetwork() {
  if (std::exchange(is_partitioned_, true)) co_return;
  SimulatedFabric& fabric = context_.simulator().fabric();
  Daemons daemons = cluster_.ListDaemons();
  // Hosts stay connected during a partition between nodes, so their changes must stay visible.
  if (random_.GenerateBool(0.25)) {
    daemons.clear();
    for (SimulatedNode& node : cluster_.nodes()) daemons.push_back(&node);
  }
  Daemons side = daemons;
  std::erase_if(side, [&](auto*) { return random_.GenerateBool(); });
  if (random_.GenerateBool()) side = {random_.PickElement(daemons)};
  const double link_probability = random_.PickValue({1.0, 1.0, 0.5});
  const uint64_t direction = random_.GenerateBelow(5);  // 0 is outgoing alone, 1 incoming alone.
  for (const SimulatedDaemon* inside : side) {
    for (const SimulatedDaemon* outside : daemons) {
      if (std::ranges::count(side, outside) > 0 || !random_.GenerateBool(link_probability))
        continue;
      if (direction != 1) fabric.BlockLink(inside->name(), outside->name());
      if (direction != 0) fabric.BlockLink(outside->name(), inside->name());
      spdlog::info("fault: cut {} from {} in direction {}", inside->name(), outside->name(),
                   direction);
    }
  }
  if (random_.GenerateBool()) fabric.BlockRelays();
  RecordFault(direction <= 1 ? "one_way_partition" : "partition", "");
  for (const SimulatedDaemon* daemon : daemons) context_.BeginDisconnection(daemon->name());
  co_await SleepFor(GenerateOutageDuration());
  RecordFault("heal", "");
  fabric.HealAll();
  for (const SimulatedDaemon* daemon : daemons) context_.EndDisconnection(daemon->name());
  is_partitioned_ = false;
}

Task<> FaultSchedule::ResetConnections() {
  const Daemons daemons = cluster_.ListDaemons();
  for (const SimulatedDaemon* daemon : daemons) context_.BeginDisconnection(daemon->name());
  for (uint64_t count = random_.GenerateBetween(1, 20); count > 0; --count) {
    const std::string& name = random_.PickElement(daemons)->name();
    RecordFault("connection_reset", name);
    context_.simulator().fabric().ResetConnections(name, 0.7);
    co_await SleepFor(random_.GenerateDuration(0s, 50ms));
  }
  for (const SimulatedDaemon* daemon : daemons) context_.EndDisconnection(daemon->name());
}

Task<> FaultSchedule::JumpClock() {
  for (const SimulatedDaemon* daemon : PickDaemons(0.3)) {
    RecordFault("clock_jump", daemon->name());
    daemon->process().JumpWallClock(random_.GenerateDuration(0s, 48h) - 24h);
  }
  co_return;
}

Task<> FaultSchedule::SlowDisk() {
  const Daemons daemons = cluster_.ListDaemons();
  SimulatedProcess& process = random_.PickElement(daemons)->process();
  RecordFault("slow_disk", process.name());
  SimulatedDiskOptions& options = process.disk().options();
  LatencyModel& latency = random_.GenerateBool() ? options.sync_latency : options.access_latency;
  latency.tail_probability = 0.5;
  latency.tail_maximum = std::max(latency.minimum, random_.PickValue<Duration>({50ms, 500ms}));
  co_await SleepFor(random_.GenerateDuration(1s, 10s));
  latency.tail_probability = 0;
}

// No process counts as disconnected, so synced changes must still become visible in time.
Task<> FaultSchedule::SlowNode() {
  if (cluster_.options().replica_count == 1 || std::exchange(has_slow_node_, true)) co_return;
  SimulatedProcess& process = PickNode().process();
  const TimePoint end_time = GetTime() + random_.GenerateDuration(5s, 30s);
  const uint64_t kind = random_.GenerateBelow(3);
  if (kind == 0) {
    RecordFault("slow_node_link", process.name());
    SimulatedFabric& fabric = context_.simulator().fabric();
    fabric.LimitReceiveRate(process.name(), random_.PickValue({64 * kKiB, 256 * kKiB, kMiB}));
    co_await SleepUntil(end_time);
    fabric.RemoveReceiveRateLimit(process.name());
  } else if (kind == 1) {
    RecordFault("slow_node_disk", process.name());
    LatencyModel& latency = process.disk().options().sync_latency;
    const auto delay = random_.PickValue<Duration>({150ms, 400ms, 1s});
    const Duration minimum = std::exchange(latency.minimum, delay);
    const Duration maximum = std::exchange(latency.maximum, delay);
    latency.tail_maximum = std::max(latency.tail_maximum, delay);
    co_await SleepUntil(end_time);
    latency.minimum = minimum;
    latency.maximum = maximum;
  } else if (stopped_names_.insert(process.name()).second) {
    RecordFault("stalling_node", process.name());
    while (GetTime() < end_time) {
      process.Pause();
      co_await SleepFor(random_.GenerateDuration(300ms, 1s));
      process.Resume();
      co_await SleepFor(random_.GenerateDuration(300ms, 2s));
    }
    stopped_names_.erase(process.name());
  }
  has_slow_node_ = false;
}

Task<> FaultSchedule::ChangeMembership() {
  if (std::exchange(is_changing_membership_, true)) co_return;
  ShardRouter& router = cluster_.router();
  if (router.GetShardMap()->nodes.size() > cluster_.options().node_count) {
    // The hosts are configured with the addresses of the first nodes, so node 1 stays.
    const NodeInfo node = PickNode().GetInfo();
    if (node.id != NodeId{1}) {
      RecordFault("node_removal", node.name);
      const auto map = co_await router.Call(kControlShard, RemoveNodeRequest{node.id});
      context_.CheckError(map.status(), "node_remove");
      context_.CheckError(co_await WaitForNodeRemoval(router, node.id, LogStep), "node_drain");
    }
  } else if (cluster_.nodes().size() <
             kMaxSimulatedNodeCount +
                 (cluster_.options().erasure_code || cluster_.options().later_erasure_code ? 4
                                                                                           : 0)) {
    const NodeInfo node = SimulatedCluster::DescribeNode(cluster_.nodes().size());
    RecordFault("node_addition", node.name);
    const Result<ShardMap> map = co_await AddNodeToPool(router, node);
    context_.CheckError(map.status(), "node_add");
    if (map.ok()) {
      router.UpdateShardMap(*map);
      cluster_.StartNewNode(*map);
    }
  }
  is_changing_membership_ = false;
}

// `gc --wait` or `fsck`. Faults may leave replicas missing, but never a wrong count or entry.
Task<> FaultSchedule::RunMaintenance() {
  if (std::exchange(is_running_maintenance_, true)) co_return;
  if (random_.GenerateBool()) {
    const auto settled = co_await SettlePool(cluster_.router(), /*scrubs=*/false, LogStep);
    context_.CheckError(settled.status(), "online_gc");
  } else if (const auto audit = co_await AuditPool(cluster_.router(), false, LogStep); audit.ok()) {
    context_.CountEvent("workload.online_fsck");
    if (audit->findings.reference_count_mismatches + audit->findings.namespace_errors > 0) {
      context_.ReportViolation("online fsck", DescribeFindings(audit->findings));
    }
  }
  is_running_maintenance_ = false;
}

FaultSchedule::Daemons FaultSchedule::PickDaemons(double probability) {
  Daemons daemons = cluster_.ListDaemons();
  std::erase_if(daemons, [&](auto*) { return !random_.GenerateBool(probability); });
  return daemons;
}

SimulatedNode& FaultSchedule::PickNode() {
  while (true) {
    SimulatedNode& node = random_.PickElement(cluster_.nodes());
    if (cluster_.router().GetShardMap()->FindNode(node.GetInfo().id) != nullptr) return node;
  }
}

Duration FaultSchedule::GenerateOutageDuration() {
  return random_.GenerateDuration(0s, random_.PickValue<Duration>({20ms, 1s, 3s, 3s, 15s}));
}

void FaultSchedule::RecordFault(std::string_view kind, std::string_view target) {
  spdlog::info("fault: {} {}", kind, target);
  context_.CountEvent(fmt::format("fault.{}", kind));
}

Task<> WaitUntilHealthy(ShardRouter& router) {
  while (true) {
    const PoolStatus status = co_await CollectPoolStatus(router);
    if (HasFullRedundancy(status)) co_return;
    for (const PoolWarning& warning : status.warnings) spdlog::debug("status: {}", warning.message);
    co_await SleepFor(500ms);
  }
}

std::string DescribeFindings(const AuditFindings& findings) {
  std::string description;
  for (const std::string& problem : findings.replica_problems) description += problem + "; ";
  for (const InodeProblem& problem : findings.inode_problems) {
    description += fmt::format("inode {} {}; ", problem.inode, problem.description);
  }
  for (const ChunkProblem& problem : findings.chunk_problems) {
    description += fmt::format("chunk {:.12} {}; ", problem.hash.ToHex(), problem.description);
  }
  return description.substr(0, 400);
}

}  // namespace hivefs
