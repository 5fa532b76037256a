#include "fuse/files/withdrawn_request_counter.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(WithdrawnRequestCounterTest, CountsOnlyIdsThatNoMessageHas) {
  WithdrawnRequestCounter counter;
  counter.RecordMessage(FUSE_INIT, 2);
  counter.RecordMessage(FUSE_BATCH_FORGET, 8);
  counter.RecordMessage(FUSE_WRITE, 4);
  counter.RecordMessage(FUSE_INTERRUPT, 5);
  counter.RecordMessage(FUSE_READ, 6);
  counter.RecordMessage(FUSE_FLUSH, 10);
  EXPECT_EQ(counter.gap_count(), 0);
  counter.RecordMessage(FUSE_FORGET, 14);
  counter.RecordMessage(FUSE_FLUSH, 16);
  EXPECT_EQ(counter.gap_count(), 1);
}

}  // namespace
}  // namespace hivefs
