#include "raft/durable_state.h"

#include "base/codec.h"

namespace hivefs {
namespace {

struct Checkpoint {
  uint64_t replica_id = 0;
  uint64_t write_serial = 0;
  RaftHardState hard_state;
  uint64_t commit_index = 0;
  RaftPosition base;
  std::vector<RaftEntry> entries;
};

}  // namespace

RaftMemberships RaftDurableState::FindMemberships(const RaftAppliedState& applied) const {
  RaftMemberships memberships{.committed = applied.membership, .latest = applied.membership};
  for (uint64_t index = applied.position.index + 1; index <= log.GetLastIndex(); ++index) {
    AdoptRaftMembership(log.GetEntry(index), memberships);
  }
  return memberships;
}

bool RaftDurableState::CanApplyWrite(const RaftWrite& write) const {
  return write.serial == write_serial + 1 && write.first_index > log.base().index &&
         write.first_index <= log.GetLastIndex() + 1 &&
         write.commit_index < write.first_index + write.entries.size();
}

void RaftDurableState::ApplyWrite(RaftWrite write) {
  HIVEFS_CHECK(CanApplyWrite(write), "write {} at index {} does not follow write {}", write.serial,
               write.first_index, write_serial);
  write_serial = write.serial;
  hard_state = write.hard_state;
  commit_index = write.commit_index;
  log.RemoveSuffix(write.first_index);
  for (RaftEntry& entry : write.entries) log.Append(std::move(entry));
}

std::string RaftDurableState::EncodeCheckpoint() const {
  Checkpoint checkpoint{.replica_id = replica_id,
                        .write_serial = write_serial,
                        .hard_state = hard_state,
                        .commit_index = commit_index,
                        .base = log.base()};
  for (uint64_t index = log.base().index + 1; index <= log.GetLastIndex(); ++index) {
    checkpoint.entries.push_back(log.GetEntry(index));
  }
  return EncodeToString(checkpoint);
}

Result<RaftDurableState> RaftDurableState::DecodeCheckpoint(std::string_view bytes) {
  Checkpoint checkpoint = HIVEFS_TRY(Decode<Checkpoint>(bytes));
  RaftDurableState state{.replica_id = checkpoint.replica_id,
                         .write_serial = checkpoint.write_serial,
                         .hard_state = checkpoint.hard_state,
                         .commit_index = checkpoint.commit_index,
                         .log = RaftEntryLog(checkpoint.base)};
  for (RaftEntry& entry : checkpoint.entries) state.log.Append(std::move(entry));
  return state;
}

void TruncateRaftWrite(RaftWrite& write, uint64_t first_index) {
  write.first_index = std::min(write.first_index, first_index);
  write.entries.resize(std::min<uint64_t>(write.entries.size(), first_index - write.first_index));
}

}  // namespace hivefs
