#pragma once

#include <list>

#include "async/notifier.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

// The first attempt of a large read in an erasure-coded pool: one request to each node, instead of
// one to each shard and member. It only ever yields verified chunks. Every error, retry and hedge
// is left to GroupRead.
class ChunkFetcher::NodeRound {
 public:
  // `results` has an element for each of `hashes`.
  NodeRound(ChunkFetcher& fetcher, const std::vector<ChunkHash>& hashes,
            std::vector<Result<FetchedChunk>>& results)
      : fetcher_(fetcher), hashes_(hashes), results_(results) {}

  // Sends the requests, and returns the indexes of the chunks that the round does not cover.
  std::vector<size_t> SendRequests(bool is_repair);
  // Sets the results, and returns the indexes of the covered chunks that remain unread.
  Task<std::vector<size_t>> CollectChunks();
  bool HasQueuedReply() const;

 private:
  struct Request {
    const NodeInfo* node = nullptr;
    std::vector<size_t> indexes;  // Into `hashes_`.
  };

  bool IsApplicable() const;
  // Returns false, and adds the chunk to no request, if one of its nodes is to be avoided.
  bool AddChunk(size_t index);
  Task<> CallNode(std::list<Request>::iterator request);
  // Returns once the unanswered requests should be abandoned.
  Task<> WaitForHedge();

  ChunkFetcher& fetcher_;
  const std::vector<ChunkHash>& hashes_;
  std::vector<Result<FetchedChunk>>& results_;
  const std::shared_ptr<const ShardMap> map_ = fetcher_.router_.GetShardMap();
  const TimePoint start_time_ = GetTime();
  std::vector<size_t> covered_indexes_;
  std::list<Request> unanswered_requests_;
  // The last request to each node, until SendRequests has sent them.
  absl::flat_hash_map<NodeId, Request*> open_requests_;
  std::vector<std::vector<EncodedChunk>> records_;  // For each of `hashes_`.
  std::optional<Semaphore::Permit> hedge_permit_;
  Notifier round_ended_;
  TaskScope calls_;
};

}  // namespace hivefs
