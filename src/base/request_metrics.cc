#include "base/request_metrics.h"

#include <algorithm>

#include "base/mutex.h"

namespace hivefs {
namespace {

struct MetricsRegistry {
  Mutex mutex;
  std::map<RequestProtocol, std::map<std::string, RequestMetrics>> metrics ABSL_GUARDED_BY(mutex);
};

MetricsRegistry& GetRegistry() {
  // It is never destroyed, because other threads may record requests during exit().
  static auto* const registry = new MetricsRegistry;
  return *registry;
}

}  // namespace

void RequestMetrics::RecordRequest(Duration latency, uint8_t error_code) {
  const size_t bucket_index =
      std::ranges::lower_bound(kLatencyBucketBounds, latency) - kLatencyBucketBounds.begin();
  bucket_counts[bucket_index].fetch_add(1, std::memory_order_relaxed);
  latency_sum_ns.fetch_add(latency.count(), std::memory_order_relaxed);
  if (error_code != 0) error_counts[error_code].fetch_add(1, std::memory_order_relaxed);
}

RequestMetrics& RegisterRequestMetrics(RequestProtocol protocol, std::string_view operation) {
  MetricsRegistry& registry = GetRegistry();
  const MutexLock lock(registry.mutex);
  return registry.metrics[protocol][std::string(operation)];
}

std::map<std::string, const RequestMetrics*> ListRequestMetrics(RequestProtocol protocol) {
  MetricsRegistry& registry = GetRegistry();
  const MutexLock lock(registry.mutex);
  std::map<std::string, const RequestMetrics*> result;
  for (const auto& [operation, metrics] : registry.metrics[protocol]) result[operation] = &metrics;
  return result;
}

}  // namespace hivefs
