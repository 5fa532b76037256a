#include "config/quantity.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(QuantityTest, ParsesCommonSpellingsOfSizes) {
  for (const char* text :
       {"1G", "1g", "1 GiB", "1Gi", " 1gib ", "1024M", "1073741824", "1073741824 B"}) {
    EXPECT_EQ(*ParseSize(text), kGiB) << text;
  }
  EXPECT_EQ(*ParseSize("1GB"), 1'000'000'000);
  EXPECT_EQ(*ParseSize("1.5K"), 1536);
}

TEST(QuantityTest, RefusesMalformedSizes) {
  for (const char* text : {"", "G", "-1", "1X", "1,5G", "1 G B", "nan", "inf", "1e3", "99999P"}) {
    EXPECT_EQ(ParseSize(text).status().code(), ErrorCode::kInvalidArgument) << text;
  }
}

TEST(QuantityTest, ParsesDurationsWithSecondsAsDefaultUnit) {
  EXPECT_EQ(*ParseDuration("30"), 30s);
  EXPECT_EQ(*ParseDuration("0.25"), 250ms);
  EXPECT_EQ(*ParseDuration("250 ms"), 250ms);
  EXPECT_EQ(*ParseDuration("10m"), 10min);
  EXPECT_FALSE(ParseDuration("1G").ok());
}

TEST(QuantityTest, FormatsForDisplay) {
  EXPECT_EQ(FormatSize(1023), "1023 B");
  EXPECT_EQ(FormatSize(3 * kGiB / 2), "1.50 GiB");
  EXPECT_EQ(FormatSize(UINT64_MAX), "16.00 EiB");
  EXPECT_EQ(FormatDuration(200s), "3m 20s");
}

}  // namespace
}  // namespace hivefs
