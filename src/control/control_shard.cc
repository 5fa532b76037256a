#include "control/control_shard.h"

#include "control/gc_driver.h"
#include "control/level_change.h"
#include "control/placement_driver.h"
#include "control/project_driver.h"
#include "control/snapshot_driver.h"
#include "protocol/upgrade.h"

namespace hivefs {
namespace {

class ControlShard final : public StateMachine {
 public:
  ControlShard(Environment& environment, ShardRouter& router, Replica& replica,
               ControlOptions options, DamageAudit audit_damage)
      : environment_(environment),
        router_(router),
        replica_(replica),
        options_(options),
        audit_damage_(std::move(audit_damage)),
        state_(router, replica) {
    ServeRequests();
  }

  std::any Apply(uint64_t /*log_index*/, const Buffer& command) override {
    const Result<ControlCommand> decoded = Decode<ControlCommand>(command);
    if (!decoded.ok()) return UndecodableCommand{decoded.status()};
    return state_.ApplyCommand(*decoded);
  }

  void StartLeading() override {
    gc_driver_ = std::make_unique<GcDriver>(
        router_, replica_, state_, options_.gc_interval,
        [this] { return placement_driver_->PollForkedReplicas(); },
        [this] { return placement_driver_->HasNearlyFullNode(); });
    placement_driver_ = std::make_unique<PlacementDriver>(router_, replica_, state_, options_);
    loss_driver_ =
        std::make_unique<LossDriver>(environment_, router_, state_, *gc_driver_, audit_damage_);
    project_driver_ = std::make_unique<ProjectDriver>(router_, replica_, state_);
    snapshot_driver_ = std::make_unique<SnapshotDriver>(environment_, router_, replica_, state_);
  }

  void StopLeading() override {
    // Cancels the running handlers, which use the drivers.
    registrations_.clear();
    snapshot_driver_.reset();
    project_driver_.reset();
    loss_driver_.reset();
    gc_driver_.reset();
    placement_driver_.reset();
    ServeRequests();
  }

  Result<std::string> NormalizeRow(std::string_view key, std::string_view value) const override {
    return ControlState::NormalizeRow(key, value);
  }

  void ReloadState() override { state_.LoadFromStore(); }

 private:
  void ServeRequests() {
    ServeOnLeader<AddNodeRequest, RemoveNodeRequest, AnnounceStopRequest, SplitShardRequest,
                  CheckPlacementRequest, SetErasureCodeRequest>(
        [this](auto request) { return placement_driver_->HandleRequest(std::move(request)); });
    ServeOnLeader<RevokeCredentialsRequest>([this](auto request) {
      if (request.includes_present.value_or(false))
        request.time = std::max(request.time, environment_.GetWallTime());
      return placement_driver_->HandleRequest(std::move(request));
    });
    ServeOnLeader<CreateSnapshotRequest, RemoveSnapshotRequest, HoldSnapshotRequest,
                  SetSnapshotScheduleRequest, ListSnapshotsRequest, ListSnapshotNamesRequest>(
        [this](auto request) { return snapshot_driver_->HandleRequest(std::move(request)); });
    ServeOnLeader<AddProjectRequest, ChangeProjectRequest, EraseProjectRequest, FindProjectRequest,
                  ListProjectsRequest, GetProjectSpaceRequest, GetQuotaStatesRequest>(
        [this](auto request) { return project_driver_->HandleRequest(std::move(request)); });
    ServeOnLeader<RunGcRequest>([this](auto request) { return RunGc(request); });
    ServeOnLeader<StartGcRequest, HoldGcRequest>(
        [this](auto request) { return gc_driver_->HandleRequest(request); });
    ServeOnLeader<RecordLossRequest>(
        [this](auto request) { return loss_driver_->HandleRequest(request); });
    ServeOnLeader<RaiseLevelsRequest>(
        [this](auto request) { return RaiseMapLevels(router_, state_, request.levels); });
    ServeOnLeader<GetControlStatusRequest>([this](auto) { return GetControlStatus(); });
  }

  template <typename... Requests>
  void ServeOnLeader(auto handler) {
    const auto guarded_handler = [this, handler]<typename Request>(
                                     const Identity&,
                                     Request request) -> Task<Result<typename Request::Reply>> {
      HIVEFS_CO_TRY(replica_.CheckLeader());
      co_return co_await handler(std::move(request));
    };
    RpcEndpoint& endpoint = router_.GetEndpoint();
    (registrations_.push_back(endpoint.Serve<Requests>(kControlShard, guarded_handler)), ...);
  }

  Task<Result<GcProgress>> RunGc(RunGcRequest request) {
    co_await snapshot_driver_->AwaitDeletions();
    co_return co_await gc_driver_->HandleRequest(request);
  }

  Task<Result<ControlStatus>> GetControlStatus() {
    HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
    ControlStatus status{state_.gc_progress(), gc_driver_->last_error()};
    if (const AcceptedLossState loss = state_.loss_progress().state;
        loss != AcceptedLossState::kNone) {
      status.accepted_loss = loss;
    }
    if (const uint64_t version = placement_driver_->GetSettledMapVersion())
      status.settled_map_version = version;
    co_return status;
  }

  Environment& environment_;
  ShardRouter& router_;
  Replica& replica_;
  const ControlOptions options_;
  const DamageAudit audit_damage_;
  ControlState state_;
  std::unique_ptr<GcDriver> gc_driver_;
  std::unique_ptr<PlacementDriver> placement_driver_;
  std::unique_ptr<LossDriver> loss_driver_;
  std::unique_ptr<ProjectDriver> project_driver_;
  std::unique_ptr<SnapshotDriver> snapshot_driver_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace

std::unique_ptr<StateMachine> CreateControlShard(Environment& environment, ShardRouter& router,
                                                 Replica& replica, ControlOptions options,
                                                 DamageAudit audit_damage) {
  return std::make_unique<ControlShard>(environment, router, replica, options,
                                        std::move(audit_damage));
}

}  // namespace hivefs
