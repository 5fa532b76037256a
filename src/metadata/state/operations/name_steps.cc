#include "metadata/state/operations/name_steps.h"

#include <cerrno>

#include "metadata/state/incomplete_entries.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

Timestamp GetStepTime(const auto& step, const Inode& inode) {
  if (!step.observed_change_time) return step.time;
  return AdjustOperationTime(step.time, *step.observed_change_time, inode);
}

}  // namespace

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

void ApplyEntryStep(Tables& tables, Inode& directory, const EntryStep& step) {
  const std::string key = MakeKey(kEntryTag, step.directory, GetEntryCookie(step.name));
  if (step.expected_inode && S_ISDIR(tables.Find<StoredEntry>(key).value_or(StoredEntry{}).type)) {
    --directory.attributes.link_count;
  }
  if (step.inode) {
    const std::optional<RecordId>& awaited_record =
        step.last_record ? step.last_record : step.earlier_record;
    tables.Put(key, StoredEntry{step.name, step.inode, step.type, awaited_record});
    if (awaited_record) {
      TrackIncompleteEntry(tables, *awaited_record, step.last_record ? step.inode : InodeId{});
    }
    if (S_ISDIR(step.type)) ++directory.attributes.link_count;
  } else {
    tables.Delete(key);
  }
  directory.attributes.modify_time = GetStepTime(step, directory);
  directory.attributes.change_time = directory.attributes.modify_time;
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
  // Like a mount point, it outlasts `rm -r`, so its snapshots stay reachable.
  if (step.delta < 0 && inode.IsProjectRoot() && journal != kProjectMount.journal) {
    return Status::FromErrno(EBUSY, "the directory is the root of a project");
  }
  if (step.delta < 0 && inode.IsDirectory()) {
    const std::string prefix = MakeKey(kEntryTag, inode.id);
    if (!tables.ListKeys(prefix, GetPrefixEnd(prefix), 1).empty()) {
      return Status::FromErrno(ENOTEMPTY);
    }
  }
  return {};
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

}  // namespace hivefs::metadata
