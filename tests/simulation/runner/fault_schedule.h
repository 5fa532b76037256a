#pragma once

#include <set>
#include <string>
#include <vector>

#include "protocol/audit.h"
#include "simulation/workloads/workload.h"

namespace hivefs {

// Injects overlapping faults, each of which ends by itself. A seed enables a random subset of the
// kinds. At most one node at a time has lost stored data, which is what the pool promises to
// survive.
class FaultSchedule {
 public:
  explicit FaultSchedule(WorkloadContext& context);

  // Adds evictions and faults of hosts' disks, which only the salvage workload tolerates.
  void EnableJournalFaults();
  // Starts faults for `duration`.
  Task<> Run(Duration duration);
  Task<> WaitUntilFaultsEnd();
  // Requires that all other faults have ended. Returns once both ends should use a relay.
  Task<> CutLinkPermanently();
  // Empties one node's disk while another's scans of whole metadata shards end early. Requires that
  // all other faults have ended, because only the third replica can expose that.
  Task<> ShortenSnapshotScans();
  // Restarts all nodes but one, together or in turn, and fails unless the pool then commits with no
  // operator. Requires that all other faults have ended. Has no effect with three voters.
  Task<Status> RestartWithoutOneNode();
  // Stops one node for longer than dead_node_timeout, and fails if a replica moves. Requires that
  // all other faults have ended.
  Task<Status> CheckPlannedStop();
  // Stops the hosts, damages the stores of two voters, and repeatedly accepts that loss while a
  // third is slow or has missed a split. Fails if that voter loses its log. Requires that the
  // workloads have ended, and has no effect unless all replicas are current, so that no file may be
  // lost.
  Task<Status> LoseMajority();

 private:
  using Fault = Task<> (FaultSchedule::*)();
  using Daemons = std::vector<SimulatedDaemon*>;

  Task<> CrashHost();
  Task<> CrashHostAfterConfirmation();
  Task<> CrashNode();
  Task<> CrashRack();
  Task<> PauseProcess();
  Task<> PartitionNetwork();
  Task<> ResetConnections();
  Task<> JumpClock();
  Task<> SlowDisk();
  Task<> SlowNode();
  Task<> ChangeMembership();
  Task<> ResizeNodeDisk();
  Task<> ChangeNodeDisks();
  Task<> RunMaintenance();

  // Skips those of `daemons` that another fault is using. `while_down` runs after the first crash.
  Task<> CrashDaemons(
      Daemons daemons, std::function<void()> while_down = [] {},
      std::optional<Duration> outage = std::nullopt);
  void EndOutage(const std::string& name);
  Daemons PickDaemons(double probability);
  SimulatedNode& PickNode();
  Duration GenerateOutageDuration();
  void RecordFault(std::string_view kind, std::string_view target);

  // In storage_faults.cc.
  Task<> DamageNodeDisk();
  Task<> ConfirmDisk();
  Task<> DamageJournal();
  Task<> EvictHost();
  Task<> BootJournalImage(SimulatedHost& host);
  // Unlike CrashDaemons, waits until no other fault is using `host`.
  Task<> RestartHost(SimulatedHost& host, std::function<void()> while_down);
  Task<> ReplaceDisk(SimulatedDaemon& daemon, std::function<void()> on_replacement = [] {});
  Task<> RestoreDiskOfLastMajority(SimulatedNode& node);
  Task<> FailDiskOperations(SimulatedDaemon& daemon);
  void FlipBits(SimulatedDaemon& daemon, std::string_view path_part);

  // In restart_faults.cc.
  Task<> CutSitePower();
  Task<> RebootNodes();
  Task<> RebootNode(SimulatedNode& node);
  void RestoreDisk(SimulatedNode& node, const SimulatedDiskImage& backup);

  // In split_faults.cc.
  Task<> SplitShards();

  // In missing_disk_faults.cc.
  Task<> HideAllFirstDisks();
  Task<> HideDirectory(Daemons nodes, std::string path);

  WorkloadContext& context_;
  SimulatedCluster& cluster_;
  SeededRandom& random_;
  std::vector<Fault> enabled_faults_;
  std::set<std::string> stopped_names_;  // Down or paused.
  SimulatedNode* damaged_node_ = nullptr;
  bool is_partitioned_ = false;
  bool has_slow_node_ = false;
  bool is_changing_membership_ = false;
  bool is_running_maintenance_ = false;
  TaskScope faults_;
};

// Returns once `hivefs status` would report no degradation of the nodes or of GC. Workloads and
// host faults keep the pool full, or a host from committing, while node faults continue.
Task<> WaitUntilHealthy(ShardRouter& router);
std::string DescribeFindings(const AuditFindings& findings);

}  // namespace hivefs
