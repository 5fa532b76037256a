#include "base/codec.h"

#include <bit>
#include <utility>

namespace hivefs {
namespace {

constexpr size_t kMinSharedBufferSize = 2048;
constexpr size_t kMaxVarintSize = 10;
constexpr size_t kAllocationBytesPerInputByte = 64;
constexpr size_t kMinAllocationBudget = size_t{4} << 20;

// A varint of up to eight bytes is converted as one word, because a loop over its bytes would
// mispredict its length.
constexpr uint64_t kContinuationBits = 0x8080808080808080;
static_assert(std::endian::native == std::endian::little);

// Moves each 7 bits of `value`, which is below 2^56, into a byte of its own.
constexpr uint64_t SpreadBitGroups(uint64_t value) {
  value = (value & 0x000000000fffffff) | (value << 4 & 0x0fffffff00000000);
  value = (value & 0x00003fff00003fff) | (value << 2 & 0x3fff00003fff0000);
  return (value & 0x007f007f007f007f) | (value << 1 & 0x7f007f007f007f00);
}

// The inverse of SpreadBitGroups. It ignores the continuation bits.
constexpr uint64_t JoinBitGroups(uint64_t word) {
  word = (word & 0x007f007f007f007f) | (word & 0x7f007f007f007f00) >> 1;
  word = (word & 0x00003fff00003fff) | (word & 0x3fff00003fff0000) >> 2;
  return (word & 0x000000000fffffff) | (word & 0x0fffffff00000000) >> 4;
}

}  // namespace

void Encoder::FlushPendingBytes() {
  bytes_.append(pending_bytes_.data(), std::exchange(pending_size_, 0));
}

void Encoder::WriteBytes(std::string_view bytes) {
  if (bytes.size() <= pending_bytes_.size() - pending_size_) {
    pending_size_ += bytes.copy(pending_bytes_.data() + pending_size_, bytes.size());
    return;
  }
  FlushPendingBytes();
  bytes_.append(bytes);
}

void Encoder::WriteVarint(uint64_t value) {
  if (pending_bytes_.size() - pending_size_ < kMaxVarintSize) [[unlikely]]
    FlushPendingBytes();
  size_t size = pending_size_;
  if (value >> 56 == 0) {
    const uint64_t groups = SpreadBitGroups(value);
    const int last_index = (63 - std::countl_zero(groups | 1)) / 8;
    const uint64_t word = groups | (kContinuationBits & ((uint64_t{1} << 8 * last_index) - 1));
    std::memcpy(&pending_bytes_[size], &word, sizeof(word));
    pending_size_ = size + last_index + 1;
    return;
  }
  for (; value >= 0x80; value >>= 7) pending_bytes_[size++] = static_cast<char>(value | 0x80);
  pending_bytes_[size] = static_cast<char>(value);
  pending_size_ = size + 1;
}

void Encoder::Write(const std::string& bytes) {
  WriteVarint(bytes.size());
  WriteBytes(bytes);
}

void Encoder::Write(const Buffer& buffer) {
  WriteVarint(buffer.size());
  if (buffer.size() < kMinSharedBufferSize) {
    WriteBytes(buffer.view());
  } else {
    shared_buffers_.emplace_back(bytes_.size() + pending_size_, buffer);
  }
}

void Encoder::Write(const Status& status) {
  Write(status.code());
  if (status.ok()) return;
  Write(status.detail());
  Write(status.message());
}

BufferList Encoder::TakeBuffers() && {
  if (!bytes_.empty()) FlushPendingBytes();
  const Buffer bytes = bytes_.empty() ? Buffer::CopyFrom({pending_bytes_.data(), pending_size_})
                                      : Buffer::FromString(std::move(bytes_));
  BufferList segments;
  segments.reserve((2 * shared_buffers_.size()) + 1);
  size_t start = 0;
  for (auto& [offset, buffer] : shared_buffers_) {
    segments.push_back(bytes.Slice(start, offset - start));
    segments.push_back(std::move(buffer));
    start = offset;
  }
  if (start < bytes.size()) segments.push_back(bytes.Slice(start));
  return segments;
}

std::string Encoder::TakeString() && {
  if (shared_buffers_.empty()) {
    FlushPendingBytes();
    return std::move(bytes_);
  }
  const BufferList segments = std::move(*this).TakeBuffers();
  std::string joined;
  joined.reserve(GetTotalSize(segments));
  for (const Buffer& segment : segments) joined.append(segment.view());
  return joined;
}

Decoder::Decoder(std::string_view input, const Buffer* source, UnknownFields unknown_fields)
    : input_(input),
      source_(source),
      unknown_fields_(unknown_fields),
      allocation_budget_(kMinAllocationBudget + (input.size() * kAllocationBytesPerInputByte)) {}

void Decoder::Read(ChunkHash& hash) {
  const std::string_view bytes = ReadBytes(hash.bytes.size());
  if (!bytes.empty()) std::memcpy(hash.bytes.data(), bytes.data(), hash.bytes.size());
}

void Decoder::Read(std::string& bytes) { bytes = ReadBytes(ReadVarint()); }

void Decoder::Read(Buffer& buffer) {
  const std::string_view bytes = ReadBytes(ReadVarint());
  buffer = source_ != nullptr ? source_->Slice(offset_ - bytes.size(), bytes.size())
                              : Buffer::CopyFrom(bytes);
}

void Decoder::Read(Status& status) {
  ErrorCode code{};
  uint64_t detail = 0;
  std::string message;
  Read(code);
  if (code != ErrorCode::kOk) {
    Read(detail);
    Read(message);
  }
  status = Status(code, std::move(message), detail);
}

Status Decoder::CheckEnd() const {
  if (error_ == nullptr && offset_ == input_.size()) return {};
  return MakeError(ErrorCode::kCorruption, "malformed encoding: {} at offset {} of {} bytes",
                   error_ != nullptr ? error_ : "trailing bytes", offset_, input_.size());
}

uint64_t Decoder::ReadVarint() {
  uint64_t value = 0;
  size_t offset = error_ == nullptr ? offset_ : input_.size();
  if (uint64_t word = 0; input_.size() - offset >= sizeof(word)) {
    std::memcpy(&word, &input_[offset], sizeof(word));
    if (const uint64_t end_bits = ~word & kContinuationBits; end_bits != 0) {
      offset_ = offset + (std::countr_zero(end_bits) / 8) + 1;
      return JoinBitGroups(word & (end_bits ^ (end_bits - 1)));
    }
  }
  for (int shift = 0; offset < input_.size(); shift += 7) {
    const auto byte = static_cast<uint8_t>(input_[offset++]);
    if (shift == 63 && byte > 1) break;
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if (byte >= 0x80) continue;
    offset_ = offset;
    return value;
  }
  SetError("truncated or oversized varint");
  return 0;
}

std::string_view Decoder::ReadBytes(uint64_t length) {
  if (length > input_.size() - offset_) SetError("length exceeds the input");
  if (error_ != nullptr) return {};
  offset_ += length;
  return input_.substr(offset_ - length, length);
}

size_t Decoder::ReadElementCount(size_t element_size) {
  const uint64_t count = ReadVarint();
  if (count > input_.size() - offset_ || count * element_size > allocation_budget_) {
    SetError("element count exceeds the input");
    return 0;
  }
  allocation_budget_ -= count * element_size;
  return count;
}

void Decoder::SkipExtensions(uint64_t count) {
  for (; count > 0 && error_ == nullptr; --count) {
    const uint64_t length = ReadVarint();
    if (length > 0 && unknown_fields_ == UnknownFields::kReject) SetError("unknown field");
    ReadBytes(length);
  }
}

void Decoder::SetError(const char* reason) {
  if (error_ == nullptr) error_ = reason;
}

}  // namespace hivefs
