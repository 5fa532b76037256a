#include "metadata/state/step_effects.h"

#include <cerrno>

#include "base/overloaded.h"
#include "metadata/state/file_locks.h"
#include "metadata/state/operations/acquire.h"
#include "metadata/state/operations/create.h"
#include "metadata/state/operations/name_steps.h"
#include "metadata/state/operations/set_attributes.h"
#include "metadata/state/operations/write.h"

namespace hivefs::metadata {
namespace {

FileLock AssignHolder(FileLock lock, JournalId journal) {
  lock.journal = journal;
  return lock;
}

Status CheckStep(Tables& tables, JournalId journal, const Step& step) {
  if (const auto* change = std::get_if<SetLockOperation>(&step)) {
    return CheckLock(tables, change->inode, AssignHolder(change->lock, journal));
  }
  if (const auto* create = std::get_if<CreateOperation>(&step))
    return CheckCreateStep(tables, *create);
  if (!IsVisibleChange(step)) return {};
  const InodeId id = GetSubject(step);
  const std::shared_ptr<const Inode> found = tables.ShareInode(id);
  const Inode& inode = *found;
  if (!inode.id && !std::holds_alternative<LinkStep>(step)) {
    return Status::FromErrno(ESTALE, fmt::format("inode {}", id));
  }
  if (NeedsExclusiveAccess(step) && inode.owner.journal && inode.owner.journal != journal) {
    return {ErrorCode::kBusy, fmt::format("journal {:x} owns inode {}", inode.owner.journal, id),
            static_cast<uint64_t>(BusyReason::kOwnerDeclined)};
  }
  return std::visit(
      Overloaded{
          [&](const EntryStep& entry) { return CheckEntryStep(tables, inode, entry); },
          [&](const LinkStep& link) { return CheckLinkStep(tables, journal, inode, link); },
          [&](const SetAttributesOperation& change) { return CheckAttributeStep(inode, change); },
          [&](const AcquireOperation& /*acquire*/) {
            return CheckAcquireStep(tables, journal, inode);
          },
          [&](const WriteOperation& write) { return CheckWriteStep(inode, write); },
          [](const auto& /*other*/) { return Status(); }},
      step);
}

void ApplyVisibleChange(Tables& tables, JournalId journal, const Step& step) {
  std::optional<Inode> found = tables.TakeInode(GetSubject(step));
  if (!found) return;  // See QueueRepairs.
  Inode& inode = *found;
  if (inode.sole_writer != journal) inode.sole_writer = {};
  std::visit(
      Overloaded{
          [&](const EntryStep& entry) { ApplyEntryStep(tables, inode, entry); },
          [&](const LinkStep& link) { ApplyLinkStep(journal, inode, link); },
          [&](const SetAttributesOperation& change) { ApplyAttributeStep(tables, inode, change); },
          [&](const WriteOperation& write) { ApplyWriteStep(tables, inode, write); },
          [&](const AcquireOperation& /*acquire*/) { ApplyAcquireStep(journal, inode); },
          [](const auto& /*other*/) {}},
      step);
  tables.PutInode(std::move(inode));
}

}  // namespace

Status CheckSteps(Tables& tables, JournalId journal, const Steps& steps) {
  for (const Step& step : steps) HIVEFS_TRY(CheckStep(tables, journal, step));
  return {};
}

uint64_t ApplySteps(Tables& tables, JournalId journal, const Steps& steps) {
  uint64_t first_serial = 0;
  for (const Step& step : steps) {
    if (IsVisibleChange(step)) {
      ApplyVisibleChange(tables, journal, step);
    } else if (const auto* create = std::get_if<CreateOperation>(&step)) {
      ApplyCreateStep(tables, journal, *create);
    } else if (const auto* change = std::get_if<SetLockOperation>(&step)) {
      SetLock(tables, change->inode, AssignHolder(change->lock, journal));
    } else if (const auto* grant = std::get_if<GrantSerialsStep>(&step)) {
      first_serial = tables.AllocateSerials(grant->count);
    }
  }
  return first_serial;
}

std::vector<InodeId> ListCacheGroups(Tables& tables, const Steps& steps) {
  std::vector<InodeId> groups;
  const auto add_group = [&](InodeId group) {
    if (std::ranges::count(groups, group) == 0) groups.push_back(group);
  };
  for (const Step& step : steps) {
    if (!IsVisibleChange(step)) continue;
    const std::shared_ptr<const Inode> inode = tables.ShareInode(GetSubject(step));
    if (!inode->id) continue;
    add_group(inode->cache_group);
    if (!std::holds_alternative<EntryStep>(step)) add_group(GetNarrowGroup(inode->id));
  }
  return groups;
}

}  // namespace hivefs::metadata
