#include "admin/formatting.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(FormattingTest, EscapesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(EscapeName("frame 01.exr"), "frame 01.exr");
  EXPECT_EQ(EscapeName("café"), "café");
  EXPECT_EQ(EscapeName("a\n\x1b[2J\\"), R"(a\n\x1b[2J\\)");
  EXPECT_EQ(EscapeName("x\xffy\xc3"), R"(x\xffy\xc3)");
  EXPECT_EQ(EscapeName("\xe9t\xe9.txt"), R"(\xe9t\xe9.txt)");
}

TEST(FormattingTest, AlignsRowsOfDifferentLengths) {
  EXPECT_EQ(FormatTable({{"A", "B"}, {"long", "x", "y"}, {"z"}}), "A     B\nlong  x  y\nz\n");
}

}  // namespace
}  // namespace hivefs
