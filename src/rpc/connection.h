#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/mutex.h"
#include "rpc/failure_detector.h"
#include "rpc/hello.h"
#include "rpc/send_queue.h"

namespace hivefs {

class RpcConnection;

// Receives the events of connections, from any loop.
class RpcConnectionObserver {
 public:
  virtual ~RpcConnectionObserver() = default;

  virtual Hello CreateHello() = 0;
  // An error from these three closes the connection.
  virtual Status AdmitPeer(RpcConnection& connection) = 0;
  virtual Status AdmitRelay(RpcConnection& connection, const std::string& target_address) = 0;
  virtual Status RegisterJournal(RpcConnection& connection, JournalId journal) = 0;
  virtual void DispatchRequest(RpcConnection& connection, IncomingRpcFrame request) = 0;
  virtual void RemoveConnection(RpcConnection& connection) = 0;
  // An outgoing connection could not be established, or has become unresponsive.
  virtual void ReportFailure(const std::string& address) = 0;
  // Returns null for a peer that shares no budget.
  virtual std::shared_ptr<RpcMemoryBudget> GetMemoryBudget(const Identity& peer) = 0;
  // Limits the rate at which peers can cause warnings.
  virtual bool ConsumeWarningQuota() = 0;
};

// One connection, from the handshake to its closure. Its I/O runs on one loop; the public methods
// are thread-safe. Requests may be queued before the handshake ends.
//
// A silent peer first makes the connection unresponsive: calls fail at once, but the stream stays
// open, so an overloaded peer is spared new handshakes. Longer silence closes the connection.
class RpcConnection : public std::enable_shared_from_this<RpcConnection> {
 public:
  struct Closure {
    Status reason;
    TimePoint time;
    bool was_unresponsive = false;
  };

  RpcConnection(uint64_t id, std::string peer_address, EventLoop& loop, Network& network,
                std::shared_ptr<RpcConnectionObserver> observer);

  // `previous` is the closure of the last connection to this address. With a `relay_address`,
  // the node there forwards the connection.
  void StartOutgoing(const std::optional<Closure>& previous, const std::string& relay_address);
  void StartIncoming(std::unique_ptr<PendingStream> pending);
  // Takes effect asynchronously.
  void Close(Status reason);
  // Verifies that an idle peer still has the connection.
  void ProbePeer();
  // Answers the request with `call_id`. A one-way request has the id 0, and gets no answer.
  void SendReply(uint64_t call_id, Result<BufferList> reply, RpcReplyGroup* group = nullptr);

  std::optional<Closure> GetClosure() const;
  // Only the latest waiter is notified.
  Future<Status> WaitUntilClosed();

  bool IsEstablished() const { return is_established_; }
  bool IsUnresponsive() const { return is_unresponsive_; }
  TimePoint GetReplyProgressTime() const { return reply_progress_time_; }
  uint64_t id() const { return id_; }
  RpcSendQueue& send_queue() { return send_queue_; }
  // Valid from RpcConnectionObserver::AdmitPeer on.
  const Identity& peer() const { return peer_; }
  const std::optional<Identity>& relay() const { return relay_; }
  // Absent on a connection that this process only forwards.
  const std::optional<Hello>& peer_hello() const { return peer_hello_; }
  // Valid once the connection dispatches requests.
  const std::shared_ptr<RpcMemoryAccount>& memory_account() const { return memory_account_; }

 private:
  using StreamResult = Result<std::unique_ptr<Stream>>;

  void Start(Task<StreamResult> open_stream);
  Task<> RunUntilFailure(Task<Status> task);
  void CloseOnLoop(const Status& cause);

  Task<Status> RunReader(Task<StreamResult> open_stream);
  Task<Status> ExchangeHellos(RpcFrameReader& reader);
  Status AdoptRelayedPeer(const IncomingRpcFrame& frame);
  Task<Status> ForwardConnection(std::string target_address);
  Task<Status> WriteFrame(OutgoingRpcFrame frame);
  Status HandleFrame(IncomingRpcFrame frame);
  void DispatchGroup();
  Status RefuseFrame(const RpcFrameHeader& header, const Status& reason);
  void HandleReceivedBytes();
  Task<Status> RunWriter();
  Task<Status> MonitorPeer();
  void SendPing();
  void SendProbe();
  std::string DescribePeer() const;

  const uint64_t id_;
  const std::string peer_address_;
  EventLoop& loop_;
  Network& network_;
  const std::shared_ptr<RpcConnectionObserver> observer_;
  RpcSendQueue send_queue_;
  std::shared_ptr<RpcMemoryAccount> memory_account_;
  std::atomic<bool> is_established_ = false;
  std::atomic<bool> is_unresponsive_ = false;
  std::atomic<TimePoint> reply_progress_time_ = TimePoint::min();
  Identity peer_;
  std::optional<Identity> relay_;
  std::optional<Hello> peer_hello_;

  mutable Mutex closure_mutex_;
  std::optional<Closure> closure_ ABSL_GUARDED_BY(closure_mutex_);
  std::optional<Promise<Status>> closure_waiter_ ABSL_GUARDED_BY(closure_mutex_);

  // Once started, only loop_ accesses these.
  bool is_outgoing_ = false;
  bool requests_relay_ = false;
  bool is_writing_ = false;
  bool is_reading_large_reply_ = false;
  bool is_closed_ = false;
  // When the first bytes since the last write arrived.
  std::optional<TimePoint> unacknowledged_time_;
  // The received requests of a group whose last frame has not arrived.
  std::vector<std::pair<IncomingRpcFrame, RpcMemoryCharge>> group_requests_;
  RpcFailureDetector failure_detector_;
  Notifier batch_taken_;
  Notifier hello_wait_interrupted_;  // By the hello, or by a due probe.
  std::unique_ptr<Stream> stream_;
  std::unique_ptr<TaskScope> tasks_;
};

}  // namespace hivefs
