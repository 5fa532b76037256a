#include "metadata/state/step_effects.h"

#include <cerrno>

#include "base/overloaded.h"
#include "metadata/state/file_locks.h"
#include "metadata/state/file_map.h"
#include "metadata/state/incomplete_entries.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

FileLock AssignHolder(FileLock lock, JournalId journal) {
  lock.journal = journal;
  return lock;
}

Status CheckEntryStep(Tables& tables, const Inode& directory, const EntryStep& step) {
  if (!directory.IsDirectory()) return Status::FromErrno(ENOTDIR);
  if (directory.attributes.link_count == 0) return Status::FromErrno(ENOENT);
  const auto entry = tables.FindEntryByCookie(step.directory, step.name);
  if (entry && entry->name != step.name) return Status::FromErrno(EEXIST, "name hash collision");
  if ((entry ? entry->inode : InodeId{}) != step.expected_inode) {
    return MakeError(ErrorCode::kConflict, "an entry of directory {} has changed", step.directory);
  }
  if (step.permission_check) {
    HIVEFS_TRY(RecheckDirectory(*step.permission_check, directory, entry.has_value()));
  }
  if (step.inherited_permissions &&
      *step.inherited_permissions != GetInheritedPermissions(directory)) {
    return MakeError(ErrorCode::kConflict, "the group or default ACL of directory {} has changed",
                     step.directory);
  }
  // Only its owner's records can complete the file, and only an owner hides the entry.
  if (step.last_record && tables.has_rules(RuleVersion::k2) &&
      tables.ShareInode(step.inode)->owner.journal != step.last_record->journal) {
    return Status::FromErrno(ECANCELED, "the incomplete file is no longer owned");
  }
  return {};
}

Status CheckLinkStep(Tables& tables, JournalId journal, const Inode& inode, const LinkStep& step) {
  // The owner may be journaling records that assume the inode's present links.
  if (step.is_unlocked && inode.owner.journal == journal) {
    return MakeError(ErrorCode::kFailedPrecondition, "the owner has not locked inode {}", inode.id);
  }
  if (inode.attributes.link_count == 0) {
    return step.delta > 0
               ? Status::FromErrno(ENOENT)
               : Status(ErrorCode::kConflict, fmt::format("inode {} was unlinked", step.inode),
                        step.inode.value);
  }
  if (const auto& link = step.permission_check) {
    HIVEFS_TRY(RecheckLink(link->check, inode, link->old_parent, step.parent));
  }
  if (step.expects_orphan && !inode.IsDirectory() && inode.attributes.link_count > 1) {
    return Status::FromErrno(ESTALE, "the expected orphan has another link");
  }
  if (step.delta > 0 && inode.attributes.link_count >= kMaxLinkCount) {
    return Status::FromErrno(EMLINK);
  }
  if (step.delta < 0 && inode.IsDirectory()) {
    const std::string prefix = MakeKey(kEntryTag, inode.id);
    if (!tables.ListKeys(prefix, GetPrefixEnd(prefix), 1).empty()) {
      return Status::FromErrno(ENOTEMPTY);
    }
  }
  return {};
}

// A failed host must not block a directory that others change. This also makes the host's cached
// entries exact, whether or not its lease has expired.
Status CheckAcquireStep(Tables& tables, JournalId journal, const Inode& inode) {
  if (tables.has_rules(RuleVersion::k2) && inode.IsDirectory() && inode.sole_writer != journal) {
    return MakeError(ErrorCode::kFailedPrecondition, "another host has changed directory {}",
                     inode.id);
  }
  return {};
}

Status CheckWriteStep(const Inode& inode, const WriteOperation& write) {
  return inode.IsRegularFile() ? ValidateWrite(write) : Status::FromErrno(EINVAL, "file type");
}

Status CheckStep(Tables& tables, JournalId journal, const Step& step) {
  if (const auto* change = std::get_if<SetLockOperation>(&step)) {
    return CheckLock(tables, change->inode, AssignHolder(change->lock, journal));
  }
  const InodeId id = GetSubject(step);
  const std::shared_ptr<const Inode> found = tables.ShareInode(id);
  const Inode& inode = *found;
  if (std::holds_alternative<CreateOperation>(step) && (inode.id || !id)) {
    return MakeError(ErrorCode::kInvalidArgument, "inode number {} is not available", id);
  }
  if (!IsVisibleChange(step)) return {};
  if (!inode.id && !std::holds_alternative<LinkStep>(step)) {
    return Status::FromErrno(ESTALE, fmt::format("inode {}", id));
  }
  if (NeedsExclusiveAccess(step) && inode.owner.journal && inode.owner.journal != journal) {
    return {ErrorCode::kBusy, fmt::format("journal {:x} owns inode {}", inode.owner.journal, id),
            static_cast<uint64_t>(BusyReason::kOwnerDeclined)};
  }
  return std::visit(
      Overloaded{[&](const EntryStep& entry) { return CheckEntryStep(tables, inode, entry); },
                 [&](const LinkStep& link) { return CheckLinkStep(tables, journal, inode, link); },
                 [&](const SetAttributesOperation& change) {
                   HIVEFS_TRY(ValidateOperation(change));
                   Inode changed = inode;
                   return ApplySetAttributes(change, changed);
                 },
                 [&](const AcquireOperation& /*acquire*/) {
                   return CheckAcquireStep(tables, journal, inode);
                 },
                 [&](const WriteOperation& write) { return CheckWriteStep(inode, write); },
                 [](const auto& /*other*/) { return Status(); }},
      step);
}

Timestamp GetStepTime(const auto& step, const Inode& inode) {
  if (!step.observed_change_time) return step.time;
  return AdjustOperationTime(step.time, *step.observed_change_time, inode);
}

void ApplyEntryStep(Tables& tables, Inode& directory, const EntryStep& step) {
  const std::string key = MakeKey(kEntryTag, step.directory, GetEntryCookie(step.name));
  if (step.expected_inode && S_ISDIR(tables.Find<StoredEntry>(key).value_or(StoredEntry{}).type)) {
    --directory.attributes.link_count;
  }
  if (step.inode) {
    tables.Put(key, StoredEntry{step.name, step.inode, step.type, step.last_record});
    if (step.last_record) TrackIncompleteEntry(tables, *step.last_record, step.inode);
    if (S_ISDIR(step.type)) ++directory.attributes.link_count;
  } else {
    tables.Delete(key);
  }
  directory.attributes.modify_time = GetStepTime(step, directory);
  directory.attributes.change_time = directory.attributes.modify_time;
}

void ApplyLinkStep(JournalId journal, Inode& inode, const LinkStep& step) {
  if (inode.owner == Ownership{journal, step.released_generation}) inode.owner.journal = {};
  inode.attributes.link_count += step.delta;
  if (step.delta < 0 && inode.IsDirectory()) inode.attributes.link_count = 0;
  inode.attributes.change_time = GetStepTime(step, inode);
  if (step.parent) {
    inode.parent = step.parent;
    inode.name = step.name;
  }
}

// Keeps the list short by merging the nearest neighbours.
void AddRechunkRange(Inode& inode, uint64_t begin, uint64_t end) {
  constexpr size_t kMaxRangeCount = 16;
  auto& ranges = inode.rechunk_ranges;
  ranges.emplace(std::ranges::upper_bound(ranges, std::pair(begin, end)), begin, end);
  const auto get_gap = [&](size_t index) {
    return static_cast<int64_t>(ranges[index + 1].first - ranges[index].second);
  };
  while (ranges.size() > 1) {
    size_t nearest = 0;
    for (size_t index = 1; index + 1 < ranges.size(); ++index) {
      if (get_gap(index) < get_gap(nearest)) nearest = index;
    }
    if (ranges.size() <= kMaxRangeCount && get_gap(nearest) > kMaxChunkSize) return;
    ranges[nearest].second = std::max(ranges[nearest].second, ranges[nearest + 1].second);
    ranges.erase(ranges.begin() + static_cast<ptrdiff_t>(nearest) + 1);
  }
}

void ApplyAttributeStep(Tables& tables, Inode& inode, const SetAttributesOperation& change) {
  if (change.size) inode.ExposeUnfinishedAppend(tables.GetVersion());
  const uint64_t old_size = inode.attributes.size;
  // An earlier step of the same command can invalidate the check.
  if (!ApplySetAttributes(change, inode).ok()) return;
  const uint64_t size = inode.attributes.size;
  if (size == old_size) return;
  inode.RecordBytesChange(tables.GetVersion());
  if (size < old_size) TruncateExtents(tables, inode, size);
  if (inode.attributes.mapped_bytes == 0) {
    inode.rechunk_ranges.clear();
  } else {
    AddRechunkRange(inode, std::min(size, old_size), std::min(size, old_size));
  }
}

void ApplyWriteStep(Tables& tables, Inode& inode, const WriteOperation& write) {
  if (inode.is_discarded) return;
  const uint64_t old_visible_size = inode.attributes.size;
  inode.ExposeUnfinishedAppend(tables.GetVersion());
  const uint64_t old_size = inode.attributes.size;
  // The end of the file forced the last boundary.
  if (write.needs_rechunk && write.min_size > old_size && inode.attributes.mapped_bytes > 0) {
    AddRechunkRange(inode, old_size, old_size);
  }
  for (const RangeUpdate& range : write.ranges) {
    ReplaceExtents(tables, inode, range);
    if (write.needs_rechunk) AddRechunkRange(inode, range.offset, range.offset + range.length);
  }
  ApplyWriteAttributes(write, inode);
  const uint64_t visible_size =
      std::max(old_visible_size, write.max_visible_size.value_or(kMaxFileSize));
  if (visible_size < inode.attributes.size) {
    inode.unfinished_size = std::exchange(inode.attributes.size, visible_size);
  }
  inode.RecordBytesChange(tables.GetVersion());
}

void ApplyVisibleChange(Tables& tables, JournalId journal, const Step& step) {
  std::optional<Inode> found = tables.FindInode(GetSubject(step));
  if (!found) return;  // See QueueRepairs.
  Inode& inode = *found;
  if (inode.sole_writer != journal) inode.sole_writer = {};
  std::visit(Overloaded{[&](const EntryStep& entry) { ApplyEntryStep(tables, inode, entry); },
                        [&](const LinkStep& link) { ApplyLinkStep(journal, inode, link); },
                        [&](const SetAttributesOperation& change) {
                          ApplyAttributeStep(tables, inode, change);
                        },
                        [&](const WriteOperation& write) { ApplyWriteStep(tables, inode, write); },
                        [&](const AcquireOperation& /*acquire*/) {
                          if (inode.owner.journal == journal) return;
                          inode.owner = {journal, inode.owner.generation + 1};
                        },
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
      Inode inode = MakeInode(*create, create->inode, journal);
      inode.content_version = tables.GetVersion();
      if (tables.has_rules(RuleVersion::k2)) inode.sole_writer = journal;
      tables.PutInode(std::move(inode));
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
