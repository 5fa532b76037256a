#include <gtest/gtest.h>

#include "base/codec.h"
#include "unit/raft/core_cluster.h"

namespace hivefs {
namespace {

// One core receives messages that decode, but that no correct peer would send.
class RaftInconsistentMessageTest : public testing::Test, public RaftCoreContext {
 public:
  TimePoint GetTime() override { return now_; }
  uint64_t GenerateRandom() override { return random_(); }
  RaftPeerLink GetPeerLink(NodeId /*node*/, uint64_t /*term*/) override {
    return RaftPeerLink::kAlive;
  }
  bool IsPeerCongested(NodeId /*node*/) override { return random_() % 4 == 0; }
  bool IsIndexOnlyVoter(NodeId /*node*/) override { return false; }
  RaftPlacement GetPlacement() override { return {}; }
  bool HasRestoredDisk() override { return false; }
  bool IsNodeSlow(NodeId /*node*/) override { return random_() % 4 == 0; }

 protected:
  uint64_t DrawNear(uint64_t value) {
    if (random_() % 2 == 0) return value;
    return random_() % 2000 == 0 ? UINT64_MAX : std::max<uint64_t>(value, 2) - 2 + (random_() % 4);
  }

  NodeId DrawNode() { return {static_cast<uint32_t>(random_() % 5)}; }

  RaftMembership DrawMembership(RaftPosition position) {
    RaftMembership membership{.position = position};
    while (random_() % 4 != 0) membership.voters.push_back(DrawNode());
    return membership;
  }

  RaftMessageBody DrawBody(RaftPosition position, uint64_t term) {
    RaftAppendRequest append{.previous = position, .commit_index = DrawNear(position.index)};
    // A later term than the leader's is consistent with almost every log, so few replicas stop.
    if (random_() % 2 == 0) append.history = {{.position = {DrawNear(term) + 3, UINT64_MAX}}};
    for (uint64_t index = position.index + 1; random_() % 2 == 0; ++index) {
      RaftEntry& entry = append.entries.emplace_back(RaftEntry{.term = DrawNear(term)});
      if (random_() % 16 != 0) continue;
      entry.type = RaftEntryType::kMembership;
      entry.command = EncodeToBuffer(DrawMembership({entry.term, index}));
    }
    const std::vector<RaftMessageBody> bodies{
        append,
        RaftAppendAccepted{position.index, DrawNear(position.index)},
        RaftAppendRejected{position},
        RaftHeartbeatRequest{position.index},
        RaftHeartbeatResponse{},
        RaftVoteRequest{random_() % 2 == 0, position},
        RaftVoteResponse{RaftEligibility::kMajority},
        RaftCampaignRequest{},
        RaftRecoveryRequest{},
        RaftRecoveryResponse{position}};
    return bodies[random_() % bodies.size()];
  }

  TimePoint now_;
  std::mt19937_64 random_;
};

TEST_F(RaftInconsistentMessageTest, KeepsTheLogConsistentAndNeverAborts) {
  int leader_step_count = 0;
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    random_.seed(seed);
    auto [state, applied, is_known_restored, split_count] = RaftCoreCluster(3, 3).CopyDisk(1);
    RaftCore core(*this, NodeId{1}, state, applied);
    uint64_t round = 0;
    for (int step = 0; step < 300; ++step, now_ += kRaftTickInterval) {
      const RaftPosition last = core.log().GetLastPosition();
      const RaftPosition position{DrawNear(last.term), DrawNear(last.index)};
      const uint64_t term = DrawNear(core.term());
      if (random_() % 32 != 0) {
        core.ReceiveMessage({{DrawNode(), NodeId{1}, term, round}, DrawBody(position, term)});
      } else if (core.AcceptLeader(DrawNode(), term)) {
        if (const auto write = core.InstallSnapshot({position, DrawMembership(position)})) {
          state.log = RaftEntryLog(position);
          state.ApplyWrite(*write);
        }
      }
      core.RunTick();
      const RaftOutput output = core.TakeOutput();
      if (!output.messages.empty()) round = output.messages.back().header.round;
      if (output.write) {
        state.ApplyWrite(*output.write);
        core.CompleteWrite(output.write->serial);
      }
      ASSERT_LE(core.commit_index(), core.log().GetLastIndex()) << "seed " << seed;
      if (random_() % 8 == 0) core.TrimLog(std::min(core.commit_index(), core.durable_index()), 0);
      leader_step_count += core.IsLeader() ? 1 : 0;
    }
  }
  EXPECT_GT(leader_step_count, 100);
}

}  // namespace
}  // namespace hivefs
