#include "rpc/route_monitor.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "protocol/host_callbacks.h"

namespace hivefs {
namespace {

constexpr Duration kMinSearchInterval = 125ms;
constexpr Duration kMaxSearchInterval = 2s;
constexpr Duration kDirectCheckInterval = 500ms;
constexpr Duration kOfferPingTimeout = 500ms;

struct PingRequest {
  static constexpr Method kMethod{"rpc.Ping", kAllRoles};
  using Reply = EmptyReply;
};

// Succeeds if the receiver reaches the node at `address` directly.
struct OfferRelayRequest {
  static constexpr Method kMethod{"rpc.OfferRelay", kAllRoles};
  using Reply = EmptyReply;

  std::string address;
};

}  // namespace

RpcRouteMonitor::RpcRouteMonitor(RpcEndpoint& endpoint, RpcConnectionTable& connections)
    : endpoint_(endpoint), connections_(connections) {
  registrations_.push_back(endpoint.Serve<PingRequest>(
      {}, [](const Identity& /*caller*/, PingRequest /*request*/) -> Task<Result<EmptyReply>> {
        co_return EmptyReply{};
      }));
  registrations_.push_back(endpoint.Serve<OfferRelayRequest>(
      {}, [this](const Identity& /*caller*/, OfferRelayRequest request) {
        return OfferRelay(std::move(request.address));
      }));
  registrations_.push_back(endpoint.Serve<ForwardRecallRequest>(
      {}, [this](const Identity& /*caller*/, ForwardRecallRequest request) {
        return endpoint_.Call(request.journal, {}, request.recall);
      }));
  connections_.SetFailureCallback([this](const std::string& address) {
    std::ignore = tasks_.Submit([this, address] { return MonitorRoute(address); });
  });
}

RpcRouteMonitor::~RpcRouteMonitor() { connections_.SetFailureCallback(nullptr); }

Task<> RpcRouteMonitor::MonitorRoute(std::string address) {
  if (!monitored_addresses_.insert(address).second) co_return;
  std::string relay;
  Duration search_interval = kMinSearchInterval;
  uint64_t candidate_number = GenerateRandom();
  while (connections_.IsNodeAddress(address) && !co_await IsReachable(address, RpcRoute::kDirect)) {
    // An offer is used only after this further failure, because the node may have just returned.
    if (!relay.empty() && connections_.SetRelay(address, relay)) {
      spdlog::warn("{} is unreachable; relaying through {}", address, relay);
    }
    if (relay.empty() || !co_await IsReachable(address, RpcRoute::kCurrent)) {
      connections_.RemoveRelay(address);
      relay = co_await FindRelay(address, candidate_number++);
    }
    co_await SleepFor(relay.empty() ? search_interval : kDirectCheckInterval);
    search_interval =
        relay.empty() ? std::min(2 * search_interval, kMaxSearchInterval) : kMinSearchInterval;
  }
  if (connections_.RemoveRelay(address)) spdlog::info("{} needs no relay any more", address);
  monitored_addresses_.erase(address);
}

Task<std::string> RpcRouteMonitor::FindRelay(std::string address, uint64_t candidate_number) {
  std::vector<std::string> candidates = connections_.ListNodeAddresses();
  std::erase_if(candidates, [&](const auto& node) { return monitored_addresses_.contains(node); });
  if (candidates.empty()) co_return "";
  const std::string& candidate = candidates[candidate_number % candidates.size()];
  const auto offer = co_await endpoint_.Call(candidate, {}, OfferRelayRequest{std::move(address)});
  co_return offer.ok() ? candidate : "";
}

Task<bool> RpcRouteMonitor::IsReachable(std::string address, RpcRoute route) {
  const auto connection = connections_.GetConnection(address, Channel::kControl, route);
  if (!connection.ok()) co_return false;
  const Result<Buffer> reply =
      co_await (*connection)
          ->send_queue()
          .Call(MakeRequestFrame({}, PingRequest::kMethod, EncodeToBuffers(PingRequest{})));
  if (IsConnectionRefusal(reply.status())) co_return route == RpcRoute::kDirect;
  // An error reply, as from an overloaded node, also proves the route.
  co_return !(*connection)->IsUnresponsive() && !(*connection)->GetClosure();
}

Task<Result<EmptyReply>> RpcRouteMonitor::OfferRelay(std::string address) {
  const bool is_reachable =
      connections_.IsNodeAddress(address) &&
      (co_await AwaitFor(kOfferPingTimeout, IsReachable(address, RpcRoute::kDirect)))
          .value_or(false);
  if (is_reachable && offer_limiter_.ConsumeToken(GetTime())) co_return EmptyReply{};
  co_return MakeError(ErrorCode::kUnavailable, "the node cannot relay to {:?}", address);
}

}  // namespace hivefs
