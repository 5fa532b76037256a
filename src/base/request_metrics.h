#pragma once

// Latency histograms and error counters of the requests that this process serves.

#include <array>
#include <atomic>
#include <map>
#include <string>

#include "base/units.h"

namespace hivefs {

// The inclusive upper bounds of the histogram buckets. One further bucket has no bound.
inline constexpr std::array<Duration, 13> kLatencyBucketBounds{
    30us, 100us, 300us, 1ms, 3ms, 10ms, 30ms, 100ms, 300ms, 1s, 3s, 10s, 30s};

// Totals for one operation. Thread-safe and lock-free.
struct RequestMetrics {
  // `error_code` is 0 for a success, and otherwise as RequestProtocol defines it.
  void RecordRequest(Duration latency, uint8_t error_code);

  std::array<std::atomic<uint64_t>, kLatencyBucketBounds.size() + 1> bucket_counts{};
  std::atomic<uint64_t> latency_sum_ns = 0;
  std::array<std::atomic<uint64_t>, 256> error_counts{};  // Indexed by error_code.
};

enum class RequestProtocol : uint8_t {
  kFuse,  // Error codes are errno values.
  kRpc,   // Error codes are ErrorCode values.
};

// Takes a process-wide lock, so callers keep the result. It stays valid until the process ends.
RequestMetrics& RegisterRequestMetrics(RequestProtocol protocol, std::string_view operation);
// Returns the registered metrics by operation.
std::map<std::string, const RequestMetrics*> ListRequestMetrics(RequestProtocol protocol);

}  // namespace hivefs
