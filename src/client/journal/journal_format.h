#pragma once

// The byte layout of a journal file (docs/development/formats/journal.md).

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/status.h"
#include "client/journal/journal_origin.h"
#include "client/journal/reverted_inodes.h"
#include "io/disk.h"

namespace hivefs {

// Two slots, written alternately, each with two copies of a superblock.
inline constexpr uint64_t kJournalSlotSize = 2 * kDiskBlockSize;
inline constexpr uint64_t kJournalRingOffset = 2 * kJournalSlotSize;
// The mirror follows the ring. Its two slots, written alternately, each hold a copy of one group. A
// second sync costs about as much as this copy (journal/decisions/1441-one-journal-sync.md).
inline constexpr uint64_t kJournalMirrorSlotSize = 128 * kKiB;
inline constexpr uint64_t kJournalMirrorSize = 2 * kJournalMirrorSlotSize;
inline constexpr uint64_t kJournalEntryAlignment = 8;
// The distance of a new write limit from the head. Recovery reads this far past the last entry.
inline constexpr uint64_t kJournalWriteLimitStep = 64 * kMiB;

// What the users of a journal store in it besides entries. See the accessors of Journal.
struct JournalMarks {
  uint64_t has_lost_changes = 0;
  uint32_t has_skipped_records = 0;
  uint32_t is_new = 0;
  uint64_t unregistered_mount_count = 0;  // The mounts since the last RecordRegistration.

  bool operator==(const JournalMarks&) const = default;
};

// With kMirrored, a confirmed group may be known only from the mirror, which older releases ignore.
enum class JournalVersion : uint64_t { kPlain = 1, kMirrored = 2 };  // NOLINT(*-enum-size)

struct JournalSuperblock {
  JournalVersion version = JournalVersion::kPlain;
  uint64_t generation = 0;  // Its parity selects the slot.
  PoolId pool;
  JournalId id;
  uint64_t salt = 0;  // Keeps file content and earlier identities from validating as entries.
  uint64_t capacity = 0;
  uint64_t mount_epoch = 0;
  uint64_t epoch_position = 0;  // Entries from here on belong to mount_epoch.
  uint64_t tail_position = 0;
  Sequence tail_sequence;  // The last record before tail_position.
  uint64_t synced_position = 0;
  Sequence synced_sequence;  // The last record before synced_position.
  uint64_t write_limit = 0;  // No byte at or after this position has been written.
  // Random values that identify the latest mounts, newest first. Unused ones are 0.
  std::array<uint64_t, 128> mount_nonces{};
  JournalMarks marks;
  JournalOrigin origin;  // At the last mount.
  StoredRevertedInodes reverted_inodes;
  std::array<uint64_t, 32> acknowledged_mounts{};  // Newest first. Unused ones are 0.
  uint64_t last_node_id = 0;       // The highest ShardMap::last_node_id that a mount has seen.
  uint64_t revocation_digest = 0;  // Of the node revocations in the last map that a mount has seen.
};

// Returns a whole slot.
Buffer EncodeJournalSlot(const JournalSuperblock& superblock);
// Fails with kCorruption or kUnsupportedVersion.
Result<JournalSuperblock> DecodeJournalSuperblock(std::string_view block);

enum class JournalEntryKind : uint8_t {
  kChunk = 1,     // The payload is the hash, then the bytes.
  kRecord = 2,    // The payload is opaque.
  kGroupEnd = 3,  // The payload is the JournalRecordLabels of the previous group.
};

struct JournalEntryHeader {
  uint64_t position = 0;
  uint64_t synced_position = 0;  // When the entry was encoded.
  Sequence sequence;             // For other kinds than kRecord, the counter is the last record's.
  InodeId inode;
  uint32_t payload_size = 0;
  JournalEntryKind kind = JournalEntryKind::kChunk;
  uint8_t has_second_inode = 0;  // Only the record's labels have it.
  std::array<uint8_t, 2> reserved{};
  uint32_t payload_checksum = 0;
  uint32_t header_checksum = 0;

  // The position of the next entry. A group ends at a block boundary.
  uint64_t GetEnd() const;
};

// Identifies a record whose own entry is damaged. A label for its second inode precedes it.
struct JournalRecordLabel {
  uint64_t position = 0;
  Sequence sequence;
  InodeId inode;
};

struct JournalEntry {
  JournalEntryHeader header;  // The checksums and synced_position are set by encoding.
  ChunkHash hash;             // Of a kChunk entry.
  BufferList data;
};

Buffer EncodeJournalLabels(std::span<const JournalRecordLabel> labels);
std::vector<JournalRecordLabel> DecodeJournalLabels(std::string_view payload);

// Returns whole aligned blocks. `entries` are consecutive, and the last is a kGroupEnd.
Buffer EncodeJournalGroup(std::span<const JournalEntry> entries, uint64_t salt,
                          uint64_t synced_position);

// A copy of the blocks that the ring has at `position`.
struct JournalMirroredGroup {
  uint64_t position = 0;
  Buffer blocks;
};

// Returns the group in a mirror slot if it is intact, and was written after `superblock` was built.
std::optional<JournalMirroredGroup> DecodeJournalMirrorSlot(const Buffer& slot,
                                                            const JournalSuperblock& superblock);

// Returns the header at the start of `bytes` if it is intact and was written for `position`.
std::optional<JournalEntryHeader> DecodeJournalHeader(std::string_view bytes, uint64_t position,
                                                      uint64_t salt);
// Returns the first such header in `bytes`, which start at `position`.
std::optional<JournalEntryHeader> FindJournalHeader(std::string_view bytes, uint64_t position,
                                                    uint64_t salt);

}  // namespace hivefs
