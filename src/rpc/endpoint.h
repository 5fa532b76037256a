#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <variant>

#include "async/task.h"
#include "base/codec.h"
#include "io/environment.h"
#include "protocol/method.h"

namespace hivefs {

// The receiver of a call: a node's address, or the mounted host that announced this journal id on
// a connection to this process.
using Destination = std::variant<std::string, JournalId>;

// True if another attempt of an idempotent call, perhaps on another node, may succeed.
inline bool IsRetryableCallError(const Status& status) {
  return status.code() == ErrorCode::kNotLeader || status.code() == ErrorCode::kUnavailable ||
         status.code() == ErrorCode::kOutcomeUnknown;
}

// True if the peers do not accept each other's credential or version. The call was not executed.
inline bool IsConnectionRefusal(const Status& status) {
  return status.code() == ErrorCode::kPermissionDenied ||
         status.code() == ErrorCode::kUnsupportedVersion;
}

// Keeps a handler installed. Destroying it, on the loop that created it, cancels the running
// handlers, whose callers get kOutcomeUnknown.
class HandlerRegistration {
 public:
  virtual ~HandlerRegistration() = default;
};

// A process's connections and request handlers, usable from any loop.
//
// There is one connection per peer and channel. Messages that are queued together share one socket
// write, whatever their shards. Those that one loop sends on one channel start their handlers in
// order. A call has no timeout of its own: it fails when the connection breaks or the peer stops
// answering pings for about a second, with kUnavailable if it was not sent and kOutcomeUnknown
// otherwise. A call to a shard with no handler fails with kNotLeader. ShardId 0 addresses the
// process itself. A node that stays unreachable is called through another that reaches it.
class RpcEndpoint {
 public:
  // `caller` stays valid until the handler finishes.
  using RawHandler =
      std::function<Task<Result<BufferList>>(const Identity& caller, Buffer request)>;

  // Call on the main loop. Connections spread over the environment's loops. All connected hosts
  // share `host_memory_bytes` for their requests and replies (rpc/memory_budget.h).
  static std::unique_ptr<RpcEndpoint> Create(Environment& environment,
                                             size_t host_memory_bytes = 256 * kMiB);
  virtual ~RpcEndpoint() = default;

  virtual Status Listen(std::string address) = 0;
  // For a host: makes this process reachable as `journal` on all its control connections.
  virtual void AnnounceJournal(JournalId journal) = 0;
  // Keeps a control connection to `address` open, so that the node can call this host.
  virtual void KeepConnected(std::string address) = 0;
  virtual void StopKeepingConnected(std::string address) = 0;
  // For a client: asks for the requests of PublishToHosts on all its control connections.
  virtual void SubscribeToNodes() = 0;
  // For a node: sends `request` to ShardId 0 of every client that has subscribed or has announced a
  // journal, and, until the next call, of each client that does so later.
  virtual void PublishToHosts(Method method, BufferList request) = 0;
  // Replaces the revocation list, and closes the connections that it covers. A credential is
  // refused if its key is listed with a time after its issue time.
  virtual void SetRevocationTimes(std::map<std::string, Timestamp> revocation_times) = 0;
  // Sets a second list, which SetRevocationTimes does not replace. Call before any connection.
  virtual void SetPermanentRevocationTimes(std::map<std::string, Timestamp> revocation_times) = 0;
  // Refuses the peers that do not support the level for their role, and closes their connections.
  virtual void SetRequiredLevels(FeatureLevels levels) = 0;
  // These three use rpc/growth_check.h. The first announces the process's shard map.
  virtual void SetLastNodeId(NodeId last_node_id, bool has_sole_control_voter) = 0;
  // For a host: from now on, uses no node whose map is behind `last_node_id` or the host's own map.
  virtual void RequireLastNodeId(NodeId last_node_id) = 0;
  // For a node: the highest value that a host has announced.
  virtual NodeId GetHostsLastNodeId() = 0;
  // The pool's nodes. Connections are relayed only through these, and only to these.
  virtual void SetNodeAddresses(std::vector<std::string> addresses) = 0;
  // The credential names of the processes whose connections this node relays.
  virtual std::vector<std::string> ListRelayedPeers() = 0;
  // The journals that hosts have announced on open connections.
  virtual std::set<JournalId> ListConnectedJournals() = 0;
  // The level that the mount of each connected journal supports.
  virtual std::map<JournalId, FeatureLevel> ListMountLevels() = 0;
  // True if this process saw the journal's last connection end, and no silence preceded that.
  virtual bool HasJournalClosed(JournalId journal) = 0;
  // When bytes of a large reply last arrived from the node at `address`.
  virtual TimePoint GetReplyProgressTime(const std::string& address) = 0;

  virtual Task<Result<Buffer>> CallRaw(Destination destination, ShardId shard, Method method,
                                       BufferList request) = 0;
  virtual void SendRaw(Destination destination, ShardId shard, Method method,
                       BufferList request) = 0;
  // Like SendRaw to ShardId 0, for a sender that detects a loss by itself. The connection expects
  // no bytes in return, so it needs no ping and no timer. The peer must have level 1.
  virtual void SendUnconfirmed(std::string address, Method method, BufferList request) = 0;
  virtual std::unique_ptr<HandlerRegistration> ServeRaw(ShardId shard, Method method,
                                                        RawHandler handler) = 0;

  // Makes one attempt. `request` is encoded before this returns.
  template <typename Request>
  Task<Result<typename Request::Reply>> Call(Destination destination, ShardId shard,
                                             const Request& request) {
    return DecodeReply<typename Request::Reply>(
        CallRaw(std::move(destination), shard, Request::kMethod, EncodeToBuffers(request)));
  }

  // Sends with no reply. The message is dropped if the connection fails or its queue is full.
  template <typename Request>
  void Send(Destination destination, ShardId shard, const Request& request) {
    SendRaw(std::move(destination), shard, Request::kMethod, EncodeToBuffers(request));
  }

  // Runs `handler` on the calling loop for each request from an allowed role. Its signature is
  // Task<Result<Request::Reply>>(const Identity& caller, Request request).
  template <typename Request, typename Handler>
  [[nodiscard]] std::unique_ptr<HandlerRegistration> Serve(ShardId shard, Handler handler) {
    return ServeRaw(shard, Request::kMethod,
                    [handler](const Identity& caller, Buffer bytes) -> Task<Result<BufferList>> {
                      Request request = HIVEFS_CO_TRY(DecodeMessage<Request>(bytes));
                      const Result<typename Request::Reply> reply =
                          co_await handler(caller, std::move(request));
                      if (!reply.ok()) co_return reply.status();
                      co_return EncodeToBuffers(*reply);
                    });
  }

  template <typename Reply>
  static Task<Result<Reply>> DecodeReply(Task<Result<Buffer>> call) {
    const Buffer bytes = HIVEFS_CO_TRY(co_await call);
    co_return DecodeMessage<Reply>(bytes);
  }
};

}  // namespace hivefs
