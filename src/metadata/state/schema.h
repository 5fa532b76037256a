#pragma once

// The replicated keys and values of a metadata shard (docs/development/formats/metadata.md).

#include "metadata/state/steps.h"
#include "protocol/metadata_admin.h"
#include "protocol/mirror.h"
#include "protocol/references.h"

namespace hivefs::metadata {

// A key is a tag followed by the listed parts.
inline constexpr char kRepairedTag = 'A';     // RepairId of an applied step -> nothing
inline constexpr char kSharingTag = 'B';      // inode -> file offset
inline constexpr char kRechunkTag = 'C';      // inode -> nothing
inline constexpr char kDeltaTag = 'D';        // row number -> vector<ReferenceDelta>
inline constexpr char kEntryTag = 'E';        // directory, cookie -> StoredEntry
inline constexpr char kFinishedTag = 'F';     // coordinator -> FinishedTransactions
inline constexpr char kGarbageTag = 'G';      // inode, segment id, end offset -> begin offset
inline constexpr char kDepartedTag = 'H';     // journal -> JournalState
inline constexpr char kInodeTag = 'I';        // inode -> Inode
inline constexpr char kJournalTag = 'J';      // journal -> JournalState
inline constexpr char kLockHolderTag = 'K';   // journal, inode -> nothing
inline constexpr char kLockTag = 'L';         // inode -> vector<FileLock>
inline constexpr char kIntentTag = 'N';       // coordinator, transaction number -> Intent
inline constexpr char kOwnerTag = 'O';        // journal, inode -> OwnershipGrant
inline constexpr char kPrepareTag = 'P';      // journal, epoch, prepare id -> vector<ChunkHash>
inline constexpr char kRepairTag = 'Q';       // log index -> Steps
inline constexpr char kOutcomeTag = 'R';      // journal, request id -> Outcome
inline constexpr char kSummaryTag = 'S';      // -> ShardSummary
inline constexpr char kTransactionTag = 'T';  // transaction number -> Transaction
inline constexpr char kOrphanTag = 'U';       // inode -> vector<JournalId> that have it open
inline constexpr char kRetainedTag = 'V';     // journal, inode -> InodeId of the copy
inline constexpr char kExportTag = 'W';       // journal, the export's journal -> its MountId
inline constexpr char kExtentTag = 'X';       // inode, segment id, end offset -> ExtentPage
inline constexpr char kOvercountTag = 'Y';    // As kGarbageTag -> nothing; see file_map.h

// Projects.
inline constexpr char kRemovedTag = 'r';  // inode -> ProjectId; see Tables::FindProject
inline constexpr char kUsageTag = 'u';    // project -> ProjectUsage

// Snapshots (row_versions.h). A row key is one of kInodeTag, kEntryTag or kExtentTag.
inline constexpr char kRootPermissionsTag = 'a';  // inode, snapshot number -> Inode
inline constexpr char kChangeTag = 'c';    // snapshot id, row key -> the row's ProjectId, if any
inline constexpr char kOmittedTag = 'o';   // snapshot number -> vector<ProjectId>
inline constexpr char kSnapshotTag = 'p';  // snapshot id -> StoredSnapshot
inline constexpr char kCutTag = 's';       // -> CutState
inline constexpr char kVersionTag = 'v';  // row key, snapshot number -> value, or nothing if absent

// The key offsets of parts of 8 bytes.
inline constexpr size_t kFirstPartOffset = 1;
inline constexpr size_t kSecondPartOffset = 9;
inline constexpr size_t kThirdPartOffset = 17;

// Ascending row numbers of kDeltaTag. They spare scans over the rows of earlier epochs, which the
// store keeps long after their deletion.
struct OutboxBounds {
  uint64_t obsolete_begin = 0;
  uint64_t sealed_begin = 0;
  uint64_t unsealed_begin = 0;
  uint64_t end = 0;
};

// A log entry must have the same effect whichever program applies it. So a changed effect applies
// only after a leader has logged its version in a StartTermCommand. This enum gets no further
// value, which release 0.3.0 would accept unchecked: later changes depend on ShardSummary::levels.
enum class RuleVersion : uint8_t {
  k1,  // Release 0.1.0.
  k2,  // Records and the reaper respect intents, and inodes have a sole_writer.
  k3,  // Changes of a file map do bounded work, and transactions survive an accepted data loss.
};

struct ShardSummary {
  uint64_t next_serial = 1;
  MetadataStatistics statistics;
  OutboxBounds outbox;
  RuleVersion rule_version = RuleVersion::k1;
  uint64_t data_loss_count = 0;
  Extension<uint64_t> version_offset;  // An inode's version is a log index plus this.
  Extension<FeatureLevels> levels;     // Only SetLevelsCommand changes them.
  Extension<MirrorState> mirror;
};

struct StoredEntry {
  std::string name;
  InodeId inode;
  uint32_t type = 0;
  std::optional<RecordId> last_record;  // See incomplete_entries.h.
  // Not stored. ResolveEntryName sets it to the directory's Inode::project, or to kUnknownProject.
  Extension<ProjectId> directory_project;
};

inline constexpr ProjectId kUnknownProject{UINT64_MAX};  // That of an absent inode.

// Nodes make and remove the roots of projects under this mount. Hosts choose random journal ids,
// and re-chunkers use shard ids.
inline constexpr MountId kProjectMount{{uint64_t{1} << 32}, 1};

// `count` adjacent extents that differ only in their file offsets.
struct ExtentRun {
  Extent first;
  uint32_t count = 1;
};
using ExtentPage = std::vector<ExtentRun>;

// The row of a departed journal is under kDepartedTag, which nothing scans. It stays, because it
// fences late requests and outdated copies of the journal.
enum class JournalPresence : uint8_t {
  kPresent,
  kDisconnected,  // Departed, but its mount may still run.
  kUnmounted,     // Departed until its next registration.
};

struct JournalState {
  std::string host_name;
  bool is_node = false;  // The journal id of a node's background work.
  bool is_evicted = false;
  uint64_t epoch = 0;
  uint64_t nonce = 0;
  Sequence watermark;
  // The Prepares that this mount has sent: all ids up to the floor, and the listed later ones.
  uint64_t prepare_floor = 0;
  std::vector<uint64_t> later_prepare_ids;
  uint64_t first_unanswered_id = 0;
  std::vector<uint64_t> outcome_ids;
  std::map<Sequence, InodeId> incomplete_files;  // By awaited record; see incomplete_entries.h.
  uint64_t outbox_row = 0;                       // Of the last commit with records.
  JournalPresence presence = JournalPresence::kPresent;
  // The journal owned an inode at its eviction, and is not forgotten. A directory leaves no
  // retained copy, but the journal may have new files in it.
  Extension<std::monostate> awaits_salvage;
};

struct OwnershipGrant {
  uint64_t generation = 0;
  uint64_t mount_epoch = 0;
};

// Identifies an ExecuteRequest.
struct RequestKey {
  MountId mount;
  uint64_t request_id = 0;
  uint64_t first_unanswered_id = 0;
};

// The final result of an ExecuteRequest.
struct Outcome {
  Status status;
  ExecuteReply reply;  // Without inodes, which are read for each answer.
  std::vector<InodeId> changed_inodes;
};

// Participants remember the numbers of lost log entries, so each accepted loss starts a new range.
constexpr uint64_t GetFirstTransactionNumber(uint64_t data_loss_count) {
  constexpr int kLogIndexBits = 48;
  return data_loss_count << kLogIndexBits;
}

struct TransactionId {
  ShardId coordinator;
  // The coordinator's log index of the begin command, plus GetFirstTransactionNumber.
  uint64_t number = 0;

  auto operator<=>(const TransactionId&) const = default;
};

// Checked steps that await the decision of their transaction, and exclude conflicting steps.
struct Intent {
  TransactionId transaction;
  MountId mount;
  Steps steps;
  std::vector<InodeId> cache_groups;
};

enum class Decision : uint8_t { kUndecided, kCommit, kAbort };

// The coordinator's record, kept until every participant has the decision.
struct Transaction {
  RequestKey request;
  Outcome outcome;
  std::vector<ShardId> participants;  // Without the coordinator.
  Decision decision = Decision::kUndecided;
};

// Lets a participant refuse a late duplicate of a transaction that has ended.
struct FinishedTransactions {
  uint64_t first_active_number = 0;
  std::vector<uint64_t> later_numbers;
};

}  // namespace hivefs::metadata
