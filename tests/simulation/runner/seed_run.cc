#include "simulation/runner/seed_run.h"

#include <spdlog/spdlog.h>

#include "admin/erasure_code.h"
#include "admin/maintenance.h"
#include "admin/pool_status.h"
#include "admin/upgrade.h"
#include "audit/pool_audit.h"
#include "protocol/chunk_layout.h"
#include "simulation/runner/fault_schedule.h"
#include "simulation/runner/project_setup.h"
#include "simulation/runner/rare_branch_counter.h"
#include "simulation/workloads/kernel/kernel_workloads.h"

namespace hivefs {
namespace {

constexpr Duration kPhaseTimeout = 300s;
constexpr Duration kReplayTimeout = 10s;

SeedKind GenerateSeedKind(SeededRandom& random) {
  if (random.GenerateBool(0.85)) return SeedKind::kGeneral;
  return random.GenerateBool(0.7) ? SeedKind::kJournalFaults : SeedKind::kFullPool;
}

void GenerateErasureCode(SeededRandom& random, SimulatedClusterOptions& options) {
  const auto code = random.PickValue<ErasureCode>({{2, 1}, {3, 2}, {4, 2}, {4, 2}, {4, 2}, {6, 2}});
  options.erasure_code = code;
  options.replica_count = GetCopyCount(code);
  options.node_count = code.GetFragmentCount() + random.PickValue({0, 0, 1, 2});
  options.rack_count =
      random.PickValue({0U, 1 + ((code.GetFragmentCount() - 1) / code.parity_count)});
  if (random.GenerateBool(0.4)) {
    // The faults damage fewer than `replica_count` disks, which the code must tolerate too.
    options.later_erasure_code = std::exchange(options.erasure_code, std::nullopt);
    options.replica_count = std::min(options.replica_count, random.PickValue({1U, 2U, 3U, 3U, 3U}));
  } else {
    options.levels = kNewestLevels;
  }
  if (options.chunking.max_size < kMinCodedChunkSize) {
    options.chunking = {
        .min_size = kKiB, .mean_size = 2 * kKiB, .max_size = 8 * kKiB, .min_hole_size = 512};
  }
  spdlog::info("erasure code {}", FormatErasureCode(code));
}

SimulatedClusterOptions GenerateClusterOptions(SeededRandom& random, SeedKind kind,
                                               bool is_erasure_coded) {
  SimulatedClusterOptions options;
  if (kind == SeedKind::kFullPool) options.node.capacity_bytes = 3 * kMiB;
  options.node_count = random.PickValue({1, 3, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6, 7});
  options.rack_count = random.PickValue({0, 0, 2, 3});
  options.replica_count = std::min(options.node_count, random.PickValue({1U, 2U, 3U, 3U, 3U, 5U}));
  options.host_count = random.GenerateBetween(2, 3);
  options.metadata_shard_count = random.GenerateBetween(1, 3);
  options.chunk_shard_count = random.GenerateBetween(1, 3);
  options.node_loop_count = random.GenerateBetween(1, 2);
  // Small chunks give many extents for few bytes, which keeps a seed fast.
  if (random.GenerateBool(0.97)) {
    const uint32_t size = random.PickValue({256, 1024, 4096});
    options.chunking = {
        .min_size = size / 2, .mean_size = size, .max_size = 4 * size, .min_hole_size = size / 4};
  }
  if (random.GenerateBool(0.2)) options.node.data_directories.emplace_back("/second-disk");
  options.node.state_directory = "/";
  options.node.memory_bytes = random.PickValue({64 * kMiB, kGiB});
  // Small nodes flush and merge their chunk tables all the time.
  if (options.node.memory_bytes < kGiB) options.node.index_memory_bytes = 8 * kKiB;
  options.node.control.gc_interval = random.PickValue<Duration>({50ms, 500ms, 500ms, 3s});
  options.node.control.dead_node_timeout = random.PickValue<Duration>({3s, 30s});
  // Automatic splits multiply the shards of most pools, which slows a seed.
  options.node.control.shard_split_bytes = random.PickValue<uint64_t>({0, 0, 0, 16 * kKiB, kGiB});
  options.host.write_wait = random.PickValue<Duration>({200ms, 3s, 30s});
  options.host.memory_bytes = random.PickValue({16 * kMiB, 384 * kMiB});
  if (random.GenerateBool(0.25)) options.levels = {};
  if (is_erasure_coded) GenerateErasureCode(random, options);
  spdlog::info("{} nodes, {} replicas, {} hosts, {} metadata and {} chunk shards, chunk size {}",
               options.node_count, options.replica_count, options.host_count,
               options.metadata_shard_count, options.chunk_shard_count, options.chunking.mean_size);
  return options;
}

class SeedRun {
 public:
  SeedRun(uint64_t seed, SeedOptions options)
      : simulator_(seed, {.role = Role::kAdmin}),
        kind_(options.kind.value_or(GenerateSeedKind(random_))),
        is_erasure_coded_(options.is_erasure_coded),
        has_projects_(seed % 4 == 3 && cluster_.options().levels == kNewestLevels) {}
  // The applications on the hosts refer to the workloads.
  ~SeedRun() {
    for (SimulatedHost& host : cluster_.hosts()) host.process().Kill();
    context_.CancelActors();
  }

  SeedOutcome Run() {
    if (!is_fault_free_) RandomizeLatencies();
    CreateWorkloads();
    RunPhase("setup", CreateFiles());
    RunPhase("recovery from faults", RunWorkloads());
    RunPhase("end of the workloads", StopWorkloads());
    upgrade_tasks_.reset();
    if (finishes_upgrade_) RunPhase("end of the upgrade", RepeatUpgradeFinish());
    if (cluster_.options().later_erasure_code) RunPhase("conversion", FinishConversion());
    if (kind_ == SeedKind::kJournalFaults) RunPhase("host forget", ForgetOldJournals());
    RunPhase("final replay", ReplayJournals());
    if (kind_ == SeedKind::kGeneral && random_.GenerateBool(0.15))
      RunPhase("lost majority", faults_.LoseMajority());
    RunPhase("final reads", VerifyFiles());
    RunPhase("exact counts and replicas", AuditSettledPool());
    for (const auto& workload : workloads_) RunPhase("settled pool", workload->VerifyPool());
    RunPhase("space reclamation", RemoveAllFiles());
    CountPowerLosses();
    event_counts_["simulated_seconds"] = context_.GetElapsedTime() / 1s;
    return {context_.violation(), simulator_.scheduler().trace_hash(), event_counts_};
  }

 private:
  // Has no effect after a violation.
  void RunPhase(std::string_view name, Task<Status> phase) {
    if (!context_.violation().empty()) return;
    spdlog::info("phase: {}", name);
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      const Status status = co_await phase;
      if (!status.ok()) context_.ReportViolation(name, status.message());
    });
    const bool has_ended = simulator_.RunUntil(
        [&] { return scope.size() == 0 || !context_.violation().empty(); }, kPhaseTimeout);
    for (const SimulatedDaemon* daemon : cluster_.ListDaemons()) {
      const Status& error = daemon->process().exit_error();
      if (!error.ok())
        context_.ReportViolation("exit", error.WithContext(daemon->name()).message());
    }
    if (!has_ended) context_.ReportViolation("liveness", fmt::format("timeout in {}", name));
  }

  void RandomizeLatencies() {
    simulator_.fabric().latency() = {.minimum = 20us,
                                     .maximum = random_.PickValue<Duration>({100us, 500us, 3ms}),
                                     .tail_probability = random_.PickValue({0.0, 0.02}),
                                     .tail_maximum = 40ms};
    for (const SimulatedDaemon* daemon : cluster_.ListDaemons()) {
      daemon->process().disk().options().sync_latency.maximum =
          random_.PickValue<Duration>({200us, 2ms, 20ms});
    }
  }

  void CreateWorkloads() {
    struct Kind {
      const char* name;
      decltype(&CreateTreeWorkload) create;
      double probability;
    };
    const bool has_large_chunks = cluster_.options().chunking.mean_size >= 4096;
    const Kind kinds[] = {
        {"shared", CreateSharedFileWorkload, 0.4},
        {"tree", CreateTreeWorkload, 0.4},
        {"tree", CreateTreeWorkload, 0.2},
        {"publish", CreatePublishWorkload, 0.2},
        {"frame", CreateFrameWorkload, cluster_.options().chunking.mean_size <= 4096 ? 0.15 : 0},
        {"revival", CreateRevivalWorkload, 0.4},
        {"move", CreateMoveWorkload, 0.15},
        {"removal", CreateRemovalWorkload, 0.15},
        {"rewrite", CreateRewriteWorkload, 0.15},
        {"conflict", CreateNameConflictWorkload, 0.25},
        {"sequence", CreateNameSequenceWorkload, 0.15},
        {"open-rename", CreateOpenRenameWorkload, has_large_chunks ? 0 : 0.2},
        {"lock", CreateLockWorkload, 0.15},
        {"stream", CreateStreamWorkload, has_large_chunks ? 0.25 : 0}};
    if (has_kernels_) {
      workloads_ = CreateKernelWorkloads(context_, is_fault_free_);
    } else if (kind_ == SeedKind::kFullPool) {
      workloads_.push_back(CreateFullPoolWorkload(context_, "/full"));
      if (random_.GenerateBool()) {
        workloads_.push_back(CreateNameConflictWorkload(context_, "/conflict"));
      }
    } else if (kind_ == SeedKind::kJournalFaults) {
      faults_.EnableJournalFaults();
      workloads_.push_back(CreateSalvageWorkload(context_, "/salvage"));
      workloads_.push_back(CreateExportWorkload(context_, "/export"));
    }
    while (workloads_.empty()) {
      for (const Kind& kind : kinds) {
        if (!random_.GenerateBool(kind.probability)) continue;
        workloads_.push_back(
            kind.create(context_, fmt::format("/{}{}", kind.name, workloads_.size())));
      }
    }
    if (has_projects_ && kind_ == SeedKind::kGeneral && random_.GenerateBool())
      workloads_.push_back(CreateQuotaWorkload(context_, "/quota"));
    // The workload of a full pool needs its removals to free space.
    if (kind_ != SeedKind::kFullPool && random_.GenerateBool(0.25)) {
      workloads_.push_back(CreateSnapshotWorkload(context_, "/snapshot",
                                                  /*has_writers=*/kind_ == SeedKind::kGeneral));
    }
  }

  Task<Status> CreateFiles() {
    co_await WaitUntilHealthy(cluster_.router());
    if (has_projects_) HIVEFS_CO_TRY(co_await CreateWorkloadProjects(context_, workloads_));
    const auto create_files = [this](SimulatedMount& mount) -> Task<Status> {
      for (const auto& workload : workloads_) {
        if (!workload->project())
          HIVEFS_CO_TRY(co_await mount.MakeDirectory(workload->directory()));
        HIVEFS_CO_TRY(co_await workload->CreateFiles(mount));
      }
      co_return co_await mount.filesystem().Drain();
    };
    HIVEFS_CO_TRY(co_await cluster_.hosts().front().RunApplication(create_files));
    co_return co_await WaitUntilHostsHoldNothing();
  }

  Task<Status> RunWorkloads() {
    for (const auto& workload : workloads_) workload->StartActors();
    const Duration duration = random_.GenerateDuration(5s, 30s);
    if (finishes_upgrade_)
      upgrade_tasks_->Spawn(FinishUpgradeAfter(random_.GenerateDuration(0s, duration)));
    if (cluster_.options().later_erasure_code)
      upgrade_tasks_->Spawn(StartConversionAfter(random_.GenerateDuration(0s, duration)));
    if (is_fault_free_) {
      co_await SleepFor(duration);
      co_return Status();
    }
    co_await faults_.Run(duration);
    // In a full pool, the removal of a node ends only when the workload has finished.
    if (!co_await AwaitFor(20s, faults_.WaitUntilFaultsEnd())) co_return Status();
    if (random_.GenerateBool(0.2)) {
      co_await faults_.CutLinkPermanently();
    } else if (kind_ == SeedKind::kGeneral && random_.GenerateBool(0.2)) {
      co_await faults_.ShortenSnapshotScans();
    } else if (kind_ == SeedKind::kGeneral && random_.GenerateBool()) {
      co_return co_await faults_.RestartWithoutOneNode();
    } else if (kind_ == SeedKind::kGeneral && random_.GenerateBool()) {
      co_return co_await faults_.CheckPlannedStop();
    }
    co_return Status();
  }

  Task<> FinishUpgradeAfter(Duration delay) {
    co_await SleepFor(delay);
    std::ignore = co_await RepeatUpgradeFinish();
    ++event_counts_["upgrade.finished_under_load"];
  }

  // The operator repeats the command after each failure.
  Task<Status> RepeatUpgradeFinish() {
    const FinishUpgradeOptions options{.raises_host_level = true, .ignores_blocking_hosts = true};
    while (true) {
      const Status status = co_await FinishUpgrade(cluster_.router(), options, LogStep);
      if (status.ok()) co_return status;
      spdlog::info("upgrade finish: {}", status.message());
      ++event_counts_["upgrade.repeated_finish"];
      co_await SleepFor(500ms);
    }
  }

  Task<> StartConversionAfter(Duration delay) {
    co_await SleepFor(delay);
    // It is refused until the upgrade has finished, and while a removal leaves too few racks.
    while (!(co_await RequestConversion()).ok()) co_await SleepFor(500ms);
    ++event_counts_["coding.conversion_under_load"];
  }

  Task<Status> RequestConversion() {
    return StartConversion(cluster_.router(),
                           cluster_.options().later_erasure_code.value_or(ErasureCode()), LogStep);
  }

  // In half of the seeds, the final reads and the audit run while chunks await their conversion.
  Task<Status> FinishConversion() {
    HIVEFS_CO_TRY(co_await RequestConversion());
    if (kind_ == SeedKind::kFullPool || random_.GenerateBool()) co_return Status();
    co_return co_await WaitForConversion(cluster_.router(), LogStep);
  }

  Task<Status> StopWorkloads() {
    context_.StopActors();
    while (context_.HasActors()) co_await SleepFor(20ms);
    for (const auto& workload : workloads_) HIVEFS_CO_TRY(co_await workload->Finish());
    co_await faults_.WaitUntilFaultsEnd();
    co_return Status();
  }

  Task<Status> ForgetOldJournals() {
    // A host that mounted while a shard was unavailable may have learned of its eviction too late.
    co_await WaitUntilHealthy(cluster_.router());
    for (SimulatedHost& host : cluster_.hosts()) host.process().Kill();
    HIVEFS_CO_TRY(co_await StartAndDrainHosts());
    co_await SleepFor(20s);  // Idle hosts reconnect to restarted nodes.
    const auto hosts = HIVEFS_CO_TRY(co_await ListHosts(cluster_.router(), 0, kNoDeadline));
    for (const HostSummary& host : hosts) {
      if (host.status) continue;
      HIVEFS_CO_TRY(
          co_await ForgetJournalOnAllShards(cluster_.router(), host.journal, kNoDeadline));
    }
    co_return Status();
  }

  // No reader asks a host to drain, so each has to push its journal by itself.
  Task<Status> ReplayJournals() {
    HIVEFS_CO_TRY(co_await WaitUntilAvailable(cluster_.router(), kNoDeadline));
    if (co_await AwaitFor(kReplayTimeout, WaitUntilHostsHoldNothing())) co_return Status();
    co_return Status(ErrorCode::kTimeout, "an idle host holds ownerships or Prepares after 10 s");
  }

  Task<Status> WaitUntilHostsHoldNothing() {
    while (true) {
      const auto hosts = HIVEFS_CO_TRY(co_await ListHosts(cluster_.router(), 1, kNoDeadline));
      const auto holder = std::ranges::find_if(hosts, [](const HostSummary& host) {
        return host.owned_inode_count + host.prepare_count > 0;
      });
      if (holder == hosts.end()) co_return Status();
      spdlog::debug("{} holds {} Prepares and owns [{}]", holder->name, holder->prepare_count,
                    fmt::join(holder->owned_paths, ", "));
      co_await SleepFor(500ms);
    }
  }

  // With the writers off and GC complete, a host with empty caches must find everything.
  Task<Status> VerifyFiles() {
    for (SimulatedHost& host : cluster_.hosts()) host.process().CutPower();
    HIVEFS_CO_TRY(co_await cluster_.router().Call(kControlShard, RunGcRequest{}));
    const auto verify_files = [this](SimulatedMount& mount) -> Task<Status> {
      for (const auto& workload : workloads_) HIVEFS_CO_TRY(co_await workload->VerifyFiles(mount));
      co_return Status();
    };
    HIVEFS_CO_TRY(co_await cluster_.StartNewHost().RunApplication(verify_files));
    co_return co_await StartAndDrainHosts();
  }

  Task<Status> StartAndDrainHosts() {
    for (SimulatedHost& host : cluster_.hosts()) {
      host.Start();
      HIVEFS_CO_TRY(co_await host.RunApplication(
          [&](SimulatedMount& mount) { return context_.DrainHost(host, mount); }));
    }
    co_return Status();
  }

  Task<Status> AuditSettledPool() {
    ShardRouter& router = cluster_.router();
    const bool scrubs = event_counts_.contains("fault.bit_flip");
    const SettleOutcome outcome = HIVEFS_CO_TRY(co_await SettlePool(router, scrubs, LogStep));
    // The conversion of an erasure-coded pool pauses while it is full.
    const bool may_keep_copies = kind_ == SeedKind::kFullPool && !outcome.problems.empty() &&
                                 outcome.problems.front().starts_with("no space to encode");
    const PoolAudit audit = HIVEFS_CO_TRY(co_await AuditPool(router, /*is_deep=*/true, LogStep));
    if (const uint64_t count = audit.findings.unsettled_chunks; count > 0 && !may_keep_copies) {
      co_return MakeError(ErrorCode::kCorruption, "{} chunks have a copy on a non-holder", count);
    }
    if (!audit.snapshots.problems.empty())
      co_return Status(ErrorCode::kCorruption, audit.snapshots.problems.front());
    if (audit.findings.IsClean()) co_return Status();
    co_return Status(ErrorCode::kCorruption, DescribeFindings(audit.findings));
  }

  Task<Status> RemoveAllFiles() {
    const SnapshotSurvey survey =
        HIVEFS_CO_TRY(co_await SurveySnapshots(cluster_.router(), kRootProject, std::nullopt));
    for (const SurveyedSnapshot& snapshot : survey.snapshots) {
      HIVEFS_CO_TRY(
          co_await cluster_.router().Call(kControlShard, RemoveSnapshotRequest{snapshot.info.id}));
    }
    if (has_projects_) HIVEFS_CO_TRY(co_await RemoveAllProjects(cluster_));
    HIVEFS_CO_TRY(co_await cluster_.hosts().back().RunApplication([](SimulatedMount& mount)
                                                                      -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.RemoveChildren("/"));
      co_return co_await mount.filesystem().Drain();  // The last removals may be journal records.
    }));
    HIVEFS_CO_TRY(co_await AuditSettledPool());
    const PoolTotals totals = (co_await CollectPoolStatus(cluster_.router())).totals;
    if (totals.chunk_count + totals.stored_bytes == 0) co_return Status();
    co_return MakeError(ErrorCode::kCorruption, "the empty pool has {} chunks and {} stored bytes",
                        totals.chunk_count, totals.stored_bytes);
  }

  void CountPowerLosses() {
    for (const SimulatedDaemon* daemon : cluster_.ListDaemons()) {
      const SimulatedLossCounts& losses = daemon->process().disk().counts().losses;
      event_counts_["fault.dropped_block"] += losses.dropped_block_count;
      event_counts_["fault.torn_block"] += losses.torn_block_count;
      event_counts_["fault.undone_directory_change"] += losses.undone_directory_change_count;
    }
  }

  Simulator simulator_;
  SeededRandom& random_ = simulator_.random();
  const SeedKind kind_;
  const bool is_erasure_coded_;
  const bool has_kernels_ = kind_ == SeedKind::kKernel;
  const bool is_fault_free_ = has_kernels_ && random_.GenerateBool(0.4);
  EventCounts event_counts_;
  RareBranchCounter branch_counter_{event_counts_};
  SimulatedCluster cluster_{simulator_, GenerateClusterOptions(random_, kind_, is_erasure_coded_)};
  WorkloadContext context_{simulator_, cluster_, event_counts_};
  std::vector<std::unique_ptr<Workload>> workloads_;
  FaultSchedule faults_{context_};
  // The other seeds that start at level 0 stay there.
  const bool finishes_upgrade_ =
      cluster_.options().levels != kNewestLevels &&
      (cluster_.options().later_erasure_code || random_.GenerateBool(0.7));
  const bool has_projects_;
  std::unique_ptr<TaskScope> upgrade_tasks_ = std::make_unique<TaskScope>();
};

}  // namespace

SeedOutcome RunSeed(uint64_t seed, SeedOptions options) { return SeedRun(seed, options).Run(); }

}  // namespace hivefs
