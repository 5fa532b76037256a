#pragma once

#include <absl/container/flat_hash_map.h>

#include "protocol/project.h"
#include "raft/state_machine.h"

namespace hivefs::metadata {

// What `inode` adds to its project's usage. An inode with id 0 adds nothing.
ProjectUsage GetInodeUsage(const Inode& inode);

// The usage of each project other than kRootProject on one shard. The command that changes an inode
// also changes its project's row, so the sums cannot drift.
class UsageTable {
 public:
  explicit UsageTable(ShardStore& store) : store_(store) {}

  void Reload();
  void CountChange(const Inode& before, const Inode& after);
  void EndCommand();

  // Differs between replicas, and is valid until the next Reload.
  uint64_t change_count() const { return change_count_; }
  // Lists the projects that have changed after that change count, in no order. 0 selects all.
  std::vector<std::pair<ProjectId, ProjectUsage>> ListChanges(uint64_t after_change_count) const;

 private:
  struct Row {
    ProjectUsage usage;
    uint64_t change_count = 0;
  };

  ShardStore& store_;
  // A usage of 0 has no stored row. It stays here, so that ListChanges reports it.
  absl::flat_hash_map<ProjectId, Row> rows_;
  uint64_t change_count_ = 0;
  std::vector<ProjectId> changed_projects_;  // By the current command.
};

}  // namespace hivefs::metadata
