#pragma once

#include <map>
#include <set>

#include "client/inodes/filesystem_types.h"
#include "client/inodes/inode_cache.h"
#include "client/inodes/lease_cache.h"
#include "client/push/record_pipeline.h"

namespace hivefs {

// Runs operations in the hive exactly once, and merges their results into the host's inodes.
class RequestExecutor {
 public:
  RequestExecutor(ShardRouter& router, RecordPipeline& pipeline, LeaseCache& leases,
                  InodeCache& inodes)
      : router_(router), pipeline_(pipeline), leases_(leases), inodes_(inodes) {}

  // Sends `operation` to the shard of `subject`. The caller has drained the records that it depends
  // on, and updates the cached entries. An operation that applications can observe needs
  // `interrupt`.
  Task<Result<ExecuteReply>> Execute(InodeId subject, Operation operation,
                                     std::vector<InodeId> locked_inodes = {},
                                     InterruptFlag interrupt = nullptr,
                                     NameConditions conditions = {});

  uint64_t last_request_id() const { return last_request_id_; }
  // True if a request up to `request_id` is unanswered and may have granted an ownership.
  bool HasPendingGrant(uint64_t request_id) const;
  Future<> WaitForReply() { return answered_.Wait(); }
  // An error while a request waits to be repeated, because its connection is refused.
  const Status& refusal() const { return refusal_; }

 private:
  void AdoptReply(const ExecuteRequest& request, const ExecuteReply& reply, uint64_t start_tick);

  ShardRouter& router_;
  RecordPipeline& pipeline_;
  LeaseCache& leases_;
  InodeCache& inodes_;
  uint64_t last_request_id_ = 0;
  std::map<ShardId, std::set<uint64_t>> unanswered_ids_;
  std::set<uint64_t> granting_ids_;
  Status refusal_;
  Notifier answered_;
};

}  // namespace hivefs
