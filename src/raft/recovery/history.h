#pragma once

// Detects a fork: two logs of one group that Raft must not merge (docs/development/consensus.md).

#include "raft/types.h"

namespace hivefs {

// A history drops a record only once this many later terms have committed an entry.
inline constexpr size_t kRaftHistoryTermCount = 64;

// Updates `history` for the next entry of its log.
void ExtendRaftHistory(RaftHistory& history, uint64_t index, const RaftEntry& entry,
                       uint64_t commit_index);

void TruncateRaftHistory(RaftHistory& history, uint64_t last_index);

// Updates `applied` for the next entry.
void AdvanceRaftAppliedState(RaftAppliedState& applied, uint64_t index, const RaftEntry& entry);

// True if the leader's log lacks `committed`, or if the two logs have different leaders for a term.
// `committed` is a position in the log of `local`, and its term is at most the leader's.
bool IsRaftHistoryForked(const RaftHistory& local, RaftPosition committed,
                         const RaftHistory& leader);

// True if the operator has given up the entries of a log that ends in `last_term`, where the log of
// the leader of `leader_term` lacks them.
bool IsRaftLossAccepted(uint64_t leader_term, uint64_t last_term);

// Returns the last position up to `committed` that both logs have, or nullopt if the histories
// share no record.
std::optional<RaftPosition> FindRaftCommonPosition(const RaftHistory& local, RaftPosition committed,
                                                   const RaftHistory& leader);

}  // namespace hivefs
