#pragma once

#include <absl/container/flat_hash_set.h>

#include "async/semaphore.h"
#include "metadata/leader/coordinator.h"
#include "metadata/leader/host_caller.h"
#include "metadata/leader/lease_table.h"
#include "metadata/leader/lock_queue.h"
#include "metadata/leader/metadata_space.h"
#include "metadata/leader/shard_context.h"
#include "transfer/quota_cache.h"

namespace hivefs::metadata {

// A leader's handling of the changes that are not journal records: it plans steps, recalls their
// inodes, revokes leases, and commits the steps alone or in a transaction.
class Executor {
 public:
  Executor(const ShardContext& context, LeaseTable& leases, HostCaller& hosts, MetadataSpace& space)
      : context_(context), leases_(leases), hosts_(hosts), space_(space), coordinator_(context) {}

  Task<Result<ExecuteReply>> Handle(ExecuteRequest request);
  Task<Result<EmptyReply>> Handle(VoteRequest request);
  Task<Result<EmptyReply>> Handle(RepairRequest request);
  const Coordinator& coordinator() const { return coordinator_; }

 private:
  struct SerialRange {
    uint64_t next = 0;
    uint64_t end = 0;
    Semaphore refill_mutex{1};
    TimePoint avoidance_end_time = TimePoint::min();  // Until then, the shard gets no directory.
  };

  Task<Result<Outcome>> ExecuteOnce(ExecuteRequest request);
  // On success the request has a stored outcome.
  Task<Status> TryOperation(const RequestKey& key, const ExecuteRequest& request,
                            const std::set<InodeId>& unlinked_inodes);
  Task<Result<Plan>> MakePlan(JournalId journal, Operation& operation);
  Task<Status> AdmitIncompleteEntry(JournalId journal, const Operation& operation,
                                    const StoredEntry& entry);
  Task<Result<InodeId>> AllocateInode(const CreateOperation& create);
  Task<Result<InodeId>> AllocateInodeInSlot(uint32_t slot);
  void AvoidShard(ShardId shard);
  // Clears the way for local steps. They must be applied before the result is destroyed.
  Task<Result<std::unique_ptr<LeaseTable::Change>>> AdmitSteps(JournalId journal,
                                                               const Steps& steps);
  template <typename CommandType>
  Task<Result<EmptyReply>> AdmitAndPropose(JournalId journal, Steps steps, CommandType command);
  Task<Result<std::vector<Inode>>> ReadInodes(const std::vector<InodeId>& ids);

  const ShardContext& context_;
  LeaseTable& leases_;
  HostCaller& hosts_;
  MetadataSpace& space_;
  Coordinator coordinator_;
  std::map<ShardId, SerialRange> serial_ranges_;
  // Journal, mount epoch and request id.
  absl::flat_hash_set<std::tuple<JournalId, uint64_t, uint64_t>> running_requests_;
  Notifier request_finished_;
  LockQueue lock_queue_{context_.tables};
  QuotaCache quotas_{context_.router};
  // Proposals run here and not in their handlers, which a closed connection may cancel.
  TaskScope scope_;
};

}  // namespace hivefs::metadata
