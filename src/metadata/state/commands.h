#pragma once

// The log entries of a metadata shard, and their deterministic effects.

#include "metadata/state/intent_table.h"
#include "metadata/state/tables.h"

namespace hivefs {

// Only in the logs of release 0.1.0: records with no Prepare, which commit before the steps of an
// ExecuteCommand unless `gc_epoch` is sealed.
struct UnpreparedRecords {
  uint64_t gc_epoch = 0;
  std::vector<Record> records;
};

}  // namespace hivefs

namespace hivefs::metadata {

struct ShardState {
  explicit ShardState(ShardStore& store) : tables(store), intents(tables) {}

  Tables tables;
  IntentTable intents;
};

// Journals (journal_commands.cc).

struct RegisterCommand {
  RegisterRequest request;
  Identity caller;
};

// Fences the journal and does a bounded part of its eviction. Returns whether that is complete.
struct EvictCommand {
  JournalId journal;
  Extension<std::monostate> tracks_salvage;  // Sets JournalState::awaits_salvage.
};

// kFenced unless `mount` is the registered one.
Status CheckMount(Tables& tables, const MountId& mount);

Result<RegisterReply> ApplyCommand(ShardState& state, const RegisterCommand& command);
Result<PrepareReply> ApplyCommand(ShardState& state, const PrepareRequest& command);
Result<CommitReply> ApplyCommand(ShardState& state, const CommitRequest& command);
Result<bool> ApplyCommand(ShardState& state, const EvictCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const ForgetJournalRequest& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const DropRetainedFilesRequest& command);

// Requests and transactions (transaction_commands.cc).

// Applies steps of this shard alone, and stores `outcome`. With no steps it records a failure.
struct ExecuteCommand {
  RequestKey request;
  Steps steps;
  Outcome outcome;
  UnpreparedRecords unprepared;
};

// On the coordinator: records a transaction and the intent of its local steps. Returns its number.
struct BeginCommand {
  ShardId coordinator;
  Transaction transaction;
  Steps steps;
};

// On the coordinator: decides, unless that has happened, and resolves the local intent.
struct DecideCommand {
  TransactionId transaction;
  Decision decision = Decision::kAbort;
};

// On the coordinator: all participants have the decision.
struct EndCommand {
  uint64_t number = 0;
};

// The first phase on a participant: checks the steps and stores their intent.
struct VoteRequest {
  static constexpr Method kMethod{"metadata.Vote"};
  using Reply = EmptyReply;

  TransactionId transaction;
  MountId mount;
  Steps steps;
};

// The second phase on a participant.
struct ResolveRequest {
  static constexpr Method kMethod{"metadata.Resolve"};
  using Reply = EmptyReply;

  TransactionId transaction;
  Decision decision = Decision::kAbort;
  uint64_t first_active_number = 0;  // The coordinator's lower numbers have ended.
};

// Returns the first of `count` serials, for inodes that a leader numbers before it proposes them.
struct AllocateSerialsRequest {
  static constexpr Method kMethod{"metadata.AllocateSerials", kAdminRoles};
  using Reply = uint64_t;

  uint32_t count = 0;
};

// Returns the stored outcome, nullopt if the request may still run, or the reason why it may not.
Result<std::optional<Outcome>> FindOutcome(Tables& tables, const RequestKey& request);

Result<EmptyReply> ApplyCommand(ShardState& state, const ExecuteCommand& command);
Result<uint64_t> ApplyCommand(ShardState& state, const BeginCommand& command);
Result<Transaction> ApplyCommand(ShardState& state, const DecideCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const EndCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const VoteRequest& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const ResolveRequest& command);
Result<uint64_t> ApplyCommand(ShardState& state, const AllocateSerialsRequest& command);

// Maintenance (maintenance_commands.cc).

// A leader's first command. Returns its log index.
struct StartTermCommand {
  std::optional<Timestamp> root_time;  // On the root's shard: creates the root if it is absent.
  RuleVersion rule_version = RuleVersion::k1;
  uint64_t data_loss_count = 0;  // See Replica::GetDataLossCount.
};

// Raises Tables::levels to those of the leader's shard map. Only logged from node level 1 on.
struct SetLevelsCommand {
  FeatureLevels levels;
};

// Precedes a leader's other commands, except the two above: an election alone changes no row.
struct AdvanceCountersCommand {
  Timestamp time;  // See Tables::AdvanceCounters.
};

// Records which hosts have each orphan open, and removes the unowned ones that none has.
struct ReapCommand {
  std::vector<std::pair<InodeId, std::vector<JournalId>>> orphans;
  std::vector<InodeId> discarded_orphans;  // See Inode::is_discarded.
};

// Removes a bounded number of detached pages and obsolete deltas.
struct RemoveGarbageCommand {};

// Replaces a range by other, prepared chunks with equal bytes, and keeps the timestamps. Returns
// the new content version, or kConflict if the inode is owned or has changed.
struct RechunkCommand {
  InodeId inode;
  uint64_t content_version = 0;
  std::optional<RangeUpdate> range;     // nullopt reports the first of rechunk_ranges complete.
  Extension<bool> keeps_bytes_version;  // Absent in the entries of 0.2.0.
};

// Records whether re-chunking has kept extents of shared chunks in the file.
struct MarkSharingCommand {
  InodeId inode;
  // The boundaries before it are those of a sequential write. nullopt removes the mark.
  std::optional<uint64_t> offset;
};

bool HasGarbage(Tables& tables);

Result<uint64_t> ApplyCommand(ShardState& state, const StartTermCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const SetLevelsCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const AdvanceCountersCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const ReapCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const RemoveGarbageCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const SealRequest& command);
Result<uint64_t> ApplyCommand(ShardState& state, const RechunkCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const MarkSharingCommand& command);

// Departed journals (presence_command.cc).

struct SetPresenceCommand {
  MountId mount;
  JournalPresence presence = JournalPresence::kPresent;
};

// True if the journal has no ownership, Prepare, lock or intent, so no operator needs to see it.
bool CanDepart(Tables& tables, const IntentTable& intents, JournalId journal);
// True if a key begins with `tag` and `journal`.
bool HasJournalRows(Tables& tables, char tag, JournalId journal);

Result<EmptyReply> ApplyCommand(ShardState& state, const SetPresenceCommand& command);

// Repairs (repair_commands.cc). Under RuleVersion::k1 the reaper could remove the inode of an
// intent. If that transaction commits, its steps on the other shards must be compensated.

struct RepairId {
  ShardId shard;  // It has queued the step at `log_index`.
  uint64_t log_index = 0;
  uint64_t step_index = 0;
};

// Applies `step` for no host, once for each `id`, unless its precondition no longer holds.
struct RepairRequest {
  static constexpr Method kMethod{"metadata.Repair", kAdminRoles};
  using Reply = EmptyReply;

  RepairId id;
  Step step;
};

// All steps that were queued at `log_index` are applied.
struct EndRepairCommand {
  uint64_t log_index = 0;
};

// Queues the repairs for those of the committed `steps` whose subjects are absent.
void QueueRepairs(Tables& tables, const Steps& steps);

Result<EmptyReply> ApplyCommand(ShardState& state, const RepairRequest& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const EndRepairCommand& command);

// Snapshots (snapshot_commands.cc). See the requests of protocol/snapshot_cut.h.

struct BeginCutCommand {
  SnapshotNumber number;
};

struct CutCommand {
  SnapshotNumber number;
  std::vector<ProjectId> projects;
  std::vector<ProjectId> omitted_projects;
};

// Returns true unless the cut is violated.
struct EndCutCommand {
  SnapshotNumber number;
};

// Ends the reads of the snapshot, and aborts its cut if that is unfinished.
struct DeleteSnapshotCommand {
  SnapshotId snapshot;
};

// Does a bounded part of the deletion. Returns whether that is complete.
struct MergeVersionsCommand {
  SnapshotId snapshot;
};

Result<EmptyReply> ApplyCommand(ShardState& state, const BeginCutCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const CutCommand& command);
Result<bool> ApplyCommand(ShardState& state, const EndCutCommand& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const DeleteSnapshotCommand& command);
Result<bool> ApplyCommand(ShardState& state, const MergeVersionsCommand& command);

// Mirrors (mirror_commands.cc).

Result<EmptyReply> ApplyCommand(ShardState& state, const SetMirrorStateRequest& command);
Result<EmptyReply> ApplyCommand(ShardState& state, const ImportRowsRequest& command);

using Command =
    std::variant<RegisterCommand, PrepareRequest, CommitRequest, EvictCommand, ForgetJournalRequest,
                 ExecuteCommand, BeginCommand, DecideCommand, EndCommand, VoteRequest,
                 ResolveRequest, AllocateSerialsRequest, StartTermCommand, ReapCommand,
                 RemoveGarbageCommand, SealRequest, RechunkCommand, SetPresenceCommand,
                 RepairRequest, EndRepairCommand, MarkSharingCommand, AdvanceCountersCommand,
                 DropRetainedFilesRequest, SetLevelsCommand, BeginCutCommand, CutCommand,
                 EndCutCommand, DeleteSnapshotCommand, MergeVersionsCommand, SetMirrorStateRequest,
                 ImportRowsRequest>;

}  // namespace hivefs::metadata
