#include "raft/entry_log.h"

#include "base/codec.h"

namespace hivefs {
namespace {

uint64_t GetMemoryBytes(const RaftEntry& entry) { return sizeof(entry) + entry.command.size(); }

}  // namespace

void AdoptRaftMembership(const RaftEntry& entry, RaftMemberships& memberships) {
  if (entry.type != RaftEntryType::kMembership) return;
  // A leader proposes a change only after the previous one has committed.
  memberships.committed = std::move(memberships.latest);
  memberships.latest = *Decode<RaftMembership>(entry.command);
}

RaftPosition RaftEntryLog::GetPosition(uint64_t index) const {
  if (index == base_.index) return base_;
  return {.term = GetEntry(index).term, .index = index};
}

bool RaftEntryLog::Contains(RaftPosition position) const {
  return position.index >= base_.index && position.index <= GetLastIndex() &&
         GetPosition(position.index) == position;
}

RaftPosition RaftEntryLog::FindLastAtMost(RaftPosition limit) const {
  if (limit.index < base_.index || limit.term < base_.term) return {};
  const auto end = std::ranges::upper_bound(entries_, limit.term, {}, &RaftEntry::term);
  const auto count = static_cast<uint64_t>(end - entries_.begin());
  return GetPosition(std::min(limit.index, base_.index + count));
}

uint64_t RaftEntryLog::FindIndexAfterBytes(uint64_t previous_index, uint64_t byte_count) const {
  const auto end =
      std::ranges::lower_bound(end_offsets_, GetEndOffset(previous_index) + byte_count);
  return std::min<uint64_t>(base_.index + 1 + (end - end_offsets_.begin()), GetLastIndex());
}

void RaftEntryLog::Append(RaftEntry entry) {
  end_offsets_.push_back(GetEndOffset(GetLastIndex()) + GetMemoryBytes(entry));
  entries_.push_back(std::move(entry));
}

void RaftEntryLog::RemoveSuffix(uint64_t first_index) {
  HIVEFS_CHECK(first_index > base_.index && first_index <= GetLastIndex() + 1,
               "first_index {} is outside ({}, {} + 1]", first_index, base_.index, GetLastIndex());
  while (GetLastIndex() >= first_index) {
    end_offsets_.pop_back();
    entries_.pop_back();
  }
}

void RaftEntryLog::RemoveFirst() {
  base_ = GetPosition(base_.index + 1);
  base_end_offset_ = end_offsets_.front();
  end_offsets_.pop_front();
  entries_.pop_front();
}

size_t RaftEntryLog::GetOffset(uint64_t index) const {
  HIVEFS_CHECK(index > base_.index && index <= GetLastIndex(), "index {} is outside ({}, {}]",
               index, base_.index, GetLastIndex());
  return index - base_.index - 1;
}

}  // namespace hivefs
