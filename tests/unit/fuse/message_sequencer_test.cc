#include "fuse/transport/message_sequencer.h"

#include <gtest/gtest.h>

#include <vector>

namespace hivefs {
namespace {

class MessageSequencerTest : public testing::Test {
 protected:
  using Ids = std::vector<uint64_t>;

  // Returns the ids of the messages that the end of this read releases.
  Ids EndRead(uint64_t ticket, uint32_t opcode = 0, uint64_t request_id = 0) {
    sequencer_.EndRead(ticket);
    if (opcode != 0) sequencer_.AddMessage(request_id, {opcode, request_id});
    Ids ids;
    while (const auto message = sequencer_.TakeMessage()) {
      sequencer_.RecordMessage(message->first, message->second);
      ids.push_back(message->second);
    }
    return ids;
  }

  MessageSequencer<std::pair<uint32_t, uint64_t>> sequencer_;
  const uint64_t first_ = sequencer_.BeginRead();
  const uint64_t second_ = sequencer_.BeginRead();
  const uint64_t third_ = sequencer_.BeginRead();
};

TEST_F(MessageSequencerTest, ARequestWaitsOnlyForItsPredecessor) {
  EXPECT_EQ(EndRead(first_, FUSE_RELEASE, 4), Ids{});
  EXPECT_EQ(EndRead(second_, FUSE_WRITE, 2), (Ids{2, 4}));
}

TEST_F(MessageSequencerTest, AWithdrawnRequestDelaysItsSuccessorOnlyForTheOverlappingReads) {
  EXPECT_EQ(EndRead(first_, FUSE_FLUSH, 4), Ids{});
  sequencer_.BeginRead();
  EXPECT_EQ(EndRead(second_), Ids{});
  EXPECT_EQ(EndRead(third_), Ids{4});
}

TEST_F(MessageSequencerTest, AnInterruptFollowsItsRequest) {
  EXPECT_EQ(EndRead(first_, FUSE_INTERRUPT, 3), Ids{});
  EXPECT_EQ(EndRead(second_), Ids{});
  EXPECT_EQ(EndRead(third_, FUSE_WRITE, 2), (Ids{2, 3}));
}

TEST_F(MessageSequencerTest, AForgetThatOvertakesRequestsDoesNotReleaseItsSuccessor) {
  EndRead(first_);
  EndRead(second_);
  EXPECT_EQ(EndRead(third_, FUSE_FORGET, 4), Ids{4});
  const uint64_t write_ticket = sequencer_.BeginRead();
  EXPECT_EQ(EndRead(sequencer_.BeginRead(), FUSE_RELEASE, 6), Ids{});
  EXPECT_EQ(EndRead(write_ticket, FUSE_WRITE, 2), (Ids{2, 6}));
}

}  // namespace
}  // namespace hivefs
