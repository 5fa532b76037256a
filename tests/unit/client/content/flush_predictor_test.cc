#include "client/content/flush_predictor.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(FlushPredictorTest, PredictsOnlyWhileTheIntervalRepeats) {
  FlushPredictor predictor;
  for (int round = 0; round < 8; ++round) {
    EXPECT_FALSE(predictor.RecordWrite());
    EXPECT_EQ(predictor.RecordWrite(), round >= 5);
    predictor.RecordFlush();
  }
  EXPECT_FALSE(predictor.RecordWrite());
  predictor.RecordFlush();
  EXPECT_FALSE(predictor.RecordWrite());
  EXPECT_FALSE(predictor.RecordWrite());
}

}  // namespace
}  // namespace hivefs
