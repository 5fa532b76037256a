#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/units.h"

namespace hivefs {

// Sizes the bytes that a node lets hosts upload at once, so that uploads wait in its fair queue and
// not in front of the disks (journal/decisions/1303-upload-window.md). It does no I/O.
//
// The window shrinks while uploads exceed a target latency. Distant followers or slow syncs can
// exceed any fixed target with no queue at all. So the window periodically returns to its minimum,
// and the target follows the latency that remains. The control leader has all nodes do that at
// once, because they share their followers: each would otherwise measure the others' queues.
class UploadWindow {
 public:
  struct Sample {
    uint64_t byte_count = 0;
    Duration latency{};
    TimePoint commit_time;
    uint64_t granted_bytes = 0;
    bool may_grow = false;  // Requests wait for credits, and the capacity has room.
  };

  explicit UploadWindow(uint64_t min_bytes) : min_bytes_(min_bytes), window_bytes_(min_bytes) {}

  uint64_t GetBytes() const { return probe_ ? min_bytes_ : window_bytes_; }
  void RecordUpload(const Sample& sample);
  // A change of `round` starts a measurement.
  void SetProbeRound(uint64_t round, TimePoint now);

 private:
  static constexpr Duration kMinTargetLatency = 30ms;

  struct Probe {
    TimePoint drained_time;  // Uploads that arrive later meet no old queue.
    std::vector<Duration> latencies;
    uint64_t byte_count = 0;
  };

  void RecordProbeSample(const Sample& sample);

  uint64_t min_bytes_;
  uint64_t window_bytes_;
  Duration target_latency_ = kMinTargetLatency;
  std::optional<uint64_t> probe_round_;
  std::optional<Probe> probe_;
};

}  // namespace hivefs
