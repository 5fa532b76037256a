#include "control/project_driver.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kFullPollTimeout = 2s;

}  // namespace

ProjectDriver::ProjectDriver(ShardRouter& router, Replica& replica, ControlState& state)
    : router_(router), replica_(replica), state_(state) {
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards) tasks_.Spawn(RunShardPolls(shard.id));
  tasks_.Spawn(RunQuotaChecks());
}

Task<Result<ProjectInfo>> ProjectDriver::HandleRequest(AddProjectRequest request) {
  HIVEFS_CO_TRY(ValidateObjectName("project", request.name));
  if (request.project == kRootProject && !request.is_check_only)
    co_return MakeError(ErrorCode::kInvalidArgument, "the project id must not be 0");
  HIVEFS_CO_TRY(co_await AdmitChange());
  const ProjectInfo* known = catalog_.FindProject(request.project);
  if (known != nullptr && known->name == request.name) co_return *known;
  ProjectInfo project{.id = request.project,
                      .name = std::move(request.name),
                      .last_earlier_snapshot = state_.snapshots().last_number(),
                      .parent = request.parent};
  request.settings.ApplyTo(project);
  HIVEFS_CO_TRY(catalog_.CheckAddition(project));
  if (!request.is_check_only) HIVEFS_CO_TRY(co_await CommitChange({.added_project = project}));
  co_return project;
}

Task<Result<ProjectInfo>> ProjectDriver::HandleRequest(ChangeProjectRequest request) {
  HIVEFS_CO_TRY(co_await AdmitChange());
  ProjectInfo changed = HIVEFS_CO_TRY(GetProject(request.project));
  request.change.ApplyTo(changed);
  HIVEFS_CO_TRY(catalog_.CheckNesting(changed));
  co_await poll_.PollAllShards(kFullPollTimeout);
  HIVEFS_CO_TRY(co_await CommitChange({.change = std::pair(request.project, request.change)}));
  HIVEFS_CO_TRY(co_await UpdateQuotaStates());
  const ProjectInfo project = HIVEFS_CO_TRY(GetProject(request.project));
  if (project.quota_state != QuotaState::kAvailable) co_await SleepFor(kQuotaCacheLifetime);
  co_return project;
}

Task<Result<EmptyReply>> ProjectDriver::HandleRequest(EraseProjectRequest request) {
  if (request.project == kRootProject) co_return EmptyReply{};
  HIVEFS_CO_TRY(co_await AdmitChange());
  HIVEFS_CO_TRY(co_await CommitChange({.erased_project = request.project}));
  co_return EmptyReply{};
}

Task<Result<FindProjectReply>> ProjectDriver::HandleRequest(FindProjectRequest request) {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  FindProjectReply reply{.project_count = catalog_.projects().size()};
  if (const ProjectInfo* project = catalog_.FindProject(request.name)) reply.project = *project;
  co_return reply;
}

Task<Result<ListProjectsReply>> ProjectDriver::HandleRequest(ListProjectsRequest /*request*/) {
  ListProjectsReply reply{.is_usage_current = co_await poll_.PollAllShards(kFullPollTimeout)};
  HIVEFS_CO_TRY(co_await UpdateQuotaStates());
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  for (const auto& [id, project] : catalog_.projects())
    reply.projects.push_back({project, poll_.GetTotal(id)});
  for (const auto& [id, usage] : std::map(poll_.totals().begin(), poll_.totals().end())) {
    if (catalog_.FindProject(id) == nullptr) reply.projects.push_back({{id}, usage});
  }
  co_return reply;
}

Task<Result<ProjectSpace>> ProjectDriver::HandleRequest(GetProjectSpaceRequest request) {
  const ProjectInfo* project = catalog_.FindProject(request.project);
  if (project == nullptr || !project->limits.HasAnyLimit()) co_return ProjectSpace{};
  const ProjectLimits limits = project->limits;
  // A new leader must not report the usage of only some shards while the others can answer.
  if (!poll_.IsComplete()) co_await poll_.PollAllShards(kUsagePollInterval);
  co_return ProjectSpace{limits, poll_.GetTotal(request.project)};
}

// A deposed leader soon steps down, and hosts ask again, so this needs no read barrier.
Task<Result<GetQuotaStatesReply>> ProjectDriver::HandleRequest(GetQuotaStatesRequest request) {
  GetQuotaStatesReply reply{catalog_.quota_digest()};
  if (reply.digest == request.known_digest) co_return reply;
  for (const auto& [id, project] : catalog_.projects()) {
    if (project.quota_state != QuotaState::kAvailable)
      reply.states.emplace_back(id, project.quota_state);
  }
  co_return reply;
}

Task<Status> ProjectDriver::AdmitChange() {
  HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
  co_return CheckProjectLevels(*router_.GetShardMap());
}

Task<Status> ProjectDriver::CommitChange(ProjectCatalogCommand command) {
  auto commit = [this, command = std::move(command)]() -> Task<Status> {
    const Status status = co_await state_.CommitProjectChange(command);
    has_catalog_changed_ = true;
    catalog_changed_.NotifyAll();
    co_return status;
  };
  co_return co_await tasks_.Submit(std::move(commit));
}

Result<ProjectInfo> ProjectDriver::GetProject(ProjectId id) const {
  if (const ProjectInfo* project = catalog_.FindProject(id)) return *project;
  return MakeError(ErrorCode::kNotFound, "project {} does not exist", id);
}

Task<> ProjectDriver::WaitForAnyLimit() {
  while (!catalog_.HasAnyLimit()) co_await catalog_changed_.Wait();
}

// Each shard has its own loop, so one without a leader delays no other.
Task<> ProjectDriver::RunShardPolls(ShardId shard) {
  while (true) {
    co_await WaitForAnyLimit();
    co_await SleepFor(kUsagePollInterval);
    std::ignore = co_await poll_.PollShard(shard, /*is_linearizable=*/false);
  }
}

Task<> ProjectDriver::RunQuotaChecks() {
  for (uint64_t checked_count = 0;;) {
    co_await WaitForAnyLimit();
    co_await SleepFor(kQuotaCheckInterval);
    const bool has_usage_changed =
        std::exchange(checked_count, poll_.change_count()) != poll_.change_count();
    // A failed commit sets has_catalog_changed_, so the next round repeats it.
    if (std::exchange(has_catalog_changed_, false) || has_usage_changed)
      std::ignore = co_await UpdateQuotaStates();
  }
}

Task<Status> ProjectDriver::UpdateQuotaStates() {
  const Semaphore::Permit permit = co_await update_mutex_.Acquire();
  const bool is_complete = poll_.IsComplete();
  ProjectCatalogCommand command;
  for (const auto& [id, project] : catalog_.projects()) {
    if (!project.limits.HasAnyLimit()) continue;
    const QuotaState state = project.limits.GetQuotaState(poll_.GetTotal(id));
    if (state == project.quota_state || (state < project.quota_state && !is_complete)) continue;
    spdlog::info("project {} {}", project.name,
                 state == QuotaState::kAvailable ? "is below its limits" : "has reached a limit");
    command.quota_states.emplace_back(id, state);
  }
  if (command.quota_states.empty()) co_return Status();
  co_return co_await CommitChange(std::move(command));
}

}  // namespace hivefs
