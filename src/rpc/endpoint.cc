#include "rpc/endpoint.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "rpc/route_monitor.h"

namespace hivefs {
namespace {

// A larger bulk call falls back only to an idle control connection. The many uploads of a large
// batch would otherwise delay the control messages.
constexpr size_t kMaxBusyFallbackBytes = 1 * kKiB;
// A peer that lost power resets an idle connection only when it receives something.
constexpr Duration kIdleProbeInterval = 15s;
constexpr Duration kMinReconnectDelay = 120ms;
constexpr Duration kRefusedReconnectDelay = 2s;
constexpr Duration kAcceptRetryDelay = 100ms;

// A peer cannot tell an unknown method from one that it does not serve now. It answers both with
// kNotLeader, which callers retry.
Status CheckMethodLevel(const RpcConnection& connection, const Method& method) {
  if (connection.peer_hello().value_or(Hello{}).level >= method.min_level) return {};
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "{} needs hivefs {} or later, and {} runs an earlier release", method.name,
                   GetReleaseName(method.min_level), connection.peer().name);
}

class StreamRpcEndpoint final : public RpcEndpoint {
 public:
  StreamRpcEndpoint(Environment& environment, size_t host_memory_bytes)
      : environment_(environment),
        connections_(
            std::make_shared<RpcConnectionTable>(environment, handlers_, host_memory_bytes)) {}

  ~StreamRpcEndpoint() override { connections_->CloseAll(); }

  Status Listen(std::string address) override {
    auto listener = HIVEFS_TRY(environment_.GetNetwork().Listen(std::move(address)));
    connections_->MarkAsServer();
    RunOnMainLoop([this, listener = std::move(listener)]() mutable {
      tasks_.Spawn(AcceptConnections(std::move(listener)));
    });
    return {};
  }

  void AnnounceJournal(JournalId journal) override { connections_->AnnounceJournal(journal); }

  void KeepConnected(std::string address) override {
    RunOnMainLoop([this, address = std::move(address)] {
      const auto [entry, is_new] = reconnect_tasks_.try_emplace(address);
      if (is_new) entry->second.Spawn(MaintainConnection(address));
    });
  }

  void StopKeepingConnected(std::string address) override {
    RunOnMainLoop([this, address = std::move(address)] { reconnect_tasks_.erase(address); });
  }

  void SubscribeToNodes() override { connections_->SubscribeToNodes(); }

  void PublishToHosts(Method method, BufferList request) override {
    connections_->PublishToHosts(MakeRequestFrame(ShardId{}, method, std::move(request)));
  }

  void SetPermanentRevocationTimes(std::map<std::string, Timestamp> revocation_times) override {
    connections_->SetPermanentRevocationTimes(std::move(revocation_times));
  }
  void SetRevocationTimes(std::map<std::string, Timestamp> revocation_times) override {
    connections_->SetRevocationTimes(std::move(revocation_times));
  }

  void SetRequiredLevels(FeatureLevels levels) override { connections_->SetRequiredLevels(levels); }

  void SetLastNodeId(NodeId last_node_id, bool has_sole_control_voter) override {
    connections_->SetLastNodeId(last_node_id, has_sole_control_voter);
  }
  void RequireLastNodeId(NodeId last_node_id) override {
    connections_->RequireLastNodeId(last_node_id);
  }
  NodeId GetHostsLastNodeId() override { return connections_->GetHostsLastNodeId(); }

  void SetNodeAddresses(std::vector<std::string> addresses) override {
    connections_->SetNodeAddresses(std::move(addresses));
  }

  std::vector<std::string> ListRelayedPeers() override { return connections_->ListRelayedPeers(); }

  std::set<JournalId> ListConnectedJournals() override {
    return connections_->ListConnectedJournals();
  }
  std::map<JournalId, FeatureLevel> ListMountLevels() override {
    return connections_->ListMountLevels();
  }
  bool HasJournalClosed(JournalId journal) override {
    return connections_->HasJournalClosed(journal);
  }
  TimePoint GetReplyProgressTime(const std::string& address) override {
    return connections_->GetReplyProgressTime(address);
  }

  Task<Result<Buffer>> CallRaw(Destination destination, ShardId shard, Method method,
                               BufferList request) override {
    HIVEFS_CO_TRY(CheckRpcPayloadSize(request).WithContext(method.name));
    if (GetTotalSize(request) < method.min_bulk_bytes) method.channel = Channel::kControl;
    auto connection = HIVEFS_CO_TRY(connections_->GetConnection(destination, method.channel));
    if (!connection->IsEstablished() && GetTotalSize(request) < method.control_fallback_bytes) {
      auto control = HIVEFS_CO_TRY(connections_->GetConnection(destination, Channel::kControl));
      if (GetTotalSize(request) <= kMaxBusyFallbackBytes || !control->send_queue().HasCalls())
        connection = std::move(control);
    }
    Result<Buffer> reply =
        co_await connection->send_queue().Call(MakeRequestFrame(shard, method, std::move(request)));
    if (reply.status().code() == ErrorCode::kNotLeader)
      HIVEFS_CO_TRY(CheckMethodLevel(*connection, method));
    co_return reply;
  }

  void SendRaw(Destination destination, ShardId shard, Method method, BufferList request) override {
    SendFrame(destination, method, MakeRequestFrame(shard, method, std::move(request)));
  }

  void SendUnconfirmed(std::string address, Method method, BufferList request) override {
    OutgoingRpcFrame frame = MakeRequestFrame(ShardId{}, method, std::move(request));
    frame.header.type = RpcFrameType::kUnconfirmedRequest;
    SendFrame(std::move(address), method, std::move(frame));
  }

  std::unique_ptr<HandlerRegistration> ServeRaw(ShardId shard, Method method,
                                                RawHandler handler) override {
    return handlers_->AddHandler(shard, method, std::move(handler));
  }

 private:
  void SendFrame(const Destination& destination, const Method& method, OutgoingRpcFrame frame) {
    if (const Status status = CheckRpcPayloadSize(frame.payload); !status.ok()) {
      spdlog::error("cannot send {}: {}", method.name, status.message());
      return;
    }
    const auto connection = connections_->GetConnection(destination, method.channel);
    if (connection.ok()) (*connection)->send_queue().PushOneWayRequest(std::move(frame));
  }

  void RunOnMainLoop(Callback callback) {
    std::ignore = tasks_.Submit([callback = std::move(callback)]() mutable -> Task<> {
      callback();
      co_return;
    });
  }

  Task<> AcceptConnections(std::unique_ptr<Listener> listener) {
    while (true) {
      auto pending = co_await listener->Accept();
      if (pending.ok()) {
        connections_->AddIncoming(*std::move(pending));
        co_await YieldToLoop();
      } else {
        spdlog::warn("{}", pending.status().message());
        co_await SleepFor(kAcceptRetryDelay);
      }
    }
  }

  Task<> MaintainConnection(std::string address) {
    while (true) {
      const auto connection = TakeValue(connections_->GetConnection(address, Channel::kControl));
      std::optional<Status> reason;
      while (true) {
        reason = co_await AwaitUntil(GetNextProbeTime(), connection->WaitUntilClosed());
        if (reason) break;
        connection->ProbePeer();
      }
      const Duration delay =
          reason->code() == ErrorCode::kUnavailable ? kMinReconnectDelay : kRefusedReconnectDelay;
      co_await SleepFor(delay + Duration(GenerateRandom() % delay.count()));
    }
  }

  // All idle connections share one wakeup.
  TimePoint GetNextProbeTime() {
    if (next_probe_time_ <= GetTime()) next_probe_time_ = GetTime() + kIdleProbeInterval;
    return next_probe_time_;
  }

  Environment& environment_;
  const std::shared_ptr<RpcHandlerTable> handlers_ = std::make_shared<RpcHandlerTable>();
  const std::shared_ptr<RpcConnectionTable> connections_;

  // Only the main loop accesses these.
  RpcRouteMonitor route_monitor_{*this, *connections_};
  TimePoint next_probe_time_ = TimePoint::min();
  std::map<std::string, TaskScope> reconnect_tasks_;
  TaskScope tasks_;
};

}  // namespace

std::unique_ptr<RpcEndpoint> RpcEndpoint::Create(Environment& environment,
                                                 size_t host_memory_bytes) {
  return std::make_unique<StreamRpcEndpoint>(environment, host_memory_bytes);
}

}  // namespace hivefs
