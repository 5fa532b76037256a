#include "client/operations/names/unlink.h"

#include "client/operations/names/entry_changes.h"

namespace hivefs {
namespace {

constexpr Duration kFullJournalTimeout = 10ms;

// Each path has a measured reason (journal/decisions/201-fewer-namespace-paths.md).
enum class UnlinkPath : uint8_t { kRecord, kRequestAheadOfRecords, kRequest };

UnlinkPath SelectUnlinkPath(RecordPipeline& pipeline, const NameChange& change,
                            const UnlinkOperation& operation) {
  const HostInode& parent = *change.participants().parent;
  const HostInode* inode = change.participants().target.get();
  if (inode == nullptr) return UnlinkPath::kRequest;
  if (pipeline.IsPoolFull()) {
    const bool has_waiting_records =
        parent.IsOwned() && pipeline.HasUncommittedRecords(parent.id());
    return !inode->directory && has_waiting_records ? UnlinkPath::kRequestAheadOfRecords
                                                    : UnlinkPath::kRequest;
  }
  const bool is_known_to_succeed = IsKnownEntry(parent, operation.name, inode) &&
                                   IsKnownRemovable(*inode, operation.is_directory) &&
                                   change.MatchesOrphan(inode);
  return is_known_to_succeed ? UnlinkPath::kRecord : UnlinkPath::kRequest;
}

// The directory's records may be waiting for the space that this removal frees. Once the file's own
// names are committed, the removal commutes with them, except for the directory's attributes.
Task<Status> UnlinkAheadOfRecords(NameChange& change, UnlinkOperation operation) {
  HIVEFS_CO_TRY(
      co_await change.SendRequest(operation, NameChange::Order::kAheadOfDirectoryRecords));
  const SetAttributesOperation time_update{
      .inode = operation.parent, .modify_time = operation.time, .time = operation.time};
  std::ignore = co_await AwaitFor(kFullJournalTimeout, change.TryAppendParentRecord(time_update));
  co_return Status();
}

}  // namespace

Task<Status> EntryRemover::RemoveEntry(UnlinkOperation operation, InterruptFlag interrupt,
                                       NameConditions conditions) {
  co_return co_await RetryOutdatedResolution(
      [&] { return TryRemoveEntry(operation, interrupt, conditions); });
}

Task<Status> EntryRemover::TryRemoveEntry(UnlinkOperation operation, InterruptFlag interrupt,
                                          NameConditions conditions) {
  RecordPipeline& pipeline = *context_.host.pipeline;
  NameChange change(context_, std::move(interrupt), std::move(conditions));
  HIVEFS_CO_TRY(co_await change.LockNames(operation));
  const HostInodePointer& parent = change.participants().parent;
  co_await tree_removal_.PrepareRemoval(parent, operation.name);
  co_await change.PrepareRemoval(parent, change.participants().target, operation.name);
  switch (SelectUnlinkPath(pipeline, change, operation)) {
    case UnlinkPath::kRequestAheadOfRecords:
      co_return co_await UnlinkAheadOfRecords(change, operation);
    case UnlinkPath::kRecord: {
      const bool is_journaled = HIVEFS_CO_TRY(co_await change.TryAppendRecord(operation));
      if (!is_journaled) break;
      SetOwnedEntry(*parent, operation.name, nullptr, operation.time);
      RemoveOwnedLink(*change.participants().target, operation.time);
      co_return co_await pipeline.WaitUntilDurable(parent->last_name_sequence);
    }
    case UnlinkPath::kRequest:
      break;
  }
  co_return (co_await change.SendRequest(operation)).status();
}

}  // namespace hivefs
