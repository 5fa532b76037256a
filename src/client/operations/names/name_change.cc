#include "client/operations/names/name_change.h"

#include <cerrno>

#include "client/push/record_entries.h"
#include "protocol/inode_update.h"

namespace hivefs {
namespace {

// An owned directory keeps all entries in memory, up to this part of the host's limit.
constexpr uint64_t kOwnedDirectoryMemoryDivisor = 4;
// Level 0 only. The kernel holds the directory's lock meanwhile, and the upload may be impossible.
constexpr Duration kLinkRemovalDrainTimeout = 5s;
constexpr int kMaxResolutionCount = 16;

bool AreOnOneShard(const HostContext& host, const std::vector<InodeId>& inodes) {
  const ShardId shard = host.GetShardOf(inodes.front());
  return std::ranges::all_of(inodes, [&](InodeId id) { return host.GetShardOf(id) == shard; });
}

Status RecheckRecord(const PermissionCheck& check, const Operation& operation,
                     const NameParticipants& participants) {
  const auto& [parent, new_parent, target, replaced] = participants;
  const bool removes_entry = new_parent || std::holds_alternative<UnlinkOperation>(operation);
  HIVEFS_TRY(RecheckDirectory(check, parent->state, removes_entry));
  if (new_parent) HIVEFS_TRY(RecheckDirectory(check, new_parent->state, replaced != nullptr));
  // No record gives a directory another parent, so the checks need no new parent.
  if (target) {
    HIVEFS_TRY(RecheckLink(check, target->state, removes_entry ? parent->id() : InodeId{}, {}));
  }
  return replaced ? RecheckLink(check, replaced->state, new_parent->id(), {}) : Status();
}

// Returns the record until whose commit the hive hides the entry that `operation` adds, or {0, 0}.
Sequence GetRecordOfHiddenEntry(const Operation& operation) {
  if (const auto* create = std::get_if<CreateOperation>(&operation)) {
    return create->earlier_record.value_or(Sequence{});
  }
  const auto* rename = std::get_if<RenameOperation>(&operation);
  return rename != nullptr && rename->incomplete_file ? rename->last_record.sequence : Sequence{};
}

// The hive refuses such a change too, but a record is confirmed before the hive sees it.
Status CheckSameProject(const HostInode& parent, const HostInode* other) {
  if (other == nullptr || other->state.GetProject() == parent.state.GetProject()) return {};
  return Status::FromErrno(EXDEV, "the names are in different projects");
}

void DropUnownedEntries(HostInode& inode) {
  if (!inode.directory || inode.IsOwned()) return;
  inode.directory->entries = {};
  inode.directory->recent_lookups.clear();
}

}  // namespace

std::vector<HostInodePointer> NameParticipants::ListInodes() const {
  std::vector inodes{parent, new_parent, target, replaced};
  std::erase(inodes, nullptr);
  return inodes;
}

std::vector<InodeId> NameParticipants::ListInodeIds() const {
  std::vector<InodeId> ids;
  for (const HostInodePointer& inode : ListInodes()) ids.push_back(inode->id());
  return ids;
}

bool NameParticipants::IsAnyAcquiredAhead() const {
  return std::ranges::any_of(ListInodes(), &HostInode::is_acquired_ahead);
}

bool IsKnownEntry(const HostInode& parent, const std::string& name, const HostInode* target) {
  const DirectoryCache& entries = parent.directory->entries;
  const std::optional<EntryTarget> entry = entries.Find(name);
  if (!entry) return false;
  return target != nullptr ? entry->inode == target->id()
                           : !entry->inode && !entries.HasCollision(name);
}

void AddOrderingRecord(HostInode& file) {
  const Attributes& attributes = file.state.attributes;
  file.content->SetAttributes(
      {.inode = file.id(), .access_time = attributes.access_time, .time = attributes.change_time});
}

Task<Status> RetryOutdatedResolution(std::function<Task<Status>()> start_attempt) {
  for (int attempt = 0; attempt < kMaxResolutionCount; ++attempt) {
    const Status status = co_await start_attempt();
    if (status.code() != ErrorCode::kFailedPrecondition) co_return status;
  }
  co_return Status::FromErrno(EBUSY, "other hosts keep changing the name");
}

Task<Status> NameChange::LockInodes(Operation operation, NameParticipants participants) {
  HIVEFS_CO_TRY(CheckOperation(operation));
  co_await context_.order.WaitUntilInheritedChangesAreKnown();
  participants_ = std::move(participants);
  HIVEFS_CO_TRY(CheckSameProject(*participants_.parent, participants_.target.get()));
  co_await guard_.LockInodes(participants_.ListInodeIds());
  co_return Status();
}

Task<Status> NameChange::LockNames(Operation operation) {
  HIVEFS_CO_TRY(CheckOperation(operation));
  co_await context_.order.WaitUntilInheritedChangesAreKnown();
  const std::vector<EntryChange> names = ListEntryChanges(operation, {}, {});
  auto& [parent, new_parent, target, replaced] = participants_;
  parent = HIVEFS_CO_TRY(co_await context_.reader.GetKnownDirectory(names.front().directory));
  if (names.size() > 1) {
    new_parent = HIVEFS_CO_TRY(co_await context_.reader.GetKnownDirectory(names.back().directory));
  }
  HIVEFS_CO_TRY(CheckSameProject(*parent, new_parent.get()));
  while (true) {
    co_await guard_.LockInodes(participants_.ListInodeIds());
    target = HIVEFS_CO_TRY(co_await ResolveName(parent, names.front().name));
    if (new_parent) replaced = HIVEFS_CO_TRY(co_await ResolveName(new_parent, names.back().name));
    if (guard_.TryAddInodes(participants_.ListInodeIds())) co_return Status();
  }
}

Status NameChange::CheckOperation(const Operation& operation) const {
  HIVEFS_TRY(host_.CheckWritable());
  return ValidateOperation(operation);
}

// The result is exact in an owned directory. Elsewhere another host may change the name.
Task<Result<HostInodePointer>> NameChange::ResolveName(HostInodePointer parent, std::string name) {
  const HostDirectory& directory = *parent->directory;
  std::optional<EntryTarget> entry;
  if (parent->IsOwned() || host_.leases.CheckInterest(directory.interest)) {
    entry = directory.entries.Find(name);
  } else {
    entry = directory.FindRecentLookup(name);
  }
  if (!entry) co_return co_await context_.reader.Lookup(parent, name);
  if (!entry->inode) co_return HostInodePointer();
  co_return co_await context_.reader.GetKnownInode(entry->inode);
}

bool NameChange::IsOnOneShard() const { return AreOnOneShard(host_, participants_.ListInodeIds()); }

bool NameChange::MatchesOrphan(const HostInode* inode) const {
  const InodeId expected_orphan = conditions_.expected_orphan;
  return !expected_orphan || (inode != nullptr && inode->id() == expected_orphan &&
                              (inode->directory || inode->state.attributes.link_count == 1));
}

bool NameChange::CanJournal(const NameParticipants& participants) const {
  const uint64_t max_entry_bytes = host_.options.memory_bytes / kOwnedDirectoryMemoryDivisor;
  const auto accepts_record = [&](const HostInodePointer& inode) {
    return inode->AcceptsRecords() && inode->state.attributes.link_count > 0 &&
           (inode->directory ? inode->directory->entries.memory_bytes() < max_entry_bytes
                             : inode->state.attributes.link_count < kMaxLinkCount);
  };
  return AreOnOneShard(host_, participants.ListInodeIds()) &&
         std::ranges::all_of(participants.ListInodes(), accepts_record) &&
         (!participants.IsAnyAcquiredAhead() || context_.order.MayDefer());
}

Task<> NameChange::PrepareRemoval(HostInodePointer directory, HostInodePointer file,
                                  std::string name) {
  if (file && !file->directory && IsOnOneShard() && context_.order.MayDefer()) {
    co_await context_.prefetcher.PrepareRemoval(directory, file, name);
  }
}

Task<Result<bool>> NameChange::TryAppendRecord(Operation operation) {
  return TryAppendRecord(std::move(operation), participants_, conditions_.permission_check);
}

Task<Result<bool>> NameChange::TryAppendParentRecord(SetAttributesOperation operation) {
  return TryAppendRecord(std::move(operation), {.parent = participants_.parent}, std::nullopt);
}

Task<Result<bool>> NameChange::TryAppendRecord(Operation operation, NameParticipants participants,
                                               std::optional<PermissionCheck> permission_check) {
  if (!CanJournal(participants)) co_return false;
  const bool changes_names = !std::holds_alternative<SetAttributesOperation>(operation);
  if (changes_names) HIVEFS_CO_TRY(co_await WaitForDeferredChanges(operation, /*is_record=*/true));
  const HostInodePointer& parent = participants.parent;
  const std::vector<HostInodePointer> inodes = participants.ListInodes();
  const TimePoint start_time = GetTime();
  for (const HostInodePointer& inode : inodes) {
    inode->last_change_time = start_time;
    if (const auto content = inode->content) HIVEFS_CO_TRY(co_await content->Flush());
  }
  if (AddsMetadata(operation)) {
    HIVEFS_CO_TRY(co_await host_.pipeline->CheckMetadataSpace(parent->id()));
  }
  JournalReservation reservation = HIVEFS_CO_TRY(co_await host_.pipeline->Reserve(operation));
  if (!CanJournal(participants)) co_return false;
  if (permission_check) HIVEFS_CO_TRY(RecheckRecord(*permission_check, operation, participants));
  HIVEFS_CO_TRY(BeginCommit(interrupt_));
  const NameParticipants targets{.target = participants.target, .replaced = participants.replaced};
  const Sequence sequence =
      host_.pipeline->Append(std::move(reservation), std::move(operation),
                             parent->state.owner.generation, targets.ListInodeIds());
  for (const HostInodePointer& inode : inodes) inode->last_name_sequence = sequence;
  if (changes_names) context_.order.RecordDeferredChange(GetParentShard(), sequence);
  // A program that fills a subdirectory returns to its ancestors, so those are not idle.
  for (HostInodePointer ancestor = host_.inodes.Find(parent->state.parent);
       ancestor && ancestor->IsOwned() && ancestor->last_change_time < start_time;
       ancestor = host_.inodes.Find(ancestor->state.parent)) {
    ancestor->last_change_time = start_time;
  }
  co_return true;
}

Task<Result<ExecuteReply>> NameChange::SendRequest(Operation operation, Order order) {
  HIVEFS_CO_TRY(co_await WaitForDeferredChanges(operation, /*is_record=*/false));
  if (auto* create = std::get_if<CreateOperation>(&operation); create && S_ISDIR(create->mode)) {
    create->inode = context_.order.ProposeDirectorySlot(create->inode);
  }
  // A request without a reply may have taken effect too.
  if (const Sequence record = GetRecordOfHiddenEntry(operation); record != Sequence{}) {
    context_.order.RecordHiddenEntry(GetParentShard(), record);
  }
  const std::vector<HostInodePointer> inodes = participants_.ListInodes();
  for (const EntryChange& change : ListEntryChanges(operation, {}, {})) {
    const HostInodePointer parent = host_.inodes.Find(change.directory);
    if (parent->state.attributes.link_count == 0) co_return Status::FromErrno(ENOENT);
    parent->directory->owned_names.erase(change.name);
  }
  std::map<InodeId, LeaseCache::InterestPointer> interests;
  for (const HostInodePointer& inode : inodes) {
    HIVEFS_CO_TRY(co_await WaitForEarlierRecords(inode, order));
    if (inode->directory) interests[inode->id()] = inode->directory->interest;
  }
  // The kernel holds the directory's lock meanwhile, so the wait for another owner is short.
  BusyRetry retry(std::min(kBusyOwnerTimeout, host_.options.write_wait));
  Result<ExecuteReply> reply = co_await StartAttempt(operation);
  while (!reply.ok()) {
    if (reply.status().code() == ErrorCode::kFailedPrecondition) {
      for (const HostInodePointer& inode : inodes) DropUnownedEntries(*inode);
    }
    HIVEFS_CO_TRY(co_await retry.WaitAfter(reply.status()));
    reply = co_await StartAttempt(operation);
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

// A full pool still commits confirmed writes from its reserve. Once that is exhausted too, the
// deferred changes wait for the space that a removal frees, so only then does a removal go ahead.
Task<Status> NameChange::WaitForDeferredChanges(const Operation& operation, bool is_record) {
  const bool is_removal = std::holds_alternative<UnlinkOperation>(operation);
  if (is_removal && host_.pipeline->IsStalledByFullPool()) co_return Status();
  std::optional<ShardId> ordered_shard;
  if (GetRecordOfHiddenEntry(operation) != Sequence{}) ordered_shard = GetParentShard();
  const auto waiter = participants_.IsAnyAcquiredAhead() ? NameOrder::Waiter::kDeferring
                                                         : NameOrder::Waiter::kOther;
  Task<Status> wait = is_record ? context_.order.WaitForTimeSlice(GetParentShard(), waiter)
                                : context_.order.WaitForDeferredChanges(ordered_shard, waiter);
  const Status status = co_await wait;
  co_return is_removal&& status.ToErrno() == ENOSPC ? Status() : status;
}

Task<Status> NameChange::WaitForEarlierRecords(HostInodePointer inode, Order order) {
  // Level 0 only: a write's record assigns its own change time, so it must precede the request if
  // the file keeps a link. A failure must not prevent a removal, which may free the space for that
  // record.
  if (host_.router->GetShardMap()->GetLevels().node == kLevel0 && !inode->directory &&
      inode->IsOwned() && inode->state.attributes.link_count > 1 && !host_.pipeline->IsPoolFull()) {
    std::ignore = co_await AwaitFor(kLinkRemovalDrainTimeout, host_.DrainInode(inode));
  }
  // Otherwise writes commute with the request, so a removal does not wait for uploads.
  const bool must_wait = inode->directory
                             ? order == Order::kAfterDirectoryRecords
                             : !host_.pipeline->IsCommitted(inode->id(), inode->last_name_sequence);
  if (!must_wait) co_return Status();
  co_return co_await host_.pipeline->WaitUntilCommitted(inode->id());
}

Task<Result<ExecuteReply>> NameChange::StartAttempt(Operation operation) {
  // A time from before a wait would move those of the inodes back.
  std::visit(
      [&](auto& change) {
        if constexpr (requires { change.name; }) change.time = host_.GetWallTime();
      },
      operation);
  NameConditions conditions = conditions_;
  for (const HostInodePointer& inode : participants_.ListInodes()) {
    conditions.observed_change_times[inode->id()] = inode->state.attributes.change_time;
    if (!conditions.permission_check || !inode->IsOwned()) continue;
    conditions.permission_check->owned_inodes[inode->id()] = {inode->state.owner,
                                                              GetInodePermissions(inode->state)};
  }
  return context_.executor.Execute(participants_.parent->id(), std::move(operation),
                                   participants_.ListInodeIds(), interrupt_, std::move(conditions));
}

}  // namespace hivefs
