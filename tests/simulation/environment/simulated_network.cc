#include "simulation/environment/simulated_network.h"

#include <cerrno>

#include "async/wait.h"
#include "simulation/environment/simulated_socket.h"

namespace hivefs {
namespace {

constexpr Duration kConnectTimeout = 2s;
constexpr Duration kConnectRetransmitInterval = 250ms;

class AcceptedStream final : public PendingStream {
 public:
  AcceptedStream(std::unique_ptr<Stream> stream, std::string peer_name, Status authentication)
      : stream_(std::move(stream)),
        peer_name_(std::move(peer_name)),
        authentication_(std::move(authentication)) {}

  std::string GetPeerAddress() const override { return peer_name_ + ":0"; }
  Task<Result<std::unique_ptr<Stream>>> RunHandshake() override {
    if (!authentication_.ok()) co_return authentication_;
    co_return std::move(stream_);
  }

 private:
  std::unique_ptr<Stream> stream_;
  std::string peer_name_;
  Status authentication_;
};

}  // namespace

class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedFabric& fabric, const SimulatedNetwork& server, std::string address)
      : fabric_(fabric), server_(server), address_(std::move(address)) {
    fabric_.listeners_[address_] = this;
    fabric_.names_by_address_[address_] = server.name();
  }
  ~SimulatedListener() override { fabric_.listeners_.erase(address_); }

  std::string GetAddress() const override { return address_; }

  Task<Result<std::unique_ptr<PendingStream>>> Accept() override {
    while (backlog_.empty()) co_await backlog_changed_.Wait();
    std::unique_ptr<PendingStream> stream = std::move(backlog_.front());
    backlog_.pop_front();
    co_return std::move(stream);
  }

  // Returns the stream of `client`.
  Result<std::unique_ptr<Stream>> AddConnection(const SimulatedNetwork& client) {
    auto streams = SimulatedSocket::CreateStreams(fabric_, client, server_);
    backlog_.push_back(std::make_unique<AcceptedStream>(std::move(streams.second), client.name(),
                                                        server_.AuthenticatePeer(client)));
    backlog_changed_.NotifyAll();
    HIVEFS_TRY(client.AuthenticatePeer(server_));
    return std::move(streams.first);
  }

 private:
  SimulatedFabric& fabric_;
  const SimulatedNetwork& server_;
  const std::string address_;
  std::deque<std::unique_ptr<PendingStream>> backlog_;
  Notifier backlog_changed_;
};

void SimulatedFabric::Partition(const std::vector<std::string>& left,
                                const std::vector<std::string>& right) {
  for (const std::string& left_name : left) {
    for (const std::string& right_name : right) {
      BlockLink(left_name, right_name);
      BlockLink(right_name, left_name);
    }
  }
}

Duration SimulatedFabric::ReserveLink(const std::string& source, const std::string& destination,
                                      uint64_t byte_count) {
  const auto reserve = [&](LimitedLink& link) {
    return link.idle_time = std::max(link.idle_time, scheduler_.elapsed_time()) +
                            Duration(byte_count * Duration(1s).count() / link.bytes_per_second);
  };
  const Duration receive_time = reserve(limited_links_.at(destination));
  const auto sender = limited_links_.find(source);
  if (sender == limited_links_.end() || !sender->second.counts_sent_bytes) return receive_time;
  return std::max(receive_time, reserve(sender->second));
}

void SimulatedFabric::HealAll() {
  blocks_relays_ = false;
  blocked_links_.clear();
  isolated_names_.clear();
  for (const auto& socket : ListSockets()) socket->ScheduleDelivery();
}

bool SimulatedFabric::IsBlocked(const std::string& source, const std::string& destination) const {
  if (source == destination) return false;
  return isolated_names_.contains(source) || isolated_names_.contains(destination) ||
         (!blocked_links_.empty() && blocked_links_.contains({source, destination}));
}

void SimulatedFabric::ResetConnections(const std::string& name, double probability) {
  for (const auto& socket : ListSockets()) {
    if (socket->local().name() != name || !scheduler_.random().GenerateBool(probability)) continue;
    socket->AbortBothEnds();
  }
}

void SimulatedFabric::PowerOff(const std::string& name) {
  powered_off_names_.insert(name);
  for (const auto& socket : ListSockets()) {
    if (socket->local().name() == name) socket->Abort();
  }
}

std::vector<std::shared_ptr<SimulatedSocket>> SimulatedFabric::ListSockets() {
  std::erase_if(sockets_, [](const auto& socket) { return socket->IsFinished(); });
  return sockets_;
}

Result<std::unique_ptr<Listener>> SimulatedNetwork::Listen(std::string address) {
  fabric_.powered_off_names_.erase(name_);
  if (address.ends_with(":0")) {
    address.replace(address.size() - 1, 1, std::to_string(fabric_.next_port_++));
  }
  if (fabric_.listeners_.contains(address)) return Status::FromErrno(EADDRINUSE, address);
  return std::make_unique<SimulatedListener>(fabric_, *this, std::move(address));
}

Task<Result<std::unique_ptr<Stream>>> SimulatedNetwork::Connect(std::string address) {
  fabric_.powered_off_names_.erase(name_);
  const TimePoint deadline = GetTime() + kConnectTimeout;
  co_await SleepFor(4 * fabric_.SampleLatency());
  while (!IsReachable(address)) {
    if (GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable, "{}: connection timed out", address);
    }
    co_await SleepFor(kConnectRetransmitInterval);
  }
  const auto listener = fabric_.listeners_.find(address);
  if (listener == fabric_.listeners_.end()) {
    co_return MakeError(ErrorCode::kUnavailable, "{}: connection refused", address);
  }
  co_return listener->second->AddConnection(*this);
}

Status SimulatedNetwork::AuthenticatePeer(const SimulatedNetwork& peer) const {
  if (peer.pool_name_ == pool_name_) return {};
  return MakeError(ErrorCode::kPermissionDenied, "{} has no credential of this pool", peer.name_);
}

bool SimulatedNetwork::IsReachable(const std::string& address) const {
  const auto server = fabric_.names_by_address_.find(address);
  if (server == fabric_.names_by_address_.end()) return true;
  return !fabric_.powered_off_names_.contains(server->second) &&
         !fabric_.IsBlocked(name_, server->second) && !fabric_.IsBlocked(server->second, name_);
}

}  // namespace hivefs
