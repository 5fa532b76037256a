#include "raft/log_frame.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>

#include "base/checksum.h"
#include "io/disk.h"
#include "raft/store_keys.h"

namespace hivefs {
namespace {

static_assert(std::endian::native == std::endian::little);

struct FrameHeader {
  uint32_t checksum = 0;  // CRC32C of the rest of the header and the payload.
  uint32_t version = kRaftFormatVersion;
  uint64_t salt = 0;
  uint64_t sequence = 0;
  uint64_t payload_size = 0;
};

using RecordSize = uint32_t;

size_t GetFrameSize(const FrameHeader& header) {
  const size_t size = sizeof(header) + header.payload_size;
  return (size + kDiskBlockSize - 1) / kDiskBlockSize * kDiskBlockSize;
}

uint32_t ComputeFrameChecksum(const char* frame, const FrameHeader& header) {
  const std::string_view bytes(frame, sizeof(header) + header.payload_size);
  return ComputeCrc32c(bytes.substr(sizeof(header.checksum)));
}

std::optional<std::vector<Buffer>> SplitRecords(Buffer payload) {
  std::vector<Buffer> records;
  while (!payload.empty()) {
    RecordSize size = 0;
    if (payload.size() < sizeof(size)) return std::nullopt;
    std::memcpy(&size, payload.data(), sizeof(size));
    if (payload.size() - sizeof(size) < size) return std::nullopt;
    records.push_back(payload.Slice(sizeof(size), size));
    payload = payload.Slice(sizeof(size) + size);
  }
  return records;
}

}  // namespace

Buffer EncodeRaftLogFrame(uint64_t salt, uint64_t sequence, std::span<const BufferList> records) {
  FrameHeader header{.salt = salt, .sequence = sequence};
  for (const BufferList& record : records) {
    header.payload_size += sizeof(RecordSize) + GetTotalSize(record);
  }
  const MutableBuffer frame(GetFrameSize(header), kDiskBlockSize);
  char* output = frame.data() + sizeof(header);
  for (const BufferList& record : records) {
    const auto size = static_cast<RecordSize>(GetTotalSize(record));
    std::memcpy(output, &size, sizeof(size));
    output += sizeof(size);
    for (const Buffer& part : record) output = std::copy_n(part.data(), part.size(), output);
  }
  std::fill(output, frame.data() + frame.size(), 0);
  std::memcpy(frame.data(), &header, sizeof(header));
  header.checksum = ComputeFrameChecksum(frame.data(), header);
  std::memcpy(frame.data(), &header, sizeof(header));
  return frame.Share();
}

std::vector<RaftLogFrame> ParseRaftLogSegment(const Buffer& segment, uint64_t salt) {
  std::vector<RaftLogFrame> frames;
  for (size_t offset = 0; offset + sizeof(FrameHeader) <= segment.size();) {
    FrameHeader header;
    std::memcpy(&header, segment.data() + offset, sizeof(header));
    std::optional<std::vector<Buffer>> records;
    if (header.salt == salt && header.version == kRaftFormatVersion &&
        header.payload_size <= segment.size() - offset - sizeof(header) &&
        header.checksum == ComputeFrameChecksum(segment.data() + offset, header)) {
      records = SplitRecords(segment.Slice(offset + sizeof(header), header.payload_size));
    }
    offset += records ? GetFrameSize(header) : kDiskBlockSize;
    if (records) frames.push_back({.sequence = header.sequence, .records = std::move(*records)});
  }
  return frames;
}

}  // namespace hivefs
