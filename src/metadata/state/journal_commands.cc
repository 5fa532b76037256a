#include "metadata/state/commands.h"
#include "metadata/state/eviction.h"
#include "metadata/state/file_locks.h"
#include "metadata/state/incomplete_entries.h"
#include "metadata/state/operations/create.h"
#include "metadata/state/step_effects.h"
#include "protocol/inode_update.h"
#include "protocol/shard_map.h"

namespace hivefs::metadata {
namespace {

// Lists the journal's Prepares of the mount epochs below `end_epoch`.
std::vector<std::string> ListPrepareKeys(Tables& tables, JournalId journal, uint64_t end_epoch) {
  return tables.ListKeys(MakeKey(kPrepareTag, journal), MakeKey(kPrepareTag, journal, end_epoch));
}

void ReleasePrepare(Tables& tables, const std::string& key) {
  const auto hashes = tables.Find<std::vector<ChunkHash>>(key);
  if (!hashes) return;
  for (const ChunkHash& hash : *hashes) tables.AddReference(hash, -1);
  tables.statistics().prepared_reference_count -= hashes->size();
  tables.Delete(key);
}

void ReleasePrepares(Tables& tables, JournalId journal, uint64_t end_epoch) {
  for (const std::string& key : ListPrepareKeys(tables, journal, end_epoch)) {
    ReleasePrepare(tables, key);
  }
}

// Drops what belongs to the registered mount alone.
void EndMount(Tables& tables, JournalId id, JournalState& journal) {
  for (const uint64_t request_id : journal.outcome_ids) {
    tables.Delete(MakeKey(kOutcomeTag, id, request_id));
  }
  journal.outcome_ids.clear();
  journal.first_unanswered_id = 0;
  journal.prepare_floor = 0;
  journal.later_prepare_ids.clear();
}

// Ends the exports that mounts of journal `id` began before `end_epoch`. The journal keeps the
// records of an interrupted export, and repeats it under another id, so it needs nothing of this
// one.
void EndEarlierExports(ShardState& state, JournalId id, uint64_t end_epoch) {
  Tables& tables = state.tables;
  std::vector<MountId> mounts;
  tables.VisitPrefix<MountId>(MakeKey(kExportTag, id), [&](std::string_view, MountId mount) {
    if (mount.epoch < end_epoch) mounts.push_back(mount);
  });
  for (const MountId& mount : mounts) {
    tables.Delete(MakeKey(kExportTag, id, mount.journal));
    JournalState journal = tables.GetJournal(mount.journal);
    // Another copy of journal `id` has finished the salvage, and continues under the export's id.
    if (journal.epoch != mount.epoch) continue;
    ++journal.epoch;                 // Fences delayed requests.
    journal.awaits_salvage.reset();  // An export has no journal of its own.
    EndMount(tables, mount.journal, journal);
    tables.PutJournal(mount.journal, journal);
    ReleasePrepares(tables, mount.journal, UINT64_MAX);
    DropRetainedCopies(tables, mount.journal);
    // With an unfinished intent, the id departs by the timeout.
    std::ignore = ApplyCommand(
        state, SetPresenceCommand{{mount.journal, journal.epoch}, JournalPresence::kUnmounted});
  }
}

// The first step's subject is the inode that the record's generation refers to.
Status CheckRecordOwnership(Tables& tables, JournalId journal, const Record& record,
                            const Steps& steps) {
  for (const Step& step : steps) {
    if (std::holds_alternative<CreateOperation>(step)) continue;
    const Ownership owner = tables.ShareInode(GetSubject(step))->owner;
    const bool is_first = &step == steps.data();
    if (owner.journal != journal || (is_first && owner.generation != record.generation)) {
      return MakeError(ErrorCode::kFailedPrecondition,
                       "inode {} has owner {:x} and generation {}; the record has {:x} and {}",
                       GetSubject(step), owner.journal, owner.generation, journal,
                       record.generation);
    }
  }
  return {};
}

// An intent is applied with no second check, so a record must not change what its check has read.
Status CheckRecordAgainstIntents(ShardState& state, const Steps& steps) {
  if (!state.tables.has_rules(RuleVersion::k2)) return {};
  const Status status = state.intents.CheckConflicts(steps);
  return status.ok() ? status : Status(ErrorCode::kUnavailable, status.message());
}

Status ApplyRecord(ShardState& state, const CommitRequest& command, const Record& record) {
  const JournalId journal = command.mount.journal;
  Tables& tables = state.tables;
  HIVEFS_TRY(ValidateOperation(record.operation));
  if (const auto* create = std::get_if<CreateOperation>(&record.operation)) {
    HIVEFS_TRY(CheckCreateRecord(tables, *create));
  }
  std::vector<StoredEntry> entries;
  for (const EntryName& name : ListEntryNames(record.operation)) {
    entries.push_back(ResolveEntryName(tables, name));
  }
  const Plan plan = HIVEFS_TRY(PlanOperation(record.operation, entries, {}));
  HIVEFS_TRY(CheckRecordAgainstIntents(state, plan.steps));
  HIVEFS_TRY(CheckRecordOwnership(tables, journal, record, plan.steps));
  HIVEFS_TRY(CheckSteps(tables, journal, plan.steps));
  if (!command.keeps_later_change_times.value_or(false) ||
      !KeepsLaterChangeTime(record.operation)) {
    ApplySteps(tables, journal, plan.steps);
    return {};
  }
  const Timestamp change_time = tables.ShareInode(plan.target)->attributes.change_time;
  ApplySteps(tables, journal, plan.steps);
  if (tables.ShareInode(plan.target)->attributes.change_time < change_time) {
    ApplySteps(tables, journal,
               {SetAttributesOperation{.inode = plan.target, .time = change_time}});
  }
  return {};
}

// Advances the watermark of `journal` over each applied record.
Status ApplyRecords(ShardState& state, const CommitRequest& command, JournalState& journal) {
  const auto deferral = state.tables.DeferInodeWrites();
  Sequence& watermark = journal.watermark;
  for (const Record& record : command.records) {
    if (record.sequence <= watermark) continue;
    const Status status =
        record.predecessor == watermark
            ? ApplyRecord(state, command, record)
            : MakeError(ErrorCode::kConflict, "predecessor {}.{} is not the watermark {}.{}",
                        record.predecessor.mount_epoch, record.predecessor.counter,
                        watermark.mount_epoch, watermark.counter);
    if (!status.ok()) {
      return status.WithContext(
          fmt::format("record {}.{}", record.sequence.mount_epoch, record.sequence.counter));
    }
    ResolveIncompleteEntries(state.tables, record, journal);
    watermark = record.sequence;
  }
  return {};
}

}  // namespace

Status CheckMount(Tables& tables, const MountId& mount) {
  const JournalState& journal = tables.GetJournal(mount.journal);
  if (journal.is_evicted) {
    return MakeError(ErrorCode::kFenced, "journal {:x} was evicted", mount.journal);
  }
  if (mount.epoch == 0 || mount.epoch != journal.epoch) {
    return MakeError(ErrorCode::kFenced, "journal {:x} is registered with mount epoch {}, not {}",
                     mount.journal, journal.epoch, mount.epoch);
  }
  return {};
}

Result<RegisterReply> ApplyCommand(ShardState& state, const RegisterCommand& command) {
  Tables& tables = state.tables;
  const RegisterRequest& request = command.request;
  const auto [id, epoch] = request.mount;
  if (!id || epoch == 0) {
    return MakeError(ErrorCode::kInvalidArgument, "journal id and mount epoch must not be 0");
  }
  JournalState journal = tables.GetJournal(id);
  RegisterReply reply{.epoch = journal.epoch, .watermark = journal.watermark};
  const bool is_new_mount = epoch != journal.epoch || request.nonce != journal.nonce;
  const bool has_missed_mount = journal.epoch != 0 && !request.known_nonces.empty() &&
                                std::ranges::count(request.known_nonces, journal.nonce) == 0;
  reply.is_outdated = is_new_mount && (has_missed_mount || epoch <= journal.epoch ||
                                       journal.watermark > request.journal_end);
  if (is_new_mount) EndEarlierExports(state, id, epoch);
  if (journal.is_evicted) {
    if (!ContinueEviction(tables, id)) {
      return MakeError(ErrorCode::kUnavailable, "journal {:x} is being evicted", id);
    }
    reply.outcome = RegisterOutcome::kEvicted;
    tables.VisitPrefix<InodeId>(MakeKey(kRetainedTag, id), [&](std::string_view key, InodeId copy) {
      reply.retained_files.push_back({{ParseKeyPart<uint64_t>(key, kSecondPartOffset)}, copy});
    });
    return reply;
  }
  if (is_new_mount) {
    if (reply.is_outdated) {
      reply.outcome = RegisterOutcome::kOutdated;
      return reply;
    }
    EndMount(tables, id, journal);
    InheritJournalLocks(tables, id);
    journal.host_name = command.caller.name;
    journal.is_node = command.caller.role == Role::kNode;
    journal.epoch = reply.epoch = epoch;
    journal.nonce = request.nonce;
    tables.PutJournal(id, journal);
    if (request.exported_journal) {
      tables.Put(MakeKey(kExportTag, request.exported_journal, id), request.mount);
    }
  }
  // A repeated request must not report what this mount has acquired meanwhile.
  tables.VisitPrefix<OwnershipGrant>(
      MakeKey(kOwnerTag, id), [&](std::string_view key, OwnershipGrant grant) {
        if (grant.mount_epoch == request.mount.epoch) return;
        reply.owned_inodes.push_back(
            {{ParseKeyPart<uint64_t>(key, kSecondPartOffset)}, grant.generation});
      });
  reply.locked_inodes = ListInheritedLockInodes(tables, id);
  if (!journal.incomplete_files.empty()) {
    reply.awaited_record = journal.incomplete_files.rbegin()->first;
  }
  reply.has_earlier_prepares = !ListPrepareKeys(tables, id, epoch).empty();
  return reply;
}

Result<PrepareReply> ApplyCommand(ShardState& state, const PrepareRequest& command) {
  const PrepareReply reply{.gc_epoch = state.tables.GetOpenEpoch()};
  Tables& tables = state.tables;
  HIVEFS_TRY(CheckMount(tables, command.mount));
  JournalState journal = tables.GetJournal(command.mount.journal);
  std::vector<uint64_t>& later_ids = journal.later_prepare_ids;
  if (command.prepare_id <= journal.prepare_floor ||
      std::ranges::count(later_ids, command.prepare_id) > 0) {
    return reply;
  }
  later_ids.push_back(command.prepare_id);
  while (std::erase(later_ids, journal.prepare_floor + 1) > 0) ++journal.prepare_floor;
  tables.PutJournal(command.mount.journal, std::move(journal));

  tables.Insert(
      MakeKey(kPrepareTag, command.mount.journal, command.mount.epoch, command.prepare_id),
      command.hashes);
  for (const ChunkHash& hash : command.hashes) tables.AddReference(hash, 1);
  tables.statistics().prepared_reference_count += command.hashes.size();
  return reply;
}

Result<CommitReply> ApplyCommand(ShardState& state, const CommitRequest& command) {
  Tables& tables = state.tables;
  const auto [id, epoch] = command.mount;
  HIVEFS_TRY(CheckMount(tables, command.mount));
  JournalState journal = tables.GetJournal(id);
  const uint64_t previous_row = std::exchange(journal.outbox_row, tables.outbox().end);
  const Status status = ApplyRecords(state, command, journal);
  if (!command.records.empty()) tables.PutJournal(id, journal);
  HIVEFS_TRY(status);

  // A host releases a Prepare in the commit after the one that maps its chunks.
  tables.NetWithOutboxRow(previous_row, [&] {
    for (const uint64_t prepare_id : command.released_prepare_ids) {
      ReleasePrepare(tables, MakeKey(kPrepareTag, id, epoch, prepare_id));
    }
  });
  if (command.release_earlier_prepares) ReleasePrepares(tables, id, epoch);
  for (const OwnedInode& released : command.released_inodes) {
    std::optional<Inode> inode = tables.FindInode(released.inode);
    if (inode && inode->owner == Ownership{id, released.generation}) {
      if (!journal.incomplete_files.empty()) {
        RemoveIncompleteEntry(tables, *inode);
        inode = tables.FindInode(released.inode).value_or(*inode);
      }
      inode->owner.journal = {};
      tables.PutInode(*std::move(inode));
    }
  }
  return CommitReply{journal.watermark};
}

Result<bool> ApplyCommand(ShardState& state, const EvictCommand& command) {
  JournalState journal = state.tables.GetJournal(command.journal);
  journal.is_evicted = true;
  if (command.tracks_salvage && HasJournalRows(state.tables, kOwnerTag, command.journal)) {
    journal.awaits_salvage.emplace();
  }
  EndMount(state.tables, command.journal, journal);
  RemoveJournalLocks(state.tables, command.journal);
  state.tables.PutJournal(command.journal, std::move(journal));
  return ContinueEviction(state.tables, command.journal);
}

Result<EmptyReply> ApplyCommand(ShardState& state, const ForgetJournalRequest& command) {
  Tables& tables = state.tables;
  if (!tables.GetJournal(command.journal).is_evicted) {
    return MakeError(ErrorCode::kFailedPrecondition, "journal {:x} is not evicted",
                     command.journal);
  }
  ReleasePrepares(tables, command.journal, UINT64_MAX);
  DropRetainedCopies(tables, command.journal);
  if (JournalState journal = tables.GetJournal(command.journal); journal.awaits_salvage) {
    journal.awaits_salvage.reset();
    tables.PutJournal(command.journal, std::move(journal));
  }
  return EmptyReply{};
}

Result<EmptyReply> ApplyCommand(ShardState& state, const DropRetainedFilesRequest& command) {
  if (command.inodes.size() > DropRetainedFilesRequest::kMaxInodeCount) {
    return MakeError(ErrorCode::kInvalidArgument, "{} inodes exceed the limit of {}",
                     command.inodes.size(), DropRetainedFilesRequest::kMaxInodeCount);
  }
  for (const InodeId inode : command.inodes) DropRetainedCopy(state.tables, command.journal, inode);
  return EmptyReply{};
}

}  // namespace hivefs::metadata
