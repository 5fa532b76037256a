#include "client/operations/names/rename.h"

#include <cerrno>

#include "client/operations/names/entry_changes.h"
#include "client/push/push_session.h"

namespace hivefs {
namespace {

// For this long after a rename has committed a new file, other new files are expected to follow.
constexpr Duration kRenamePredictionDuration = 1s;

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

// Returns the inode that an exchange moves to the old name, or nullptr.
HostInodePointer GetSwappedInode(const NameChange& change, const RenameOperation& operation) {
  return operation.mode == RenameMode::kExchange ? change.participants().replaced : nullptr;
}

Task<Result<bool>> TryRenameByRecord(HostContext& host, NameChange& change,
                                     RenameOperation operation) {
  const auto& [parent, new_parent, source, replaced] = change.participants();
  if (!IsSimpleRename(operation, source.get(), replaced.get()) ||
      !change.MatchesOrphan(replaced.get()) ||
      !IsKnownEntry(*parent, operation.name, source.get()) ||
      !IsKnownEntry(*new_parent, operation.new_name, replaced.get())) {
    co_return false;
  }
  const bool is_journaled = HIVEFS_CO_TRY(co_await change.TryAppendRecord(operation));
  if (!is_journaled) co_return false;
  const HostInodePointer swapped = GetSwappedInode(change, operation);
  SetOwnedEntry(*parent, operation.name, swapped.get(), operation.time);
  SetOwnedEntry(*new_parent, operation.new_name, source.get(), operation.time);
  if (replaced && !swapped) RemoveOwnedLink(*replaced, operation.time);
  HIVEFS_CO_TRY(co_await host.pipeline->WaitUntilDurable(parent->last_name_sequence));
  co_return true;
}

// Publishes a large new file under an absent name, without waiting for its upload. If this host
// then fails, the file has no visible name, so it must be one whose content no other host has seen.
Task<Result<bool>> TryRenameEarly(HostContext& host, NameChange& change,
                                  RenameOperation operation) {
  const HostInodePointer& source = change.participants().target;
  if (!source || change.participants().replaced || change.conditions().expected_orphan)
    co_return false;
  if (operation.mode == RenameMode::kExchange || !source->AcceptsRecords() || !source->content ||
      GetTime() >= source->early_rename_deadline || source->state.attributes.link_count != 1 ||
      !change.IsOnOneShard() || !change.order().MayDefer()) {
    co_return false;
  }
  const std::shared_ptr<FileContent> content = source->content;
  const uint64_t mean_chunk_size = host.router->GetShardMap()->chunking.mean_size;
  if (content->GetSize() < kMinEarlyRenameChunkCount * mean_chunk_size) co_return false;
  const Sequence awaited_record = change.order().GetAwaitedRecord(change.GetParentShard());
  if (content->GetUncommittedSequence() < awaited_record) AddOrderingRecord(*source);
  HIVEFS_CO_TRY(co_await content->Flush());
  // The hive unlinks the file if a crash loses this record. Writes append later ones meanwhile.
  const Sequence last_sequence = content->GetUncommittedSequence();
  if (last_sequence == Sequence{}) co_return false;
  HIVEFS_CO_TRY(co_await host.pipeline->WaitUntilDurable(last_sequence));
  // A recall has shown the file to another host, and a drain has confirmed it as committed.
  const TimePoint deadline = std::exchange(source->early_rename_deadline, {});
  if (deadline <= host.last_drain_time + kMaxEarlyRenameAge) co_return false;
  operation.mode = RenameMode::kNoReplace;
  operation.incomplete_file = source->id();
  operation.last_record = {host.mount.journal, last_sequence};
  const Status status = (co_await change.SendRequest(operation)).status();
  if (status.ToErrno() != EEXIST && status.ToErrno() != ECANCELED) HIVEFS_CO_TRY(status);
  if (status.ok()) host.pipeline->session().GetShard(source->id()).RecordEarlyRename();
  co_return status.ok();
}

Task<Result<bool>> RenameByRequest(HostContext& host, NameChange& change,
                                   RenameOperation operation) {
  const HostInodePointer& source = change.participants().target;
  const HostInodePointer swapped = GetSwappedInode(change, operation);
  if (swapped) HIVEFS_CO_TRY(co_await host.DrainForNewName(swapped));
  if (source) HIVEFS_CO_TRY(co_await host.DrainForNewName(source));
  HIVEFS_CO_TRY(co_await change.SendRequest(operation));
  co_return true;
}

Task<Status> TryRenameEntry(NameChangeContext& context, RenameOperation operation,
                            InterruptFlag interrupt, NameConditions conditions) {
  HostContext& host = context.host;
  NameChange change(context, std::move(interrupt), std::move(conditions));
  HIVEFS_CO_TRY(co_await change.LockNames(operation));
  const HostInodePointer& source = change.participants().target;
  const HostInodePointer swapped = GetSwappedInode(change, operation);
  // A tree or a file gets its new name only after its content is committed.
  if ((source && source->directory) || (swapped && swapped->directory)) {
    HIVEFS_CO_TRY(co_await host.DrainAll());
  }
  for (const HostInodePointer& moved : {source, swapped}) {
    if (!moved) continue;
    co_await host.WaitForEarlierWritebacks(moved->id());
    HIVEFS_CO_TRY(co_await host.lost_changes.ReportLoss(moved));
  }
  if (source && source->IsOwned()) {
    co_await change.PrepareRemoval(change.participants().new_parent, change.participants().replaced,
                                   operation.new_name);
  }
  const bool is_new_file = source && source->content && GetTime() < source->early_rename_deadline;
  // A rename takes the first of these paths that accepts it. Each has a measured reason
  // (journal/decisions/201-fewer-namespace-paths.md).
  for (const auto try_path : {TryRenameByRecord, TryRenameEarly, RenameByRequest}) {
    const bool is_renamed = HIVEFS_CO_TRY(co_await try_path(host, change, operation));
    if (!is_renamed) continue;
    if (is_new_file && try_path == RenameByRequest) {
      context.rename_prediction_end_time = GetTime() + kRenamePredictionDuration;
    }
    break;
  }
  co_return Status();
}

}  // namespace

void StartCommitBeforeRename(NameChangeContext& context, const HostInode& file) {
  if (GetTime() >= std::min(context.rename_prediction_end_time, file.early_rename_deadline) ||
      !file.AcceptsRecords() || !file.content || !file.content->HasUncommittedChanges()) {
    return;
  }
  context.predicted_commits.Spawn([content = file.content]() -> Task<> {
    // The sync or the rename reports a failure.
    std::ignore = co_await content->Drain(CommitWaiter::kApplication);
  });
}

Task<Status> RenameEntry(NameChangeContext& context, RenameOperation operation,
                         InterruptFlag interrupt, NameConditions conditions) {
  co_return co_await RetryOutdatedResolution(
      [&] { return TryRenameEntry(context, operation, interrupt, conditions); });
}

}  // namespace hivefs
