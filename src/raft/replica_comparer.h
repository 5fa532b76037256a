#pragma once

#include <map>

#include "protocol/replica_comparison.h"
#include "raft/core.h"
#include "raft/replica_stores.h"
#include "raft/services.h"

namespace hivefs {

struct RaftStateDigest {
  uint64_t row_count = 0;
  uint32_t checksum = 0;
  bool is_verified = false;  // See RaftAppliedState::unverified_index.

  // These fail for a malformed row, which still changes the digest.
  Status AddRow(const StateMachine& state_machine, std::string_view key, std::string_view value);
  Status AddPart(const StateMachine& state_machine, const SnapshotPart& part);
  bool HasSameRows(const RaftStateDigest& other) const {
    return row_count == other.row_count && checksum == other.checksum;
  }
};

using RaftStateDigests = std::map<NodeId, RaftStateDigest>;

// The replicated state as of one applied entry.
struct RaftStateView {
  RaftAppliedState applied;
  std::unique_ptr<KeyValueIterator> cursor;
  SnapshotPartSource read_part;
};

// Compares the replicated states of a group's replicas. The leader commits a marker, which is an
// entry with an empty command, and each replica keeps a view of its state as of that entry.
class RaftReplicaComparer {
 public:
  RaftReplicaComparer(const RaftServices& services, Replica& replica, const RaftCore& core,
                      RaftReplicaStores& stores, StateMachine& state_machine);

  static bool IsMarker(const RaftEntry& entry) {
    return entry.type == RaftEntryType::kCommand && entry.command.empty();
  }
  RaftStateView OpenView();
  // Call it after applying a marker. Returns the result of the marker's proposal.
  std::any CaptureView();
  // The last comparison on this replica found differences that it could not repair.
  bool has_diverged() const { return has_diverged_; }

  // The remaining methods are for the leader.

  // False if a quorum needs a follower that is unresponsive or awaits a snapshot.
  bool CanCommitMarker() const;
  // Returns this replica's view at a new marker.
  Task<Result<RaftStateView>> CommitMarker();
  // Omits the followers that do not answer. Fails if none does, and a call was interrupted.
  Task<Result<RaftStateDigests>> FetchDigests(uint64_t marker_index);
  // See CompareReplicasRequest.
  Task<Result<CompareReplicasReply>> CompareReplicas();

 private:
  template <typename Request>
  Task<Result<typename Request::Reply>> CallReplica(NodeId node, Request request);
  // The followers that will soon apply a new entry.
  std::vector<NodeId> ListCurrentFollowers() const;
  Result<RaftStateView> TakeView(uint64_t marker_index);
  Task<RaftStateDigest> ComputeDigest(RaftStateView view);
  Task<Result<RaftStateDigest>> HandleDigestRequest(uint64_t marker_index);
  Task<Result<EmptyReply>> HandleDiscardRequest(uint64_t marker_index);
  Task<Result<EmptyReply>> HandleMarkVerifiedRequest(uint64_t marker_index);
  // Requires equal `digests`. Does nothing if they lack a voter.
  Task<> MarkReplicasVerified(RaftStateDigests digests, uint64_t marker_index);
  Task<> RepeatComparisons();
  CompareReplicasReply FindDifferingReplicas(const RaftStateDigests& digests) const;

  const RaftServices& services_;
  Replica& replica_;
  const RaftCore& core_;
  RaftReplicaStores& stores_;
  StateMachine& state_machine_;
  std::map<uint64_t, RaftStateView> views_;  // By marker index.
  uint64_t first_digest_index_ = UINT64_MAX;
  uint64_t overdue_marker_index_ = 0;
  bool has_diverged_ = false;
  bool is_repeating_comparisons_ = false;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
  TaskScope tasks_;
};

}  // namespace hivefs
