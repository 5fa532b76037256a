#include "metadata/state/planner.h"

#include <cerrno>

#include "base/overloaded.h"
#include "metadata/state/incomplete_entries.h"

namespace hivefs::metadata {
namespace {

constexpr uint32_t kMaxGrantedSerialCount = 1U << 20;

Status CheckEntryType(const StoredEntry& entry, bool expects_directory) {
  if (S_ISDIR(entry.type) == expects_directory) return {};
  return Status::FromErrno(expects_directory ? ENOTDIR : EISDIR);
}

Result<Plan> PlanCreate(const CreateOperation& create, const StoredEntry& entry) {
  if (entry.inode) return Status::FromErrno(EEXIST);
  return Plan{
      {EntryStep{create.parent, create.name, {}, create.inode, create.mode & S_IFMT, create.time},
       create},
      create.inode};
}

Result<Plan> PlanLink(const LinkOperation& link, const StoredEntry& entry,
                      const StoredEntry& source) {
  if (entry.inode) return Status::FromErrno(EEXIST);
  if (S_ISDIR(source.type)) return Status::FromErrno(EPERM);
  return Plan{{EntryStep{link.parent, link.name, {}, link.inode, source.type, link.time},
               LinkStep{link.inode, 1, link.parent, link.name, link.time}},
              link.inode};
}

Result<Plan> PlanUnlink(const UnlinkOperation& unlink, const StoredEntry& entry) {
  if (!entry.inode) return Status::FromErrno(ENOENT);
  HIVEFS_TRY(CheckEntryType(entry, unlink.is_directory));
  return Plan{{EntryStep{unlink.parent, unlink.name, entry.inode, {}, 0, unlink.time},
               LinkStep{entry.inode, -1, {}, {}, unlink.time}},
              entry.inode};
}

Result<Plan> PlanRename(const RenameOperation& rename, const StoredEntry& source,
                        const StoredEntry& target) {
  const bool is_exchange = rename.mode == RenameMode::kExchange;
  if (!source.inode || (is_exchange && !target.inode)) return Status::FromErrno(ENOENT);
  if (target.inode && rename.mode == RenameMode::kNoReplace) return Status::FromErrno(EEXIST);
  Plan plan{{}, source.inode, target.inode};
  if (source.inode == target.inode) return plan;

  const StoredEntry swapped = is_exchange ? target : StoredEntry{};
  std::optional<RecordId> last_record;
  if (source.inode == rename.incomplete_file) last_record = rename.last_record;
  plan.steps = {
      EntryStep{rename.parent, rename.name, source.inode, swapped.inode, swapped.type, rename.time},
      EntryStep{rename.new_parent, rename.new_name, target.inode, source.inode, source.type,
                rename.time, last_record},
      LinkStep{source.inode, 0, rename.new_parent, rename.new_name, rename.time}};
  if (is_exchange) {
    plan.steps.emplace_back(LinkStep{target.inode, 0, rename.parent, rename.name, rename.time});
  } else if (target.inode) {
    HIVEFS_TRY(CheckEntryType(target, S_ISDIR(source.type)));
    plan.steps.emplace_back(LinkStep{target.inode, -1, {}, {}, rename.time});
  }
  if (rename.parent != rename.new_parent && (S_ISDIR(source.type) || S_ISDIR(swapped.type))) {
    plan.steps.emplace_back(RenameLockStep{});
    plan.moves_directory = true;
  }
  return plan;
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
