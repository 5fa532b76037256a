#include "metadata/state/planner.h"

#include <cerrno>

#include "base/overloaded.h"
#include "metadata/state/incomplete_entries.h"
#include "metadata/state/operations/create.h"
#include "metadata/state/operations/link.h"
#include "metadata/state/operations/rename.h"
#include "metadata/state/operations/unlink.h"

namespace hivefs::metadata {
namespace {

constexpr uint32_t kMaxGrantedSerialCount = 1U << 20;

// An absent inode fails the check of its step, with a more specific error.
bool AreInDifferentProjects(const StoredEntry& left, const StoredEntry& right) {
  const ProjectId left_project = left.directory_project.value_or(kRootProject);
  const ProjectId right_project = right.directory_project.value_or(kRootProject);
  return left_project != right_project && left_project != kUnknownProject &&
         right_project != kUnknownProject;
}

}  // namespace

std::vector<EntryName> ListEntryNames(const Operation& operation) {
  using Names = std::vector<EntryName>;
  return std::visit(
      Overloaded{[](const CreateOperation& create) { return Names{{create.parent, create.name}}; },
                 [](const LinkOperation& link) {
                   return Names{{link.parent, link.name}, {link.inode, {}}};
                 },
                 [](const UnlinkOperation& unlink) { return Names{{unlink.parent, unlink.name}}; },
                 [](const RenameOperation& rename) {
                   return Names{{rename.parent, rename.name}, {rename.new_parent, rename.new_name}};
                 },
                 [](const auto& /*other*/) { return Names(); }},
      operation);
}

StoredEntry ResolveEntryName(Tables& tables, const EntryName& name) {
  const std::shared_ptr<const Inode> directory = tables.ShareInode(name.directory);
  StoredEntry entry{{}, directory->id, directory->attributes.mode & S_IFMT};
  if (!name.name.empty()) {
    entry = tables.FindEntry(name.directory, name.name).value_or(StoredEntry{});
    if (!FindAwaitedJournal(tables, entry)) entry.last_record.reset();
  }
  entry.directory_project = directory->project;
  if (!directory->id && tables.levels().node >= kLevel1) entry.directory_project = kUnknownProject;
  return entry;
}

Result<Plan> PlanOperation(const Operation& operation, const std::vector<StoredEntry>& entries,
                           InodeId local_inode) {
  if (entries.size() == 2 && AreInDifferentProjects(entries[0], entries[1]))
    return Status::FromErrno(EXDEV, "the names are in different projects");
  return std::visit<Result<Plan>>(
      Overloaded{
          [](std::monostate /*skip*/) { return Plan{}; },
          [&](const CreateOperation& create) { return PlanCreate(create, entries[0]); },
          [&](const LinkOperation& link) { return PlanLink(link, entries[0], entries[1]); },
          [&](const UnlinkOperation& unlink) { return PlanUnlink(unlink, entries[0]); },
          [&](const RenameOperation& rename) { return PlanRename(rename, entries[0], entries[1]); },
          [&](const GrantSerialsOperation& grant) -> Result<Plan> {
            if (grant.count > kMaxGrantedSerialCount) {
              return MakeError(ErrorCode::kInvalidArgument, "serial count {} exceeds {}",
                               grant.count, kMaxGrantedSerialCount);
            }
            return Plan{{GrantSerialsStep{local_inode, grant.count}}};
          },
          [](const auto& change) { return Plan{{change}, change.inode}; }},
      operation);
}

}  // namespace hivefs::metadata
