#include "client/operations/namespace_writer.h"

#include <cerrno>

#include "client/operations/entry_changes.h"
#include "protocol/inode_update.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

constexpr uint32_t kGrantedSerialCount = 1U << 16;
// An owned directory keeps all entries in memory, up to this part of the host's limit.
constexpr uint64_t kOwnedDirectoryMemoryDivisor = 4;
// The writer of an older file gains little from an early rename, and has more to lose.
constexpr Duration kMaxEarlyRenameAge = 2s;
constexpr Duration kFullJournalTimeout = 10ms;
// The kernel holds the directory's lock meanwhile, and the upload may be impossible.
constexpr Duration kLinkRemovalDrainTimeout = 5s;
constexpr int kMaxResolutionCount = 16;

std::vector<InodeId> ListInodeIds(const std::vector<HostInodePointer>& inodes) {
  std::vector<InodeId> ids;
  for (const HostInodePointer& inode : inodes) {
    if (inode) ids.push_back(inode->id());
  }
  return ids;
}

// True if the host knows that `name` leads to `target`, or is available if `target` is null.
bool IsKnownEntry(const HostInode& parent, const std::string& name, const HostInode* target) {
  const DirectoryCache& entries = parent.directory->entries;
  const std::optional<EntryTarget> entry = entries.Find(name);
  if (!entry) return false;
  return target != nullptr ? entry->inode == target->id()
                           : !entry->inode && !entries.HasCollision(name);
}

// True if the removal of a name of `target`, which may be null, meets the caller's condition.
bool MatchesOrphan(const HostInode* target, InodeId expected_orphan) {
  return !expected_orphan || (target != nullptr && target->id() == expected_orphan &&
                              (target->directory || target->state.attributes.link_count == 1));
}

// `participants` are the directories of the record `operation`, followed by its existing inodes.
Status RecheckRecord(const PermissionCheck& check, const Operation& operation,
                     const std::vector<HostInodePointer>& participants) {
  const Inode& parent = participants[0]->state;
  if (std::holds_alternative<RenameOperation>(operation)) {
    const Inode& new_parent = participants[1]->state;
    const bool has_target = participants.size() == 4;
    HIVEFS_TRY(RecheckDirectory(check, parent, /*removes_entry=*/true));
    HIVEFS_TRY(RecheckDirectory(check, new_parent, has_target));
    // No record gives a directory another parent.
    HIVEFS_TRY(RecheckLink(check, participants[2]->state, parent.id, {}));
    return has_target ? RecheckLink(check, participants[3]->state, new_parent.id, {}) : Status();
  }
  const bool is_removal = std::holds_alternative<UnlinkOperation>(operation);
  HIVEFS_TRY(RecheckDirectory(check, parent, is_removal));
  if (participants.size() == 1) return {};
  return RecheckLink(check, participants[1]->state, is_removal ? parent.id : InodeId{}, {});
}

void DropUnownedEntries(HostInode& inode) {
  if (!inode.directory || inode.IsOwned()) return;
  inode.directory->entries = {};
  inode.directory->recent_lookups.clear();
}

Task<Status> RetryOutdatedResolution(std::function<Task<Status>()> start_attempt) {
  for (int attempt = 0; attempt < kMaxResolutionCount; ++attempt) {
    const Status status = co_await start_attempt();
    if (status.code() != ErrorCode::kFailedPrecondition) co_return status;
  }
  co_return Status::FromErrno(EBUSY, "other hosts keep changing the name");
}

// True if the host knows that the rename succeeds and needs no check for a cycle.
bool IsSimpleRename(const RenameOperation& rename, const HostInode* source,
                    const HostInode* replaced) {
  if (source == nullptr || source == replaced) return false;
  const bool is_exchange = rename.mode == RenameMode::kExchange;
  if (rename.parent != rename.new_parent &&
      (source->directory || (replaced != nullptr && replaced->directory))) {
    return false;
  }
  if (replaced == nullptr) return !is_exchange;
  return is_exchange || (rename.mode == RenameMode::kReplace &&
                         IsKnownRemovable(*replaced, source->state.IsDirectory()));
}

}  // namespace

Task<Result<HostInodePointer>> NamespaceWriter::Create(CreateOperation operation, uint32_t umask,
                                                       bool is_opening, InterruptFlag interrupt,
                                                       NameConditions conditions) {
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await reader_.GetKnownDirectory(operation.parent));
  const Participants participants{parent};
  HIVEFS_CO_TRY(CheckOperation(operation));
  InodeLocks::Guard guard(locks_);
  co_await guard.LockInodes(ListInodeIds(participants));
  bool is_record = CanJournal(participants) && IsKnownEntry(*parent, operation.name, nullptr);
  CreateOperation record = operation;
  if (is_record) {
    record.inode = HIVEFS_CO_TRY(co_await AllocateInodeId(parent->id()));
    HIVEFS_CO_TRY(InheritPermissions(parent->state, umask, record));
    HIVEFS_CO_TRY(ValidateOperation(record));
    is_record =
        HIVEFS_CO_TRY(co_await TryAppendRecord(record, participants, interrupt, conditions));
  }
  if (!is_record) {
    operation.umask = umask;
    operation.acquire = is_opening || S_ISDIR(operation.mode);
    co_return co_await CreateInHive(parent, std::move(operation), interrupt, conditions);
  }
  const HostInodePointer inode =
      ownership_.BeginOwnership(MakeInode(record, record.inode, host_.mount.journal));
  host_.ForgetLostChanges(inode->id());  // RevertedInodes can contain unused ids.
  SetOwnedEntry(*parent, operation.name, inode.get(), operation.time);
  inode->last_name_sequence = parent->last_name_sequence;
  if (!is_opening || host_.get_sync_mode() != SyncMode::kNone) {
    HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilDurable(inode->last_name_sequence));
  }
  co_return inode;
}

Task<Result<HostInodePointer>> NamespaceWriter::CreateInHive(HostInodePointer parent,
                                                             CreateOperation operation,
                                                             InterruptFlag interrupt,
                                                             NameConditions conditions) {
  const Participants participants{std::move(parent)};
  InodeLocks::Guard guard(host_.creation_locks);
  co_await guard.LockInodes(ListInodeIds(participants));
  const ExecuteReply reply =
      HIVEFS_CO_TRY(co_await SendRequest(operation, participants, interrupt, conditions));
  const auto state = std::ranges::find(reply.inodes, reply.target, &Inode::id);
  if (state == reply.inodes.end()) co_return Status::FromErrno(ESTALE, "the new inode is removed");
  if (!operation.acquire) co_return host_.inodes.FindOrInsert(reply.target);
  if (state->owner.journal != host_.mount.journal) {
    co_return MakeError(ErrorCode::kFenced, "the ownership of inode {} was broken", reply.target);
  }
  const HostInodePointer inode = ownership_.BeginOwnership(*state);
  host_.ForgetLostChanges(inode->id());
  inode->early_rename_deadline = GetTime() + kMaxEarlyRenameAge;
  const OwnedName name{operation.parent, operation.name};
  if (!inode->directory && !participants.front()->IsOwned()) {
    participants.front()->directory->owned_names[name.name] = inode->id();
    inode->owned_name = std::make_unique<OwnedName>(name);
  }
  co_return inode;
}

Task<Result<HostInodePointer>> NamespaceWriter::Link(LinkOperation operation,
                                                     InterruptFlag interrupt,
                                                     NameConditions conditions) {
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await reader_.GetKnownDirectory(operation.parent));
  const HostInodePointer inode = HIVEFS_CO_TRY(co_await reader_.GetKnownInode(operation.inode));
  const Participants participants{parent, inode};
  HIVEFS_CO_TRY(CheckOperation(operation));
  InodeLocks::Guard guard(locks_);
  co_await guard.LockInodes(ListInodeIds(participants));
  HIVEFS_CO_TRY(co_await host_.ReportLostChanges(inode));
  bool is_record = !inode->directory && IsKnownEntry(*parent, operation.name, nullptr);
  if (is_record)
    is_record =
        HIVEFS_CO_TRY(co_await TryAppendRecord(operation, participants, interrupt, conditions));
  if (!is_record) {
    HIVEFS_CO_TRY(co_await host_.DrainForNewName(inode));
    HIVEFS_CO_TRY(co_await SendRequest(operation, participants, interrupt, conditions));
    co_return inode;
  }
  SetOwnedEntry(*parent, operation.name, inode.get(), operation.time);
  ++inode->state.attributes.link_count;
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilDurable(parent->last_name_sequence));
  co_return inode;
}

Task<Status> NamespaceWriter::Unlink(UnlinkOperation operation, InterruptFlag interrupt,
                                     NameConditions conditions) {
  co_return co_await RetryOutdatedResolution(
      [&] { return TryUnlink(operation, interrupt, conditions); });
}

Task<Status> NamespaceWriter::TryUnlink(UnlinkOperation operation, InterruptFlag interrupt,
                                        NameConditions conditions) {
  InodeLocks::Guard guard(locks_);
  const Participants participants = HIVEFS_CO_TRY(co_await LockNames(guard, operation));
  const HostInodePointer& parent = participants[0];
  const HostInodePointer& inode = participants[1];
  co_await tree_removal_.PrepareRemoval(parent, operation.name);
  if (inode && !inode->directory && parent->IsOwned() && host_.pipeline->IsPoolFull() &&
      host_.pipeline->HasUncommittedRecords(parent->id())) {
    co_return co_await UnlinkAheadOfRecords(operation, participants, interrupt, conditions);
  }
  bool is_record = inode && IsKnownEntry(*parent, operation.name, inode.get()) &&
                   IsKnownRemovable(*inode, operation.is_directory) &&
                   MatchesOrphan(inode.get(), conditions.expected_orphan) &&
                   !host_.pipeline->IsPoolFull();
  if (is_record)
    is_record =
        HIVEFS_CO_TRY(co_await TryAppendRecord(operation, participants, interrupt, conditions));
  if (!is_record)
    co_return (co_await SendRequest(operation, participants, interrupt, conditions)).status();
  SetOwnedEntry(*parent, operation.name, nullptr, operation.time);
  RemoveOwnedLink(*inode, operation.time);
  co_return co_await host_.pipeline->WaitUntilDurable(parent->last_name_sequence);
}

// The directory's records may be waiting for the space that this removal frees. Once the file's own
// names are committed, the removal commutes with them, except for the directory's attributes.
Task<Status> NamespaceWriter::UnlinkAheadOfRecords(UnlinkOperation operation,
                                                   Participants participants,
                                                   InterruptFlag interrupt,
                                                   NameConditions conditions) {
  const HostInodePointer& parent = participants.front();
  HIVEFS_CO_TRY(co_await SendRequest(operation, participants, interrupt, conditions,
                                     /*awaits_directories=*/false));
  const SetAttributesOperation time_update{
      .inode = parent->id(), .modify_time = operation.time, .time = operation.time};
  std::ignore =
      co_await AwaitFor(kFullJournalTimeout, TryAppendRecord(time_update, {parent}, interrupt, {}));
  co_return Status();
}

Task<Status> NamespaceWriter::Rename(RenameOperation operation, InterruptFlag interrupt,
                                     NameConditions conditions) {
  co_return co_await RetryOutdatedResolution(
      [&] { return TryRename(operation, interrupt, conditions); });
}

Task<Status> NamespaceWriter::TryRename(RenameOperation operation, InterruptFlag interrupt,
                                        NameConditions conditions) {
  InodeLocks::Guard guard(locks_);
  const Participants participants = HIVEFS_CO_TRY(co_await LockNames(guard, operation));
  const HostInodePointer& parent = participants[0];
  const HostInodePointer& new_parent = participants[1];
  const HostInodePointer& source = participants[2];
  const HostInodePointer& replaced = participants[3];
  const HostInodePointer swapped = operation.mode == RenameMode::kExchange ? replaced : nullptr;

  // A tree or a file gets its new name only after its content is committed.
  if ((source && source->directory) || (swapped && swapped->directory)) {
    HIVEFS_CO_TRY(co_await host_.DrainAll());
  }
  for (const HostInodePointer& moved : {source, swapped}) {
    if (moved) HIVEFS_CO_TRY(co_await host_.ReportLostChanges(moved));
  }
  bool is_record = IsSimpleRename(operation, source.get(), replaced.get()) &&
                   MatchesOrphan(replaced.get(), conditions.expected_orphan) &&
                   IsKnownEntry(*parent, operation.name, source.get()) &&
                   IsKnownEntry(*new_parent, operation.new_name, replaced.get());
  if (is_record)
    is_record =
        HIVEFS_CO_TRY(co_await TryAppendRecord(operation, participants, interrupt, conditions));
  bool is_renamed = is_record;
  if (!is_renamed && source && !replaced && !conditions.expected_orphan) {
    is_renamed = HIVEFS_CO_TRY(
        co_await TryRenameEarly(operation, participants, source, interrupt, conditions));
  }
  if (!is_renamed) {
    if (swapped) HIVEFS_CO_TRY(co_await host_.DrainForNewName(swapped));
    if (source) HIVEFS_CO_TRY(co_await host_.DrainForNewName(source));
    HIVEFS_CO_TRY(co_await SendRequest(operation, participants, interrupt, conditions));
  }
  if (!is_record) co_return Status();
  SetOwnedEntry(*parent, operation.name, swapped.get(), operation.time);
  SetOwnedEntry(*new_parent, operation.new_name, source.get(), operation.time);
  if (replaced && !swapped) RemoveOwnedLink(*replaced, operation.time);
  co_return co_await host_.pipeline->WaitUntilDurable(parent->last_name_sequence);
}

Task<Result<NamespaceWriter::Participants>> NamespaceWriter::LockNames(InodeLocks::Guard& guard,
                                                                       Operation operation) {
  HIVEFS_CO_TRY(CheckOperation(operation));
  const std::vector<EntryChange> names = ListEntryChanges(operation, {}, {});
  Participants participants;
  for (const EntryChange& name : names) {
    participants.push_back(HIVEFS_CO_TRY(co_await reader_.GetKnownDirectory(name.directory)));
  }
  while (true) {
    co_await guard.LockInodes(ListInodeIds(participants));
    participants.resize(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      participants.push_back(
          HIVEFS_CO_TRY(co_await ResolveName(participants[index], names[index].name)));
    }
    if (guard.TryAddInodes(ListInodeIds(participants))) co_return participants;
  }
}

bool NamespaceWriter::IsOnOneShard(const Participants& participants) const {
  const ShardId shard = host_.GetShardOf(participants.front()->id());
  return std::ranges::all_of(participants, [&](const HostInodePointer& inode) {
    return !inode || host_.GetShardOf(inode->id()) == shard;
  });
}

// The result is exact in an owned directory. Elsewhere another host may change the name.
Task<Result<HostInodePointer>> NamespaceWriter::ResolveName(HostInodePointer parent,
                                                            std::string name) {
  const HostDirectory& directory = *parent->directory;
  std::optional<EntryTarget> entry;
  if (parent->IsOwned() || host_.leases.CheckInterest(directory.interest)) {
    entry = directory.entries.Find(name);
  } else {
    entry = directory.FindRecentLookup(name);
  }
  if (!entry) co_return co_await reader_.Lookup(parent, name);
  if (!entry->inode) co_return HostInodePointer();
  co_return co_await reader_.GetKnownInode(entry->inode);
}

// Publishes a large new file under an absent name, without waiting for its upload. If this host
// then fails, the file has no visible name, so it must be one whose content no other host has seen.
Task<Result<bool>> NamespaceWriter::TryRenameEarly(RenameOperation operation,
                                                   Participants participants,
                                                   HostInodePointer source, InterruptFlag interrupt,
                                                   NameConditions conditions) {
  const uint64_t min_bytes =
      kMinEarlyRenameChunkCount * host_.router->GetShardMap()->chunking.mean_size;
  if (operation.mode == RenameMode::kExchange || !source->AcceptsRecords() || !source->content ||
      GetTime() >= source->early_rename_deadline ||
      source->content->GetBacklogBytes() < min_bytes || source->state.attributes.link_count != 1 ||
      !IsOnOneShard(participants) || host_.pipeline->IsPoolFull()) {
    co_return false;
  }
  const std::shared_ptr<FileContent> content = source->content;
  HIVEFS_CO_TRY(co_await content->Flush());
  // The hive unlinks the file if a crash loses this record. Writes append later ones meanwhile.
  const Sequence last_sequence = content->GetUncommittedSequence();
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilDurable(last_sequence));
  // A recall has shown the file to another host, and a drain has confirmed it as committed.
  const TimePoint deadline = std::exchange(source->early_rename_deadline, {});
  if (deadline <= host_.last_drain_time + kMaxEarlyRenameAge) co_return false;
  operation.mode = RenameMode::kNoReplace;
  operation.incomplete_file = source->id();
  operation.last_record = {host_.mount.journal, last_sequence};
  const Status status =
      (co_await SendRequest(operation, participants, interrupt, conditions)).status();
  if (status.ToErrno() != EEXIST && status.ToErrno() != ECANCELED) HIVEFS_CO_TRY(status);
  co_return status.ok();
}

Task<Result<InodeId>> NamespaceWriter::AllocateInodeId(InodeId parent) {
  SerialRange& range = serial_ranges_[host_.GetShardOf(parent)];
  if (range.next == range.end) {
    const ExecuteReply reply = HIVEFS_CO_TRY(
        co_await executor_.Execute(parent, GrantSerialsOperation{kGrantedSerialCount}));
    range = {reply.first_serial, reply.first_serial + kGrantedSerialCount};
  }
  co_return MakeInodeId(range.next++, GetSlot(parent));
}

Status NamespaceWriter::CheckOperation(const Operation& operation) const {
  HIVEFS_TRY(host_.CheckWritable());
  return ValidateOperation(operation);
}

bool NamespaceWriter::CanJournal(const Participants& participants) const {
  const uint64_t max_entry_bytes = host_.options.memory_bytes / kOwnedDirectoryMemoryDivisor;
  return IsOnOneShard(participants) &&
         std::ranges::all_of(participants, [&](const HostInodePointer& inode) {
           return !inode ||
                  (inode->AcceptsRecords() && inode->state.attributes.link_count > 0 &&
                   (inode->directory ? inode->directory->entries.memory_bytes() < max_entry_bytes
                                     : inode->state.attributes.link_count < kMaxLinkCount));
         });
}

Task<Result<bool>> NamespaceWriter::TryAppendRecord(Operation operation, Participants participants,
                                                    InterruptFlag interrupt,
                                                    NameConditions conditions) {
  if (!CanJournal(participants)) co_return false;
  std::erase(participants, nullptr);
  const TimePoint start_time = GetTime();
  for (const HostInodePointer& inode : participants) {
    inode->last_change_time = start_time;
    if (const auto content = inode->content) HIVEFS_CO_TRY(co_await content->Flush());
  }
  if (AddsMetadata(operation)) {
    HIVEFS_CO_TRY(co_await host_.pipeline->CheckMetadataSpace(participants.front()->id()));
  }
  JournalReservation reservation = HIVEFS_CO_TRY(co_await host_.pipeline->Reserve(operation));
  if (!CanJournal(participants)) co_return false;
  if (conditions.permission_check) {
    HIVEFS_CO_TRY(RecheckRecord(*conditions.permission_check, operation, participants));
  }
  HIVEFS_CO_TRY(BeginCommit(interrupt));
  std::vector<InodeId> targets;
  const size_t parent_count = std::holds_alternative<RenameOperation>(operation) ? 2 : 1;
  for (const HostInodePointer& inode : std::span(participants).subspan(parent_count)) {
    targets.push_back(inode->id());
  }
  const Sequence sequence =
      host_.pipeline->Append(std::move(reservation), std::move(operation),
                             participants.front()->state.owner.generation, std::move(targets));
  for (const HostInodePointer& inode : participants) inode->last_name_sequence = sequence;
  // A program that fills a subdirectory returns to its ancestors, so those are not idle.
  for (HostInodePointer ancestor = host_.inodes.Find(participants.front()->state.parent);
       ancestor && ancestor->IsOwned() && ancestor->last_change_time < start_time;
       ancestor = host_.inodes.Find(ancestor->state.parent)) {
    ancestor->last_change_time = start_time;
  }
  co_return true;
}

Task<Result<ExecuteReply>> NamespaceWriter::SendRequest(Operation operation,
                                                        Participants participants,
                                                        InterruptFlag interrupt,
                                                        NameConditions conditions,
                                                        bool awaits_directories) {
  std::erase(participants, nullptr);
  for (const EntryChange& change : ListEntryChanges(operation, {}, {})) {
    const HostInodePointer parent = host_.inodes.Find(change.directory);
    if (parent->state.attributes.link_count == 0) co_return Status::FromErrno(ENOENT);
    parent->directory->owned_names.erase(change.name);
  }
  std::map<InodeId, LeaseCache::InterestPointer> interests;
  for (const HostInodePointer& inode : participants) {
    // A write's record assigns its own change time, so it must precede the request if the file
    // keeps a link. A failure must not prevent a removal, which may free the space for that record.
    if (!inode->directory && inode->IsOwned() && inode->state.attributes.link_count > 1 &&
        !host_.pipeline->IsPoolFull()) {
      std::ignore = co_await AwaitFor(kLinkRemovalDrainTimeout, host_.DrainInode(inode));
    }
    // Otherwise writes commute with the request, so a removal does not wait for uploads.
    if (inode->directory ? awaits_directories
                         : !host_.pipeline->IsCommitted(inode->id(), inode->last_name_sequence)) {
      HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilCommitted(inode->id()));
    }
    if (inode->directory) interests[inode->id()] = inode->directory->interest;
  }
  // The kernel holds the directory's lock meanwhile, so the wait for another owner is short.
  BusyRetry retry(std::min(kBusyOwnerTimeout, host_.options.write_wait));
  const std::vector<InodeId> locked_inodes = ListInodeIds(participants);
  const auto start_attempt = [&] {
    // A time from before a wait would move those of the inodes back.
    std::visit(
        [&](auto& change) {
          if constexpr (requires { change.name; }) change.time = host_.GetWallTime();
        },
        operation);
    for (const HostInodePointer& inode : participants) {
      conditions.observed_change_times[inode->id()] = inode->state.attributes.change_time;
      if (!conditions.permission_check || !inode->IsOwned()) continue;
      conditions.permission_check->owned_inodes[inode->id()] = {inode->state.owner,
                                                                GetInodePermissions(inode->state)};
    }
    return executor_.Execute(locked_inodes.front(), operation, locked_inodes, interrupt,
                             conditions);
  };
  Result<ExecuteReply> reply = co_await start_attempt();
  while (!reply.ok()) {
    if (reply.status().code() == ErrorCode::kFailedPrecondition) {
      for (const HostInodePointer& inode : participants) DropUnownedEntries(*inode);
    }
    HIVEFS_CO_TRY(co_await retry.WaitAfter(reply.status()));
    reply = co_await start_attempt();
  }

  for (const EntryChange& change : ListEntryChanges(operation, reply->target, reply->replaced)) {
    const HostInodePointer parent = host_.inodes.Find(change.directory);
    HostDirectory& directory = *parent->directory;
    const HostInodePointer target = host_.inodes.Find(change.inode);
    const uint32_t type = target ? target->state.attributes.mode & S_IFMT : 0;
    directory.recent_lookups.clear();
    directory.entries.Put(change.name, {change.inode, type});
    // After an invalidation, another host's change may have followed this one.
    if (!parent->IsOwned() &&
        (!directory.interest || directory.interest != interests[change.directory] ||
         directory.entries.memory_bytes() > host_.inodes.capacity_bytes())) {
      directory.entries = {};
    }
    host_.inodes.UpdateCharge(*parent);
  }
  co_return reply;
}

}  // namespace hivefs
