#include "fault/faulty_network.h"

#include <deque>
#include <map>

#include "async/notifier.h"
#include "async/wait.h"
#include "base/mutex.h"

namespace hivefs {
namespace {

constexpr Duration kHealPollInterval = 50ms;
// A peer has given up a silent connection long before this.
constexpr Duration kMaxCloseDelay = 30s;

using StreamResult = Result<std::unique_ptr<Stream>>;
enum class Direction : uint8_t { kOutgoing, kIncoming };

// Applies cuts and rate limits. Thread-safe.
class LinkPolicy {
 public:
  explicit LinkPolicy(FaultSettingsFile& settings) : settings_(settings) {}

  LinkFault FindFault(const std::string& peer_name) {
    const auto settings = settings_.GetSettings();
    for (const LinkFault& fault : settings->links) {
      if (fault.peer_name == "*" || fault.peer_name == peer_name) return fault;
    }
    return {};
  }

  // Completes once the link is up and has had the time to carry `byte_count` bytes.
  Task<> WaitForLink(std::string peer_name, Direction direction, size_t byte_count) {
    LinkFault fault = FindFault(peer_name);
    while (direction == Direction::kOutgoing ? fault.drop_outgoing : fault.drop_incoming) {
      co_await SleepFor(kHealPollInterval);
      fault = FindFault(peer_name);
    }
    if (fault.bytes_per_second != 0) co_await SleepUntil(ReserveLink(fault, direction, byte_count));
  }

  // Small transfers let the connections of a slow link take turns.
  static size_t GetTransferLimit(const LinkFault& fault) {
    return fault.bytes_per_second == 0 ? SIZE_MAX
                                       : std::max<size_t>(fault.bytes_per_second / 200, 64);
  }

 private:
  TimePoint ReserveLink(const LinkFault& fault, Direction direction, size_t byte_count) {
    constexpr Duration kMaxBurst = 10ms;
    const MutexLock lock(mutex_);
    TimePoint& idle_time = idle_times_[{fault.peer_name, direction}];
    idle_time = std::max(idle_time, GetTime() - kMaxBurst) +
                Duration(byte_count * Duration(1s).count() / fault.bytes_per_second);
    return idle_time;
  }

  FaultSettingsFile& settings_;
  Mutex mutex_;
  std::map<std::pair<std::string, Direction>, TimePoint> idle_times_ ABSL_GUARDED_BY(mutex_);
};

// The bytes in flight in one direction of a delayed link.
class DelayQueue {
 public:
  Task<> PushBytes(Buffer bytes, uint32_t delay_ms) {
    while (byte_count_ > 4 * kMiB && error_.ok()) co_await changed_.Wait();
    byte_count_ += bytes.size();
    entries_.emplace_back(GetTime() + (delay_ms * 1ms), std::move(bytes));
    changed_.NotifyAll();
  }

  // Returns the error of Close after the last bytes.
  Task<Result<Buffer>> TakeBytes(size_t limit) {
    while (entries_.empty()) {
      HIVEFS_CO_TRY(error_);
      co_await changed_.Wait();
    }
    if (entries_.front().first > GetTime()) co_await SleepUntil(entries_.front().first);
    Buffer& front = entries_.front().second;
    const Buffer bytes = front.Slice(0, limit);
    front = front.Slice(bytes.size());
    if (front.empty()) entries_.pop_front();
    byte_count_ -= bytes.size();
    changed_.NotifyAll();
    co_return bytes;
  }

  void Close(Status error) {
    error_ = std::move(error);
    changed_.NotifyAll();
  }
  const Status& error() const { return error_; }

 private:
  std::deque<std::pair<TimePoint, Buffer>> entries_;
  size_t byte_count_ = 0;
  Status error_;
  Notifier changed_;
};

// The closure of a stream must not cross a cut either.
void CloseWhenHealed(EventLoop& loop, LinkPolicy& policy, std::unique_ptr<Stream> stream,
                     TimePoint deadline) {
  if (!policy.FindFault(stream->GetPeerIdentity().name).drop_outgoing || loop.GetTime() > deadline)
    return;
  loop.AddTimer(loop.GetTime() + kHealPollInterval,
                [&loop, &policy, stream = std::move(stream), deadline]() mutable {
                  CloseWhenHealed(loop, policy, std::move(stream), deadline);
                });
}

// From its first delay on, a direction passes through a DelayQueue.
class FaultyStream final : public Stream {
 public:
  FaultyStream(std::unique_ptr<Stream> stream, LinkPolicy& policy)
      : stream_(std::move(stream)), policy_(policy), peer_name_(stream_->GetPeerIdentity().name) {}

  ~FaultyStream() override {
    tasks_.CancelAll();
    CloseWhenHealed(tasks_.loop(), policy_, std::move(stream_),
                    tasks_.loop().GetTime() + kMaxCloseDelay);
  }

  const Identity& GetPeerIdentity() const override { return stream_->GetPeerIdentity(); }

  Task<Result<size_t>> Read(char* destination, size_t capacity) override {
    if (!incoming_) {
      const size_t size = HIVEFS_CO_TRY(co_await ReadFromLink(destination, capacity));
      const uint32_t delay_ms = GetDelayMs();
      if (delay_ms == 0) co_return size;
      incoming_ = std::make_unique<DelayQueue>();
      co_await incoming_->PushBytes(Buffer::CopyFrom({destination, size}), delay_ms);
      tasks_.Spawn([this]() -> Task<> { incoming_->Close(co_await FillIncomingQueue()); });
    }
    const Buffer bytes = HIVEFS_CO_TRY(co_await incoming_->TakeBytes(capacity));
    co_return bytes.view().copy(destination, capacity);
  }

  Task<Status> Write(BufferList data) override {
    const uint32_t delay_ms = GetDelayMs();
    if (!outgoing_) {
      if (delay_ms == 0) co_return co_await WriteToLink(std::move(data));
      outgoing_ = std::make_unique<DelayQueue>();
      tasks_.Spawn([this]() -> Task<> { outgoing_->Close(co_await DrainOutgoingQueue()); });
    }
    co_await outgoing_->PushBytes(JoinBuffers(data), delay_ms);
    co_return outgoing_->error();
  }

 private:
  uint32_t GetDelayMs() { return policy_.FindFault(peer_name_).delay_ms; }
  size_t GetTransferLimit() { return LinkPolicy::GetTransferLimit(policy_.FindFault(peer_name_)); }

  Task<Result<size_t>> ReadFromLink(char* destination, size_t capacity) {
    Result<size_t> size =
        co_await stream_->Read(destination, std::min(capacity, GetTransferLimit()));
    co_await policy_.WaitForLink(peer_name_, Direction::kIncoming, size.ok() ? *size : 0);
    co_return size;
  }

  Task<Status> WriteToLink(BufferList data) {
    while (!data.empty()) {
      BufferList part = std::exchange(data, {});
      if (const size_t limit = GetTransferLimit(); GetTotalSize(part) > limit) {
        const Buffer joined = JoinBuffers(part);
        part = {joined.Slice(0, limit)};
        data = {joined.Slice(limit)};
      }
      co_await policy_.WaitForLink(peer_name_, Direction::kOutgoing, GetTotalSize(part));
      if (const Status status = co_await stream_->Write(std::move(part)); !status.ok()) {
        co_await policy_.WaitForLink(peer_name_, Direction::kIncoming, 0);  // A reset is incoming.
        co_return status;
      }
    }
    co_return Status();
  }

  Task<Status> FillIncomingQueue() {
    const MutableBuffer buffer(64 * kKiB);
    while (true) {
      const size_t size = HIVEFS_CO_TRY(co_await ReadFromLink(buffer.data(), buffer.size()));
      co_await incoming_->PushBytes(Buffer::CopyFrom({buffer.data(), size}), GetDelayMs());
    }
  }

  Task<Status> DrainOutgoingQueue() {
    while (true) {
      const Buffer bytes = HIVEFS_CO_TRY(co_await outgoing_->TakeBytes(SIZE_MAX));
      HIVEFS_CO_TRY(co_await WriteToLink({bytes}));
    }
  }

  std::unique_ptr<Stream> stream_;
  LinkPolicy& policy_;
  const std::string peer_name_;
  std::unique_ptr<DelayQueue> incoming_;
  std::unique_ptr<DelayQueue> outgoing_;
  TaskScope tasks_;
};

// The peer's name is known only after the handshake, so a cut holds back the first message.
Task<StreamResult> OpenFaultyStream(Task<StreamResult> open_stream, LinkPolicy& policy) {
  auto stream = HIVEFS_CO_TRY(co_await open_stream);
  co_return std::make_unique<FaultyStream>(std::move(stream), policy);
}

class FaultyPendingStream final : public PendingStream {
 public:
  FaultyPendingStream(std::unique_ptr<PendingStream> pending, LinkPolicy& policy)
      : pending_(std::move(pending)), policy_(policy) {}

  std::string GetPeerAddress() const override { return pending_->GetPeerAddress(); }
  Task<StreamResult> RunHandshake() override {
    return OpenFaultyStream(pending_->RunHandshake(), policy_);
  }

 private:
  const std::unique_ptr<PendingStream> pending_;
  LinkPolicy& policy_;
};

class FaultyListener final : public Listener {
 public:
  FaultyListener(std::unique_ptr<Listener> listener, LinkPolicy& policy)
      : listener_(std::move(listener)), policy_(policy) {}

  std::string GetAddress() const override { return listener_->GetAddress(); }
  Task<Result<std::unique_ptr<PendingStream>>> Accept() override {
    auto pending = HIVEFS_CO_TRY(co_await listener_->Accept());
    co_return std::make_unique<FaultyPendingStream>(std::move(pending), policy_);
  }

 private:
  const std::unique_ptr<Listener> listener_;
  LinkPolicy& policy_;
};

class FaultyNetwork final : public Network {
 public:
  FaultyNetwork(std::unique_ptr<Network> network, FaultSettingsFile& settings)
      : network_(std::move(network)), policy_(settings) {}

  Result<std::unique_ptr<Listener>> Listen(std::string address) override {
    auto listener = HIVEFS_TRY(network_->Listen(std::move(address)));
    return std::make_unique<FaultyListener>(std::move(listener), policy_);
  }
  Task<StreamResult> Connect(std::string address) override {
    return OpenFaultyStream(network_->Connect(std::move(address)), policy_);
  }

 private:
  const std::unique_ptr<Network> network_;
  LinkPolicy policy_;
};

}  // namespace

std::unique_ptr<Network> CreateFaultyNetwork(std::unique_ptr<Network> network,
                                             FaultSettingsFile& settings) {
  return std::make_unique<FaultyNetwork>(std::move(network), settings);
}

}  // namespace hivefs
