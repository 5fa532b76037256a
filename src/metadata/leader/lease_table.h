#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>
#include <map>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "metadata/leader/inherited_leases.h"
#include "protocol/metadata.h"
#include "rpc/endpoint.h"

namespace hivefs::metadata {

// A leader's record of which hosts may cache which groups (protocol/metadata.h).
class LeaseTable {
 public:
  // While it exists, nothing in its groups is cacheable.
  class Change {
   public:
    // Starts to revoke the interest of all hosts but `writer`.
    Change(LeaseTable& table, JournalId writer, std::vector<InodeId> groups);
    Change(const Change&) = delete;
    Change& operator=(const Change&) = delete;
    ~Change();

    // Returns when no other host can use what it cached for the groups.
    Task<> AwaitRevocations();

   private:
    LeaseTable& table_;
    JournalId writer_;
    std::vector<InodeId> groups_;
  };

  LeaseTable(RpcEndpoint& endpoint, ShardId shard);

  // `log_index` is of an entry of this leader, so generations exceed those of earlier leaders.
  // After a restore, an index can repeat, and only `nonce` keeps a host's generation from doing so.
  void EnableGrants(uint64_t log_index, uint32_t nonce = 0);
  // Call after a read barrier.
  LeaseGrant GrantLease(JournalId journal);
  // Returns whether the host, which was just granted a lease, may cache `group_id`.
  bool AddInterest(JournalId journal, InodeId group_id);

  InheritedLeases& inherited() { return inherited_; }
  // Lists all unexpired leases, or returns nullopt if they have too many interests. The leadership
  // has ended, so no grant follows.
  std::optional<HandOverLeasesRequest> MakeHandover(uint64_t term) const;

 private:
  struct Host {
    uint64_t generation = 0;
    TimePoint expiry;
    absl::btree_set<InodeId> groups;
    // Unacknowledged invalidations, each with a serial number.
    absl::btree_map<InodeId, uint64_t> pending_groups;
    size_t call_count = 0;
  };
  struct Group {
    absl::btree_map<JournalId, TimePoint> holders;  // With the expiry of a narrow interest.
    uint32_t change_count = 0;
    absl::btree_multiset<JournalId> revoked_holders;  // Their revocations are in progress.
    // New interest is refused after a revocation, and for as long as writers keep alternating.
    bool is_contended = false;
    TimePoint contention_end;
    JournalId last_writer;
    Notifier revoked;
  };
  struct NarrowInterest {
    TimePoint expiry;
    JournalId journal;
    InodeId group;
  };

  Task<> RevokeInterest(JournalId journal, InodeId group_id);
  Task<bool> SendInvalidations(JournalId journal, std::vector<InodeId> groups);
  Task<> MarkContended(InodeId group_id);
  void RemoveHost(JournalId journal);
  void RemoveIdleHosts();
  void RemoveExpiredNarrowInterests();
  void RemoveGroupIfUnused(InodeId group_id);

  RpcEndpoint& endpoint_;
  const ShardId shard_;
  InheritedLeases inherited_;
  TimePoint next_idle_check_;
  uint64_t last_generation_ = 0;
  uint64_t last_invalidation_serial_ = 0;
  absl::node_hash_map<JournalId, Host> hosts_;
  absl::node_hash_map<InodeId, Group> groups_;
  std::deque<NarrowInterest> narrow_interests_;  // In the order of their grants.
  TaskScope scope_;
};

}  // namespace hivefs::metadata
