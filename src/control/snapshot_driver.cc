#include "control/snapshot_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "control/snapshot_cut.h"
#include "control/snapshot_retention.h"
#include "node_status/node_space.h"
#include "protocol/mirror.h"
#include "protocol/mirror_names.h"
#include "protocol/snapshot_cut.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// How long shards may delay changes in each attempt. Only an overloaded pool needs a later one.
constexpr std::array<Duration, 4> kMaxCutDelays{300ms, 600ms, 1200ms, 2400ms};
static_assert(kMaxCutDelays.back() < kCutRoundTimeout);
constexpr Duration kShardCheckTimeout = 10s;
constexpr Duration kSpaceCheckTimeout = 300ms;
// The kernel rounds the timeout of a name up, and clocks run at slightly different rates.
constexpr Duration kNameReuseDelay = kSnapshotNameLease + 100ms;
constexpr Duration kSnapshotRetryDelay = 100ms;
constexpr Duration kScheduleCheckInterval = 1s;
constexpr Duration kFailedScheduleDelay = 10s;
// Numbers follow the clock in microseconds. This bound leaves room for any number of later cuts.
constexpr uint64_t kMaxSnapshotNumber = uint64_t{1} << 62;
constexpr uint64_t kMicrosecondsPerSecond = 1'000'000;

// A number above the clock also exceeds those of a history that a restore has abandoned.
SnapshotNumber ChooseNumber(SnapshotNumber last_number, Timestamp now) {
  const uint64_t seconds =
      std::clamp<int64_t>(now.seconds, 0, kMaxSnapshotNumber / 2 / kMicrosecondsPerSecond);
  return {std::max(last_number.value + 1,
                   (seconds * kMicrosecondsPerSecond) + (now.nanoseconds / 1000))};
}

Status DescribeLackingHosts(const std::vector<LackingHost>& hosts) {
  constexpr size_t kMaxNamedHostCount = 20;
  std::vector<std::string> names;
  for (const LackingHost& host : hosts | std::views::take(kMaxNamedHostCount))
    names.push_back(fmt::format("{:?}", host.name));
  return MakeError(ErrorCode::kBusy, "it would lack the uncommitted changes of {} host(s): {}",
                   hosts.size(), fmt::join(names, ", "));
}

std::vector<ProjectId> ListOmittedProjects(const ProjectCatalog& catalog,
                                           const SnapshotInfo& snapshot) {
  std::vector<ProjectId> ids;
  if (snapshot.id.project != kRootProject) return ids;
  for (const auto& [id, project] : catalog.projects()) {
    if (project.is_scratch) ids.push_back(id);
  }
  return ids;
}

// A `mirror run` that has stalled can request the snapshot of its copy after later runs have
// changed the tree. A mirror that leaves a base without a snapshot has a target, and so refuses
// cuts, until it completes that copy again or abandons its name. So a base that still has `name`
// after the cut also had it during the cut.
Task<Status> CheckMirrorCopy(ShardRouter& router, std::string name) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  if (!name.starts_with(GetMirrorPrefix(map->pool))) co_return Status();
  const GetMirrorStateReply reply =
      HIVEFS_CO_TRY(co_await router.Call(map->GetMetadataShard(kRootInode).id,
                                         GetMirrorStateRequest{}, GetTime() + kShardCheckTimeout));
  if (reply.state && reply.state->base.name == name) co_return Status();
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "{} is not the current copy of this mirror; a later command has taken over",
                      name);
}

}  // namespace

SnapshotDriver::SnapshotDriver(Environment& environment, ShardRouter& router, Replica& replica,
                               ControlState& state)
    : environment_(environment), router_(router), replica_(replica), state_(state) {
  for (const auto& [id, snapshot] : catalog_.snapshots()) {
    if (snapshot.state == SnapshotState::kComplete) continue;
    tasks_.Spawn([this, snapshot]() -> Task<> {
      co_await YieldToLoop();
      co_await BeginDeletion(snapshot);
    });
  }
  for (const auto& [project, schedule] : catalog_.schedules()) unchecked_projects_.insert(project);
  tasks_.Spawn(RunSchedules());
}

template <typename Value>
Task<Value> SnapshotDriver::RunDetached(Task<Value> change) {
  co_return co_await tasks_.Submit(
      [change = std::move(change)]() mutable { return std::move(change); });
}

Task<Result<SnapshotInfo>> SnapshotDriver::HandleRequest(CreateSnapshotRequest request) {
  HIVEFS_CO_TRY(ValidateSnapshotName(request.name));
  HIVEFS_CO_TRY(co_await AdmitRequest(request.project));
  std::set projects(request.further_projects.begin(), request.further_projects.end());
  projects.insert(request.project);
  if (projects.size() > (projects.contains(kRootProject) ? 1 : kMaxCutProjectCount)) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "a snapshot is of the pool, or of at most {} projects",
                        kMaxCutProjectCount);
  }
  std::vector<SnapshotInfo> snapshots;
  snapshots.reserve(projects.size());
  for (const ProjectId project : projects)
    snapshots.push_back({.id = {project}, .name = request.name, .request_id = request.request_id});
  if (request.lacking_hosts) snapshots.front().lacking_hosts = *std::move(request.lacking_hosts);
  co_return co_await RunDetached(CreateSnapshots(std::move(snapshots), request.is_strict));
}

Task<Result<EmptyReply>> SnapshotDriver::HandleRequest(RemoveSnapshotRequest request) {
  HIVEFS_CO_TRY(co_await AdmitRequest(kRootProject));
  co_return co_await RunDetached(RemoveSnapshot(request));
}

Task<Result<EmptyReply>> SnapshotDriver::HandleRequest(HoldSnapshotRequest request) {
  HIVEFS_CO_TRY(co_await AdmitRequest(kRootProject));
  co_return co_await RunDetached(HoldSnapshot(request));
}

Task<Result<EmptyReply>> SnapshotDriver::HandleRequest(SetSnapshotScheduleRequest request) {
  HIVEFS_CO_TRY(ValidateSnapshotSchedule(request.schedule));
  HIVEFS_CO_TRY(co_await AdmitRequest(request.project));
  co_return co_await RunDetached(SetSchedule(std::move(request)));
}

Task<Result<ListSnapshotsReply>> SnapshotDriver::HandleRequest(ListSnapshotsRequest request) {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  ListSnapshotsReply reply{.last_number = catalog_.last_number()};
  for (const auto& [id, snapshot] : catalog_.snapshots()) {
    if (request.project == kRootProject || id.project == request.project)
      reply.snapshots.push_back(snapshot);
  }
  std::ranges::sort(reply.snapshots, {},
                    [](const auto& info) { return std::pair(info.id.number, info.id.project); });
  if (catalog_.schedules().contains(request.project))
    reply.schedule = catalog_.schedules().at(request.project);
  for (const auto& [project, error] : schedule_errors_) {
    if (!catalog_.schedules().contains(project) ||
        (request.project != kRootProject && request.project != project))
      continue;
    const ProjectInfo* info = state_.projects().FindProject(project);
    reply.schedule_error =
        info == nullptr ? error : fmt::format("project {}: {}", info->name, error);
    break;
  }
  co_return reply;
}

Task<Result<std::vector<NamedSnapshot>>> SnapshotDriver::HandleRequest(
    ListSnapshotNamesRequest request) {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  std::vector<NamedSnapshot> names;
  for (const SnapshotInfo* snapshot : catalog_.ListCompleteSnapshots(request.project))
    names.push_back({snapshot->name, snapshot->id, snapshot->index});
  const ProjectInfo* project = state_.projects().FindProject(request.project);
  if (project == nullptr) co_return names;
  for (const SnapshotInfo* snapshot : catalog_.ListCompleteSnapshots(kRootProject)) {
    if (snapshot->id.number > project->last_earlier_snapshot &&
        snapshot->CoversProject(project->id))
      names.push_back({snapshot->name, snapshot->id, snapshot->index});
  }
  std::ranges::sort(names, {}, [](const NamedSnapshot& snapshot) { return snapshot.id.number; });
  co_return names;
}

Task<> SnapshotDriver::AwaitDeletions() {
  std::vector<SnapshotId> ids;
  for (const auto& [id, snapshot] : catalog_.snapshots()) {
    if (snapshot.state == SnapshotState::kDeleting) ids.push_back(id);
  }
  for (const SnapshotId id : ids) {
    while (catalog_.snapshots().contains(id)) co_await catalog_changed_.Wait();
  }
}

Task<Status> SnapshotDriver::AdmitRequest(ProjectId project) {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  HIVEFS_CO_TRY(CheckSnapshotLevels(*router_.GetShardMap()));
  if (project == kRootProject || state_.projects().FindProject(project) != nullptr)
    co_return Status();
  co_return MakeError(ErrorCode::kNotFound, "project {} does not exist", project);
}

// A proposal fails during a transfer of the leadership. If that succeeds, this task is cancelled.
Task<> SnapshotDriver::CommitChange(SnapshotCatalogCommand command) {
  while (!(co_await state_.CommitSnapshotChange(command)).ok())
    co_await SleepFor(kSnapshotRetryDelay);
  catalog_changed_.NotifyAll();
}

Status SnapshotDriver::CheckNewSnapshot(const SnapshotInfo& snapshot, size_t added_count) const {
  const ProjectId project = snapshot.id.project;
  if (project != kRootProject && state_.projects().FindProject(project) == nullptr)
    return MakeError(ErrorCode::kNotFound, "project {} does not exist", project);
  // A project's .snapshots lists its own snapshots together with the pool's.
  const auto check_names = [&](ProjectId first, ProjectId last) -> Status {
    for (auto other = catalog_.snapshots().lower_bound({first, {}});
         other != catalog_.snapshots().end() && other->first.project <= last; ++other) {
      if (other->second.name == snapshot.name && other->second.state == SnapshotState::kComplete)
        return MakeError(ErrorCode::kAlreadyExists, "snapshot {} already exists",
                         other->second.GetLabel());
    }
    return {};
  };
  HIVEFS_TRY(check_names(kRootProject, kRootProject));
  HIVEFS_TRY(check_names(project, project == kRootProject ? ProjectId{UINT64_MAX} : project));
  if (catalog_.ListCompleteSnapshots(project).size() >= kMaxSnapshotCount) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the {} has reached its limit of {} snapshots; remove one with `hivefs "
                     "snapshot remove NAME`",
                     project == kRootProject ? "pool" : "project", kMaxSnapshotCount);
  }
  if (project != kRootProject &&
      catalog_.CountProjectSnapshots() + added_count > kMaxProjectSnapshotCount) {
    return MakeError(
        ErrorCode::kFailedPrecondition,
        "the projects have reached their common limit of {} snapshots; remove some, or "
        "take snapshots of the pool, each of which has all projects",
        kMaxProjectSnapshotCount);
  }
  return {};
}

Task<Result<SnapshotInfo>> SnapshotDriver::CreateSnapshots(std::vector<SnapshotInfo> snapshots,
                                                           bool is_strict) {
  const Semaphore::Permit permit = co_await cut_mutex_.Acquire();
  // A running removal has freed its name, but may not have recorded the time of its reuse yet.
  std::optional change_permit = co_await change_mutex_.Acquire();
  const SnapshotInfo& snapshot = snapshots.front();
  for (const SnapshotInfo* other : catalog_.ListCompleteSnapshots(snapshot.id.project)) {
    if (other->name == snapshot.name && snapshot.request_id != 0 &&
        other->request_id == snapshot.request_id)
      co_return *other;
  }
  for (SnapshotInfo& added : snapshots) {
    HIVEFS_CO_TRY(CheckNewSnapshot(added, snapshots.size()));
    if (added.id.project != kRootProject)
      added.project_name = state_.projects().FindProject(added.id.project)->name;
  }
  // This leader does not know which names its predecessors have just freed.
  TimePoint reuse_time = catalog_.last_number() ? start_time_ + kNameReuseDelay : TimePoint{};
  if (const auto freed = name_reuse_times_.find(snapshot.name); freed != name_reuse_times_.end())
    reuse_time = std::max(reuse_time, freed->second);
  change_permit.reset();
  co_await SleepUntil(reuse_time);

  Status status;
  for (const Duration max_delay : kMaxCutDelays) {
    co_await SleepUntil(next_cut_time_);
    HIVEFS_CO_TRY(co_await CheckPoolForCut());
    const TimePoint start_time = GetTime();
    Result<SnapshotInfo> complete = co_await TryCut(snapshots, is_strict, max_delay);
    // Writers are slowed for at most half of the time, however often snapshots are requested.
    next_cut_time_ = GetTime() + (GetTime() - start_time);
    if (complete.ok()) co_return complete;
    status = complete.status();
    spdlog::warn("a cut for snapshot {} has failed: {}", snapshot.name, status.message());
  }
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "snapshot {} was not taken in {} attempts: {}", snapshot.name,
                      kMaxCutDelays.size(), status.message());
}

// A cut that cannot succeed must not slow the hosts and the other shards.
Task<Status> SnapshotDriver::CheckPoolForCut() {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const auto spaces = co_await CallNodes(router_.GetEndpoint(), map->nodes, GetChunkSpaceRequest{},
                                         GetTime() + kSpaceCheckTimeout);
  for (size_t index = 0; index < spaces.size(); ++index) {
    const Result<ChunkSpace>& space = spaces[index];
    if (space.ok() && !map->nodes[index].is_removing && !HasSpaceForSnapshot(*space)) {
      co_return MakeError(ErrorCode::kNoSpace,
                          "no space is left on {}, and a new snapshot would keep the removal of "
                          "files from freeing any",
                          map->nodes[index].name);
    }
  }
  const Status status =
      CollectValues(co_await CallShards(router_, map->metadata_shards, ListShardSnapshotsRequest{},
                                        GetTime() + kShardCheckTimeout))
          .status();
  if (status.ok()) co_return status;
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "a snapshot needs a leader of every metadata shard: {}", status.message());
}

Task<Result<SnapshotInfo>> SnapshotDriver::TryCut(std::vector<SnapshotInfo> snapshots,
                                                  bool is_strict, Duration max_delay) {
  const Timestamp now = environment_.GetWallTime();
  CutRequest cut{.number = ChooseNumber(std::max(catalog_.last_number(), last_shard_number_), now),
                 .max_delay_ms = static_cast<uint32_t>(max_delay / 1ms)};
  cut.omitted_projects = ListOmittedProjects(state_.projects(), snapshots.front());
  for (SnapshotInfo& snapshot : snapshots) {
    snapshot.create_time = now;
    snapshot.id.number = cut.number;
    snapshot.index = ChooseIndex(snapshot.id.project);
    snapshot.omitted_projects = cut.omitted_projects;
    cut.projects.push_back(snapshot.id.project);
  }
  co_await CommitChange({.stored_snapshots = snapshots});
  Result<std::vector<LackingHost>> hosts = co_await RunSnapshotCut(router_, std::move(cut));
  if (hosts.ok() && is_strict && !hosts->empty()) hosts = DescribeLackingHosts(*hosts);
  // The snapshot would have the files of a new project inside an omitted one, but no path to them.
  if (hosts.ok() && ListOmittedProjects(state_.projects(), snapshots.front()) !=
                        snapshots.front().omitted_projects) {
    hosts = MakeError(ErrorCode::kBusy, "the set of scratch projects changed during the cut");
  }
  for (const SnapshotInfo& snapshot : snapshots) {
    if (!hosts.ok()) break;
    if (Status status = co_await CheckMirrorCopy(router_, snapshot.name); !status.ok())
      hosts = status;
  }
  if (!hosts.ok()) {
    if (hosts.status().code() == ErrorCode::kConflict)
      last_shard_number_ = std::max(last_shard_number_, SnapshotNumber{hosts.status().detail()});
    for (const SnapshotInfo& snapshot : snapshots) co_await BeginDeletion(snapshot);
    co_return hosts.status();
  }
  for (SnapshotInfo& snapshot : snapshots) {
    snapshot.state = SnapshotState::kComplete;
    std::ranges::copy(*hosts, std::back_inserter(snapshot.lacking_hosts));
  }
  co_await CommitChange({.stored_snapshots = snapshots});
  for (const SnapshotInfo& snapshot : snapshots) unchecked_projects_.insert(snapshot.id.project);
  co_return snapshots.front();
}

// Indexes rotate, so that the inode numbers of a deleted snapshot return as late as possible.
uint32_t SnapshotDriver::ChooseIndex(ProjectId project) const {
  const uint32_t base_index = project == kRootProject ? 0 : kMaxSnapshotIndex;
  const auto others = catalog_.ListCompleteSnapshots(project);
  uint32_t index = others.empty() ? base_index : others.back()->index;
  do {
    index = base_index + (index % kMaxSnapshotIndex) + 1;
  } while (std::ranges::count(others, index, &SnapshotInfo::index) > 0);
  return index;
}

Task<Status> SnapshotDriver::CheckLastMirrorCopy(const SnapshotInfo& snapshot) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const std::string prefix = GetMirrorPrefix(map->pool);
  if (!snapshot.name.starts_with(prefix)) co_return Status();
  const TimePoint deadline = GetTime() + kShardCheckTimeout;
  const GetMirrorStateReply reply = HIVEFS_CO_TRY(co_await router_.Call(
      map->GetMetadataShard(kRootInode).id, GetMirrorStateRequest{}, deadline));
  if (!reply.state) co_return Status();
  // A copy that is complete before the shards report is in their reports, unless it is damaged.
  std::vector<SnapshotId> copies;
  for (const SnapshotInfo* copy : catalog_.ListCompleteSnapshots(kRootProject)) {
    if (copy->name.starts_with(prefix)) copies.push_back(copy->id);
  }
  for (const auto& reports : HIVEFS_CO_TRY(CollectValues(co_await CallShards(
           router_, map->metadata_shards, ListShardSnapshotsRequest{}, deadline)))) {
    std::erase_if(copies, [&](SnapshotId id) {
      return std::ranges::none_of(reports, [id](const ShardSnapshotReport& report) {
        return report.snapshot == id && !report.is_deleting;
      });
    });
  }
  if (copies.empty() || copies.back() != snapshot.id) co_return Status();
  co_return MakeLastCopyError(snapshot.name);
}

Task<Result<EmptyReply>> SnapshotDriver::RemoveSnapshot(RemoveSnapshotRequest request) {
  const SnapshotId id = request.snapshot;
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  if (!id.number || id.number.value > kMaxSnapshotNumber) {
    co_return MakeError(ErrorCode::kInvalidArgument, "{} is no snapshot number", id.number);
  }
  const auto found = catalog_.snapshots().find(id);
  const SnapshotInfo snapshot = found != catalog_.snapshots().end()
                                    ? found->second
                                    : SnapshotInfo{.id = id, .state = SnapshotState::kComplete};
  if (snapshot.state == SnapshotState::kCreating) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "snapshot {} is still being created",
                        snapshot.name);
  }
  if (snapshot.state != SnapshotState::kComplete) co_return EmptyReply{};
  HIVEFS_CO_TRY(co_await CheckLastMirrorCopy(snapshot));
  if (snapshot.is_held || (snapshot.IsHeldByMirror() && !request.ignores_mirror_hold)) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "snapshot {} is held; run `hivefs snapshot release {}{}` first",
                        snapshot.GetLabel(), snapshot.name,
                        id.project ? " --project " + snapshot.project_name : "");
  }
  co_await BeginDeletion(snapshot);
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> SnapshotDriver::HoldSnapshot(HoldSnapshotRequest request) {
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  const auto found = catalog_.snapshots().find(request.snapshot);
  if (found == catalog_.snapshots().end() || found->second.state != SnapshotState::kComplete) {
    co_return MakeError(ErrorCode::kNotFound, "snapshot {} is not complete, or has been removed",
                        request.snapshot.number);
  }
  SnapshotInfo snapshot = found->second;
  snapshot.is_held = request.is_held;
  if (!request.is_held && snapshot.IsHeldByMirror()) snapshot.request_id = 0;
  SnapshotCatalogCommand command{.stored_snapshots = {snapshot}};
  co_await CommitChange(std::move(command));
  unchecked_projects_.insert(snapshot.id.project);
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> SnapshotDriver::SetSchedule(SetSnapshotScheduleRequest request) {
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  co_await CommitChange({.schedule = std::pair(request.project, std::move(request.schedule))});
  schedule_errors_.erase(request.project);
  unchecked_projects_.insert(request.project);
  co_return EmptyReply{};
}

Task<> SnapshotDriver::BeginDeletion(SnapshotInfo snapshot) {
  const bool had_name =
      std::exchange(snapshot.state, SnapshotState::kDeleting) == SnapshotState::kComplete;
  SnapshotCatalogCommand command{.stored_snapshots = {snapshot}};
  co_await CommitChange(std::move(command));
  std::erase_if(name_reuse_times_, [](const auto& entry) { return entry.second <= GetTime(); });
  if (had_name) name_reuse_times_[snapshot.name] = GetTime() + kNameReuseDelay;
  tasks_.Spawn(FinishDeletion(snapshot.id));
}

Task<> SnapshotDriver::FinishDeletion(SnapshotId id) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  while (
      !CollectValues(co_await CallShards(router_, map->metadata_shards, DeleteVersionsRequest{id}))
           .ok()) {
    co_await SleepFor(kSnapshotRetryDelay);
  }
  co_await CommitChange({.erased_snapshot = id});
}

Task<> SnapshotDriver::RunSchedules() {
  while (true) {
    co_await SleepFor(kScheduleCheckInterval);
    bool has_failed = false;
    for (ProjectId next_project;;) {
      const std::vector<SnapshotInfo> due = ListDueSnapshots(next_project);
      if (due.empty()) break;
      const Status status = (co_await CreateSnapshots(due, /*is_strict=*/false)).status();
      for (const SnapshotInfo& snapshot : due) SetScheduleError(snapshot.id.project, status);
      has_failed |= !status.ok();
      next_project.value = due.back().id.project.value + 1;
    }
    for (const ProjectId project : std::exchange(unchecked_projects_, {}))
      co_await RemoveExpiredSnapshots(project);
    if (has_failed) co_await SleepFor(kFailedScheduleDelay);
  }
}

// A project that is at its limit must not fail the cut of the others.
std::vector<SnapshotInfo> SnapshotDriver::ListDueSnapshots(ProjectId first_project) {
  const Timestamp now = environment_.GetWallTime();
  std::vector<SnapshotInfo> due;
  for (auto entry = catalog_.schedules().lower_bound(first_project);
       entry != catalog_.schedules().end() && due.size() < kMaxCutProjectCount; ++entry) {
    const auto& [project, schedule] = *entry;
    std::vector<uint64_t> intervals =
        ListDueIntervals(schedule, catalog_.ListCompleteSnapshots(project), now);
    if (intervals.empty()) {
      schedule_errors_.erase(project);
      continue;
    }
    SnapshotInfo snapshot{.id = {project},
                          .name = MakeScheduledName(now, project),
                          .interval_seconds = std::move(intervals)};
    if (const Status status = CheckNewSnapshot(snapshot, due.size() + 1); !status.ok()) {
      SetScheduleError(project, status);
      continue;
    }
    due.push_back(std::move(snapshot));
    if (project == kRootProject) break;
  }
  return due;
}

void SnapshotDriver::SetScheduleError(ProjectId project, const Status& status) {
  if (status.ok()) {
    schedule_errors_.erase(project);
  } else if (std::exchange(schedule_errors_[project], status.message()) != status.message()) {
    spdlog::warn("a scheduled snapshot has failed: {}", status.message());
  }
}

Task<> SnapshotDriver::RemoveExpiredSnapshots(ProjectId project) {
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  while (catalog_.schedules().contains(project)) {
    const auto id = FindExpiredSnapshot(catalog_.schedules().at(project),
                                        catalog_.ListCompleteSnapshots(project));
    if (!id) break;
    co_await BeginDeletion(catalog_.snapshots().at(*id));
  }
}

}  // namespace hivefs
