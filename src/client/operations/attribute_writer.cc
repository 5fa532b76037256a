#include "client/operations/attribute_writer.h"

#include "protocol/inode_update.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

// A directory counts as reverted for its renames alone.
bool DependsOnEarlierChanges(const SetAttributesOperation& operation, const HostInode& inode) {
  return operation.size != 0U && !inode.directory;
}

}  // namespace

Task<Status> AttributeWriter::Apply(HostInodePointer inode, SetAttributesOperation operation,
                                    InterruptFlag interrupt) {
  HIVEFS_CO_TRY(host_.CheckWritable());
  HIVEFS_CO_TRY(ValidateOperation(operation));
  const auto start_attempt = [&] {
    if (!inode->AcceptsRecords()) return TrySendRequest(inode, operation, interrupt);
    return inode->content ? TryChangeContent(inode, operation, interrupt)
                          : TryAppendRecord(inode, operation, interrupt);
  };
  BusyRetry retry(host_.options.write_wait, interrupt);
  while (true) {
    if (DependsOnEarlierChanges(operation, *inode))
      HIVEFS_CO_TRY(host_.lost_changes.CheckNoLoss(inode->id()));
    const Result<bool> is_applied = co_await start_attempt();
    if (!is_applied.ok()) {
      HIVEFS_CO_TRY(co_await retry.WaitAfter(is_applied.status()));
    } else if (*is_applied) {
      break;
    }
  }
  if (operation.size != 0U) co_return Status();
  // A crash must not undo the truncation of a reverted file once its mark is gone.
  if (const auto content = inode->content;
      content && !host_.lost_changes.CheckNoLoss(inode->id()).ok()) {
    HIVEFS_CO_TRY(co_await content->Sync());
  }
  host_.lost_changes.ForgetLoss(inode->id());
  co_return Status();
}

SetAttributesOperation AttributeWriter::AssignTime(SetAttributesOperation operation,
                                                   const HostInode& inode) const {
  operation.time = host_.GetWallTime();
  AttributeDerivation derivation = operation.derivation.value_or(AttributeDerivation{});
  derivation.observed_change_time = inode.state.attributes.change_time;
  operation.derivation = derivation;
  return operation;
}

Task<Result<bool>> AttributeWriter::TryChangeContent(HostInodePointer inode,
                                                     SetAttributesOperation operation,
                                                     InterruptFlag interrupt) {
  const std::shared_ptr<FileContent> content = inode->content;
  HIVEFS_CO_TRY(co_await content->WaitForCapacity(0));
  if (!inode->AcceptsRecords() || inode->content != content) co_return false;
  operation = HIVEFS_CO_TRY(ResolveDerivation(AssignTime(operation, *inode), inode->state));
  HIVEFS_CO_TRY(BeginCommit(interrupt));
  const bool resets_change_time = operation.time < inode->state.attributes.change_time;
  HIVEFS_CO_TRY(ApplySetAttributes(operation, inode->state));
  content->SetAttributes(operation);
  if (resets_change_time) content->SetAttributes({.inode = inode->id(), .time = operation.time});
  inode->last_change_time = GetTime();
  if (std::ranges::none_of(inode->handles, &OpenFile::expects_flush) ||
      host_.get_sync_mode() == SyncMode::kAll) {
    HIVEFS_CO_TRY(co_await content->Sync());
  }
  co_return true;
}

Task<Result<bool>> AttributeWriter::TryAppendRecord(HostInodePointer inode,
                                                    SetAttributesOperation operation,
                                                    InterruptFlag interrupt) {
  RecordPipeline& pipeline = *host_.pipeline;
  operation = HIVEFS_CO_TRY(ResolveDerivation(AssignTime(operation, *inode), inode->state));
  const Attributes initial_attributes = inode->state.attributes;
  const AclValues initial_acls = GetAclValues(inode->state);
  JournalReservation reservation = HIVEFS_CO_TRY(co_await pipeline.Reserve(operation));
  if (!inode->AcceptsRecords() || inode->state.attributes != initial_attributes ||
      GetAclValues(inode->state) != initial_acls) {
    co_return false;
  }
  HIVEFS_CO_TRY(BeginCommit(interrupt));
  const bool resets_change_time =
      operation.time < inode->state.attributes.change_time && KeepsLaterChangeTime(operation);
  HIVEFS_CO_TRY(ApplySetAttributes(operation, inode->state));
  inode->last_change_time = GetTime();
  HIVEFS_CO_TRY(co_await pipeline.WaitUntilDurable(pipeline.Append(
      std::move(reservation), std::move(operation), inode->state.owner.generation)));
  // The change has taken effect, so the call succeeds even if its time cannot be reset.
  if (resets_change_time && inode->AcceptsRecords()) {
    std::ignore = co_await TryAppendRecord(inode, {.inode = inode->id()}, nullptr);
  }
  co_return true;
}

Task<Result<bool>> AttributeWriter::TrySendRequest(HostInodePointer inode,
                                                   SetAttributesOperation operation,
                                                   InterruptFlag interrupt) {
  const auto transition = co_await OwnershipManager::Transition::Begin(inode);
  if (inode->AcceptsRecords()) co_return false;
  // An earlier mount may have left changes.
  HIVEFS_CO_TRY(co_await host_.pipeline->WaitUntilCommitted(inode->id()));
  if (DependsOnEarlierChanges(operation, *inode)) {
    HIVEFS_CO_TRY(co_await host_.lost_changes.CheckNoLossAfterSalvage(inode->id()));
  }
  HIVEFS_CO_TRY(co_await executor_.Execute(inode->id(), AssignTime(std::move(operation), *inode),
                                           {}, interrupt));
  co_return true;
}

}  // namespace hivefs
