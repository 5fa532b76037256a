#include "simulation/environment/simulated_socket.h"

#include "rpc/frame.h"

namespace hivefs {
namespace {

constexpr size_t kWindowBytes = 4 * kMiB;
constexpr size_t kPacketBytes = 16 * kKiB;
constexpr Duration kRetransmitInterval = 200ms;

Status MakeResetError(const std::string& peer_name) {
  return MakeError(ErrorCode::kUnavailable, "the connection to {} is closed", peer_name);
}

bool IsRelayRequest(std::string_view bytes) {
  constexpr RpcFrameType kType = RpcFrameType::kRelayRequest;
  return bytes.starts_with(std::string_view(reinterpret_cast<const char*>(&kType), sizeof(kType)));
}

class SocketStream final : public Stream {
 public:
  explicit SocketStream(std::shared_ptr<SimulatedSocket> socket) : socket_(std::move(socket)) {}
  ~SocketStream() override { socket_->Close(); }

  const Identity& GetPeerIdentity() const override { return socket_->remote().identity(); }
  Task<Result<size_t>> Read(char* destination, size_t capacity) override {
    return socket_->Read(destination, capacity);
  }
  Task<Status> Write(BufferList data) override { return socket_->Write(std::move(data)); }

 private:
  std::shared_ptr<SimulatedSocket> socket_;
};

}  // namespace

std::pair<std::unique_ptr<Stream>, std::unique_ptr<Stream>> SimulatedSocket::CreateStreams(
    SimulatedFabric& fabric, const SimulatedNetwork& client, const SimulatedNetwork& server) {
  const auto client_socket = std::make_shared<SimulatedSocket>(fabric, client, server);
  const auto server_socket = std::make_shared<SimulatedSocket>(fabric, server, client);
  client_socket->peer_ = server_socket;
  server_socket->peer_ = client_socket;
  fabric.sockets_.insert(fabric.sockets_.end(), {client_socket, server_socket});
  return {std::make_unique<SocketStream>(client_socket),
          std::make_unique<SocketStream>(server_socket)};
}

Task<Result<size_t>> SimulatedSocket::Read(char* destination, size_t capacity) {
  HIVEFS_CHECK(capacity > 0);
  while (incoming_.empty()) {
    if (is_closed_) co_return MakeResetError(remote_.name());
    co_await readable_.Wait();
  }
  SeededRandom& random = fabric_.scheduler_.random();
  if (random.GenerateBool(0.05)) {
    capacity = random.GenerateBetween(1, std::min(capacity, incoming_.front().size()));
  }
  size_t size = 0;
  while (size < capacity && !incoming_.empty()) {
    Buffer& bytes = incoming_.front();
    const size_t copied_size = bytes.view().copy(destination + size, capacity - size);
    size += copied_size;
    bytes = bytes.Slice(copied_size);
    if (bytes.empty()) incoming_.pop_front();
  }
  if (const auto peer = peer_.lock()) {
    peer->unread_bytes_ -= size;
    peer->writable_.NotifyAll();
  }
  co_return size;
}

Task<Status> SimulatedSocket::Write(BufferList data) {
  while (!is_closed_ && unread_bytes_ >= kWindowBytes) co_await writable_.Wait();
  if (is_closed_) co_return MakeResetError(remote_.name());
  std::string bytes;
  bytes.reserve(GetTotalSize(data));
  for (const Buffer& segment : data) bytes.append(segment.view());
  if (fabric_.blocks_relays_ && IsRelayRequest(bytes)) {
    AbortBothEnds();
    co_return MakeResetError(remote_.name());
  }
  unread_bytes_ += bytes.size();
  fabric_.sent_bytes_ += bytes.size();
  if (!bytes.empty()) SendSegment(Buffer::FromString(std::move(bytes)));
  co_return Status();
}

void SimulatedSocket::Close() {
  incoming_.clear();
  if (!std::exchange(is_closed_, true)) SendSegment({});
}

void SimulatedSocket::Abort() {
  incoming_.clear();
  outgoing_.clear();
  ReceiveSegment({});
}

void SimulatedSocket::AbortBothEnds() {
  Abort();
  if (const auto peer = peer_.lock()) peer->Abort();
}

void SimulatedSocket::SendSegment(Buffer bytes) {
  outgoing_.push_back({.arrival_time = fabric_.scheduler_.elapsed_time() + fabric_.SampleLatency(),
                       .bytes = std::move(bytes)});
  ScheduleDelivery();
}

void SimulatedSocket::ScheduleDelivery() {
  if (outgoing_.empty() || std::exchange(is_delivery_scheduled_, true)) return;
  Duration delay = outgoing_.front().arrival_time - fabric_.scheduler_.elapsed_time();
  if (delay < 0s) delay = fabric_.SampleLatency();  // A retransmission.
  fabric_.scheduler_.ScheduleEvent(delay, [self = shared_from_this()] { self->DeliverSegments(); });
}

void SimulatedSocket::DeliverSegments() {
  is_delivery_scheduled_ = false;
  if (fabric_.IsBlocked(local_.name(), remote_.name())) return;
  const auto peer = peer_.lock();
  if (!peer || peer->is_closed_) {
    // The remote kernel answers with a reset. Until that arrives, this end retransmits.
    const bool is_silent = fabric_.powered_off_names_.contains(remote_.name()) ||
                           fabric_.IsBlocked(remote_.name(), local_.name());
    if (is_silent && !is_closed_ && !outgoing_.empty()) {
      outgoing_.front().arrival_time = fabric_.scheduler_.elapsed_time() + kRetransmitInterval;
      ScheduleDelivery();
      return;
    }
    outgoing_.clear();
    if (!is_silent && (!peer || peer->outgoing_.empty())) ReceiveSegment({});
    return;
  }
  const Duration now = fabric_.scheduler_.elapsed_time();
  while (!outgoing_.empty() && outgoing_.front().arrival_time <= now) {
    if (!outgoing_.front().has_passed_link && fabric_.limited_links_.contains(remote_.name())) {
      QueuePacketOnLink();
      break;
    }
    peer->ReceiveSegment(std::move(outgoing_.front().bytes));
    outgoing_.pop_front();
  }
  ScheduleDelivery();
}

// Each connection queues one packet at a time, so they share the link equally. As in TCP, small
// writes that are waiting share a packet.
void SimulatedSocket::QueuePacketOnLink() {
  BufferList parts;
  size_t size = 0;
  do {
    Buffer& bytes = outgoing_.front().bytes;
    parts.push_back(bytes.Slice(0, std::min(bytes.size(), kPacketBytes - size)));
    size += parts.back().size();
    bytes = bytes.Slice(parts.back().size());
    if (bytes.empty()) outgoing_.pop_front();
  } while (size < kPacketBytes && !outgoing_.empty() && !outgoing_.front().bytes.empty() &&
           outgoing_.front().arrival_time <= fabric_.scheduler_.elapsed_time());
  outgoing_.push_front({.arrival_time = fabric_.ReserveLink(local_.name(), remote_.name(), size),
                        .has_passed_link = true,
                        .bytes = JoinBuffers(parts)});
}

void SimulatedSocket::ReceiveSegment(Buffer bytes) {
  if (bytes.empty()) {
    is_closed_ = true;
    writable_.NotifyAll();
  } else {
    incoming_.push_back(std::move(bytes));
  }
  readable_.NotifyAll();
}

}  // namespace hivefs
