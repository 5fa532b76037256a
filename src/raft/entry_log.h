#pragma once

#include <deque>

#include "raft/types.h"

namespace hivefs {

// Updates `memberships` for the next entry of a log.
void AdoptRaftMembership(const RaftEntry& entry, RaftMemberships& memberships);

// The entries of one group that follow a base position, in memory.
class RaftEntryLog {
 public:
  explicit RaftEntryLog(RaftPosition base = {}) : base_(base) {}

  RaftPosition base() const { return base_; }
  // The memory of all entries, without attachments.
  uint64_t memory_bytes() const { return memory_bytes_; }

  uint64_t GetLastIndex() const { return base_.index + entries_.size(); }
  RaftPosition GetLastPosition() const { return GetPosition(GetLastIndex()); }
  // `index` is in [base, last].
  RaftPosition GetPosition(uint64_t index) const;
  // `index` is in (base, last].
  RaftEntry& GetEntry(uint64_t index) { return entries_[GetOffset(index)]; }
  const RaftEntry& GetEntry(uint64_t index) const { return entries_[GetOffset(index)]; }
  bool Contains(RaftPosition position) const;
  // The last position whose term and index are both at most those of `limit`, or {0, 0}.
  RaftPosition FindLastAtMost(RaftPosition limit) const;

  void Append(RaftEntry entry);
  // Removes the entries from `first_index` on, which is in (base, last + 1].
  void RemoveSuffix(uint64_t first_index);
  // Removes the first entry, which becomes the base.
  void RemoveFirst();

 private:
  size_t GetOffset(uint64_t index) const;

  RaftPosition base_;
  std::deque<RaftEntry> entries_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace hivefs
