#pragma once

#include <cstdint>

#include "base/units.h"

namespace hivefs {

// What the concurrent probes of one node have shown. Rates are in bytes per second.
//
// The queue of a saturated pool forms at its slowest node, however little slower that is, and then
// delays that node's probes. So a latency says little about a node. The sum of both rates is what
// the node can transfer, with or without a queue.
struct ThroughputSample {
  uint32_t byte_count = 0;  // Of each probe.
  Duration latency{};       // Of the quickest probe.
  double probe_rate = 0;    // Of the probes together.
  double chunk_rate = 0;    // Of the chunks that the node stored and served in the last second.
  double store_rate = 0;    // The part of `chunk_rate` that it stored.

  bool IsBusy() const { return chunk_rate >= probe_rate; }
};

// Returns the size of the probes that can show the throughput of a node with `routine_sample`.
uint32_t SelectProbeSize(const ThroughputSample& routine_sample);
// Returns the throughput of `reference` divided by that of `sample`.
double GetThroughputRatio(const ThroughputSample& sample, const ThroughputSample& reference);

// Compares the throughput of one node with that of its peers, over consecutive rounds of probes
// (docs/development/control-plane.md). Performs no I/O.
class NodeThroughput {
 public:
  struct Conditions {
    bool is_marked = false;
    bool is_mark_costly = false;  // New chunks would get one copy fewer, or no fragments.
    bool delays_uploads = false;  // See ProbePeersReply::delaying_nodes.
    // The peers' peak of the last seconds. Their present rate is 0 if they wait for a slow node.
    double recent_store_rate = 0;
    Duration stall{};             // The longest recent delay of the node's timer.
    Duration usual_stall{};       // That of the median node.
    Duration usual_peak_stall{};  // The median node's longest delay of about the last 10 s.
    // Of the routine probe, if that preceded the sample in the same round and was slow too.
    Duration slow_routine_latency{};
  };

  // Call it at most once in a round.
  void RecordComparison(const ThroughputSample& sample, const ThroughputSample& reference,
                        const Conditions& conditions);

  // The values for ProbeVerdict, as of the last comparison.
  bool is_slow() const { return is_slow_; }
  bool BlocksUploads() const;
  bool LimitsPool() const;
  // True if the next round should compare the node again, whatever its routine probe shows.
  bool IsSuspected() const { return evidence_ > 0 || blocking_probe_count_ > 0; }

 private:
  void UpdateEvidence(const ThroughputSample& sample, const ThroughputSample& reference,
                      const Conditions& conditions);

  bool is_slow_ = false;
  // The sum of ln(ratio / tolerated ratio) over the comparisons, but never negative.
  double evidence_ = 0;
  // Consecutive probes that were far too slow, while uploads waited for the node.
  int blocking_probe_count_ = 0;
  Duration blocking_latency_sum_{};
};

}  // namespace hivefs
