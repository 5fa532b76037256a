#pragma once

#include <absl/container/btree_map.h>

#include <map>
#include <vector>

#include "async/notifier.h"
#include "async/task.h"
#include "rpc/endpoint.h"

namespace hivefs::metadata {

// One host's unexpired lease, with the groups that the host may have cached under it.
struct HeldLease {
  uint64_t remaining_us = 0;
  std::vector<InodeId> groups;
};

// From a replica that has stopped leading, to the target of its leadership transfer, with no reply.
// The receiver counts the durations from the arrival, so a delay only lengthens them.
struct HandOverLeasesRequest {
  static constexpr Method kMethod{.name = "metadata.HandOverLeases", .min_level = kLevel1};
  using Reply = EmptyReply;

  uint64_t term = 0;                  // The sender led in this term, and grants no further lease.
  uint64_t unknown_remaining_us = 0;  // Of the earlier leaders' leases that `leases` may lack.
  std::map<JournalId, HeldLease> leases;
};

// The leases that earlier leaders have granted. A change waits until all of them have expired,
// unless the previous leader has listed them (journal/decisions/1921-lease-handover.md).
class InheritedLeases {
 public:
  // All of those leases end by `expiry`.
  InheritedLeases(RpcEndpoint& endpoint, ShardId shard, TimePoint expiry)
      : endpoint_(endpoint), shard_(shard), unknown_expiry_(expiry) {}

  // `handover` is of the term directly before this leader's.
  void AdoptHandover(const HandOverLeasesRequest& handover, TimePoint arrival_time);
  // Adds the leases that have not expired to this leader's own `handover`.
  void ExtendHandover(HandOverLeasesRequest& handover) const;
  // Returns when no host but `writer` can use what it cached for `groups` under those leases.
  Task<> RevokeInterests(JournalId writer, std::vector<InodeId> groups);

 private:
  Task<> RevokeInterest(JournalId journal, InodeId group, TimePoint expiry);

  RpcEndpoint& endpoint_;
  const ShardId shard_;
  TimePoint unknown_expiry_;                    // Until then, any host may have cached any group.
  TimePoint listed_expiry_ = TimePoint::min();  // The latest in `interests_`.
  absl::btree_map<std::pair<InodeId, JournalId>, TimePoint> interests_;
  Notifier adopted_;
};

// Adds `group` to the host's lease in `handover`, unless `expiry` has passed.
void AddHeldInterest(JournalId journal, InodeId group, TimePoint expiry,
                     HandOverLeasesRequest& handover);

}  // namespace hivefs::metadata
