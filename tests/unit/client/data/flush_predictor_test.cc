#include "client/data/flush_predictor.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(FlushPredictorTest, PredictsOnlyWhileTheIntervalRepeats) {
  FlushPredictor predictor;
  for (int round = 0; round < 8; ++round) {
    EXPECT_FALSE(predictor.RecordChange());
    EXPECT_EQ(predictor.RecordChange(), round >= 5);
    predictor.RecordFlush();
  }
  EXPECT_FALSE(predictor.RecordChange());
  predictor.RecordFlush();
  EXPECT_FALSE(predictor.RecordChange());
  EXPECT_FALSE(predictor.RecordChange());
}

}  // namespace
}  // namespace hivefs
