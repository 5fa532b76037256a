#include "raft/recovery/history.h"

namespace hivefs {
namespace {

const RaftTermRecord* FindTermRecord(const RaftHistory& history, uint64_t term) {
  const auto record = std::ranges::find(
      history, term, [](const RaftTermRecord& other) { return other.position.term; });
  return record == history.end() ? nullptr : &*record;
}

}  // namespace

void TruncateRaftHistory(RaftHistory& history, uint64_t last_index) {
  std::erase_if(history,
                [&](const RaftTermRecord& record) { return record.position.index > last_index; });
}

void ExtendRaftHistory(RaftHistory& history, uint64_t index, const RaftEntry& entry,
                       uint64_t commit_index) {
  if (entry.type != RaftEntryType::kNoOperation) return;
  const Result<uint64_t> nonce = Decode<uint64_t>(entry.command);
  if (!nonce.ok()) return;
  history.push_back({.position = {.term = entry.term, .index = index}, .nonce = *nonce});
  while (history.size() > kRaftHistoryTermCount &&
         history[kRaftHistoryTermCount].position.index <= commit_index) {
    history.erase(history.begin());
  }
}

void AdvanceRaftAppliedState(RaftAppliedState& applied, uint64_t index, const RaftEntry& entry) {
  applied.position = {.term = entry.term, .index = index};
  if (entry.type == RaftEntryType::kCommand) return;
  if (entry.type == RaftEntryType::kMembership) {
    applied.membership = *Decode<RaftMembership>(entry.command);
  }
  ExtendRaftHistory(applied.history ? *applied.history : applied.history.emplace(), index, entry,
                    /*commit_index=*/index);
}

bool IsRaftHistoryForked(const RaftHistory& local, RaftPosition committed,
                         const RaftHistory& leader) {
  for (const RaftTermRecord& record : leader) {
    const RaftTermRecord* local_record = FindTermRecord(local, record.position.term);
    if (local_record != nullptr && *local_record != record) return true;
    if (record.position.term > committed.term && record.position.index <= committed.index)
      return true;
  }
  const bool may_be_dropped =
      leader.size() >= kRaftHistoryTermCount && committed.term < leader.front().position.term;
  return !may_be_dropped && (FindTermRecord(local, committed.term) == nullptr) !=
                                (FindTermRecord(leader, committed.term) == nullptr);
}

bool IsRaftLossAccepted(uint64_t leader_term, uint64_t last_term) {
  return (leader_term & kRaftUnacceptedLossBit) == 0 &&
         leader_term / kRaftTermsPerDataLoss > last_term / kRaftTermsPerDataLoss;
}

std::optional<RaftPosition> FindRaftCommonPosition(const RaftHistory& local, RaftPosition committed,
                                                   const RaftHistory& leader) {
  std::optional<RaftPosition> common;
  for (auto record = local.begin(); record != local.end(); ++record) {
    const auto leader_record = std::ranges::find(leader, *record);
    if (leader_record == leader.end() || record->position.index > committed.index) continue;
    uint64_t end_index = committed.index + 1;
    if (record + 1 != local.end()) end_index = std::min(end_index, record[1].position.index);
    if (leader_record + 1 != leader.end())
      end_index = std::min(end_index, leader_record[1].position.index);
    common = {.term = record->position.term, .index = end_index - 1};
  }
  return common;
}

}  // namespace hivefs
