#include "chunk_store/upload_window.h"

#include <algorithm>
#include <utility>

namespace hivefs {
namespace {

constexpr Duration kProbePeriod = 4s;
constexpr size_t kMaxProbeSampleCount = 128;
// It bounds the queue that one misleading probe can cause.
constexpr Duration kMaxTargetLatency = 500ms;

}  // namespace

void UploadWindow::RecordUpload(const Sample& sample) {
  const Duration now = (sample.commit_time.seconds * 1s) + Duration(sample.commit_time.nanoseconds);
  const int64_t period_index = now / kProbePeriod;
  if (std::exchange(period_index_, period_index) != period_index)
    probe_ = {.drained_time = now + target_latency_};
  if (probe_) return RecordProbeSample(sample, now);
  // The window is stable when half of the bytes meet the target.
  const uint64_t step_bytes = sample.byte_count / 2;
  if (sample.latency > target_latency_) {
    window_bytes_ -= std::min(step_bytes, window_bytes_ - min_bytes_);
  } else if (sample.may_grow) {
    window_bytes_ += step_bytes;
  }
}

void UploadWindow::RecordProbeSample(const Sample& sample, Duration now) {
  if (sample.granted_bytes > min_bytes_) probe_->drained_time = std::max(probe_->drained_time, now);
  if (now - sample.latency < probe_->drained_time) return;
  probe_->latencies.push_back(sample.latency);
  probe_->byte_count += sample.byte_count;
  if (probe_->latencies.size() < kMaxProbeSampleCount && probe_->byte_count < min_bytes_) return;
  std::vector<Duration>& latencies = probe_->latencies;
  const auto median = latencies.begin() + (std::ssize(latencies) / 2);
  std::ranges::nth_element(latencies, median);
  target_latency_ = std::clamp(*median + (*median / 4), kMinTargetLatency, kMaxTargetLatency);
  probe_.reset();
}

}  // namespace hivefs
