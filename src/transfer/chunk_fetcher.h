#pragma once

#include <map>
#include <vector>

#include "async/semaphore.h"
#include "io/environment.h"
#include "protocol/chunk.h"
#include "rpc/shard_router.h"
#include "transfer/coding/record_collector.h"
#include "transfer/work_batcher.h"

namespace hivefs {

// Reads chunks from any replica and verifies their hashes on worker threads. Each shard has a
// preferred replica; a slow or failed request is hedged on the next one. It has no cache. It
// belongs to one loop; calls may run concurrently, and the caller bounds their total size.
// In an erasure-coded pool it asks the members that have the data fragments, and replaces a slow or
// failed one by those with the parity.
//
// The errors of a chunk:
//   kNotFound     The leader confirms that it is not in the index: fetch the file map again.
//   kCorruption   It is indexed, and every replica answered without an intact copy, or is on a lost
//                 node whose loss an operator has accepted (NodeInfo::accepts_data_loss): EIO.
//   kTimeout      Neither a copy nor one of those answers was reachable until `deadline`. The
//                 deadline is extended while a reply is queued on a working link.
class ChunkFetcher {
 public:
  // A node sets `local_node` to repair its own replicas. It is asked only for a missing fragment.
  ChunkFetcher(Environment& environment, ShardRouter& router, NodeId local_node = {});

  // Returns the uncompressed bytes for each hash. A Buffer may be a slice of a reply that holds
  // other chunks of the same call. One call with many hashes costs less than many calls.
  Task<std::vector<Result<Buffer>>> ReadChunks(std::vector<ChunkHash> hashes,
                                               TimePoint deadline = kNoDeadline);
  Task<Result<Buffer>> ReadChunk(ChunkHash hash, TimePoint deadline = kNoDeadline);
  // For repair: returns the stored form, asks each replica once and does not consult the index. So
  // kCorruption includes deleted chunks and those of any lost node, and kTimeout, also for an I/O
  // error, may come early. For each hash in `fragments` it returns that fragment.
  Task<std::vector<Result<EncodedChunk>>> ReadEncodedChunks(
      std::vector<ChunkHash> hashes, TimePoint deadline,
      const RequiredFragments* fragments = nullptr);
  // Returns for each of `hashes`, all of `shard`, the status that a read would have, as far as the
  // replicas know of damage. It transfers no bytes of a chunk that some replica has located.
  Task<std::vector<Status>> CheckCopies(ShardId shard, std::vector<ChunkHash> hashes);

 private:
  class GroupRead;
  class NodeRound;

  static constexpr Duration kMinHedgeDelay = 100ms;
  // A link works if bytes of a reply arrive within this time.
  static constexpr Duration kReplyProgressTimeout = 750ms;

  // Turns the records of one reply into verified chunks.
  struct VerificationJob {
    void Run();

    std::vector<EncodedChunk> copies;
    DecodingJob decoding;
    ErasureCode code;  // Of `decoding`.
    std::vector<FetchedChunk> intact_chunks;
  };

  Task<std::vector<Result<FetchedChunk>>> FetchChunks(std::vector<ChunkHash> hashes, bool retries,
                                                      TimePoint deadline,
                                                      const RequiredFragments* fragments = nullptr);
  // The replicas of `shard`, in the order in which to ask them.
  std::vector<NodeInfo> RankReplicas(ShardId shard) const;
  void DemoteNode(NodeId node);
  bool IsDemoted(NodeId node) const;
  // These take the `start_time` of a request.
  void RecordAnswer(NodeId node, TimePoint start_time);
  // True if `node` is sending replies, and has answered no much later request. Its reply then waits
  // for the link, and not for a disk.
  bool IsReplyQueued(NodeId node, TimePoint start_time);
  // The mean latency grows while replies queue, and with it the time at which a request is late.
  TimePoint GetHedgeTime(TimePoint start_time) const;
  Task<> WaitUntilLate(TimePoint start_time);
  // Returns nullopt if the budget stays exhausted for a moment, or the request is no longer late.
  Task<std::optional<Semaphore::Permit>> AcquireHedgePermit(TimePoint start_time,
                                                            size_t chunk_count);

  WorkBatcher<VerificationJob> verifier_;
  ShardRouter& router_;
  const NodeId local_node_;
  Duration mean_latency_ = 5ms;
  // A node that was slow or failed is asked last until this time.
  std::map<NodeId, TimePoint> demotion_deadlines_;
  // For each node, the start time of the newest request that it has answered.
  std::map<NodeId, TimePoint> answered_start_times_;
  size_t requested_chunk_count_ = 0;
  std::optional<TimePoint> late_node_round_time_;  // Set while NodeRound is paused.
  // In chunks. It limits the duplicates of queued replies, which may share their bottleneck.
  Semaphore hedge_budget_{8};
};

}  // namespace hivefs
