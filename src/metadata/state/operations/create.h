#pragma once

#include "metadata/state/planner.h"

namespace hivefs::metadata {

// `entry` is the current value of the new name.
Result<Plan> PlanCreate(CreateOperation create, const StoredEntry& entry);
// Makes the directory `create` the root of a new project. Without a umask, `create` has the
// attributes of an empty directory, which it replaces.
Result<Plan> PlanProjectRoot(CreateOperation create, const StoredEntry& entry);
// Completes the plan of a request with what the new inode inherits from `parent`.
Status AddInheritedPermissions(const Inode& parent, Plan& plan);
// Moves CreateOperation::earlier_record, a record of `journal`, to the plan's entry.
void AddEarlierRecord(JournalId journal, Plan& plan);
// Checks that the shard has granted the inode number which a host has chosen for a record.
Status CheckCreateRecord(Tables& tables, const CreateOperation& create);

Status CheckCreateStep(Tables& tables, const CreateOperation& create);
void ApplyCreateStep(Tables& tables, JournalId journal, const CreateOperation& create);

}  // namespace hivefs::metadata
