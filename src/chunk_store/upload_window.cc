#include "chunk_store/upload_window.h"

#include <algorithm>
#include <utility>

namespace hivefs {
namespace {

constexpr size_t kMaxProbeSampleCount = 128;
// It bounds the queue that one misleading probe can cause.
constexpr Duration kMaxTargetLatency = 500ms;

}  // namespace

void UploadWindow::SetProbeRound(uint64_t round, TimePoint now) {
  if (std::exchange(probe_round_, round) != round) probe_ = {.drained_time = now + target_latency_};
}

void UploadWindow::RecordUpload(const Sample& sample) {
  if (probe_) return RecordProbeSample(sample);
  // The window is stable when half of the bytes meet the target.
  const uint64_t step_bytes = sample.byte_count / 2;
  if (sample.latency > target_latency_) {
    window_bytes_ -= std::min(step_bytes, window_bytes_ - min_bytes_);
  } else if (sample.may_grow) {
    window_bytes_ += step_bytes;
  }
}

void UploadWindow::RecordProbeSample(const Sample& sample) {
  const TimePoint now = sample.commit_time;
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
