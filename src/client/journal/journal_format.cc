#include "client/journal/journal_format.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/checksum.h"
#include "client/journal/journal_types.h"

namespace hivefs {
namespace {

constexpr std::string_view kMagic = "HIVEJRNL";
constexpr size_t kChecksumOffset = kDiskBlockSize - sizeof(uint32_t);

// The structs are stored as they are in memory.
static_assert(std::endian::native == std::endian::little);
static_assert(sizeof(JournalSuperblock) == 4048 && sizeof(JournalEntryHeader) == 56 &&
              sizeof(JournalRecordLabel) == 32);

template <typename T>
T LoadValue(std::string_view bytes, size_t offset = 0) {
  T value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

template <typename T>
void StoreValue(char* output, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  std::memcpy(output, &value, sizeof(value));
}

uint32_t ComputeHeaderChecksum(const JournalEntryHeader& header) {
  return ComputeCrc32c(
      {reinterpret_cast<const char*>(&header), offsetof(JournalEntryHeader, header_checksum)});
}

bool IsConsistent(const JournalSuperblock& superblock) {
  return superblock.capacity >= kMinJournalBytes - kJournalRingOffset &&
         superblock.capacity <= kMaxJournalBytes && superblock.capacity % kDiskBlockSize == 0 &&
         superblock.tail_position % kJournalEntryAlignment == 0 &&
         superblock.synced_position % kDiskBlockSize == 0 &&
         superblock.tail_position <= superblock.synced_position &&
         superblock.synced_position <= superblock.write_limit &&
         superblock.write_limit <= INT64_MAX &&
         superblock.synced_position - superblock.tail_position <= superblock.capacity;
}

}  // namespace

Buffer EncodeJournalSlot(const JournalSuperblock& superblock) {
  const MutableBuffer slot(kJournalSlotSize, kDiskBlockSize);
  char* block = slot.data();
  std::memset(block, 0, kDiskBlockSize);
  std::ranges::copy(kMagic, block);
  StoreValue(block + kMagic.size(), superblock);
  StoreValue(block + kChecksumOffset, ComputeCrc32c({block, kChecksumOffset}));
  std::memcpy(block + kDiskBlockSize, block, kDiskBlockSize);
  return slot.Share();
}

Result<JournalSuperblock> DecodeJournalSuperblock(std::string_view block) {
  if (block.size() != kDiskBlockSize || !block.starts_with(kMagic) ||
      LoadValue<uint32_t>(block, kChecksumOffset) !=
          ComputeCrc32c(block.substr(0, kChecksumOffset))) {
    return Status(ErrorCode::kCorruption, "the superblock has a wrong magic number or checksum");
  }
  const auto superblock = LoadValue<JournalSuperblock>(block, kMagic.size());
  if (superblock.version != JournalVersion::kPlain &&
      superblock.version != JournalVersion::kMirrored) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "format version {} is not supported (this program reads versions 1 and 2); "
                     "upgrade hivefs",
                     static_cast<uint64_t>(superblock.version));
  }
  if (!IsConsistent(superblock)) {
    return Status(ErrorCode::kCorruption, "the superblock has inconsistent positions");
  }
  return superblock;
}

uint64_t JournalEntryHeader::GetEnd() const {
  const uint64_t alignment =
      kind == JournalEntryKind::kGroupEnd ? kDiskBlockSize : kJournalEntryAlignment;
  return (position + sizeof(*this) + payload_size + alignment - 1) & ~(alignment - 1);
}

Buffer EncodeJournalLabels(std::span<const JournalRecordLabel> labels) {
  return Buffer::CopyFrom({reinterpret_cast<const char*>(labels.data()), labels.size_bytes()});
}

std::vector<JournalRecordLabel> DecodeJournalLabels(std::string_view payload) {
  std::vector<JournalRecordLabel> labels(payload.size() / sizeof(JournalRecordLabel));
  for (size_t index = 0; index < labels.size(); ++index) {
    labels[index] = LoadValue<JournalRecordLabel>(payload, index * sizeof(JournalRecordLabel));
  }
  return labels;
}

Buffer EncodeJournalGroup(std::span<const JournalEntry> entries, uint64_t salt,
                          uint64_t synced_position) {
  const uint64_t start = entries.front().header.position;
  const MutableBuffer blocks(entries.back().header.GetEnd() - start, kDiskBlockSize);
  for (const JournalEntry& entry : entries) {
    JournalEntryHeader header = entry.header;
    char* const output = blocks.data() + (header.position - start);
    char* const payload = output + sizeof(header);
    char* end = payload;
    if (header.kind == JournalEntryKind::kChunk)
      end = std::ranges::copy(entry.hash.view(), end).out;
    for (const Buffer& segment : entry.data) end = std::copy_n(segment.data(), segment.size(), end);
    std::fill(end, blocks.data() + (header.GetEnd() - start), 0);

    header.position ^= salt;
    header.synced_position = synced_position;
    header.payload_checksum = ComputeCrc32c({payload, header.payload_size});
    header.header_checksum = ComputeHeaderChecksum(header);
    StoreValue(output, header);
  }
  return blocks.Share();
}

std::optional<JournalEntryHeader> DecodeJournalHeader(std::string_view bytes, uint64_t position,
                                                      uint64_t salt) {
  if (bytes.size() < sizeof(JournalEntryHeader)) return std::nullopt;
  auto header = LoadValue<JournalEntryHeader>(bytes);
  const uint32_t checksum = ComputeHeaderChecksum(header);
  header.position ^= salt;
  if (header.position != position || header.header_checksum != checksum ||
      header.synced_position > position || header.synced_position % kDiskBlockSize != 0 ||
      (header.kind == JournalEntryKind::kChunk && header.payload_size < sizeof(ChunkHash))) {
    return std::nullopt;
  }
  return header;
}

std::optional<JournalMirroredGroup> DecodeJournalMirrorSlot(const Buffer& slot,
                                                            const JournalSuperblock& superblock) {
  if (slot.size() != kJournalMirrorSlotSize) return std::nullopt;
  const uint64_t start = LoadValue<uint64_t>(slot.view()) ^ superblock.salt;
  if (start < superblock.synced_position || start % kDiskBlockSize != 0 || start > INT64_MAX)
    return std::nullopt;
  const uint64_t limit =
      std::min(start + slot.size(), superblock.tail_position + superblock.capacity);
  for (uint64_t position = start; position < limit;) {
    const std::string_view bytes = slot.view().substr(position - start);
    const auto header = DecodeJournalHeader(bytes, position, superblock.salt);
    if (!header || header->GetEnd() > limit ||
        header->sequence.mount_epoch != superblock.mount_epoch ||
        header->payload_checksum !=
            ComputeCrc32c(bytes.substr(sizeof(*header), header->payload_size))) {
      break;
    }
    position = header->GetEnd();
    if (header->kind == JournalEntryKind::kGroupEnd)
      return JournalMirroredGroup{start, slot.Slice(0, position - start)};
  }
  return std::nullopt;
}

std::optional<JournalEntryHeader> FindJournalHeader(std::string_view bytes, uint64_t position,
                                                    uint64_t salt) {
  for (size_t offset = 0; offset + sizeof(JournalEntryHeader) <= bytes.size();
       offset += kJournalEntryAlignment) {
    if ((LoadValue<uint64_t>(bytes, offset) ^ salt) != position + offset) continue;
    if (auto header = DecodeJournalHeader(bytes.substr(offset), position + offset, salt)) {
      return header;
    }
  }
  return std::nullopt;
}

}  // namespace hivefs
