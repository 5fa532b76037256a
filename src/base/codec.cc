#include "base/codec.h"

#include <utility>

namespace hivefs {
namespace {

constexpr size_t kMinSharedBufferSize = 2048;
constexpr size_t kMaxVarintSize = 10;
constexpr size_t kAllocationBytesPerInputByte = 64;
constexpr size_t kMinAllocationBudget = size_t{4} << 20;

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
  ReadBytes(hash.bytes.size()).copy(reinterpret_cast<char*>(hash.bytes.data()), hash.bytes.size());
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
