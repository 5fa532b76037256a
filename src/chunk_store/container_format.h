#pragma once

// The layout of a container file: docs/development/formats/container.md.

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "async/task.h"
#include "io/disk.h"
#include "protocol/chunk.h"

namespace hivefs {

using ContainerId = Id<struct ContainerIdTag>;  // Random, so that no location outlives its meaning.

inline constexpr size_t kRecordHeaderSize = 64;
inline constexpr size_t kMaxGroupRecordCount = 4 * kMaxRequestChunkCount;

// Where and how one copy of a chunk is stored on this node.
struct ChunkLocation {
  ContainerId container;
  uint32_t offset = 0;           // Of the stored bytes.
  uint32_t header_distance = 0;  // From the record header to `offset`.
  uint32_t stored_size = 0;
  uint32_t size = 0;
  Compression compression{};
  uint32_t checksum = 0;  // The CRC32C of the stored bytes.
  Extension<FragmentId> fragment;

  bool operator==(const ChunkLocation&) const = default;
};

// A record of an erasure-coded shard has this flag and its batch id in place of a log index.
inline constexpr uint64_t kBatchIdFlag = uint64_t{1} << 63;

// A chunk to append to a container.
struct ContainerRecord {
  ShardId shard;
  uint64_t log_index = 0;  // Of the entry that carried the bytes; 0 for repair and compaction.
  EncodedChunk chunk;
  uint32_t checksum = 0;
};

// A record that was found in a container.
struct ScannedRecord {
  ShardId shard;
  uint64_t log_index = 0;
  ChunkHash hash;
  ChunkLocation location;
};

struct GroupPosition {
  ContainerId container;
  uint32_t offset = 0;
};

struct EncodedRecordGroup {
  BufferList buffers;  // A multiple of kDiskBlockSize in total.
  std::vector<ChunkLocation> locations;
};

struct DecodedRecordGroup {
  std::vector<ScannedRecord> records;
  uint32_t end_offset = 0;
};

struct ContainerContents {
  std::vector<ScannedRecord> records;  // In file order.
  uint64_t size = 0;
  uint32_t synced_size = 0;  // The bytes of records past this offset may be torn.
  size_t unreadable_block_count = 0;
};

std::string GetContainerFileName(ContainerId container);
std::optional<ContainerId> ParseContainerFileName(std::string_view name);

// The container is durable up to `position`. The chunk bytes are not copied.
EncodedRecordGroup EncodeRecordGroup(GroupPosition position,
                                     std::span<const ContainerRecord> records);
// `bytes` start at `position` and cover at least the group's headers. Fails with kCorruption or
// kUnsupportedVersion.
Result<DecodedRecordGroup> DecodeRecordGroup(GroupPosition position, std::string_view bytes);
// True if `header` describes the copy of `hash` at `location`.
bool MatchesRecordHeader(std::string_view header, const ChunkHash& hash,
                         const ChunkLocation& location);

// True for the errors of a read that covers a bad sector.
bool IsMediumError(const Status& status);

// Reads the headers of all groups, and skips those that are torn or damaged. It also skips up to
// `max_unreadable_count` blocks with repeated medium errors, unless no block is readable.
Task<Result<ContainerContents>> ScanContainer(std::shared_ptr<File> file, ContainerId container,
                                              size_t max_unreadable_count = 0);

}  // namespace hivefs
