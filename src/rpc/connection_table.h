#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>

#include "rpc/handler_table.h"

namespace hivefs {

// A process's connections, and the rules that admit them. Thread-safe.
class RpcConnectionTable final : public RpcConnectionObserver,
                                 public std::enable_shared_from_this<RpcConnectionTable> {
 public:
  // Beyond this count of unfinished handshakes, the oldest is closed.
  static constexpr size_t kMaxHandshakeCount = 2048;
  static constexpr size_t kMaxConnectionCount = 16384;

  RpcConnectionTable(Environment& environment, std::shared_ptr<RpcHandlerTable> handlers,
                     size_t host_memory_bytes)
      : environment_(environment),
        handlers_(std::move(handlers)),
        host_budget_(std::make_shared<RpcMemoryBudget>(host_memory_bytes)) {}

  // Opens a connection to an address that has none.
  Result<std::shared_ptr<RpcConnection>> GetConnection(const Destination& destination,
                                                       Channel channel);
  void AddIncoming(std::unique_ptr<PendingStream> pending);
  // A server spreads all connections over all loops. A client keeps its control connections on the
  // main loop, with their callers, and its bulk connections on the other loops.
  void MarkAsServer();
  void AnnounceJournal(JournalId journal);
  void PublishToHosts(const OutgoingRpcFrame& request);
  void SetRevocationTimes(std::map<std::string, Timestamp> revocation_times);
  // Releases the connections, which own the table.
  void CloseAll();

  Status AdmitPeer(RpcConnection& connection) override;
  Status RegisterJournal(RpcConnection& connection, JournalId journal) override;
  void DispatchRequest(RpcConnection& connection, IncomingRpcFrame request) override;
  void RemoveConnection(RpcConnection& connection) override;
  std::shared_ptr<RpcMemoryBudget> GetMemoryBudget(const Identity& peer) override;
  bool ConsumeWarningQuota() override;

 private:
  using ConnectionPointer = std::shared_ptr<RpcConnection>;

  // These require mutex_.
  ConnectionPointer CreateConnection(std::string peer_address, EventLoop& loop);
  EventLoop& SelectLoop(Channel channel);
  void SendAnnouncement(RpcConnection& connection) const;
  Status CheckRevocation(const Identity& peer) const;
  void UnregisterJournal(const RpcConnection& connection);

  Environment& environment_;
  const std::shared_ptr<RpcHandlerTable> handlers_;
  const std::shared_ptr<RpcMemoryBudget> host_budget_;

  std::mutex mutex_;
  bool is_server_ = false;
  bool is_closed_ = false;
  JournalId own_journal_;
  std::optional<OutgoingRpcFrame> published_request_;
  uint64_t last_connection_id_ = 0;
  size_t assigned_loop_count_ = 0;
  TimePoint next_warning_time_ = TimePoint::min();
  // The latest connection to each address, which may be closed.
  std::map<Channel, std::map<std::string, ConnectionPointer>> outgoing_;
  // By connection id.
  std::map<uint64_t, ConnectionPointer> incoming_handshakes_;
  std::map<uint64_t, ConnectionPointer> admitted_;
  std::map<uint64_t, JournalId> announced_journals_;
  // A host that reconnects may briefly have several; calls use the newest.
  absl::flat_hash_map<JournalId, std::map<uint64_t, ConnectionPointer>> journal_connections_;
  std::map<std::string, Timestamp> revocation_times_;
};

}  // namespace hivefs
