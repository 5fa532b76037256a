#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "base/mutex.h"
#include "rpc/growth_check.h"
#include "rpc/handler_table.h"
#include "rpc/rate_limiter.h"

namespace hivefs {

enum class RpcRoute : uint8_t { kCurrent, kDirect };

// A process's connections, and the rules that admit them. Thread-safe.
class RpcConnectionTable final : public RpcConnectionObserver,
                                 public std::enable_shared_from_this<RpcConnectionTable> {
 public:
  // Beyond this count of unfinished handshakes, the oldest is closed.
  static constexpr size_t kMaxHandshakeCount = 2048;
  static constexpr size_t kMaxConnectionCount = 16384;
  static constexpr size_t kMaxForwardedCount = 1024;

  RpcConnectionTable(Environment& environment, std::shared_ptr<RpcHandlerTable> handlers,
                     size_t host_memory_bytes)
      : environment_(environment),
        handlers_(std::move(handlers)),
        host_budget_(std::make_shared<RpcMemoryBudget>(host_memory_bytes)) {}

  // Opens a connection to an address that has none.
  Result<std::shared_ptr<RpcConnection>> GetConnection(const Destination& destination,
                                                       Channel channel,
                                                       RpcRoute route = RpcRoute::kCurrent);
  void AddIncoming(std::unique_ptr<PendingStream> pending);
  // A server spreads all connections over all loops. A client keeps its control connections on the
  // main loop, with their callers, and its bulk connections on the other loops.
  void MarkAsServer();
  void AnnounceJournal(JournalId journal);
  void SubscribeToNodes();
  void PublishToHosts(const OutgoingRpcFrame& request);
  void SetPermanentRevocationTimes(std::map<std::string, Timestamp> revocation_times);
  void SetRevocationTimes(std::map<std::string, Timestamp> revocation_times);
  void SetRequiredLevels(FeatureLevels levels);
  void SetLastNodeId(NodeId last_node_id, bool has_sole_control_voter);
  void RequireLastNodeId(NodeId last_node_id);
  NodeId GetHostsLastNodeId();
  void SetNodeAddresses(std::vector<std::string> addresses);
  std::vector<std::string> ListNodeAddresses();
  std::vector<std::string> ListRelayedPeers();
  std::set<JournalId> ListConnectedJournals();
  std::map<JournalId, FeatureLevel> ListMountLevels();
  bool HasJournalClosed(JournalId journal);
  TimePoint GetReplyProgressTime(const std::string& address);
  bool IsNodeAddress(const std::string& address);
  // These return whether the current route to `address` has changed. SetRelay replaces no relay.
  bool SetRelay(const std::string& address, const std::string& relay_address);
  bool RemoveRelay(const std::string& address);
  // `callback` gets the nodes of ReportFailure, and must not call the table.
  void SetFailureCallback(std::function<void(const std::string&)> callback);
  // Releases the connections, which own the table.
  void CloseAll();

  Hello CreateHello() override;
  Status AdmitPeer(RpcConnection& connection) override;
  Status AdmitRelay(RpcConnection& connection, const std::string& target_address) override;
  Status RegisterJournal(RpcConnection& connection, JournalId journal) override;
  void DispatchRequest(RpcConnection& connection, IncomingRpcFrame request) override;
  void RemoveConnection(RpcConnection& connection) override;
  void ReportFailure(const std::string& address) override;
  std::shared_ptr<RpcMemoryBudget> GetMemoryBudget(const Identity& peer) override;
  bool ConsumeWarningQuota() override;

 private:
  using ConnectionPointer = std::shared_ptr<RpcConnection>;
  struct Relay {
    std::string address;
    std::map<Channel, ConnectionPointer> connections;
  };

  ConnectionPointer CreateConnection(std::string peer_address, EventLoop& loop)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  EventLoop& SelectLoop(Channel channel) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void AddSubscriber(RpcConnection& connection) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void SendAnnouncement(RpcConnection& connection) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status CheckRevocation(const RpcConnection& connection) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status CheckRevocation(const Identity& peer) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status CheckPeerLevel(const RpcConnection& connection) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void CloseOutdatedConnections() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void UnregisterJournal(const RpcConnection& connection) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Environment& environment_;
  const std::shared_ptr<RpcHandlerTable> handlers_;
  const std::shared_ptr<RpcMemoryBudget> host_budget_;

  Mutex mutex_;
  bool is_server_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_subscriber_ ABSL_GUARDED_BY(mutex_) = false;
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  FeatureLevels required_levels_ ABSL_GUARDED_BY(mutex_);
  RpcGrowthCheck growth_check_ ABSL_GUARDED_BY(mutex_);
  JournalId own_journal_ ABSL_GUARDED_BY(mutex_);
  std::optional<OutgoingRpcFrame> published_request_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_connection_id_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t assigned_loop_count_ ABSL_GUARDED_BY(mutex_) = 0;
  RateLimiter warning_limiter_ ABSL_GUARDED_BY(mutex_){1s, /*max_burst_count=*/60};
  std::vector<std::string> node_addresses_ ABSL_GUARDED_BY(mutex_);
  std::function<void(const std::string&)> failure_callback_ ABSL_GUARDED_BY(mutex_);
  // The latest direct connection to each address, which may be closed.
  std::map<Channel, std::map<std::string, ConnectionPointer>> outgoing_ ABSL_GUARDED_BY(mutex_);
  // By the address of the unreachable node.
  std::map<std::string, Relay> relays_ ABSL_GUARDED_BY(mutex_);
  // By connection id.
  std::map<uint64_t, std::string> forwarded_peers_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, ConnectionPointer> incoming_handshakes_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, ConnectionPointer> admitted_ ABSL_GUARDED_BY(mutex_);
  std::map<uint64_t, JournalId> announced_journals_ ABSL_GUARDED_BY(mutex_);
  std::set<uint64_t> subscribers_ ABSL_GUARDED_BY(mutex_);
  std::set<JournalId> closed_journals_ ABSL_GUARDED_BY(mutex_);
  // A host that reconnects or uses a relay has several; calls use the newest responsive one.
  absl::flat_hash_map<JournalId, std::map<uint64_t, ConnectionPointer>> journal_connections_
      ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Timestamp> revocation_times_ ABSL_GUARDED_BY(mutex_);
  std::map<std::string, Timestamp> permanent_revocation_times_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
