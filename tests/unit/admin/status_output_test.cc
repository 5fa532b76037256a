#include "admin/status_output.h"

#include <gtest/gtest.h>

namespace hivefs {
namespace {

TEST(StatusOutputTest, EstimatesPreparedBytesFromMeanChunkSize) {
  PoolStatus status;
  status.metadata.prepared_reference_count = 32;
  EXPECT_EQ(ConvertStatusToJson(status)["estimated_prepared_bytes"], 0);

  status.totals = {.chunk_count = 160, .distinct_bytes = 10 * kMiB};
  EXPECT_EQ(ConvertStatusToJson(status)["estimated_prepared_bytes"], 2 * kMiB);
  EXPECT_NE(FormatPoolStatus(status).find("about 2.00 MiB for hosts"), std::string::npos);
}

}  // namespace
}  // namespace hivefs
