// RaftCore: what a replica does if its log and the leader's fork (docs/development/consensus.md).

#include "raft/core.h"
#include "raft/recovery/history.h"

namespace hivefs {

bool RaftCore::VerifyLeaderHistory(const RaftMessageHeader& header,
                                   const RaftAppendRequest& request) {
  if (has_forked_) return false;
  // The leader has had an acknowledgement, perhaps of a process with another disk. Its next probe
  // carries the history.
  if (request.history.empty()) return verified_term_ != 0;
  const RaftPosition committed = log_.GetPosition(commit_index_);
  if (!IsRaftHistoryForked(history_, committed, request.history)) {
    verified_term_ = header.term;
    return true;
  }
  if (request.is_sole_voter && memberships_.committed.voters.size() > 1) {
    SendMessage(header.sender, header.round, RaftForkNotice{});
    return false;
  }
  StopForkedReplica();
  output_.must_rebuild = IsRaftLossAccepted(header.term, log_.GetLastPosition().term);
  output_.common_position = FindRaftCommonPosition(history_, committed, request.history);
  return false;
}

void RaftCore::HandleMessage(const RaftMessageHeader& header, RaftForkNotice /*notice*/) {
  if (IsResponseValid(header)) StopForkedReplica();
}

void RaftCore::StopForkedReplica() {
  has_forked_ = true;
  StopAppending();
}

}  // namespace hivefs
