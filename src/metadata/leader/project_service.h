#pragma once

#include <set>

#include "metadata/leader/executor.h"
#include "protocol/project.h"

namespace hivefs::metadata {

// A leader's answers to the requests of protocol/project.h. It changes directories as a host does,
// under kProjectMount.
class ProjectService {
 public:
  ProjectService(const ShardContext& context, Executor& executor)
      : context_(context), executor_(executor) {}

  Task<Result<InodeId>> Handle(CreateProjectDirectoryRequest request);
  Task<Result<EmptyReply>> Handle(RemoveProjectRootRequest request);
  Task<Result<ShardUsageReply>> Handle(GetShardUsageRequest request);
  Task<Result<std::vector<UsageMismatch>>> Handle(RecountUsageRequest request);

 private:
  // Returns an inode with id 0 if the name is absent.
  Task<Result<Inode>> ReadEntryInode(InodeId parent, std::string name);
  // See ExecuteRequest::expected_orphan.
  Task<Result<InodeId>> ExecuteOperation(Operation operation, InodeId expected_orphan);

  const ShardContext& context_;
  Executor& executor_;
  uint64_t leader_id_ = 0;
  bool is_registered_ = false;
  uint64_t last_request_id_ = 0;
  std::set<uint64_t> unanswered_ids_;
};

}  // namespace hivefs::metadata
