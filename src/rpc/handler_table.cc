#include "rpc/handler_table.h"

#include "base/request_metrics.h"

namespace hivefs {
namespace {

// A running handler is charged with its request and this estimate of its coroutine frames.
constexpr size_t kHandlerOverheadByteCount = 4 * kKiB;

// Answers one request exactly once: destruction before SendReply reports kOutcomeUnknown.
class Responder {
 public:
  Responder(RpcConnection& connection, IncomingRpcFrame& request)
      : connection_(connection.shared_from_this()),
        call_id_(request.header.call_id),
        reply_group_(std::move(request.reply_group)),
        memory_charge_(connection.memory_account(),
                       request.header.payload_size + kHandlerOverheadByteCount) {}
  Responder(Responder&&) noexcept = default;
  ~Responder() {
    if (connection_) SendReply(Status(ErrorCode::kOutcomeUnknown, "the handler was cancelled"));
  }

  const Identity& GetCaller() const { return connection_->peer(); }
  TimePoint arrival_time() const { return arrival_time_; }

  void SendReply(Result<BufferList> reply) {
    std::exchange(connection_, nullptr)->SendReply(call_id_, std::move(reply), reply_group_.get());
  }

 private:
  std::shared_ptr<RpcConnection> connection_;
  uint64_t call_id_;
  std::shared_ptr<RpcReplyGroup> reply_group_;
  RpcMemoryCharge memory_charge_;
  TimePoint arrival_time_ = GetTime();
};

Task<> RunHandler(const RpcEndpoint::RawHandler* function, RequestMetrics* metrics, Buffer request,
                  Responder responder) {
  Result<BufferList> reply = co_await (*function)(responder.GetCaller(), std::move(request));
  const ErrorCode code = reply.ok() ? ErrorCode::kOk : reply.status().code();
  responder.SendReply(std::move(reply));
  metrics->RecordRequest(GetTime() - responder.arrival_time(), static_cast<uint8_t>(code));
}

Status MakeNoHandlerError(ShardId shard) {
  if (!shard) return {ErrorCode::kNotLeader, "the process does not serve this request now"};
  return MakeError(ErrorCode::kNotLeader, "the node does not serve shard {}", shard);
}

}  // namespace

struct RpcHandlerTable::Handler {
  Method method;
  EventLoop* loop = nullptr;
  Registration* registration = nullptr;  // Only `loop` accesses it.
};

class RpcHandlerTable::Registration final : public HandlerRegistration {
 public:
  Registration(std::shared_ptr<RpcHandlerTable> table, ShardId shard, Method method,
               RpcEndpoint::RawHandler function)
      : table_(std::move(table)),
        key_(shard, method.GetId()),
        handler_(std::make_shared<Handler>(Handler{method, &EventLoop::GetCurrent(), this})),
        function_(std::move(function)),
        metrics_(RegisterRequestMetrics(RequestProtocol::kRpc, method.name)) {
    const WriterLock lock(table_->mutex_);
    std::shared_ptr<Handler>& entry = table_->handlers_[key_];
    HIVEFS_CHECK(!entry || entry->method.name == method.name, "methods {} and {} have the same id",
                 entry->method.name, method.name);
    entry = handler_;
  }

  ~Registration() override {
    handler_->registration = nullptr;
    const WriterLock lock(table_->mutex_);
    const auto entry = table_->handlers_.find(key_);
    if (entry != table_->handlers_.end() && entry->second == handler_)
      table_->handlers_.erase(entry);
  }

  void StartHandler(Buffer request, Responder responder) {
    tasks_.Spawn(RunHandler(&function_, &metrics_, std::move(request), std::move(responder)));
  }

 private:
  const std::shared_ptr<RpcHandlerTable> table_;
  const Key key_;
  const std::shared_ptr<Handler> handler_;
  const RpcEndpoint::RawHandler function_;
  RequestMetrics& metrics_;
  TaskScope tasks_;
};

std::unique_ptr<HandlerRegistration> RpcHandlerTable::AddHandler(ShardId shard, Method method,
                                                                 RpcEndpoint::RawHandler function) {
  return std::make_unique<Registration>(shared_from_this(), shard, method, std::move(function));
}

void RpcHandlerTable::DispatchRequest(RpcConnection& connection, IncomingRpcFrame frame) {
  Responder responder(connection, frame);
  auto found = FindHandler({frame.header.shard, frame.header.method_id}, connection.peer());
  if (!found.ok()) {
    responder.SendReply(found.status());
    return;
  }
  EventLoop& loop = *(*found)->loop;
  loop.Post([handler = *std::move(found), frame = std::move(frame),
             responder = std::move(responder)]() mutable {
    if (handler->registration == nullptr) {
      responder.SendReply(MakeNoHandlerError(frame.header.shard));
    } else {
      handler->registration->StartHandler(std::move(frame.payload), std::move(responder));
    }
  });
}

Result<std::shared_ptr<RpcHandlerTable::Handler>> RpcHandlerTable::FindHandler(
    const Key& key, const Identity& caller) {
  const ReaderLock lock(mutex_);
  const auto entry = handlers_.find(key);
  if (entry == handlers_.end()) return MakeNoHandlerError(key.first);
  const Method& method = entry->second->method;
  if (((method.allowed_roles | kNodeRoles) & ToRoleSet(caller.role)) == 0) {
    return MakeError(ErrorCode::kPermissionDenied, "the {} credential of {} does not permit {}",
                     GetRoleName(caller.role), caller.name, method.name);
  }
  return entry->second;
}

}  // namespace hivefs
