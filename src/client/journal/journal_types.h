#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/ids.h"
#include "base/units.h"
#include "config/config.h"

namespace hivefs {

inline constexpr uint64_t kDefaultJournalBytes = 900 * kMiB;

// A position is a byte offset in the unbounded stream of records. It grows across laps and mounts.
struct JournalChunkLocation {
  uint64_t position = 0;
  uint32_t size = 0;
};

struct JournalRecordLocation {
  uint64_t position = 0;
  Sequence sequence;
};

struct RecoveredChunk {
  ChunkHash hash;
  JournalChunkLocation location;
};

struct RecoveredRecord {
  uint64_t position = 0;
  Sequence sequence;
  InodeId inode;
  Buffer payload;
  bool is_damaged = false;  // It was synced, but its payload is lost.
  InodeId second_inode;     // Of a damaged record. See Journal::AppendRecord.
};

// Synced bytes that fail their checksums.
struct JournalDamage {
  uint64_t position = 0;
  uint64_t size = 0;
  // If set, metadata records with sequences strictly between `after` and `before` may be lost
  // without a RecoveredRecord, so any inode that the journal owns may be affected.
  bool has_unidentified_records = false;
  Sequence after;
  Sequence before;
};

// The unreleased contents of a journal, each list in append order. It may include records that were
// released shortly before a crash, and those may name chunks that are no longer present.
struct JournalRecovery {
  std::vector<RecoveredRecord> records;
  std::vector<RecoveredChunk> chunks;  // A damaged chunk is absent.
  std::vector<JournalDamage> damage;
  Sequence last_sequence;   // Of all earlier mounts, released records included.
  uint64_t torn_bytes = 0;  // The extent of the unsynced tail that was dropped.
  // The nonce of the mount that Journal::Open has started, then those of its latest predecessors.
  std::vector<uint64_t> mount_nonces;
};

}  // namespace hivefs
