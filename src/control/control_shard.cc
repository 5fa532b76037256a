#include "control/control_shard.h"

#include "control/gc_driver.h"
#include "control/placement_driver.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kMapFetchTimeout = 5s;

class ControlShard final : public StateMachine {
 public:
  ControlShard(Environment& environment, ShardRouter& router, Replica& replica,
               ControlOptions options)
      : environment_(environment),
        router_(router),
        replica_(replica),
        options_(options),
        state_(router, replica) {
    ServeRequests();
  }

  std::any Apply(uint64_t /*log_index*/, const Buffer& command) override {
    const Result<ControlCommand> decoded = Decode<ControlCommand>(command);
    if (!decoded.ok()) return UndecodableCommand{decoded.status()};
    return state_.ApplyCommand(*decoded);
  }

  void StartLeading() override {
    gc_driver_ =
        std::make_unique<GcDriver>(router_, replica_, state_, options_.gc_interval,
                                   [this] { return placement_driver_->HasForkedReplicas(); });
    placement_driver_ = std::make_unique<PlacementDriver>(router_, replica_, state_, options_);
  }

  void StopLeading() override {
    // Cancels the running handlers, which use the drivers.
    registrations_.clear();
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
    ServeOnLeader<AddNodeRequest, RemoveNodeRequest, AnnounceStopRequest, RevokeCredentialsRequest,
                  CheckPlacementRequest>(
        [this](auto request) { return placement_driver_->HandleRequest(std::move(request)); });
    ServeOnLeader<RunGcRequest, StartGcRequest, HoldGcRequest>(
        [this](auto request) { return gc_driver_->HandleRequest(request); });
    ServeOnLeader<RecountReferencesRequest>(
        [this](auto request) { return HandleAcceptedLoss(request); });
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

  Task<Result<ControlStatus>> GetControlStatus() {
    HIVEFS_CO_TRY(co_await replica_.AwaitReadBarrier());
    co_return ControlStatus{state_.gc_progress(), gc_driver_->last_error()};
  }

  // Absent nodes and hosts may have maps of an abandoned history, with higher versions. The current
  // map must supersede them, but only if it reaches every shard: otherwise it may be the outdated
  // one. The time orders even two histories that were restored from the same backup.
  Task<Result<EmptyReply>> HandleAcceptedLoss(RecountReferencesRequest request) {
    for (bool is_new_map = true; is_new_map;) {
      HIVEFS_CO_TRY(co_await gc_driver_->AwaitShardLeaders());
      is_new_map = co_await FetchNewerMap();
    }
    const uint64_t microseconds =
        std::max<int64_t>(environment_.GetWallTime().seconds, 0) * 1'000'000;
    HIVEFS_CO_TRY(co_await state_.ModifyShardMap([](ShardMap&) { return Status(); }, microseconds));
    co_return co_await gc_driver_->HandleRequest(request);
  }

  // Returns whether the router has adopted the map of another node.
  Task<bool> FetchNewerMap() {
    const auto map = router_.GetShardMap();
    std::vector<Result<ShardMap>> replies = co_await CallNodes(
        router_.GetEndpoint(), map->nodes, GetShardMapRequest{}, GetTime() + kMapFetchTimeout);
    const uint64_t previous_version = router_.GetShardMap()->version;
    for (Result<ShardMap>& reply : replies) {
      if (reply.ok()) router_.UpdateShardMap(*std::move(reply));
    }
    co_return router_.GetShardMap()->version != previous_version;
  }

  Environment& environment_;
  ShardRouter& router_;
  Replica& replica_;
  const ControlOptions options_;
  ControlState state_;
  std::unique_ptr<GcDriver> gc_driver_;
  std::unique_ptr<PlacementDriver> placement_driver_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace

std::unique_ptr<StateMachine> CreateControlShard(Environment& environment, ShardRouter& router,
                                                 Replica& replica, ControlOptions options) {
  return std::make_unique<ControlShard>(environment, router, replica, options);
}

}  // namespace hivefs
