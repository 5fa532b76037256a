#pragma once

#include "async/notifier.h"
#include "async/task_scope.h"
#include "control/control_state.h"
#include "control/usage_poll.h"

namespace hivefs {

// Keeps the catalog of projects, for as long as this node leads the control group. While any
// project has a limit, it polls the metadata shards, and commits which projects have reached
// theirs.
class ProjectDriver {
 public:
  ProjectDriver(ShardRouter& router, Replica& replica, ControlState& state);

  Task<Result<ProjectInfo>> HandleRequest(AddProjectRequest request);
  Task<Result<ProjectInfo>> HandleRequest(ChangeProjectRequest request);
  Task<Result<EmptyReply>> HandleRequest(EraseProjectRequest request);
  Task<Result<FindProjectReply>> HandleRequest(FindProjectRequest request);
  Task<Result<ListProjectsReply>> HandleRequest(ListProjectsRequest request);
  Task<Result<ProjectSpace>> HandleRequest(GetProjectSpaceRequest request);
  Task<Result<GetQuotaStatesReply>> HandleRequest(GetQuotaStatesRequest request);

 private:
  // Confirms the leadership, and that the pool can have projects.
  Task<Status> AdmitChange();
  // Completes also if the connection of the request closes.
  Task<Status> CommitChange(ProjectCatalogCommand command);
  Result<ProjectInfo> GetProject(ProjectId id) const;
  Task<> WaitForAnyLimit();
  Task<> RunShardPolls(ShardId shard);
  Task<> RunQuotaChecks();
  Task<Status> UpdateQuotaStates();

  ShardRouter& router_;
  Replica& replica_;
  ControlState& state_;
  const ProjectCatalog& catalog_ = state_.projects();
  UsagePoll poll_{router_};
  Semaphore update_mutex_{1};
  bool has_catalog_changed_ = true;  // Since the last check of the quotas.
  Notifier catalog_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
