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
  uint64_t memory_bytes() const { return GetBytesBetween(base_.index, GetLastIndex()); }
  // The memory of the entries in (previous_index, last_index]. Both are in [base, last].
  uint64_t GetBytesBetween(uint64_t previous_index, uint64_t last_index) const {
    return GetEndOffset(last_index) - GetEndOffset(previous_index);
  }
  // The index with which the entries after `previous_index` reach `byte_count`, or the last index.
  uint64_t FindIndexAfterBytes(uint64_t previous_index, uint64_t byte_count) const;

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
  uint64_t GetEndOffset(uint64_t index) const {
    return index == base_.index ? base_end_offset_ : end_offsets_[GetOffset(index)];
  }

  RaftPosition base_;
  std::deque<RaftEntry> entries_;
  // For the base and for each entry, the memory of all entries up to it, removed ones included.
  uint64_t base_end_offset_ = 0;
  std::deque<uint64_t> end_offsets_;
};

}  // namespace hivefs
