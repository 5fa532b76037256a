#pragma once

#include "metadata/state/tables.h"

namespace hivefs::metadata {

// With an empty name, `directory` is any inode and stands for itself.
struct EntryName {
  InodeId directory;
  std::string name;
};

struct Plan {
  Steps steps;
  InodeId target;
  InodeId replaced;
  bool moves_directory = false;  // To another parent, which needs a cycle check.
};

// The entries whose current values PlanOperation needs.
std::vector<EntryName> ListEntryNames(const Operation& operation);
// The result has inode 0 if the entry is absent, and a last_record only if it is incomplete.
StoredEntry ResolveEntryName(Tables& tables, const EntryName& name);

// Translates a valid operation into steps, given the value of each of ListEntryNames.
// The steps fail with kConflict if an entry has changed since. A CreateOperation has
// its inode number. `local_inode` is any number of the planning shard.
Result<Plan> PlanOperation(const Operation& operation, const std::vector<StoredEntry>& entries,
                           InodeId local_inode);

}  // namespace hivefs::metadata
