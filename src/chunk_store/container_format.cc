#include "chunk_store/container_format.h"

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

#include "base/checksum.h"
#include "chunking/parameters.h"
#include "io/block_alignment.h"

namespace hivefs {
namespace {

constexpr uint32_t kGroupMagic = 0x47435648;  // "HVCG"
constexpr uint32_t kCopyGroupVersion = 1;
constexpr uint32_t kFragmentGroupVersion = 2;  // Each record header ends with a FragmentHeader.
constexpr size_t kResynchronizationWindowSize = kMiB;
constexpr int kMaxReadAttemptCount = 3;
constexpr std::array<char, kDiskBlockSize> kPadding{};
// A message is stored as it is if at most this fraction of it is not chunk bytes.
constexpr size_t kChunkBytesPerGapByte = 64;

struct GroupHeader {
  uint32_t magic;
  uint32_t version;
  uint64_t container;
  uint32_t offset;
  uint32_t unused;
  uint32_t record_count;
  uint32_t records_checksum;
  uint32_t reserved;
  uint32_t checksum;  // Of the preceding fields.
};

struct ContainerRecordHeader {
  std::array<uint8_t, 32> hash;
  uint64_t log_index;
  uint32_t shard;
  uint32_t size;
  uint32_t stored_size;
  uint32_t checksum;
  uint32_t compression;
  uint32_t gap_size;  // Unused bytes before the stored bytes.
};

struct FragmentHeader {
  uint32_t data_count;  // 0 for a whole copy.
  uint32_t index;
  uint32_t chunk_stored_size;
  uint32_t chunk_checksum;
};

static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(GroupHeader) == 40 && sizeof(ContainerRecordHeader) == kRecordHeaderSize);

template <typename Header>
std::string_view GetBytes(const Header& header) {
  return {reinterpret_cast<const char*>(&header), sizeof(header)};
}

// Fields past the end of `bytes` are 0.
template <typename Header>
Header LoadHeader(std::string_view bytes) {
  Header header{};
  bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  return header;
}

uint32_t ComputeHeaderChecksum(const GroupHeader& header) {
  return ComputeCrc32c(GetBytes(header).substr(0, offsetof(GroupHeader, checksum)));
}

constexpr size_t GetRecordHeaderSize(uint32_t version) {
  return kRecordHeaderSize + (version == kFragmentGroupVersion ? sizeof(FragmentHeader) : 0);
}

constexpr size_t GetHeadersSize(uint32_t version, size_t record_count) {
  return sizeof(GroupHeader) + (record_count * GetRecordHeaderSize(version));
}

FragmentHeader EncodeFragmentHeader(const FragmentId& fragment) {
  return {fragment.data_count, fragment.index, fragment.encoding.stored_size,
          fragment.encoding.checksum};
}

Extension<FragmentId> DecodeFragmentHeader(std::string_view bytes, Compression compression) {
  const auto header = LoadHeader<FragmentHeader>(bytes);
  if (header.data_count == 0) return std::nullopt;
  return FragmentId{.encoding = {compression, header.chunk_stored_size, header.chunk_checksum},
                    .data_count = static_cast<uint8_t>(header.data_count),
                    .index = static_cast<uint8_t>(header.index)};
}

constexpr uint64_t GetPaddingSize(uint64_t offset, uint64_t alignment = kDiskBlockSize) {
  return -offset % alignment;
}

Buffer GetPadding(uint64_t offset, uint64_t alignment = kDiskBlockSize) {
  return {nullptr, {kPadding.data(), GetPaddingSize(offset, alignment)}};
}

// Returns the leading records whose bytes lie in one allocation, in ascending order.
std::span<const ContainerRecord> GetLeadingRun(std::span<const ContainerRecord> records) {
  const char* allocation = records.front().chunk.bytes.GetAllocation().data();
  size_t count = 1;
  while (count < records.size() &&
         records[count].chunk.bytes.GetAllocation().data() == allocation &&
         records[count].chunk.bytes.view().begin() >= records[count - 1].chunk.bytes.view().end()) {
    ++count;
  }
  return records.first(count);
}

// Returns the part of the received message that holds `run`, widened to `alignment`, or an empty
// buffer if storing it after `offset` would waste too much space.
Buffer FindMessageBlocks(std::span<const ContainerRecord> run, uint64_t offset, size_t alignment) {
  const Buffer message = run.front().chunk.bytes.GetAllocation();
  if (run.front().log_index == 0 || !IsAligned(message, kDiskBlockSize)) return {};
  const Buffer& last = run.back().chunk.bytes;
  const size_t begin = (run.front().chunk.bytes.data() - message.data()) / alignment * alignment;
  const size_t end = last.data() + last.size() - message.data();
  const size_t size = end + GetPaddingSize(end, alignment) - begin;
  size_t chunk_bytes = 0;
  for (const ContainerRecord& record : run) chunk_bytes += record.chunk.bytes.size();
  const size_t gap_bytes = GetPaddingSize(offset, alignment) + size - chunk_bytes;
  return gap_bytes <= chunk_bytes / kChunkBytesPerGapByte ? message.Slice(begin, size) : Buffer();
}

// Appends the bytes of `records` and the final padding to `buffers`, which end at `offset` of the
// container. Returns the offset of each record's bytes.
std::vector<uint32_t> AppendChunkBytes(std::span<const ContainerRecord> records, uint32_t offset,
                                       BufferList& buffers) {
  std::vector<uint32_t> offsets;
  offsets.reserve(records.size());
  const auto append = [&](Buffer bytes) {
    offset += buffers.emplace_back(std::move(bytes)).size();
  };
  while (offsets.size() < records.size()) {
    const auto run = GetLeadingRun(records.subspan(offsets.size()));
    // Whole blocks need no copy on any device, but waste too much for a message of a few chunks.
    const size_t alignment = FindMessageBlocks(run, offset, kDiskBlockSize).empty()
                                 ? kMinSegmentAlignment
                                 : kDiskBlockSize;
    const Buffer blocks = FindMessageBlocks(run, offset, alignment);
    if (blocks.empty()) {
      for (const ContainerRecord& record : run) {
        offsets.push_back(offset);
        append(record.chunk.bytes);
      }
      continue;
    }
    append(GetPadding(offset, alignment));
    for (const ContainerRecord& record : run) {
      offsets.push_back(offset + (record.chunk.bytes.data() - blocks.data()));
    }
    append(blocks);
  }
  append(GetPadding(offset));
  return offsets;
}

Result<GroupHeader> DecodeGroupHeader(GroupPosition position, std::string_view bytes) {
  const auto header = LoadHeader<GroupHeader>(bytes);
  if (header.magic != kGroupMagic || header.checksum != ComputeHeaderChecksum(header) ||
      header.container != position.container.value || header.offset != position.offset) {
    return MakeError(ErrorCode::kCorruption, "no group header at offset {}", position.offset);
  }
  if (header.version != kCopyGroupVersion && header.version != kFragmentGroupVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "the container has format version {}, and this program supports 1 to {}",
                     header.version, kFragmentGroupVersion);
  }
  if (header.record_count > kMaxGroupRecordCount) {
    return MakeError(ErrorCode::kCorruption, "record_count {} is too large", header.record_count);
  }
  return header;
}

// `window` holds the file's bytes from `position` on, as far as they have been read. If it is
// empty, it receives `window_size` bytes.
Task<Result<DecodedRecordGroup>> ReadRecordGroup(File& file, GroupPosition position, Buffer& window,
                                                 size_t window_size) {
  if (window.empty()) window = HIVEFS_CO_TRY(co_await file.Read(position.offset, window_size));
  const GroupHeader header = HIVEFS_CO_TRY(DecodeGroupHeader(position, window.view()));
  const size_t headers_size = GetHeadersSize(header.version, header.record_count);
  if (window.size() >= headers_size) co_return DecodeRecordGroup(position, window.view());
  const Buffer headers = HIVEFS_CO_TRY(co_await file.Read(position.offset, headers_size));
  co_return DecodeRecordGroup(position, headers.view());
}

}  // namespace

std::string GetContainerFileName(ContainerId container) {
  return fmt::format("{:014x}.chunks", container.value);
}

std::optional<ContainerId> ParseContainerFileName(std::string_view name) {
  ContainerId container;
  std::from_chars(name.data(), name.data() + name.size(), container.value, 16);
  if (name != GetContainerFileName(container)) return std::nullopt;
  return container;
}

EncodedRecordGroup EncodeRecordGroup(GroupPosition position,
                                     std::span<const ContainerRecord> records) {
  HIVEFS_CHECK(records.size() <= kMaxGroupRecordCount);
  EncodedRecordGroup group{.buffers = {Buffer()}};
  std::string headers(sizeof(GroupHeader), '\0');
  const bool has_fragments = std::ranges::any_of(
      records, [](const ContainerRecord& record) { return record.chunk.fragment.has_value(); });
  const uint32_t version = has_fragments ? kFragmentGroupVersion : kCopyGroupVersion;
  auto end_offset =
      static_cast<uint32_t>(position.offset + GetHeadersSize(version, records.size()));
  const std::vector<uint32_t> offsets = AppendChunkBytes(records, end_offset, group.buffers);
  for (const auto& [shard, log_index, chunk, checksum] : records) {
    const uint32_t offset = offsets[group.locations.size()];
    const auto stored_size = static_cast<uint32_t>(chunk.bytes.size());
    group.locations.push_back(
        {.container = position.container,
         .offset = offset,
         .header_distance = static_cast<uint32_t>(offset - position.offset - headers.size()),
         .stored_size = stored_size,
         .size = chunk.descriptor.size,
         .compression = chunk.compression,
         .checksum = checksum,
         .fragment = chunk.fragment});
    headers.append(
        GetBytes(ContainerRecordHeader{.hash = chunk.descriptor.hash.bytes,
                                       .log_index = log_index,
                                       .shard = shard.value,
                                       .size = chunk.descriptor.size,
                                       .stored_size = stored_size,
                                       .checksum = checksum,
                                       .compression = static_cast<uint32_t>(chunk.compression),
                                       .gap_size = offset - end_offset}));
    if (has_fragments)
      headers.append(GetBytes(EncodeFragmentHeader(chunk.fragment.value_or(FragmentId()))));
    end_offset = offset + stored_size;
  }
  GroupHeader header{
      .magic = kGroupMagic,
      .version = version,
      .container = position.container.value,
      .offset = position.offset,

      .record_count = static_cast<uint32_t>(records.size()),
      .records_checksum = ComputeCrc32c(std::string_view(headers).substr(sizeof(GroupHeader)))};
  header.checksum = ComputeHeaderChecksum(header);
  headers.replace(0, sizeof(header), GetBytes(header));
  group.buffers.front() = Buffer::FromString(std::move(headers));
  return group;
}

Result<DecodedRecordGroup> DecodeRecordGroup(GroupPosition position, std::string_view bytes) {
  const GroupHeader header = HIVEFS_TRY(DecodeGroupHeader(position, bytes));
  const size_t headers_size = GetHeadersSize(header.version, header.record_count);
  const auto make_error = [&] {
    return MakeError(ErrorCode::kCorruption, "damaged record headers at offset {}",
                     position.offset);
  };
  if (bytes.size() < headers_size ||
      ComputeCrc32c(bytes.substr(sizeof(header), headers_size - sizeof(header))) !=
          header.records_checksum) {
    return make_error();
  }
  DecodedRecordGroup group;
  uint64_t offset = position.offset + headers_size;
  const size_t header_size = GetRecordHeaderSize(header.version);
  for (size_t start = sizeof(header); start < headers_size; start += header_size) {
    const auto record = LoadHeader<ContainerRecordHeader>(bytes.substr(start));
    if (record.size > kMaxChunkSize || record.stored_size > record.size) return make_error();
    offset += record.gap_size;
    group.records.push_back(
        {.shard = {record.shard},
         .log_index = record.log_index,
         .hash = {record.hash},
         .location = {.container = position.container,
                      .offset = static_cast<uint32_t>(offset),
                      .header_distance = static_cast<uint32_t>(offset - position.offset - start),
                      .stored_size = record.stored_size,
                      .size = record.size,
                      .compression = static_cast<Compression>(record.compression),
                      .checksum = record.checksum}});
    ChunkLocation& location = group.records.back().location;
    location.fragment = DecodeFragmentHeader(
        bytes.substr(start, header_size).substr(kRecordHeaderSize), location.compression);
    offset += record.stored_size;
  }
  offset += GetPaddingSize(offset);
  if (offset > UINT32_MAX) return make_error();
  group.end_offset = static_cast<uint32_t>(offset);
  return group;
}

bool MatchesRecordHeader(std::string_view header, const ChunkHash& hash,
                         const ChunkLocation& location) {
  const auto record = LoadHeader<ContainerRecordHeader>(header);
  return record.hash == hash.bytes && record.size == location.size &&
         record.stored_size == location.stored_size && record.checksum == location.checksum;
}

bool IsMediumError(const Status& status) {
  // Direct I/O passes on the block layer's ENODATA.
  return status.code() == ErrorCode::kErrno &&
         (status.ToErrno() == EIO || status.ToErrno() == ENODATA);
}

Task<Result<ContainerContents>> ScanContainer(std::shared_ptr<File> file, ContainerId container,
                                              size_t max_unreadable_count) {
  ContainerContents contents;
  contents.size = HIVEFS_CO_TRY(co_await file->GetSize());
  Buffer window;
  size_t window_size = kDiskBlockSize;
  size_t max_window_size = kResynchronizationWindowSize;
  int failure_count = 0;  // At `offset`.
  for (uint64_t offset = 0; offset < std::min<uint64_t>(contents.size, UINT32_MAX);) {
    const Result<DecodedRecordGroup> group = co_await ReadRecordGroup(
        *file, {.container = container, .offset = static_cast<uint32_t>(offset)}, window,
        window_size);
    if (group.ok()) {
      contents.records.insert(contents.records.end(), group->records.begin(), group->records.end());
      contents.synced_size = static_cast<uint32_t>(offset);
    } else if (max_unreadable_count > 0 && IsMediumError(group.status())) {
      max_window_size = window_size = kDiskBlockSize;
      if (++failure_count < kMaxReadAttemptCount) continue;
      ++contents.unreadable_block_count;
      if (contents.unreadable_block_count > max_unreadable_count ||
          contents.unreadable_block_count * kDiskBlockSize >= contents.size) {
        co_return group.status();
      }
    } else if (group.status().code() != ErrorCode::kCorruption) {
      co_return group.status();
    }
    // After damage, any later block may start a group.
    const size_t distance = group.ok() ? group->end_offset - offset : kDiskBlockSize;
    window_size = group.ok() ? kDiskBlockSize : max_window_size;
    failure_count = 0;
    window = window.Slice(std::min(distance, window.size()));
    offset += distance;
  }
  co_return contents;
}

}  // namespace hivefs
