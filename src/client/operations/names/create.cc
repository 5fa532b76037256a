#include "client/operations/names/create.h"

#include <cerrno>

#include "client/operations/names/entry_changes.h"
#include "client/operations/names/rename.h"
#include "protocol/inode_update.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

constexpr uint32_t kGrantedSerialCount = 1U << 16;
// A mkdir that follows another thread's within this time has probably waited for it, at the
// kernel's lock of the parent. The two programs are concurrent, although the first has no record
// yet.
constexpr Duration kMaxQueuedCallDelay = 1ms;

}  // namespace

Task<Result<HostInodePointer>> InodeCreator::CreateInode(CreateOperation operation, Caller caller,
                                                         bool is_opening) {
  const HostInodePointer parent =
      HIVEFS_CO_TRY(co_await context_.reader.GetKnownDirectory(operation.parent));
  NameChange change(context_, caller.interrupt, {.permission_check = caller.permission_check});
  HIVEFS_CO_TRY(co_await change.LockInodes(operation, {.parent = parent}));
  // A new directory in an unowned one can go to another shard, which spreads the load.
  if (!S_ISDIR(operation.mode) && context_.order.MayDefer()) {
    co_await context_.prefetcher.PrepareCreation(parent);
  }
  if (change.CanJournal() && IsKnownEntry(*parent, operation.name, nullptr)) {
    HostInodePointer inode =
        HIVEFS_CO_TRY(co_await TryCreateByRecord(change, operation, caller.umask, is_opening));
    if (inode) co_return inode;
  }
  operation.umask = caller.umask;
  operation.acquire = is_opening || S_ISDIR(operation.mode);
  if (!S_ISDIR(operation.mode))
    co_return co_await CreateByRequest(change, std::move(operation), is_opening);
  if (caller.thread_id != last_directory_.thread_id &&
      GetTime() < last_directory_.time + kMaxQueuedCallDelay) {
    operation.inode = last_directory_.inode;
  }
  const HostInodePointer directory =
      HIVEFS_CO_TRY(co_await CreateByRequest(change, std::move(operation), is_opening));
  last_directory_ = {directory->id(), caller.thread_id, GetTime()};
  co_return directory;
}

Task<Result<HostInodePointer>> InodeCreator::TryCreateByRecord(NameChange& change,
                                                               CreateOperation operation,
                                                               uint32_t umask, bool is_opening) {
  const HostInodePointer& parent = change.participants().parent;
  // The hive checks the quota of a request.
  const Extension<ProjectId> project = parent->state.project;
  if (project) HIVEFS_CO_TRY(co_await host_.quotas.CheckCreate(*project));
  operation.inode = HIVEFS_CO_TRY(co_await AllocateInodeId(parent->id()));
  HIVEFS_CO_TRY(InheritPermissions(parent->state, umask, operation));
  HIVEFS_CO_TRY(ValidateOperation(operation));
  const bool is_journaled = HIVEFS_CO_TRY(co_await change.TryAppendRecord(operation));
  if (!is_journaled) co_return HostInodePointer();
  operation.project = project;
  const HostInodePointer inode =
      context_.ownership.BeginOwnership(MakeInode(operation, operation.inode, host_.mount.journal));
  host_.lost_changes.ForgetLoss(inode->id());  // RevertedInodes can contain unused ids.
  SetOwnedEntry(*parent, operation.name, inode.get(), operation.time);
  inode->last_name_sequence = parent->last_name_sequence;
  if (!is_opening || host_.get_sync_mode() != SyncMode::kNone) {
    HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilDurable(inode->last_name_sequence));
  }
  co_return inode;
}

Task<Result<HostInodePointer>> InodeCreator::CreateByRequest(NameChange& change,
                                                             CreateOperation operation,
                                                             bool is_opening) {
  const HostInodePointer& parent = change.participants().parent;
  InodeLocks::Guard guard(host_.creation_locks);
  co_await guard.LockInodes({parent->id()});
  // Instead of waiting for the shard's deferred changes, a new file stays hidden as long as they
  // do.
  const Sequence awaited_record = context_.order.GetAwaitedRecord(change.GetParentShard());
  if (awaited_record != Sequence{} && is_opening && context_.order.MayDefer() &&
      host_.get_sync_mode() == SyncMode::kNone &&
      host_.router->GetShardMap()->GetLevels().node >= kLevel1) {
    HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilDurable(awaited_record));
    operation.earlier_record = awaited_record;
  }
  const ExecuteReply reply = HIVEFS_CO_TRY(co_await change.SendRequest(operation));
  const auto state = std::ranges::find(reply.inodes, reply.target, &Inode::id);
  if (state == reply.inodes.end()) co_return Status::FromErrno(ESTALE, "the new inode is removed");
  if (!operation.acquire) co_return host_.inodes.FindOrInsert(reply.target);
  if (state->owner.journal != host_.mount.journal) {
    co_return MakeError(ErrorCode::kFenced, "the ownership of inode {} was broken", reply.target);
  }
  const HostInodePointer inode = context_.ownership.BeginOwnership(*state);
  host_.lost_changes.ForgetLoss(inode->id());
  if (operation.earlier_record) {
    AddOrderingRecord(*inode);
    // A wait here would let a recall release the file before its handle exists.
    ++unjournaled_record_count_;
    scope_.Spawn(JournalOrderingRecord(inode->content));
  }
  inode->early_rename_deadline = GetTime() + kMaxEarlyRenameAge;
  const OwnedName name{operation.parent, operation.name};
  if (!inode->directory && !parent->IsOwned()) {
    parent->directory->owned_names[name.name] = inode->id();
    inode->owned_name = std::make_unique<OwnedName>(name);
  }
  co_return inode;
}

Task<> InodeCreator::JournalOrderingRecord(std::shared_ptr<FileContent> content) {
  // A failure is that of the journal, which also fails SyncDirectory.
  std::ignore = co_await content->Flush();
  last_ordering_record_ = std::max(last_ordering_record_, content->GetUncommittedSequence());
  if (--unjournaled_record_count_ == 0) records_journaled_.NotifyAll();
}

Task<Status> InodeCreator::SyncHiddenFiles() {
  if (unjournaled_record_count_ > 0) co_await records_journaled_.Wait();
  if (last_ordering_record_ <= host_.pipeline->journal().GetSyncedSequence()) co_return Status();
  co_return co_await host_.pipeline->WaitUntilAllDurable();
}

Task<Result<InodeId>> InodeCreator::AllocateInodeId(InodeId parent) {
  SerialRange& range = serial_ranges_[host_.GetShardOf(parent)];
  if (range.next == range.end) {
    const ExecuteReply reply = HIVEFS_CO_TRY(
        co_await context_.executor.Execute(parent, GrantSerialsOperation{kGrantedSerialCount}));
    range = {reply.first_serial, reply.first_serial + kGrantedSerialCount};
  }
  co_return MakeInodeId(range.next++, GetSlot(parent));
}

}  // namespace hivefs
