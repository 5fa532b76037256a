#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>

#include "async/wait.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hivefs {

inline constexpr uint64_t kLargeFileChunkCount = 16;

using EventCounts = std::map<std::string, uint64_t>;

// A host counts as connected this long after the end of a fault that affected it.
inline constexpr Duration kReconnectDelay = 5s;

// What the workloads and the fault schedule of one seed share. Its times are the simulator's
// elapsed time, so they are comparable between processes.
class WorkloadContext {
 public:
  WorkloadContext(Simulator& simulator, SimulatedCluster& cluster, EventCounts& event_counts);

  Simulator& simulator() { return simulator_; }
  SimulatedCluster& cluster() { return cluster_; }
  SeededRandom& random() { return simulator_.random(); }
  Duration GetElapsedTime() const { return simulator_.scheduler().elapsed_time(); }
  // Exceeds all its earlier results, so it also orders the events of one instant.
  Duration GenerateUniqueTime() {
    return last_unique_time_ = std::max(last_unique_time_ + 1ns, GetElapsedTime());
  }
  void CountEvent(const std::string& name) { ++event_counts_[name]; }

  // Keeps the first violation. `checker` names the broken promise.
  void ReportViolation(std::string_view checker, std::string_view description);
  const std::string& violation() const { return violation_; }
  // Reports `status` unless it is a success or an error that a fault may cause.
  void CheckError(const Status& status, std::string_view operation);

  // Brackets a fault that may keep the process `name` from answering the hive.
  void BeginDisconnection(const std::string& name) { ++connectivity_[name].fault_count; }
  void EndDisconnection(const std::string& name);
  // True if a read that began at `read_time` and ends now must reflect what `host` began to write
  // at `write_time` and confirmed before the read.
  bool IsVisibilityPromised(const SimulatedHost& host, Duration write_time, Duration read_time);
  bool IsConnectedSince(const SimulatedDaemon& daemon, Duration time);

  // A journal that is damaged, restored or replaced may lose confirmed writes.
  void RecordJournalLoss(const SimulatedHost& host) { ++journal_loss_counts_[host.name()]; }
  uint64_t GetJournalLossCount(const SimulatedHost& host) {
    return journal_loss_counts_[host.name()];
  }

  // An eviction or an unnoticed release may cost `host` its uncommitted changes.
  void RecordOwnershipFault(const SimulatedHost& host) {
    hosts_with_ownership_faults_.insert(host.name());
  }
  // Reports a violation if `mount` has a loss although its host has had no fault that causes one,
  // or no salvage, refusal or replaced journal since its last successful DrainHost began.
  void AcknowledgeLoss(const SimulatedHost& host, SimulatedMount& mount);
  // Acknowledges a loss that the first drain reports, and then drains again.
  Task<Status> DrainHost(const SimulatedHost& host, SimulatedMount& mount);

  // A workload reports a change that `host` has just confirmed, so that a crash can follow at once.
  void ReportConfirmation(SimulatedHost& host) {
    if (const auto waiter = std::exchange(confirmation_waiter_, {})) waiter->SetValue(&host);
  }
  // Replaces any earlier waiter.
  Future<SimulatedHost*> WaitForConfirmation() {
    return confirmation_waiter_.emplace().GetFuture();
  }

  // Returns a size from 1 byte to several chunks.
  size_t GenerateSize();
  // Returns unique bytes, zeros, or bytes that other files share.
  std::string GenerateContent(size_t size);
  // Sleeps for a time between microseconds and seconds.
  Task<> SleepRandomly();

  // Calls `step` on the driver, with pauses, until StopActors.
  void StartActor(std::function<Task<>()> step);
  // The same for an application on `host`, whose errors go to CheckError.
  void StartApplication(SimulatedHost& host, std::string name,
                        SimulatedHost::Application application);
  void StopActors() { is_stopping_ = true; }
  void CancelActors() { actors_.CancelAll(); }
  bool HasActors() const { return actors_.size() > 0; }

 private:
  struct Connectivity {
    int fault_count = 0;
    Duration reconnect_time{};
  };

  // Reports a violation if the drain fails only for another journal of `host`, although
  // CountLossCauses still equals `old_cause_count` or the host has had no journal fault.
  Task<Status> DrainAndCheckCause(const SimulatedHost& host, SimulatedMount& mount,
                                  uint64_t old_cause_count);
  uint64_t CountLossCauses(const SimulatedHost& host);

  Simulator& simulator_;
  SimulatedCluster& cluster_;
  EventCounts& event_counts_;
  const std::string shared_content_;
  const double long_pause_probability_;
  std::string violation_;
  std::map<std::string, Connectivity> connectivity_;
  std::map<std::string, uint64_t> journal_loss_counts_;
  std::map<std::string, uint64_t> drained_cause_counts_;
  std::set<std::string> hosts_with_ownership_faults_;
  std::optional<Promise<SimulatedHost*>> confirmation_waiter_;
  Duration last_unique_time_{};
  bool is_stopping_ = false;
  TaskScope actors_;
};

// Applications that use one directory, and the checker of what they observe.
class Workload {
 public:
  Workload(WorkloadContext& context, std::string directory)
      : context_(context), random_(context.random()), directory_(std::move(directory)) {}
  virtual ~Workload() = default;

  const std::string& directory() const { return directory_; }
  // Runs before the first fault, once the directory exists.
  virtual Task<Status> CreateFiles(SimulatedMount& /*mount*/) { co_return Status(); }
  virtual void StartActors() = 0;
  // Runs on the driver, after the last fault and the last actor have ended.
  virtual Task<Status> Finish() { co_return Status(); }
  // Runs on a new host, when every confirmed change must have reached the hive.
  virtual Task<Status> VerifyFiles(SimulatedMount& /*mount*/) { co_return Status(); }
  // Runs on the driver, after VerifyFiles, when the pool has settled.
  virtual Task<Status> VerifyPool() { co_return Status(); }
  ProjectId project() const { return project_; }
  // Precedes CreateFiles if the directory is the root of a project.
  void set_project(ProjectId project) { project_ = project; }

  bool needs_project = false;

 protected:
  WorkloadContext& context_;
  SeededRandom& random_;
  const std::string directory_;
  ProjectId project_;
};

std::unique_ptr<Workload> CreateSharedFileWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateTreeWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreatePublishWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateFrameWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateMoveWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateNameConflictWorkload(WorkloadContext& context,
                                                     std::string directory);
std::unique_ptr<Workload> CreateNameSequenceWorkload(WorkloadContext& context,
                                                     std::string directory);
std::unique_ptr<Workload> CreateOpenRenameWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateRemovalWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateRewriteWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateLockWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateRevivalWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateSalvageWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateExportWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateFullPoolWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateStreamWorkload(WorkloadContext& context, std::string directory);
std::unique_ptr<Workload> CreateQuotaWorkload(WorkloadContext& context, std::string directory);
// The writers of `has_writers` need journals that lose nothing.
std::unique_ptr<Workload> CreateSnapshotWorkload(WorkloadContext& context, std::string directory,
                                                 bool has_writers);

void LogStep(const std::string& step);
// Returns the size and a checksum.
std::string DescribeContent(std::string_view content);
// Applies pwrite(2) to a string.
void OverwriteBytes(std::string& content, size_t offset, std::string_view bytes);

}  // namespace hivefs
