#include "rpc/connection_table.h"

#include <set>

namespace hivefs {
namespace {

// A one-way request without a payload. Nodes before release 0.4.1 ignore it.
constexpr Method kSubscribeMethod{"rpc.Subscribe", kAllRoles};

void SendSubscription(RpcConnection& connection) {
  connection.send_queue().PushOneWayRequest(MakeRequestFrame({}, kSubscribeMethod, {}));
}

Status MakeShutdownError() { return {ErrorCode::kUnavailable, "the process is stopping"}; }

}  // namespace

Result<std::shared_ptr<RpcConnection>> RpcConnectionTable::GetConnection(
    const Destination& destination, Channel channel, RpcRoute route) {
  const MutexLock lock(mutex_);
  if (is_closed_) return MakeShutdownError();
  if (const auto* journal = std::get_if<JournalId>(&destination)) {
    const auto entry = journal_connections_.find(*journal);
    if (entry != journal_connections_.end()) {
      for (auto newest = entry->second.rbegin(); newest != entry->second.rend(); ++newest) {
        if (!newest->second->IsUnresponsive()) return newest->second;
      }
      return entry->second.rbegin()->second;
    }
    return MakeError(ErrorCode::kUnavailable, "the host of journal {:016x} is not connected",
                     *journal);
  }
  const auto& address = std::get<std::string>(destination);
  const auto relay = route == RpcRoute::kCurrent ? relays_.find(address) : relays_.end();
  const bool is_direct = relay == relays_.end();
  ConnectionPointer& connection =
      is_direct ? outgoing_[channel][address] : relay->second.connections[channel];
  const auto closure = connection ? connection->GetClosure() : std::nullopt;
  if (!connection || closure) {
    connection = CreateConnection(address, SelectLoop(channel));
    if (channel == Channel::kControl && own_journal_) SendAnnouncement(*connection);
    if (channel == Channel::kControl && is_subscriber_) SendSubscription(*connection);
    connection->StartOutgoing(closure, is_direct ? "" : relay->second.address);
  }
  return connection;
}

void RpcConnectionTable::AddIncoming(std::unique_ptr<PendingStream> pending) {
  const MutexLock lock(mutex_);
  if (incoming_handshakes_.size() >= kMaxHandshakeCount) {
    incoming_handshakes_.begin()->second->Close(MakeError(
        ErrorCode::kUnavailable, "more than {} handshakes are unfinished", kMaxHandshakeCount));
    incoming_handshakes_.erase(incoming_handshakes_.begin());
  }
  const ConnectionPointer connection =
      CreateConnection(pending->GetPeerAddress(), SelectLoop(Channel::kControl));
  incoming_handshakes_.emplace(connection->id(), connection);
  connection->StartIncoming(std::move(pending));
}

void RpcConnectionTable::MarkAsServer() {
  const MutexLock lock(mutex_);
  is_server_ = true;
}

void RpcConnectionTable::AnnounceJournal(JournalId journal) {
  const MutexLock lock(mutex_);
  own_journal_ = journal;
  for (const auto& [address, connection] : outgoing_[Channel::kControl]) {
    SendAnnouncement(*connection);
  }
}

void RpcConnectionTable::SubscribeToNodes() {
  const MutexLock lock(mutex_);
  is_subscriber_ = true;
  for (const auto& [address, connection] : outgoing_[Channel::kControl]) {
    SendSubscription(*connection);
  }
}

void RpcConnectionTable::PublishToHosts(const OutgoingRpcFrame& request) {
  const MutexLock lock(mutex_);
  published_request_ = request;
  for (const uint64_t id : subscribers_) admitted_.at(id)->send_queue().PushOneWayRequest(request);
}

void RpcConnectionTable::SetRevocationTimes(std::map<std::string, Timestamp> revocation_times) {
  const MutexLock lock(mutex_);
  if (revocation_times == revocation_times_) return;
  revocation_times_ = std::move(revocation_times);
  for (const auto& [id, connection] : admitted_) {
    const Status status = CheckRevocation(*connection);
    if (!status.ok()) connection->Close(status);
  }
}

void RpcConnectionTable::SetPermanentRevocationTimes(
    std::map<std::string, Timestamp> revocation_times) {
  const MutexLock lock(mutex_);
  permanent_revocation_times_ = std::move(revocation_times);
}

void RpcConnectionTable::SetRequiredLevels(FeatureLevels levels) {
  const MutexLock lock(mutex_);
  if (std::exchange(required_levels_, levels) == levels) return;
  for (const auto& [id, connection] : admitted_) {
    const Status status = CheckPeerLevel(*connection);
    if (!status.ok()) connection->Close(status);
  }
}

// An open connection stays: its hello may be old, and a restore ends the node's process.
void RpcConnectionTable::SetLastNodeId(NodeId last_node_id, bool has_sole_control_voter) {
  const MutexLock lock(mutex_);
  growth_check_.RecordMap(last_node_id, has_sole_control_voter);
}

void RpcConnectionTable::RequireLastNodeId(NodeId last_node_id) {
  const MutexLock lock(mutex_);
  growth_check_.RequireLastNodeId(last_node_id);
  CloseOutdatedConnections();
}

NodeId RpcConnectionTable::GetHostsLastNodeId() {
  const MutexLock lock(mutex_);
  return growth_check_.heard_id();
}

void RpcConnectionTable::SetNodeAddresses(std::vector<std::string> addresses) {
  const MutexLock lock(mutex_);
  node_addresses_ = std::move(addresses);
}

std::vector<std::string> RpcConnectionTable::ListNodeAddresses() {
  const MutexLock lock(mutex_);
  return node_addresses_;
}

std::vector<std::string> RpcConnectionTable::ListRelayedPeers() {
  const MutexLock lock(mutex_);
  std::set<std::string> names;
  for (const auto& [id, name] : forwarded_peers_) names.insert(name);
  return {names.begin(), names.end()};
}

std::set<JournalId> RpcConnectionTable::ListConnectedJournals() {
  const MutexLock lock(mutex_);
  std::set<JournalId> journals;
  for (const auto& [id, journal] : announced_journals_) journals.insert(journal);
  return journals;
}

std::map<JournalId, FeatureLevel> RpcConnectionTable::ListMountLevels() {
  const MutexLock lock(mutex_);
  std::map<JournalId, FeatureLevel> levels;
  // The newest connection of a journal comes last, and belongs to its latest mount.
  for (const auto& [id, journal] : announced_journals_)
    levels[journal] = admitted_.at(id)->peer_hello().value_or(Hello{}).level;
  return levels;
}

bool RpcConnectionTable::HasJournalClosed(JournalId journal) {
  const MutexLock lock(mutex_);
  return closed_journals_.contains(journal);
}

TimePoint RpcConnectionTable::GetReplyProgressTime(const std::string& address) {
  const MutexLock lock(mutex_);
  TimePoint latest_time = TimePoint::min();
  for (const auto& [channel, by_address] : outgoing_) {
    const auto found = by_address.find(address);
    if (found == by_address.end()) continue;
    latest_time = std::max(latest_time, found->second->GetReplyProgressTime());
  }
  if (const auto relay = relays_.find(address); relay != relays_.end()) {
    for (const auto& [channel, connection] : relay->second.connections)
      latest_time = std::max(latest_time, connection->GetReplyProgressTime());
  }
  return latest_time;
}

bool RpcConnectionTable::IsNodeAddress(const std::string& address) {
  const MutexLock lock(mutex_);
  return std::ranges::count(node_addresses_, address) > 0;
}

bool RpcConnectionTable::SetRelay(const std::string& address, const std::string& relay_address) {
  const MutexLock lock(mutex_);
  return relays_.try_emplace(address, Relay{relay_address}).second;
}

bool RpcConnectionTable::RemoveRelay(const std::string& address) {
  const MutexLock lock(mutex_);
  const auto relay = relays_.extract(address);
  if (relay.empty()) return false;
  for (const auto& [channel, connection] : relay.mapped().connections) {
    connection->Close({ErrorCode::kUnavailable, "the route has changed"});
  }
  return true;
}

void RpcConnectionTable::SetFailureCallback(std::function<void(const std::string&)> callback) {
  const MutexLock lock(mutex_);
  failure_callback_ = std::move(callback);
}

void RpcConnectionTable::CloseAll() {
  MutexLock lock(mutex_);
  is_closed_ = true;
  auto connections = std::exchange(admitted_, {});
  connections.merge(incoming_handshakes_);
  for (const auto& [channel, by_address] : std::exchange(outgoing_, {})) {
    for (const auto& [address, connection] : by_address) connections[connection->id()] = connection;
  }
  for (const auto& [address, relay] : std::exchange(relays_, {})) {
    for (const auto& [channel, connection] : relay.connections)
      connections[connection->id()] = connection;
  }
  journal_connections_.clear();
  subscribers_.clear();
  lock.Unlock();
  for (const auto& [id, connection] : connections) connection->Close(MakeShutdownError());
}

Hello RpcConnectionTable::CreateHello() {
  const MutexLock lock(mutex_);
  return {.level = kNewestLevel, .last_node_id = growth_check_.known_id()};
}

Status RpcConnectionTable::AdmitPeer(RpcConnection& connection) {
  const MutexLock lock(mutex_);
  if (is_closed_) return MakeShutdownError();
  HIVEFS_TRY(CheckRevocation(connection));
  HIVEFS_TRY(CheckPeerLevel(connection));
  if (const std::optional<Hello>& hello = connection.peer_hello()) {
    const bool was_refusing = growth_check_.RefusesHosts();
    growth_check_.RecordPeer(connection.peer(), *hello);
    if (!was_refusing && growth_check_.RefusesHosts()) CloseOutdatedConnections();
    HIVEFS_TRY(growth_check_.CheckPeer(connection.peer(), *hello));
  }
  // Nodes and administrators are exempt, so that hosts cannot lock them out.
  if (connection.peer().IsHost() && admitted_.size() >= kMaxConnectionCount) {
    return MakeError(ErrorCode::kUnavailable, "the node has reached its limit of {} connections",
                     kMaxConnectionCount);
  }
  admitted_.emplace(connection.id(), connection.shared_from_this());
  incoming_handshakes_.erase(connection.id());
  return {};
}

Status RpcConnectionTable::AdmitRelay(RpcConnection& connection,
                                      const std::string& target_address) {
  if (!IsNodeAddress(target_address)) {
    return MakeError(ErrorCode::kPermissionDenied,
                     "cannot relay to {:?}, which is not a node of the pool", target_address);
  }
  const MutexLock lock(mutex_);
  if (connection.peer().IsHost() && forwarded_peers_.size() >= kMaxForwardedCount) {
    return MakeError(ErrorCode::kUnavailable, "the node already relays {} connections",
                     kMaxForwardedCount);
  }
  forwarded_peers_.emplace(connection.id(), connection.peer().name);
  return {};
}

Status RpcConnectionTable::RegisterJournal(RpcConnection& connection, JournalId journal) {
  if (!connection.peer().IsHost()) {
    return {ErrorCode::kPermissionDenied, "only a host credential may announce a journal"};
  }
  const MutexLock lock(mutex_);
  if (!admitted_.contains(connection.id())) return MakeShutdownError();
  UnregisterJournal(connection);
  auto& connections = journal_connections_[journal];
  const Identity& owner = (connections.empty() ? connection : *connections.begin()->second).peer();
  if (owner.name != connection.peer().name) {
    return MakeError(ErrorCode::kPermissionDenied, "journal {:016x} belongs to host {}", journal,
                     owner.name);
  }
  connections.emplace(connection.id(), connection.shared_from_this());
  announced_journals_[connection.id()] = journal;
  closed_journals_.erase(journal);
  AddSubscriber(connection);  // A mount before release 0.4.1 sends no subscription.
  return {};
}

void RpcConnectionTable::DispatchRequest(RpcConnection& connection, IncomingRpcFrame request) {
  if (request.header.method_id != kSubscribeMethod.GetId()) {
    handlers_->DispatchRequest(connection, std::move(request));
    return;
  }
  const MutexLock lock(mutex_);
  if (admitted_.contains(connection.id())) AddSubscriber(connection);
}

void RpcConnectionTable::RemoveConnection(RpcConnection& connection) {
  const MutexLock lock(mutex_);
  UnregisterJournal(connection);
  incoming_handshakes_.erase(connection.id());
  admitted_.erase(connection.id());
  subscribers_.erase(connection.id());
  forwarded_peers_.erase(connection.id());
}

void RpcConnectionTable::ReportFailure(const std::string& address) {
  if (!IsNodeAddress(address)) return;
  const MutexLock lock(mutex_);
  if (failure_callback_) failure_callback_(address);
}

std::shared_ptr<RpcMemoryBudget> RpcConnectionTable::GetMemoryBudget(const Identity& peer) {
  return peer.IsHost() ? host_budget_ : nullptr;
}

bool RpcConnectionTable::ConsumeWarningQuota() {
  const MutexLock lock(mutex_);
  return warning_limiter_.ConsumeToken(GetTime());
}

RpcConnectionTable::ConnectionPointer RpcConnectionTable::CreateConnection(std::string peer_address,
                                                                           EventLoop& loop) {
  return std::make_shared<RpcConnection>(++last_connection_id_, std::move(peer_address), loop,
                                         environment_.GetNetwork(), shared_from_this());
}

EventLoop& RpcConnectionTable::SelectLoop(Channel channel) {
  auto loops = environment_.GetNetworkLoops();
  if (!is_server_ && loops.size() > 1) {
    if (channel == Channel::kControl) return *loops.front();
    loops = loops.subspan(1);
  }
  return *loops[++assigned_loop_count_ % loops.size()];
}

void RpcConnectionTable::AddSubscriber(RpcConnection& connection) {
  subscribers_.insert(connection.id());
  if (published_request_) connection.send_queue().PushOneWayRequest(*published_request_);
}

void RpcConnectionTable::SendAnnouncement(RpcConnection& connection) const {
  connection.send_queue().PushReply(
      {{.type = RpcFrameType::kAnnouncement}, EncodeToBuffers(own_journal_)});
}

Status RpcConnectionTable::CheckRevocation(const RpcConnection& connection) const {
  if (const auto& relay = connection.relay()) HIVEFS_TRY(CheckRevocation(*relay));
  return CheckRevocation(connection.peer());
}

Status RpcConnectionTable::CheckRevocation(const Identity& peer) const {
  const auto is_revoked = [&, key = peer.GetRevocationKey()](const auto& times) {
    const auto entry = times.find(key);
    return entry != times.end() && entry->second > peer.issue_time;
  };
  if (!is_revoked(revocation_times_) && !is_revoked(permanent_revocation_times_)) return {};
  return MakeError(
      ErrorCode::kPermissionDenied,
      "the credential of {} {} is revoked: replace it with `hivefs credential renew`{}",
      GetRoleName(peer.role), peer.name,
      peer.IsHost() ? ", after `hivefs host readmit` if another machine revoked it" : "");
}

Status RpcConnectionTable::CheckPeerLevel(const RpcConnection& connection) const {
  const Identity& peer = connection.peer();
  const FeatureLevel level = peer.IsHost() ? required_levels_.host : required_levels_.node;
  const std::optional<Hello>& hello = connection.peer_hello();
  if (!hello || hello->level >= level) return {};
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "the pool requires hivefs {} or later, and {} {} runs an earlier release: "
                   "upgrade it",
                   GetReleaseName(level), GetRoleName(peer.role), peer.name);
}

void RpcConnectionTable::CloseOutdatedConnections() {
  for (const auto& [id, connection] : admitted_) {
    const std::optional<Hello>& hello = connection->peer_hello();
    const Status status = hello ? growth_check_.CheckPeer(connection->peer(), *hello) : Status();
    if (!status.ok()) connection->Close(status);
  }
}

void RpcConnectionTable::UnregisterJournal(const RpcConnection& connection) {
  const auto announcement = announced_journals_.extract(connection.id());
  if (announcement.empty()) return;
  auto& connections = journal_connections_[announcement.mapped()];
  connections.erase(connection.id());
  if (!connections.empty()) return;
  journal_connections_.erase(announcement.mapped());
  if (!connection.IsUnresponsive()) closed_journals_.insert(announcement.mapped());
}

}  // namespace hivefs
