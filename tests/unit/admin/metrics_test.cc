#include "admin/metrics.h"

#include <gmock/gmock.h>

#include "base/request_metrics.h"

namespace hivefs {
namespace {

TEST(MetricsTest, HistogramBucketsAreCumulativeAndIncludeTheirBounds) {
  RequestMetrics& metrics = RegisterRequestMetrics(RequestProtocol::kFuse, "test");
  metrics.RecordRequest(1ms, 0);
  metrics.RecordRequest(2ms, ENOSPC);
  metrics.RecordRequest(60s, 0);
  const std::string text = FormatHostMetrics({});
  for (const std::string expected_line : {
           R"(_bucket{operation="test",le="0.0003"} 0)",
           R"(_bucket{operation="test",le="0.001"} 1)",
           R"(_bucket{operation="test",le="30"} 2)",
           R"(_bucket{operation="test",le="+Inf"} 3)",
           R"(_sum{operation="test"} 60.003)",
           R"(_count{operation="test"} 3)",
           R"(_errors_total{operation="test",error="ENOSPC"} 1)",
       }) {
    EXPECT_THAT(text, testing::HasSubstr(expected_line + "\n"));
  }
}

}  // namespace
}  // namespace hivefs
