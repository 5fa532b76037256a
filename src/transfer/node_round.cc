#include "transfer/node_round.h"

#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

constexpr size_t kMinNodeRoundChunkCount = 4;
// A hedge repeats the chunks of at most this many requests whose replies may only be queued.
constexpr size_t kMaxHedgedRequestCount = 2;
// A late round repeats reads, which would add to an overload. So no further one starts for this
// long, and until the mean latency is low again.
constexpr Duration kNodeRoundPause = 3s;
constexpr Duration kMaxResumptionLatency = 25ms;

}  // namespace

bool ChunkFetcher::NodeRound::IsApplicable() const {
  std::optional<TimePoint>& late_time = fetcher_.late_node_round_time_;
  if (late_time && start_time_ >= *late_time + kNodeRoundPause &&
      fetcher_.mean_latency_ <= kMaxResumptionLatency) {
    late_time.reset();
  }
  return !late_time && hashes_.size() >= kMinNodeRoundChunkCount && map_->erasure_code.has_value();
}

std::vector<size_t> ChunkFetcher::NodeRound::SendRequests(bool is_repair) {
  const bool is_applicable = !is_repair && IsApplicable();
  std::vector<size_t> other_indexes;
  for (size_t index = 0; index < hashes_.size(); ++index)
    (is_applicable && AddChunk(index) ? covered_indexes_ : other_indexes).push_back(index);
  if (is_applicable) records_.resize(hashes_.size());
  for (auto request = unanswered_requests_.begin(); request != unanswered_requests_.end();)
    calls_.Spawn(CallNode(request++));
  return other_indexes;
}

bool ChunkFetcher::NodeRound::AddChunk(size_t index) {
  const ShardInfo& shard = map_->GetChunkShard(hashes_[index]);
  if (!shard.positions) return false;
  absl::InlinedVector<NodeId, kMaxFragmentCount> nodes;
  const uint32_t positions = SelectReadPositions(GetErasureCode(*map_), hashes_[index], 0);
  for (uint32_t position = 0; position < shard.positions->size(); ++position) {
    if (HasPosition(positions, position)) nodes.push_back((*shard.positions)[position]);
  }
  const auto is_usable = [this](NodeId id) {
    if (open_requests_.contains(id)) return true;
    const NodeInfo* node = map_->FindNode(id);
    return node != nullptr && !IsMarkedNode(*node) && !fetcher_.IsDemoted(id) &&
           id != fetcher_.local_node_;
  };
  if (nodes.empty() || !std::ranges::all_of(nodes, is_usable)) return false;
  for (const NodeId id : nodes) {
    Request*& request = open_requests_[id];
    if (request == nullptr || request->indexes.size() == kMaxNodeReadChunkCount) {
      request = &unanswered_requests_.emplace_back(map_->FindNode(id));
      request->indexes.reserve(kMaxNodeReadChunkCount);
    }
    request->indexes.push_back(index);
  }
  return true;
}

Task<> ChunkFetcher::NodeRound::CallNode(std::list<Request>::iterator request) {
  const std::vector<size_t>& indexes = request->indexes;
  ReadNodeChunksRequest message;
  message.hashes.reserve(indexes.size());
  for (const size_t index : indexes) message.hashes.push_back(hashes_[index]);
  fetcher_.requested_chunk_count_ += indexes.size();
  const absl::Cleanup uncount_chunks = [this, chunk_count = indexes.size()] {
    fetcher_.requested_chunk_count_ -= chunk_count;
  };
  Result<ReadNodeChunksReply> reply =
      co_await fetcher_.router_.GetEndpoint().Call(request->node->address, ShardId{}, message);
  if (reply.ok() && reply->chunks.size() == indexes.size()) {
    fetcher_.RecordAnswer(request->node->id, start_time_);
    if (reply->has_timed_out) fetcher_.late_node_round_time_ = GetTime();
    for (auto record = reply->chunks.begin(); const size_t index : indexes) {
      if (!record->bytes.empty() && record->descriptor.hash == hashes_[index]) {
        records_[index].reserve(record->fragment ? record->fragment->data_count : 1);
        records_[index].push_back(std::move(*record));
      }
      ++record;
    }
  } else if (reply.status().code() == ErrorCode::kNotLeader) {
    // A node of release 0.4.0 lacks the method, but serves the requests of GroupRead.
    fetcher_.late_node_round_time_ = GetTime();
  } else {
    fetcher_.DemoteNode(request->node->id);
  }
  unanswered_requests_.erase(request);
  if (unanswered_requests_.empty()) round_ended_.NotifyAll();
}

bool ChunkFetcher::NodeRound::HasQueuedReply() const {
  return std::ranges::any_of(unanswered_requests_, [this](const Request& request) {
    return fetcher_.IsReplyQueued(request.node->id, start_time_);
  });
}

Task<> ChunkFetcher::NodeRound::WaitForHedge() {
  while (!hedge_permit_) {
    co_await fetcher_.WaitUntilLate(start_time_);
    fetcher_.late_node_round_time_ = GetTime();
    size_t chunk_count = 0;
    for (const Request& request : unanswered_requests_) {
      fetcher_.DemoteNode(request.node->id);
      chunk_count += request.indexes.size();
    }
    if (GetTime() >= start_time_ + kReplyProgressTimeout && !HasQueuedReply()) break;
    if (unanswered_requests_.size() > kMaxHedgedRequestCount) {
      co_await SleepFor(kMinHedgeDelay);
    } else {
      hedge_permit_ = co_await fetcher_.AcquireHedgePermit(start_time_, chunk_count);
    }
  }
  round_ended_.NotifyAll();
}

Task<std::vector<size_t>> ChunkFetcher::NodeRound::CollectChunks() {
  if (!unanswered_requests_.empty()) {
    const Future<> ended = round_ended_.Wait();
    calls_.Spawn(WaitForHedge());
    co_await ended;
    calls_.CancelAll();
    unanswered_requests_.clear();
  }
  std::vector<Future<VerificationJob>> jobs;
  jobs.reserve(covered_indexes_.size());
  for (const size_t index : covered_indexes_) {
    std::vector<EncodedChunk>& records = records_[index];
    const uint64_t byte_count = records.empty() ? 0 : records.front().descriptor.size;
    VerificationJob job;
    job.decoding.chunks.push_back({std::move(records)});
    jobs.push_back(fetcher_.verifier_.RunJob(std::move(job), byte_count));
  }
  std::vector<size_t> unread_indexes;
  for (auto future = jobs.begin(); const size_t index : covered_indexes_) {
    VerificationJob job = co_await *future++;
    if (job.intact_chunks.empty()) {
      unread_indexes.push_back(index);
    } else {
      results_[index] = std::move(job.intact_chunks.front());
    }
  }
  co_return unread_indexes;
}

}  // namespace hivefs
