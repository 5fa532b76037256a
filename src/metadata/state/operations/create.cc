#include "metadata/state/operations/create.h"

#include <cerrno>

#include "protocol/inode_update.h"

namespace hivefs::metadata {

Result<Plan> PlanCreate(CreateOperation create, const StoredEntry& entry) {
  if (entry.inode) return Status::FromErrno(EEXIST);
  create.project = entry.directory_project;
  Plan plan{.target = create.inode};
  plan.steps.reserve(2);
  plan.steps.emplace_back(
      EntryStep{create.parent, create.name, {}, create.inode, create.mode & S_IFMT, create.time});
  plan.steps.emplace_back(std::move(create));
  return plan;
}

Result<Plan> PlanProjectRoot(CreateOperation create, const StoredEntry& entry) {
  if (entry.inode && create.umask) return Status::FromErrno(EEXIST);
  create.project = ProjectId{create.inode.value};
  Plan plan{
      {EntryStep{create.parent, create.name, entry.inode, create.inode, S_IFDIR, create.time}},
      create.inode,
      entry.inode};
  if (entry.inode) plan.steps.emplace_back(LinkStep{entry.inode, -1, {}, {}, create.time});
  plan.steps.emplace_back(std::move(create));
  return plan;
}

Status AddInheritedPermissions(const Inode& parent, Plan& plan) {
  auto& create = std::get<CreateOperation>(plan.steps.back());
  const std::optional<uint32_t> umask = std::exchange(create.umask, {});
  if (!umask) return {};
  std::get<EntryStep>(plan.steps.front()).inherited_permissions = GetInheritedPermissions(parent);
  HIVEFS_TRY(InheritPermissions(parent, *umask, create));
  return ValidateOperation(create);
}

void AddEarlierRecord(JournalId journal, Plan& plan) {
  auto& create = std::get<CreateOperation>(plan.steps.back());
  const std::optional<Sequence> sequence = std::exchange(create.earlier_record, {});
  if (!sequence || !create.acquire || !S_ISREG(create.mode)) return;
  std::get<EntryStep>(plan.steps.front()).earlier_record = RecordId{journal, *sequence};
}

Status CheckCreateRecord(Tables& tables, const CreateOperation& create) {
  if (GetSlot(create.inode) == GetSlot(create.parent) && tables.IsSerialAllocated(create.inode))
    return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "inode {} was not granted for the slot of parent {}", create.inode,
                   create.parent);
}

Status CheckCreateStep(Tables& tables, const CreateOperation& create) {
  if (create.project && *create.project == kUnknownProject)
    return MakeError(ErrorCode::kConflict, "parent {} was absent during the planning",
                     create.parent);
  if (!tables.ShareInode(create.inode)->id && create.inode) return {};
  return MakeError(ErrorCode::kInvalidArgument, "inode number {} is not available", create.inode);
}

void ApplyCreateStep(Tables& tables, JournalId journal, const CreateOperation& create) {
  Inode inode = MakeInode(create, create.inode, journal);
  inode.content_version = tables.GetVersion();
  if (tables.has_rules(RuleVersion::k2)) inode.sole_writer = journal;
  tables.PutInode(std::move(inode));
}

}  // namespace hivefs::metadata
