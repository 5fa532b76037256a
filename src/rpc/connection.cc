#include "rpc/connection.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "base/codec.h"
#include "rpc/endpoint.h"
#include "rpc/request_group.h"
#include "rpc/stream_splice.h"

namespace hivefs {
namespace {

constexpr Duration kMinReconnectInterval = 10ms;
// A connection that replaces an unresponsive one within this time starts as unresponsive.
constexpr Duration kUnresponsiveRetention = 500ms;
constexpr Duration kProgressInterval = 200ms;
// Bytes that arrive after a longer gap start a new transfer.
constexpr Duration kMaxTransferGap = 2s;
constexpr size_t kMaxHelloPayloadSize = 4 * kKiB;
// The memory limits do not refuse a small frame that starts no handler.
constexpr size_t kMaxExemptPayloadSize = 4 * kKiB;
constexpr size_t kMaxQueuedReplyByteCount = 64 * kMiB;
// Marks a progress frame as a probe, whose sender is receiving nothing. Before 0.4.1 it is ignored.
constexpr uint32_t kProbeMethodId = 1;

Task<Result<std::unique_ptr<Stream>>> ConnectAt(TimePoint start_time, Network* network,
                                                std::string address) {
  if (start_time > GetTime()) co_await SleepUntil(start_time);
  co_return co_await network->Connect(std::move(address));
}

Task<Result<std::unique_ptr<Stream>>> AcceptStream(std::unique_ptr<PendingStream> pending) {
  co_return co_await pending->RunHandshake();
}

Status DecodeError(const Buffer& payload) {
  Decoder decoder(payload.view());
  Status error;
  decoder.Read(error);
  HIVEFS_TRY(decoder.CheckEnd());
  if (error.ok()) return {ErrorCode::kCorruption, "malformed message: error frame with no error"};
  return error;
}

Status CheckNodeRole(const Identity& peer) {
  if (peer.role == Role::kNode) return {};
  return {ErrorCode::kPermissionDenied, "the peer has no node credential"};
}

Task<Status> WriteRelayedPeer(Stream& stream, const Identity& peer) {
  OutgoingRpcFrame frame{{.type = RpcFrameType::kRelayedPeer}, EncodeToBuffers(peer)};
  return stream.Write(SerializeRpcFrames({&frame, 1}));
}

Result<Hello> DecodeHello(const IncomingRpcFrame& frame) {
  if (frame.header.type == RpcFrameType::kRefusal) return DecodeError(frame.payload);
  if (frame.header.type != RpcFrameType::kHello) {
    return Status(ErrorCode::kCorruption, "malformed message: the first frame is not a hello");
  }
  if (frame.header.method_id == kWireVersion)
    return frame.payload.empty() ? Hello{} : DecodeMessage<Hello>(frame.payload);
  return MakeError(ErrorCode::kUnsupportedVersion,
                   "wire versions {} and {} are incompatible: upgrade the older hivefs",
                   frame.header.method_id, kWireVersion);
}

// Small requests that were admitted together may all have large replies. Those get a second budget,
// because dropping a reply wastes the handler's work.
Status CheckReplySize(const BufferList& reply, const RpcMemoryAccount& account) {
  const size_t size = GetTotalSize(reply);
  if (size <= kMaxExemptPayloadSize) return {};
  HIVEFS_TRY(CheckRpcPayloadSize(reply));
  const Status capacity = account.CheckCapacity(size, /*budget_multiple=*/2);
  return capacity.ok() ? capacity : Status(ErrorCode::kOutcomeUnknown, capacity.message());
}

}  // namespace

RpcConnection::RpcConnection(uint64_t id, std::string peer_address, EventLoop& loop,
                             Network& network, std::shared_ptr<RpcConnectionObserver> observer)
    : id_(id),
      peer_address_(std::move(peer_address)),
      loop_(loop),
      network_(network),
      observer_(std::move(observer)) {}

void RpcConnection::StartOutgoing(const std::optional<Closure>& previous,
                                  const std::string& relay_address) {
  is_outgoing_ = true;
  requests_relay_ = !relay_address.empty();
  if (previous && previous->was_unresponsive &&
      GetTime() < previous->time + kUnresponsiveRetention) {
    is_unresponsive_ = true;
    send_queue_.SuspendRequests(previous->reason);
  }
  Start(ConnectAt(previous ? previous->time + kMinReconnectInterval : TimePoint::min(), &network_,
                  requests_relay_ ? relay_address : peer_address_));
}

void RpcConnection::StartIncoming(std::unique_ptr<PendingStream> pending) {
  Start(AcceptStream(std::move(pending)));
}

void RpcConnection::Close(Status reason) {
  loop_.Post(
      [self = shared_from_this(), reason = std::move(reason)] { self->CloseOnLoop(reason); });
}

void RpcConnection::ProbePeer() {
  loop_.Post([self = shared_from_this()] { self->SendPing(); });
}

void RpcConnection::SendReply(uint64_t call_id, Result<BufferList> reply, RpcReplyGroup* group) {
  const Status status = reply.ok() ? CheckReplySize(*reply, *memory_account_) : reply.status();
  if (call_id != 0) {
    OutgoingRpcFrame frame{{.type = status.ok() ? RpcFrameType::kReply : RpcFrameType::kErrorReply,
                            .call_id = call_id},
                           status.ok() ? *std::move(reply) : EncodeToBuffers(status)};
    frame.memory_charge = std::make_shared<RpcMemoryCharge>(memory_account_, frame.GetWireSize());
    if (group != nullptr) {
      group->AddReply(std::move(frame));
    } else {
      send_queue_.PushReply(std::move(frame));
    }
  } else if (status.code() == ErrorCode::kCorruption ||
             status.code() == ErrorCode::kPermissionDenied) {
    spdlog::warn("dropped a message from {}: {}", peer_.name, status.message());
  }
}

std::optional<RpcConnection::Closure> RpcConnection::GetClosure() const {
  const MutexLock lock(closure_mutex_);
  return closure_;
}

Future<Status> RpcConnection::WaitUntilClosed() {
  const MutexLock lock(closure_mutex_);
  return closure_ ? MakeReadyFuture(closure_->reason) : closure_waiter_.emplace().GetFuture();
}

void RpcConnection::Start(Task<StreamResult> open_stream) {
  loop_.Post([this, self = shared_from_this(), open_stream = std::move(open_stream)]() mutable {
    if (is_closed_) return;
    // The handshake is the first round-trip measurement.
    failure_detector_.RecordPing(GetTime());
    tasks_ = std::make_unique<TaskScope>();
    tasks_->Spawn(RunUntilFailure(MonitorPeer()));
    tasks_->Spawn(RunUntilFailure(RunReader(std::move(open_stream))));
  });
}

Task<> RpcConnection::RunUntilFailure(Task<Status> task) { CloseOnLoop(co_await task); }

void RpcConnection::CloseOnLoop(const Status& cause) {
  if (std::exchange(is_closed_, true)) return;
  const std::shared_ptr<RpcConnection> self = shared_from_this();
  const bool is_refusal = IsConnectionRefusal(cause);
  const Status reason = MakeError(is_refusal ? cause.code() : ErrorCode::kUnavailable, "{}: {}",
                                  DescribePeer(), cause.message());
  // The callers on an outgoing connection report a refusal themselves.
  const bool is_notable = cause.code() == ErrorCode::kCorruption || (is_refusal && !is_outgoing_);
  spdlog::log(
      is_notable && observer_->ConsumeWarningQuota() ? spdlog::level::warn : spdlog::level::debug,
      "closed the connection with {}", reason.message());
  {
    const MutexLock lock(closure_mutex_);
    closure_ = {.reason = reason,
                .time = loop_.GetTime(),
                .was_unresponsive = cause.code() == ErrorCode::kTimeout};
    if (closure_waiter_) closure_waiter_->SetValue(reason);
  }
  send_queue_.Close(reason);
  observer_->RemoveConnection(*this);
  if (is_outgoing_ && !is_established_ && !is_refusal) observer_->ReportFailure(peer_address_);
  // The caller may be one of the tasks.
  loop_.Post([self] {
    self->tasks_.reset();
    self->group_requests_.clear();
    self->stream_.reset();
  });
}

Task<Status> RpcConnection::RunReader(Task<StreamResult> open_stream) {
  stream_ = HIVEFS_CO_TRY(co_await open_stream);
  peer_ = stream_->GetPeerIdentity();
  // The bytes of a header count only once the header is known not to be a probe.
  bool is_reading_header = false;
  bool has_uncounted_bytes = false;
  RpcFrameReader reader(*stream_, [&] {
    has_uncounted_bytes = is_reading_header;
    if (!is_reading_header) HandleReceivedBytes();
  });
  HIVEFS_CO_TRY(co_await ExchangeHellos(reader));
  memory_account_ = std::make_shared<RpcMemoryAccount>(observer_->GetMemoryBudget(peer_));
  is_established_ = true;
  if (failure_detector_.RecordPong(GetTime())) SendPing();
  if (!is_outgoing_) tasks_->Spawn(RunUntilFailure(RunWriter()));
  hello_wait_interrupted_.NotifyAll();
  while (!is_closed_) {
    is_reading_header = true;
    const RpcFrameHeader header = HIVEFS_CO_TRY(co_await reader.ReadHeader(kMaxRpcPayloadSize));
    is_reading_header = false;
    if (header.type == RpcFrameType::kProgress && header.method_id == kProbeMethodId) {
      // If only our direction is cut, probes keep arriving while this ping stays unanswered.
      SendPing();
    } else if (std::exchange(has_uncounted_bytes, false)) {
      HandleReceivedBytes();
    }
    const bool is_exempt = !header.IsRequest() && header.payload_size <= kMaxExemptPayloadSize;
    const Status capacity =
        is_exempt ? Status() : memory_account_->CheckCapacity(header.payload_size);
    if (capacity.ok()) {
      const RpcMemoryCharge charge(memory_account_, header.payload_size);
      is_reading_large_reply_ = header.type == RpcFrameType::kReply && !is_exempt;
      IncomingRpcFrame frame = HIVEFS_CO_TRY(co_await reader.ReadPayload(header));
      is_reading_large_reply_ = false;
      HIVEFS_CO_TRY(HandleFrame(std::move(frame)));
    } else {
      HIVEFS_CO_TRY(co_await reader.DiscardPayload(header));
      HIVEFS_CO_TRY(RefuseFrame(header, capacity));
    }
    if (header.type != RpcFrameType::kGroupedRequest ||
        group_requests_.size() == kMaxGroupRequestCount)
      DispatchGroup();
    // Only one side stops reading, or both could wait for each other.
    while (!is_outgoing_ && send_queue_.GetReplyByteCount() > kMaxQueuedReplyByteCount) {
      co_await batch_taken_.Wait();
      failure_detector_.RecordReceivedBytes();  // The peer has consumed a batch.
    }
  }
  co_return Status();
}

Task<Status> RpcConnection::ExchangeHellos(RpcFrameReader& reader) {
  const OutgoingRpcFrame hello{{.type = RpcFrameType::kHello, .method_id = kWireVersion},
                               EncodeToBuffers(observer_->CreateHello())};
  if (is_outgoing_) {
    if (requests_relay_) {
      HIVEFS_CO_TRY(co_await WriteFrame(
          {{.type = RpcFrameType::kRelayRequest}, EncodeToBuffers(peer_address_)}));
      const IncomingRpcFrame answer =
          HIVEFS_CO_TRY(co_await reader.ReadFrame(kMaxHelloPayloadSize));
      HIVEFS_CO_TRY(AdoptRelayedPeer(answer));
    }
    HIVEFS_CO_TRY(CheckNodeRole(peer_));
    HIVEFS_CO_TRY(co_await WriteFrame(hello));
    tasks_->Spawn(RunUntilFailure(RunWriter()));
  }
  IncomingRpcFrame frame = HIVEFS_CO_TRY(co_await reader.ReadFrame(kMaxHelloPayloadSize));
  if (!is_outgoing_ && frame.header.type == RpcFrameType::kRelayedPeer) {
    HIVEFS_CO_TRY(AdoptRelayedPeer(frame));
    frame = HIVEFS_CO_TRY(co_await reader.ReadFrame(kMaxHelloPayloadSize));
  }
  if (is_closed_) co_return Status();
  if (!is_outgoing_ && !relay_ && frame.header.type == RpcFrameType::kRelayRequest) {
    std::string target_address = HIVEFS_CO_TRY(Decode<std::string>(frame.payload));
    co_return co_await ForwardConnection(std::move(target_address));
  }
  const Result<Hello> peer_hello = DecodeHello(frame);
  if (peer_hello.ok()) peer_hello_ = *peer_hello;
  const Status admission = peer_hello.ok() ? observer_->AdmitPeer(*this) : peer_hello.status();
  if (is_outgoing_) co_return admission;
  if (admission.ok()) co_return co_await WriteFrame(hello);
  const OutgoingRpcFrame refusal{{.type = RpcFrameType::kRefusal}, EncodeToBuffers(admission)};
  std::ignore = co_await WriteFrame(refusal);
  co_return admission;
}

// A node may call every method anyway, so its statement of an identity is trusted.
Status RpcConnection::AdoptRelayedPeer(const IncomingRpcFrame& frame) {
  HIVEFS_TRY(CheckNodeRole(peer_));
  if (frame.header.type != RpcFrameType::kRelayedPeer) {
    return {ErrorCode::kCorruption, "malformed message: the relay did not name the peer"};
  }
  relay_ = std::exchange(peer_, HIVEFS_TRY(Decode<Identity>(frame.payload)));
  return {};
}

Task<Status> RpcConnection::ForwardConnection(std::string target_address) {
  HIVEFS_CO_TRY(observer_->AdmitPeer(*this));
  HIVEFS_CO_TRY(observer_->AdmitRelay(*this, target_address));
  const auto target = HIVEFS_CO_TRY(co_await network_.Connect(std::move(target_address)));
  HIVEFS_CO_TRY(co_await WriteRelayedPeer(*target, peer_));
  HIVEFS_CO_TRY(co_await WriteRelayedPeer(*stream_, target->GetPeerIdentity()));
  // From here on the two ends detect failures.
  failure_detector_ = {};
  co_return co_await SpliceStreams(*stream_, *target);
}

Task<Status> RpcConnection::WriteFrame(OutgoingRpcFrame frame) {
  return stream_->Write(SerializeRpcFrames({&frame, 1}));
}

Status RpcConnection::HandleFrame(IncomingRpcFrame frame) {
  switch (frame.header.type) {
    case RpcFrameType::kUnconfirmedRequest:
      unacknowledged_time_.reset();
      [[fallthrough]];
    case RpcFrameType::kRequest:
    case RpcFrameType::kGroupedRequest: {
      RpcMemoryCharge charge(memory_account_, frame.header.payload_size);
      group_requests_.emplace_back(std::move(frame), std::move(charge));
      break;
    }
    case RpcFrameType::kReply:
      send_queue_.CompleteCall(frame.header.call_id, std::move(frame.payload));
      break;
    case RpcFrameType::kErrorReply:
      send_queue_.CompleteCall(frame.header.call_id, DecodeError(frame.payload));
      break;
    case RpcFrameType::kAnnouncement:
      return observer_->RegisterJournal(*this, HIVEFS_TRY(Decode<JournalId>(frame.payload)));
    case RpcFrameType::kPing:
      send_queue_.PushReply({{.type = RpcFrameType::kPong}});
      break;
    case RpcFrameType::kPong:
      if (failure_detector_.RecordPong(GetTime())) SendPing();
      break;
    case RpcFrameType::kProgress:
      break;
    case RpcFrameType::kHello:
    case RpcFrameType::kRefusal:
    case RpcFrameType::kRelayRequest:
    case RpcFrameType::kRelayedPeer:
      return {ErrorCode::kCorruption, "malformed message: a second hello"};
  }
  return {};
}

void RpcConnection::DispatchGroup() {
  std::shared_ptr<RpcReplyGroup> group;
  if (group_requests_.size() > 1)
    group = RpcReplyGroup::Create({shared_from_this(), &send_queue_}, group_requests_.size());
  for (auto& [request, charge] : group_requests_) {
    request.reply_group = group;
    observer_->DispatchRequest(*this, std::move(request));
  }
  group_requests_.clear();
}

Status RpcConnection::RefuseFrame(const RpcFrameHeader& header, const Status& reason) {
  if (header.IsRequest()) {
    SendReply(header.call_id, reason);
  } else if (header.type == RpcFrameType::kReply) {
    send_queue_.CompleteCall(header.call_id, Status(ErrorCode::kOutcomeUnknown, reason.message()));
  } else {
    return reason;
  }
  return {};
}

void RpcConnection::HandleReceivedBytes() {
  failure_detector_.RecordReceivedBytes();
  if (is_unresponsive_ && is_unresponsive_.exchange(false)) send_queue_.ResumeRequests();
  if (!is_established_) return;
  const TimePoint now = GetTime();
  if (is_reading_large_reply_) reply_progress_time_ = now;
  // On a slow link the peer's ping waits behind its data, so the data itself is acknowledged.
  if (!unacknowledged_time_ || now - *unacknowledged_time_ > kMaxTransferGap) {
    unacknowledged_time_ = now;
  }
  if (now - *unacknowledged_time_ >= kProgressInterval) {
    unacknowledged_time_.reset();
    send_queue_.PushReply({{.type = RpcFrameType::kProgress}});
  }
}

Task<Status> RpcConnection::RunWriter() {
  // Only probes precede the peer's hello.
  while (!is_established_) {
    co_await hello_wait_interrupted_.Wait();
    if (!is_established_) HIVEFS_CO_TRY(co_await WriteFrame({{.type = RpcFrameType::kProgress}}));
  }
  while (true) {
    co_await send_queue_.WaitForFrames();
    std::vector<OutgoingRpcFrame> batch = send_queue_.TakeBatch();
    if (batch.empty()) continue;
    const auto get_type = [](const OutgoingRpcFrame& frame) { return frame.header.type; };
    if (std::ranges::count(batch, RpcFrameType::kRequest, get_type) != 0)
      failure_detector_.RecordRequest();
    if (peer_hello_->level >= kLevel1) MarkRequestGroups(batch);
    unacknowledged_time_.reset();
    batch_taken_.NotifyAll();
    is_writing_ = true;
    HIVEFS_CO_TRY(co_await stream_->Write(SerializeRpcFrames(batch)));
    is_writing_ = false;
  }
}

Task<Status> RpcConnection::MonitorPeer() {
  const auto is_awaiting_peer = [this] {
    return is_writing_ || failure_detector_.IsAwaitingBytes() || send_queue_.HasCalls();
  };
  while (true) {
    while (!is_awaiting_peer()) co_await batch_taken_.Wait();
    // Aligned ticks let all connections of a loop share one wakeup.
    constexpr Duration kInterval = RpcFailureDetector::kTickInterval;
    co_await SleepUntil(TimePoint((GetTime().time_since_epoch() / kInterval + 1) * kInterval));
    if (!is_awaiting_peer()) continue;
    failure_detector_.RecordTick();
    if (failure_detector_.IsProbeDue()) SendProbe();
    if (failure_detector_.IsPingDue()) SendPing();
    if (!failure_detector_.IsCallTimeoutReached()) continue;
    const std::string message =
        fmt::format("no response for {} ms", failure_detector_.GetSilence() / 1ms);
    if (failure_detector_.IsCloseTimeoutReached()) co_return Status(ErrorCode::kTimeout, message);
    if (!is_unresponsive_.exchange(true)) {
      if (is_outgoing_) observer_->ReportFailure(peer_address_);
      send_queue_.SuspendRequests(
          Status(ErrorCode::kUnavailable, message).WithContext(DescribePeer()));
    }
  }
}

void RpcConnection::SendPing() {
  if (failure_detector_.IsPingOutstanding()) return;
  failure_detector_.RecordPing(GetTime());
  send_queue_.PushReply({{.type = RpcFrameType::kPing}});
}

// A machine that lost power after it acknowledged our bytes resets the connection only when more
// bytes arrive.
void RpcConnection::SendProbe() {
  if (!is_established_) {
    hello_wait_interrupted_.NotifyAll();
  } else if (!is_writing_) {
    send_queue_.PushReply({{.type = RpcFrameType::kProgress, .method_id = kProbeMethodId}});
  }
}

std::string RpcConnection::DescribePeer() const {
  return peer_.name.empty() ? peer_address_ : fmt::format("{} at {}", peer_.name, peer_address_);
}

}  // namespace hivefs
