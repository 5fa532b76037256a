#include "io/tls/stream.h"

#include <sys/socket.h>

#include <ctime>

#include "async/wait.h"

namespace hivefs {
namespace {

// Within a large message, the reader is woken only when this much has arrived, or at the timeout.
constexpr size_t kMaxLowWatermark = 512 * kKiB;
constexpr size_t kMinLowWatermark = 32 * kKiB;
constexpr Duration kLowWatermarkTimeout = 50ms;

// Memory for one socket read or write. Each thread reuses its last few, which stay in the CPU
// cache.
class SocketBuffer {
 public:
  SocketBuffer() {
    auto& spares = GetSpares();
    if (spares.empty()) spares.push_back(std::make_unique_for_overwrite<Storage>());
    storage_ = std::move(spares.back());
    spares.pop_back();
  }
  ~SocketBuffer() {
    if (GetSpares().size() < kMaxSpareCount) GetSpares().push_back(std::move(storage_));
  }

  std::span<char> bytes() const { return *storage_; }

 private:
  using Storage = std::array<char, 16 * kMaxTlsRecordSize>;
  static constexpr size_t kMaxSpareCount = 4;

  static std::vector<std::unique_ptr<Storage>>& GetSpares() {
    thread_local std::vector<std::unique_ptr<Storage>> spares;
    return spares;
  }

  std::unique_ptr<Storage> storage_;
};

class TlsStream final : public Stream {
 public:
  TlsStream(std::unique_ptr<WatchedSocket> socket, const TlsSession& session)
      : socket_(std::move(socket)),
        peer_(session.peer),
        peer_expiry_time_(session.peer_expiry_time),
        encryptor_(session.send_secret),
        decryptor_(session.receive_secret) {}

  const Identity& GetPeerIdentity() const override { return peer_; }

  Task<Result<size_t>> Read(char* destination, size_t capacity) override {
    const size_t expected_size = std::exchange(expects_full_read_, false) ? capacity : 0;
    while (true) {
      // The peer then connects again, which succeeds if it has a renewed credential.
      if (std::time(nullptr) > peer_expiry_time_.seconds) {
        co_return MakeError(ErrorCode::kUnavailable, "the credential of {} has expired",
                            peer_.name);
      }
      const size_t size = HIVEFS_CO_TRY(DecryptReceivedBytes({destination, capacity}));
      if (size > 0) co_return size;
      HIVEFS_CO_TRY(co_await ReceiveBytes(expected_size));
    }
  }

  void ExpectFullRead() override { expects_full_read_ = true; }

  Task<Status> Write(BufferList data) override {
    for (std::span<Buffer> input = data; !input.empty();) {
      HIVEFS_CO_TRY(co_await SendPrefix(input));
      if (!input.empty()) co_await YieldToLoop();
    }
    co_return Status();
  }

 private:
  // Records that fit are decrypted straight into `destination`, and others in place.
  Result<size_t> DecryptReceivedBytes(std::span<char> destination) {
    size_t size = 0;
    while (size < destination.size()) {
      const std::span<char> rest = destination.subspan(size);
      if (!plaintext_.empty()) {
        const size_t copied_size = plaintext_.copy(rest.data(), rest.size());
        plaintext_.remove_prefix(copied_size);
        size += copied_size;
        continue;
      }
      const size_t record_size =
          HIVEFS_TRY(TlsRecordDecryptor::GetRecordSize({ciphertext_.data(), ciphertext_.size()}));
      if (record_size == 0) break;
      const std::string_view record(ciphertext_.data(), record_size);
      if (rest.size() >= record_size) {
        size += HIVEFS_TRY(decryptor_.DecryptRecord(record, rest.data()));
      } else {
        char* body = &ciphertext_[kTlsHeaderSize];
        plaintext_ = {body, HIVEFS_TRY(decryptor_.DecryptRecord(record, body))};
      }
      ciphertext_ = ciphertext_.subspan(record_size);
    }
    return size;
  }

  void SetLowWatermark(int byte_count) {
    if (std::exchange(low_watermark_, byte_count) == byte_count) return;
    setsockopt(socket_->descriptor.get(), SOL_SOCKET, SO_RCVLOWAT, &byte_count, sizeof(byte_count));
  }

  // Appends to ciphertext_, which holds less than a record. The peer is known to send
  // `expected_size` bytes from the start of that record.
  Task<Status> ReceiveBytes(size_t expected_size) {
    const std::string partial_record(ciphertext_.data(), ciphertext_.size());
    while (true) {
      receive_buffer_.reset();
      if (!is_socket_drained_) {
        co_await YieldToLoop();
      } else if (expected_size < partial_record.size() + kMinLowWatermark) {
        SetLowWatermark(1);
        co_await socket_->watcher.WaitUntilReadable();
      } else {
        SetLowWatermark(
            static_cast<int>(std::min(expected_size - partial_record.size(), kMaxLowWatermark)));
        co_await AwaitFor(kLowWatermarkTimeout, socket_->watcher.WaitUntilReadable());
      }
      const std::span<char> buffer = receive_buffer_.emplace().bytes();
      const std::span<char> space = buffer.subspan(partial_record.size());
      const ssize_t size = recv(socket_->descriptor.get(), space.data(), space.size(), 0);
      is_socket_drained_ = std::cmp_less(size, space.size());
      if (size > 0) {
        partial_record.copy(buffer.data(), partial_record.size());
        ciphertext_ = buffer.first(partial_record.size() + size);
        co_return Status();
      }
      if (size == 0) co_return Status(ErrorCode::kUnavailable, "the peer closed the connection");
      if (errno != EAGAIN) co_return MakeSocketError(errno);
    }
  }

  // Sends as much of `input` as one buffer holds, and removes it.
  Task<Status> SendPrefix(std::span<Buffer>& input) {
    const SocketBuffer buffer;
    std::span<char> records =
        buffer.bytes().first(encryptor_.EncryptRecords(input, buffer.bytes()));
    const int flags = MSG_NOSIGNAL | (input.empty() ? 0 : MSG_MORE);
    while (!records.empty()) {
      const ssize_t size = send(socket_->descriptor.get(), records.data(), records.size(), flags);
      if (size >= 0) {
        records = records.subspan(size);
      } else if (errno == EAGAIN) {
        co_await socket_->watcher.WaitUntilWritable();
      } else {
        co_return MakeSocketError(errno);
      }
    }
    co_return Status();
  }

  const std::unique_ptr<WatchedSocket> socket_;
  const Identity peer_;
  const Timestamp peer_expiry_time_;
  TlsRecordEncryptor encryptor_;
  TlsRecordDecryptor decryptor_;
  std::optional<SocketBuffer> receive_buffer_;
  // The unconsumed parts of receive_buffer_.
  std::string_view plaintext_;
  std::span<char> ciphertext_;
  bool is_socket_drained_ = false;
  bool expects_full_read_ = false;
  int low_watermark_ = 1;
};

}  // namespace

std::unique_ptr<Stream> CreateTlsStream(std::unique_ptr<WatchedSocket> socket,
                                        const TlsSession& session) {
  return std::make_unique<TlsStream>(std::move(socket), session);
}

}  // namespace hivefs
