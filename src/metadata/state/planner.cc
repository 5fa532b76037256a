#include "metadata/state/planner.h"

#include "base/overloaded.h"
#include "metadata/state/incomplete_entries.h"
#include "metadata/state/operations/create.h"
#include "metadata/state/operations/link.h"
#include "metadata/state/operations/rename.h"
#include "metadata/state/operations/unlink.h"

namespace hivefs::metadata {
namespace {

constexpr uint32_t kMaxGrantedSerialCount = 1U << 20;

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
  if (!name.name.empty()) {
    StoredEntry entry = tables.FindEntry(name.directory, name.name).value_or(StoredEntry{});
    if (!FindAwaitedJournal(tables, entry)) entry.last_record.reset();
    return entry;
  }
  const Inode inode = tables.FindInode(name.directory).value_or(Inode{});
  return {{}, inode.id, inode.attributes.mode & S_IFMT};
}

Result<Plan> PlanOperation(const Operation& operation, const std::vector<StoredEntry>& entries,
                           InodeId local_inode) {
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
