#include "control/control_state.h"

#include <gtest/gtest.h>

#include "base/codec.h"

namespace hivefs {
namespace {

TEST(ControlStateTest, NormalizedRowsDifferOnlyInTheirValues) {
  const std::string row_without_fields(1, '\0');
  EXPECT_EQ(*ControlState::NormalizeRow("map", row_without_fields), EncodeToString(ShardMap{}));
  EXPECT_EQ(*ControlState::NormalizeRow("gc", row_without_fields), EncodeToString(GcProgress{}));
  const std::string current_row = EncodeToString(ShardMap{.version = 2});
  EXPECT_EQ(*ControlState::NormalizeRow("map", current_row), current_row);
}

}  // namespace
}  // namespace hivefs
