#include "base/key.h"
#include "fuzz/fuzz_target.h"
#include "io/tls/record.h"
#include "rpc/frame.h"
#include "simulation/environment/simulator.h"

namespace hivefs {
namespace {

// Returns its bytes in reads of varying size.
class MemoryStream final : public Stream {
 public:
  explicit MemoryStream(std::string_view bytes) : bytes_(bytes) {}

  const Identity& GetPeerIdentity() const override { return peer_; }
  Task<Result<size_t>> Read(char* destination, size_t capacity) override {
    if (bytes_.empty()) co_return Status(ErrorCode::kUnavailable, "end of input");
    const size_t size =
        bytes_.copy(destination, std::min<size_t>(capacity, 1 + static_cast<uint8_t>(bytes_[0])));
    bytes_.remove_prefix(size);
    co_return size;
  }
  Task<Status> Write(BufferList /*data*/) override { co_return Status(); }

 private:
  std::string_view bytes_;
  Identity peer_;
};

Task<> CheckFrames(std::string_view input) {
  MemoryStream stream(input);
  RpcFrameReader reader(stream, [] {});
  std::vector<OutgoingRpcFrame> frames;
  while (true) {
    const Result<IncomingRpcFrame> frame = co_await reader.ReadFrame(64 * kKiB);
    if (!frame.ok()) break;
    frames.push_back({frame->header, {frame->payload}});
  }
  HIVEFS_CHECK(input.starts_with(JoinBuffers(SerializeRpcFrames(frames)).view()));
}

void CheckTlsRecord(std::string_view bytes) {
  const Result<size_t> record_size = TlsRecordDecryptor::GetRecordSize(bytes);
  if (!record_size.ok() || *record_size == 0) return;
  std::vector<char> output(*record_size - kTlsHeaderSize);
  const auto size = TlsRecordDecryptor(TlsTrafficSecret{})
                        .DecryptRecord(bytes.substr(0, *record_size), output.data());
  HIVEFS_CHECK(!size.ok() || *size <= std::min(output.size(), kMaxTlsPlaintextSize));
}

// Returns an authentic record, as an admitted peer could send it.
std::string EncryptTlsRecord(std::string_view padded_content) {
  const size_t body_size = padded_content.size() + AesGcm::kTagSize;
  std::string record = MakeKey(std::string_view("\x17\x03\x03"), static_cast<uint16_t>(body_size));
  TlsTrafficKey key(TlsTrafficSecret{});
  key.cipher().StartEncryption(key.TakeNonce(), record);
  record.resize(kTlsHeaderSize + body_size);
  key.cipher().EncryptBytes(padded_content, &record[kTlsHeaderSize]);
  key.cipher().FinishEncryption(&record[kTlsHeaderSize + padded_content.size()]);
  return record;
}

}  // namespace

void CheckFuzzInput(const Buffer& input) {
  Simulator().Run(CheckFrames(input.view()));
  CheckTlsRecord(input.view());
  CheckTlsRecord(EncryptTlsRecord(input.view()));
}

}  // namespace hivefs
