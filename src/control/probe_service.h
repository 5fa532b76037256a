#pragma once

// A node's part in the detection of slow nodes. Requests go to the node itself (ShardId 0).

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "rpc/shard_router.h"

namespace hivefs {

inline constexpr Duration kProbeTimeout = 1s;
inline constexpr uint32_t kMaxProbeBytes = kMiB;

// Uses what an upload uses: the link in both directions, the event loops, a worker thread and a
// synced write to each disk. It needs no credits and no bulk connection, because queues form there
// at the slowest node of a saturated pool, however little slower that is.
struct ProbeRequest {
  static constexpr Method kMethod{"node.Probe"};
  using Reply = Buffer;

  Buffer bytes;  // A multiple of kDiskBlockSize, up to kMaxProbeBytes. The reply repeats them.
};

struct ProbePeersReply {
  // At most kProbeTimeout. A target whose probe failed is absent.
  std::map<NodeId, uint64_t> latencies_us;
  uint64_t stall_us = 0;  // The longest delay of this node's own timer since the previous request.
  // The nodes for which this node's uploads wait: see RaftPeerDelays and MemberDelays.
  Extension<std::vector<NodeId>> delaying_nodes;
  // The chunk bytes that this node has stored, and sent to readers, over about the last second.
  Extension<uint64_t> stored_bytes_per_second;
  Extension<uint64_t> served_bytes_per_second;
};

// Sends one ProbeRequest to each of `targets`, concurrently.
struct ProbePeersRequest {
  static constexpr Method kMethod{"node.ProbePeers"};
  using Reply = ProbePeersReply;

  std::vector<NodeId> targets;
  uint32_t byte_count = 0;
};

// Serves both requests on the constructing loop.
class ProbeService {
 public:
  using ChunkByteCounts = std::pair<uint64_t, uint64_t>;  // Stored and served.

  // `list_directories` returns one directory for each disk.
  ProbeService(Environment& environment, ShardRouter& router,
               std::function<std::vector<std::string>()> list_directories,
               std::function<std::vector<NodeId>()> list_delaying_nodes,
               std::function<ChunkByteCounts()> count_chunk_bytes);

 private:
  Task<Result<Buffer>> HandleProbe(const Identity& caller, ProbeRequest request);
  Task<Result<ProbePeersReply>> HandleProbePeers(const Identity& caller, ProbePeersRequest request);
  Task<> MeasureLatency(NodeInfo target, Buffer bytes, ProbePeersReply& reply);
  Task<bool> SendProbe(NodeInfo target, Buffer bytes);
  Task<> MeasureStalls();
  // Returns the counts for each second.
  ChunkByteCounts UpdateChunkRates();

  Environment& environment_;
  ShardRouter& router_;
  const std::function<std::vector<std::string>()> list_directories_;
  const std::function<std::vector<NodeId>()> list_delaying_nodes_;
  const std::function<ChunkByteCounts()> count_chunk_bytes_;
  // Results of `count_chunk_bytes_`, oldest first. At most one is older than kChunkRateWindow.
  std::deque<std::pair<TimePoint, ChunkByteCounts>> chunk_byte_counts_;
  std::set<NodeId> probed_nodes_;  // Each has one probe in flight, which may have timed out.
  size_t incoming_probe_count_ = 0;
  Notifier probe_ended_;  // An outgoing or an incoming one.
  Duration longest_stall_{};
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
  TaskScope tasks_;
};

}  // namespace hivefs
