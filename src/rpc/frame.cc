#include "rpc/frame.h"

#include <cstring>

#include "io/disk.h"

namespace hivefs {
namespace {

constexpr size_t kMinAlignedPayloadSize = 32 * kKiB;

// A large payload gets whole disk blocks, so that direct I/O can write it without a copy.
MutableBuffer AllocatePayload(size_t size) {
  if (size < kMinAlignedPayloadSize) return MutableBuffer(size);
  const size_t padding_size = -size % kDiskBlockSize;
  MutableBuffer buffer(size + padding_size, kDiskBlockSize);
  std::memset(buffer.data() + size, 0, padding_size);
  return buffer;
}

Status ValidateHeader(const RpcFrameHeader& header, size_t max_payload_size) {
  if (header.type != RpcFrameType::kHello &&
      (header.type < RpcFrameType::kRefusal || header.type > RpcFrameType::kUnconfirmedRequest)) {
    return MakeError(ErrorCode::kCorruption, "malformed message: unknown frame type {}",
                     static_cast<uint32_t>(header.type));
  }
  if (header.payload_size > max_payload_size) {
    return MakeError(ErrorCode::kCorruption,
                     "malformed message: payload of {} bytes exceeds the limit of {}",
                     header.payload_size, max_payload_size);
  }
  return {};
}

}  // namespace

OutgoingRpcFrame MakeRequestFrame(ShardId shard, Method method, BufferList request) {
  return {.header = {.type = RpcFrameType::kRequest, .method_id = method.GetId(), .shard = shard},
          .payload = std::move(request),
          .is_grouped = method.is_grouped};
}

BufferList SerializeRpcFrames(std::span<OutgoingRpcFrame> frames) {
  const MutableBuffer headers(frames.size() * sizeof(RpcFrameHeader));
  BufferList segments;
  segments.reserve(2 * frames.size());
  size_t offset = 0;
  for (OutgoingRpcFrame& frame : frames) {
    frame.header.payload_size = GetTotalSize(frame.payload);
    std::memcpy(headers.data() + offset, &frame.header, sizeof(RpcFrameHeader));
    segments.push_back(headers.Share(offset, sizeof(RpcFrameHeader)));
    offset += sizeof(RpcFrameHeader);
    for (Buffer& segment : frame.payload) {
      if (!segment.empty()) segments.push_back(std::move(segment));
    }
  }
  return segments;
}

Status CheckRpcPayloadSize(const BufferList& payload) {
  const size_t size = GetTotalSize(payload);
  if (size <= kMaxRpcPayloadSize) return {};
  return MakeError(ErrorCode::kInvalidArgument, "message of {} bytes exceeds the limit of {}", size,
                   kMaxRpcPayloadSize);
}

Task<Result<RpcFrameHeader>> RpcFrameReader::ReadHeader(size_t max_payload_size) {
  RpcFrameHeader header;
  const std::span<char> missing =
      CopyStagedBytes({reinterpret_cast<char*>(&header), sizeof(header)});
  if (!missing.empty()) HIVEFS_CO_TRY(co_await ReadExactly(missing));
  HIVEFS_CO_TRY(ValidateHeader(header, max_payload_size));
  co_return header;
}

Task<Result<IncomingRpcFrame>> RpcFrameReader::ReadPayload(RpcFrameHeader header) {
  if (header.payload_size == 0) co_return IncomingRpcFrame{header};
  if (header.payload_size <= staged_bytes_.size()) {
    Buffer payload = Buffer::CopyFrom(staged_bytes_.substr(0, header.payload_size));
    staged_bytes_.remove_prefix(payload.size());
    co_return IncomingRpcFrame{header, std::move(payload)};
  }
  const MutableBuffer payload = AllocatePayload(header.payload_size);
  const std::span<char> missing = CopyStagedBytes({payload.data(), header.payload_size});
  if (!missing.empty()) HIVEFS_CO_TRY(co_await ReadExactly(missing));
  co_return IncomingRpcFrame{header, payload.Share(0, header.payload_size)};
}

Task<Status> RpcFrameReader::DiscardPayload(RpcFrameHeader header) {
  std::array<char, 4 * kKiB> block{};
  for (size_t offset = 0; offset < header.payload_size; offset += block.size()) {
    HIVEFS_CO_TRY(co_await ReadExactly(
        CopyStagedBytes({block.data(), std::min(block.size(), header.payload_size - offset)})));
  }
  co_return Status();
}

Task<Result<IncomingRpcFrame>> RpcFrameReader::ReadFrame(size_t max_payload_size) {
  const RpcFrameHeader header = HIVEFS_CO_TRY(co_await ReadHeader(max_payload_size));
  co_return co_await ReadPayload(header);
}

std::span<char> RpcFrameReader::CopyStagedBytes(std::span<char> destination) {
  const size_t size = staged_bytes_.copy(destination.data(), destination.size());
  staged_bytes_.remove_prefix(size);
  return destination.subspan(size);
}

Task<Status> RpcFrameReader::ReadExactly(std::span<char> destination) {
  while (!destination.empty()) {
    const bool is_direct = destination.size() >= staging_buffer_.size();
    const std::span<char> target = is_direct ? destination : staging_buffer_;
    if (is_direct) stream_.ExpectFullRead();
    const size_t size = HIVEFS_CO_TRY(co_await stream_.Read(target.data(), target.size()));
    on_progress_();
    if (is_direct) {
      destination = destination.subspan(size);
    } else {
      staged_bytes_ = {target.data(), size};
      destination = CopyStagedBytes(destination);
    }
  }
  co_return Status();
}

}  // namespace hivefs
