#include "control/snapshot_driver.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "control/snapshot_cut.h"
#include "control/snapshot_retention.h"
#include "node_status/node_space.h"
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
  SnapshotInfo snapshot{
      .id = {request.project}, .name = std::move(request.name), .request_id = request.request_id};
  co_return co_await RunDetached(CreateSnapshot(std::move(snapshot), request.is_strict));
}

Task<Result<EmptyReply>> SnapshotDriver::HandleRequest(RemoveSnapshotRequest request) {
  HIVEFS_CO_TRY(co_await AdmitRequest(request.snapshot.project));
  co_return co_await RunDetached(RemoveSnapshot(request.snapshot));
}

Task<Result<EmptyReply>> SnapshotDriver::HandleRequest(HoldSnapshotRequest request) {
  HIVEFS_CO_TRY(co_await AdmitRequest(request.snapshot.project));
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
    if (id.project == request.project) reply.snapshots.push_back(snapshot);
  }
  if (catalog_.schedules().contains(request.project)) {
    reply.schedule = catalog_.schedules().at(request.project);
    reply.schedule_error = schedule_errors_[request.project];
  }
  co_return reply;
}

Task<Result<std::vector<NamedSnapshot>>> SnapshotDriver::HandleRequest(
    ListSnapshotNamesRequest request) {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  std::vector<NamedSnapshot> names;
  for (const SnapshotInfo* snapshot : catalog_.ListCompleteSnapshots(request.project))
    names.push_back({snapshot->name, snapshot->id, snapshot->index});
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
  if (project == kRootProject) co_return Status();
  co_return MakeError(ErrorCode::kNotFound, "project {} does not exist", project);
}

// A proposal fails during a transfer of the leadership. If that succeeds, this task is cancelled.
Task<> SnapshotDriver::CommitChange(SnapshotCatalogCommand command) {
  while (!(co_await state_.CommitSnapshotChange(command)).ok())
    co_await SleepFor(kSnapshotRetryDelay);
  catalog_changed_.NotifyAll();
}

Task<Result<SnapshotInfo>> SnapshotDriver::CreateSnapshot(SnapshotInfo snapshot, bool is_strict) {
  const Semaphore::Permit permit = co_await cut_mutex_.Acquire();
  // A running removal has freed its name, but may not have recorded the time of its reuse yet.
  std::optional change_permit = co_await change_mutex_.Acquire();
  const auto others = catalog_.ListCompleteSnapshots(snapshot.id.project);
  for (const SnapshotInfo* other : others) {
    if (other->name != snapshot.name) continue;
    if (snapshot.request_id != 0 && other->request_id == snapshot.request_id) co_return *other;
    co_return MakeError(ErrorCode::kAlreadyExists, "snapshot {} already exists", snapshot.name);
  }
  if (others.size() >= kMaxSnapshotCount) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "the pool has reached its limit of {} snapshots; remove one with `hivefs "
                        "snapshot remove NAME`",
                        kMaxSnapshotCount);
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
    Result<SnapshotInfo> complete = co_await TryCut(snapshot, is_strict, max_delay);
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
    if (space.ok() && !map->nodes[index].is_removing &&
        (GetSpaceLevel(*space) != SpaceLevel::kAvailable ||
         space->first_disk_level != FirstDiskLevel::kAvailable)) {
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

Task<Result<SnapshotInfo>> SnapshotDriver::TryCut(SnapshotInfo snapshot, bool is_strict,
                                                  Duration max_delay) {
  snapshot.create_time = environment_.GetWallTime();
  snapshot.id.number =
      ChooseNumber(std::max(catalog_.last_number(), last_shard_number_), snapshot.create_time);
  snapshot.index = ChooseIndex(snapshot.id.project);
  co_await CommitChange({.stored_snapshot = snapshot});
  Result<std::vector<LackingHost>> hosts = co_await RunSnapshotCut(router_, snapshot.id, max_delay);
  if (hosts.ok() && is_strict && !hosts->empty()) hosts = DescribeLackingHosts(*hosts);
  if (!hosts.ok()) {
    if (hosts.status().code() == ErrorCode::kConflict)
      last_shard_number_ = std::max(last_shard_number_, SnapshotNumber{hosts.status().detail()});
    co_await BeginDeletion(snapshot);
    co_return hosts.status();
  }
  snapshot.state = SnapshotState::kComplete;
  snapshot.lacking_hosts = *std::move(hosts);
  co_await CommitChange({.stored_snapshot = snapshot});
  co_return snapshot;
}

// Indexes rotate, so that the inode numbers of a deleted snapshot return as late as possible.
uint32_t SnapshotDriver::ChooseIndex(ProjectId project) const {
  const auto others = catalog_.ListCompleteSnapshots(project);
  uint32_t index = others.empty() ? 0 : others.back()->index;
  do {
    index = (index % kMaxSnapshotIndex) + 1;
  } while (std::ranges::count(others, index, &SnapshotInfo::index) > 0);
  return index;
}

Task<Result<EmptyReply>> SnapshotDriver::RemoveSnapshot(SnapshotId id) {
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
  if (snapshot.is_held) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "snapshot {0} is held; run `hivefs snapshot release {0}` first",
                        snapshot.name);
  }
  if (snapshot.state == SnapshotState::kComplete) co_await BeginDeletion(snapshot);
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
  co_await CommitChange({.stored_snapshot = std::move(snapshot)});
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> SnapshotDriver::SetSchedule(SetSnapshotScheduleRequest request) {
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  co_await CommitChange({.schedule = std::pair(request.project, std::move(request.schedule))});
  schedule_errors_.erase(request.project);
  co_return EmptyReply{};
}

Task<> SnapshotDriver::BeginDeletion(SnapshotInfo snapshot) {
  const bool had_name =
      std::exchange(snapshot.state, SnapshotState::kDeleting) == SnapshotState::kComplete;
  co_await CommitChange({.stored_snapshot = snapshot});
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
    for (const auto& [project, schedule] : std::map(catalog_.schedules())) {
      const Timestamp now = environment_.GetWallTime();
      SnapshotInfo snapshot{.id = {project},
                            .name = MakeScheduledName(now),
                            .interval_seconds = ListDueIntervals(
                                schedule, catalog_.ListCompleteSnapshots(project), now)};
      Status status;
      if (!snapshot.interval_seconds.empty())
        status = (co_await CreateSnapshot(std::move(snapshot), /*is_strict=*/false)).status();
      if (!status.ok() && status.message() != schedule_errors_[project])
        spdlog::warn("a scheduled snapshot has failed: {}", status.message());
      schedule_errors_[project] = status.message();
      co_await RemoveExpiredSnapshots(project);
      if (!status.ok()) co_await SleepFor(kFailedScheduleDelay);
    }
  }
}

Task<> SnapshotDriver::RemoveExpiredSnapshots(ProjectId project) {
  const Semaphore::Permit permit = co_await change_mutex_.Acquire();
  while (const auto id = FindExpiredSnapshot(catalog_.schedules().at(project),
                                             catalog_.ListCompleteSnapshots(project))) {
    co_await BeginDeletion(catalog_.snapshots().at(*id));
  }
}

}  // namespace hivefs
