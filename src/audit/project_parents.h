#pragma once

#include <map>
#include <optional>

#include "protocol/inode.h"
#include "rpc/shard_router.h"

namespace hivefs::audit {

// The nesting of a pool's projects, which says in which project each inode must have its entries.
class ProjectParents {
 public:
  static Task<Result<ProjectParents>> Load(ShardRouter& router);

  // True if the pool has no project, not even one without a name.
  bool IsEmpty() const { return parents_.empty(); }
  // The result is absent for a project without a name, of which the control group has no record.
  std::optional<ProjectId> FindParent(ProjectId project) const;
  // Returns the project of the directories that may have an entry of `inode`, if that is known.
  std::optional<ProjectId> FindDirectoryProject(const Inode& inode) const;
  // False if `directory` is a default Inode, which stands for an absent one.
  bool IsMisplaced(const Inode& inode, const Inode& directory) const;

 private:
  std::map<ProjectId, std::optional<ProjectId>> parents_;
};

}  // namespace hivefs::audit
