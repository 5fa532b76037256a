#include "transfer/chunk_fetcher.h"

#include <algorithm>
#include <deque>
#include <optional>

#include "async/notifier.h"
#include "async/wait.h"
#include "protocol/chunk_admin.h"
#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "rpc/fan_out.h"
#include "transfer/chunk_verification.h"
#include "transfer/node_round.h"
#include "transfer/shard_groups.h"

namespace hivefs {
namespace {

constexpr size_t kMaxReadGroupChunkCount = 32;
constexpr Duration kMaxReorderingTime = 5s;
constexpr Duration kDeadlineExtension = 5s;
// While more chunks are requested, their replies would delay the control connection's other calls.
constexpr size_t kMaxControlChunkCount = 8;
constexpr Duration kDemotionDuration = 3s;
constexpr Duration kLookupTimeout = 1s;
// Enough for three rounds that each wait for a silent node.
constexpr Duration kCheckReadTimeout = 8s;
constexpr Duration kMaxReadRetryInterval = 500ms;
// After this time, which doubles, a coded read asks again without waiting for the stalled members.
constexpr Duration kFirstMemberRoundTimeout = 1s;
constexpr uint64_t kMaxVerificationBatchBytes = 512 * kKiB;

static_assert(kMaxReadGroupChunkCount <= kMaxGatheredChunkCount);

}  // namespace

ChunkFetcher::ChunkFetcher(Environment& environment, ShardRouter& router, NodeId local_node)
    : verifier_(environment, kMaxVerificationBatchBytes),
      router_(router),
      local_node_(local_node) {}

void ChunkFetcher::VerificationJob::Run() {
  intact_chunks = std::exchange(decoding, {}).DecodeChunks(code);
  for (EncodedChunk& copy : std::exchange(copies, {})) {
    if (Result<Buffer> bytes = VerifyChunk(copy); bytes.ok())
      intact_chunks.push_back({.encoded = std::move(copy), .bytes = *std::move(bytes)});
  }
}

// Reads one group of a call, and writes each outcome to `results`.
class ChunkFetcher::GroupRead {
 public:
  GroupRead(ChunkFetcher& fetcher, ChunkShardGroup group,
            std::vector<Result<FetchedChunk>>& results, const RequiredFragments* fragments)
      : fetcher_(fetcher),
        shard_(group.shard),
        pending_(std::move(group.chunks)),
        results_(results),
        records_(fragments) {}

  // For a repair, whose result only postpones the chunk, so it need not wait for a lost node.
  Task<> RunOnce() {
    is_repair_ = true;
    bool have_all_answered = co_await AskReplicas();
    // The first round of a coded read is not exhaustive, and any round may leave requests running.
    while (!pending_.empty() && (round_count_ == 1 || member_requests_.size() > 0))
      have_all_answered = co_await AskReplicas();
    if (have_all_answered && !has_io_errors_) FailAsDamaged();
  }

  // Leaves chunks pending only if the shard has been split.
  Task<> RunWithRetries() {
    // A copy that moves between replicas, or a chunk that is deleted and stored again, can evade
    // one round.
    int complete_round_count = 0;
    for (Duration interval = 20ms;; interval = std::min(2 * interval, kMaxReadRetryInterval)) {
      if (IsShardSplit()) co_return;
      const bool have_all_answered = co_await AskReplicas();
      if (pending_.empty()) co_return;
      const Status lookup_status = co_await FailDeletedChunks();
      // While the shard has no leader, its nodes may be running without their disks. A round at the
      // end of such an outage looks complete, so rounds must not accumulate across outages.
      if (!lookup_status.ok()) complete_round_count = 0;
      if (have_all_answered && lookup_status.ok() && ++complete_round_count == 3) FailAsDamaged();
      if (pending_.empty()) co_return;
      co_await SleepFor(interval);
    }
  }

  std::vector<GroupedChunk> TakePendingChunks() { return std::exchange(pending_, {}); }

  bool HasQueuedReply() const {
    return std::ranges::any_of(start_times_,
                               [this](const auto& entry) { return IsReplyQueued(entry.first); });
  }

 private:
  bool IsShardSplit() const { return fetcher_.router_.GetShardMap()->FindShard(shard_) == nullptr; }

  bool IsReplyQueued(NodeId node) const {
    const auto start_time = start_times_.find(node);
    return start_time != start_times_.end() && fetcher_.IsReplyQueued(node, start_time->second);
  }

  // Ends when the next replica should be asked too.
  Task<> WaitForHedge(NodeId node, std::optional<Semaphore::Permit>& permit, TimePoint start_time) {
    while (true) {
      co_await fetcher_.WaitUntilLate(start_time);
      if (round_count_ > 0 && !start_times_.contains(node)) co_return;  // A member has answered.
      fetcher_.DemoteNode(node);
      const bool may_be_queued =
          GetTime() < start_time + kReplyProgressTimeout || IsReplyQueued(node);
      if (permit || !may_be_queued) co_return;
      // Repairs fill the node's own link, so a second request would only double their bytes.
      if (is_repair_ && IsReplyQueued(node)) {
        co_await SleepFor(kMinHedgeDelay);
        continue;
      }
      permit = co_await fetcher_.AcquireHedgePermit(start_time, pending_.size());
    }
  }

  // Returns true if every replica has answered or is skipped, and none knows of a newer shard map.
  Task<bool> AskReplicas() {
    return fetcher_.router_.GetShardMap()->erasure_code ? AskMembers() : AskCopyHolders();
  }

  Task<bool> AskCopyHolders() {
    const uint64_t map_version = fetcher_.router_.GetShardMap()->version;
    const std::vector<NodeInfo> nodes = fetcher_.RankReplicas(shard_);
    answer_count_ = 0;
    std::optional<Semaphore::Permit> hedge_permit;
    TaskScope requests;
    for (const NodeInfo& node : nodes) {
      requests.Spawn(AskReplica(node));
      TaskScope hedge_timer;
      bool is_hedge_due = false;
      if (&node != &nodes.back()) {
        hedge_timer.Spawn([&]() -> Task<> {
          co_await WaitForHedge(node.id, hedge_permit, GetTime());
          is_hedge_due = true;
          request_ended_.NotifyAll();
        });
      }
      while (!pending_.empty() && requests.size() > 0 && !is_hedge_due) {
        co_await request_ended_.Wait();
      }
      if (pending_.empty()) break;
    }
    co_return answer_count_ == nodes.size() && newest_map_version_ <= map_version &&
        !IsShardSplit();
  }

  Task<> AskReplica(NodeInfo node) {
    const Status status = co_await ReadFromNode(node);
    co_await EndRequest(node, status, /*is_exhaustive=*/true);
  }

  Task<> EndRequest(const NodeInfo& node, Status status, bool is_exhaustive) {
    // A silent node may have the only intact copy. Only an operator can declare that it is gone.
    const bool is_skipped = node.is_lost && (node.accepts_data_loss || is_repair_);
    if (is_exhaustive && (status.ok() || is_skipped)) ++answer_count_;
    if (!status.ok()) fetcher_.DemoteNode(node.id);
    ShardRouter& router = fetcher_.router_;
    // kNotLeader means that the replica has moved, or is not open yet.
    if (status.code() == ErrorCode::kNotLeader ||
        (!pending_.empty() && newest_map_version_ > router.GetShardMap()->version)) {
      Result<ShardMap> map =
          co_await router.GetEndpoint().Call(node.address, ShardId{}, GetShardMapRequest{});
      if (map.ok()) router.UpdateShardMap(*std::move(map));
    }
    request_ended_.NotifyAll();
  }

  // AskReplicas for an erasure-coded shard. The first round asks the fewest members that can have
  // the chunks, and the others only after a failure or a delay. Each later round gathers all
  // records from all replicas.
  Task<bool> AskMembers() {
    const std::shared_ptr<const ShardMap> map = fetcher_.router_.GetShardMap();
    const bool is_first_round = ++round_count_ == 1;
    const ShardInfo* shard = map->FindShard(shard_);
    if (shard == nullptr) co_return false;
    const auto wait_for_requests = [this](bool ends_at_hedge) -> Task<> {
      while (!pending_.empty() && member_requests_.size() > 0 && !(ends_at_hedge && is_hedge_due_))
        co_await request_ended_.Wait();
    };
    answer_count_ = 0;
    if (is_first_round) {
      for (auto& [node, request] : PlanFirstRound(*map, *shard))
        member_requests_.Spawn(ReadFromMember(map, node, std::move(request)));
      TaskScope hedge_timer;
      hedge_timer.Spawn(WaitForMemberHedge());
      co_await wait_for_requests(/*ends_at_hedge=*/true);
    }
    if (!pending_.empty()) {
      for (const NodeId node : shard->ListReplicaNodes()) {
        if (!start_times_.contains(node))
          member_requests_.Spawn(GatherFromMember(*map->FindNode(node)));
      }
      co_await AwaitFor(round_timeout_, wait_for_requests(/*ends_at_hedge=*/false));
    }
    if (pending_.empty()) member_requests_.CancelAll();
    if (member_requests_.size() == 0) member_hedge_permit_.reset();
    if (member_requests_.size() > 0) round_timeout_ = std::min<Duration>(2 * round_timeout_, 1min);
    co_return answer_count_ == shard->nodes.size() + shard->leaving_nodes.size() &&
        newest_map_version_ <= map->version && !IsShardSplit();
  }

  std::map<NodeId, ReadChunksRequest> PlanFirstRound(const ShardMap& map, const ShardInfo& shard) {
    const auto get_penalty = [&](NodeId node) {
      if (node == fetcher_.local_node_) return 4;
      return (IsMarkedNode(*map.FindNode(node)) ? 2 : 0) + (fetcher_.IsDemoted(node) ? 1 : 0);
    };
    // The source of a move has the very fragments that its target needs.
    if (records_.RequiresFragments() && shard.leaving_nodes.size() == 1 && !shard.substitute_node &&
        get_penalty(shard.leaving_nodes.front()) == 0) {
      return {{shard.leaving_nodes.front(), {.hashes = GetPendingHashes()}}};
    }
    return PlanRecordReads(GetErasureCode(map), shard, GetPendingHashes(), get_penalty);
  }

  // One timer serves all requests of the first round, since they start together.
  Task<> WaitForMemberHedge() {
    const TimePoint start_time = GetTime();
    co_await SleepFor(kMinHedgeDelay);
    for (NodeId node; !start_times_.empty() && !start_times_.contains(node);) {
      node = start_times_.begin()->first;
      co_await WaitForHedge(node, member_hedge_permit_, start_time);
    }
    for (const auto& request : start_times_) fetcher_.DemoteNode(request.first);
    is_hedge_due_ |= !start_times_.empty();
    request_ended_.NotifyAll();
  }

  Task<> ReadFromMember(std::shared_ptr<const ShardMap> map, NodeId id, ReadChunksRequest request) {
    const NodeInfo& node = *map->FindNode(id);
    Result<ReadChunksReply> reply = co_await CallNode(node, request);
    if (reply.ok()) co_await AcceptRecords(node, std::move(reply->chunks));
    is_hedge_due_ |= !reply.ok();
    co_await EndRequest(node, reply.status(), /*is_exhaustive=*/false);
  }

  Task<> GatherFromMember(NodeInfo node) {
    const uint64_t round = round_count_;
    GatherRecordsRequest request{GetPendingHashes()};
    std::erase_if(request.hashes, [&](const ChunkHash& hash) {
      return round == 1 && records_.HasRecordFrom(hash, node.id);
    });
    if (request.hashes.empty()) co_return;
    Result<ReadChunksReply> reply = co_await CallNode(node, request);
    if (reply.ok()) co_await AcceptRecords(node, std::move(reply->chunks));
    co_await EndRequest(node, reply.status(), round > 1 && round == round_count_);
  }

  Task<> AcceptRecords(const NodeInfo& node, std::vector<EncodedChunk> records) {
    std::erase_if(records, [this](const EncodedChunk& record) {
      return record.bytes.empty() || FindPendingChunk(record.descriptor.hash) == pending_.end();
    });
    DecodingJob job = records_.AddRecords(node.id, std::move(records));
    if (job.chunks.empty()) co_return;
    const uint64_t byte_count = job.byte_count;
    const ErasureCode code = GetErasureCode(*fetcher_.router_.GetShardMap());
    co_await VerifyChunks({.decoding = std::move(job), .code = code}, byte_count);
  }

  template <typename Request>
  Task<Result<ReadChunksReply>> CallNode(const NodeInfo& node, const Request& request) {
    const TimePoint start_time = start_times_[node.id] = GetTime();
    fetcher_.requested_chunk_count_ += request.hashes.size();
    const absl::Cleanup end_request = [&] {
      start_times_.erase(node.id);
      fetcher_.requested_chunk_count_ -= request.hashes.size();
    };
    Method method = Request::kMethod;
    if (fetcher_.requested_chunk_count_ > kMaxControlChunkCount) method.min_bulk_bytes = 0;
    const Buffer bytes = HIVEFS_CO_TRY(co_await fetcher_.router_.GetEndpoint().CallRaw(
        node.address, shard_, method, EncodeToBuffers(request)));
    ReadChunksReply reply = HIVEFS_CO_TRY(DecodeMessage<ReadChunksReply>(bytes));
    HIVEFS_CO_TRY(CheckAnsweringNode(node, reply.node));
    fetcher_.RecordAnswer(node.id, start_time);
    newest_map_version_ = std::max(newest_map_version_, reply.map_version);
    has_io_errors_ |= reply.has_io_errors && !node.accepts_data_loss;
    co_return reply;
  }

  Task<Status> ReadFromNode(const NodeInfo& node) {
    ReadChunksRequest request{.hashes = GetPendingHashes()};
    while (!request.hashes.empty()) {
      ReadChunksReply reply = HIVEFS_CO_TRY(co_await CallNode(node, request));
      const auto count = std::ssize(reply.chunks);
      if (count == 0 || count > std::ssize(request.hashes)) {
        co_return MakeError(ErrorCode::kCorruption, "node {} returned {} chunks for {} hashes",
                            node.id, count, request.hashes.size());
      }
      if (co_await AcceptChunks(std::move(reply.chunks)) || request.verifies_hashes) {
        request.hashes.erase(request.hashes.begin(), request.hashes.begin() + count);
      } else {
        request.verifies_hashes = true;  // The repeat makes the node find and repair the damage.
      }
    }
    co_return Status();
  }

  // Returns false if some bytes do not match their hash.
  Task<bool> AcceptChunks(std::vector<EncodedChunk> chunks) {
    std::erase_if(chunks, [](const EncodedChunk& chunk) { return chunk.bytes.empty(); });
    const size_t received_count = chunks.size();
    uint64_t byte_count = 0;
    for (const EncodedChunk& chunk : chunks) byte_count += chunk.descriptor.size;
    co_return co_await VerifyChunks({.copies = std::move(chunks)}, byte_count) == received_count;
  }

  // Sets the result of each intact chunk, and returns their number.
  Task<size_t> VerifyChunks(VerificationJob job, uint64_t byte_count) {
    job = co_await fetcher_.verifier_.RunJob(std::move(job), byte_count);
    for (const FetchedChunk& chunk : job.intact_chunks)
      SetResult(chunk.encoded.descriptor.hash, chunk);
    co_return job.intact_chunks.size();
  }

  Task<Status> FailDeletedChunks() {
    const LookupChunksRequest request{.hashes = GetPendingHashes()};
    const LookupChunksReply reply =
        HIVEFS_CO_TRY(co_await fetcher_.router_.Call(shard_, request, GetTime() + kLookupTimeout));
    for (size_t index = 0; index < std::min(reply.entries.size(), request.hashes.size()); ++index) {
      if (reply.entries[index].size != 0) continue;
      const ChunkHash& hash = request.hashes[index];
      SetResult(hash, MakeError(ErrorCode::kNotFound, "chunk {} is not stored", hash.ToHex()));
    }
    co_return Status();
  }

  void FailAsDamaged() {
    for (const ChunkHash& hash : GetPendingHashes()) {
      SetResult(hash, MakeError(ErrorCode::kCorruption,
                                "no replica of shard {} has an intact copy of chunk {}", shard_,
                                hash.ToHex()));
    }
  }

  std::vector<GroupedChunk>::iterator FindPendingChunk(const ChunkHash& hash) {
    return std::ranges::find_if(
        pending_, [&](const GroupedChunk& pending) { return pending.descriptor.hash == hash; });
  }

  void SetResult(const ChunkHash& hash, const Result<FetchedChunk>& result) {
    const auto chunk = FindPendingChunk(hash);
    if (chunk == pending_.end()) return;
    for (const size_t index : chunk->indexes) results_[index] = result;
    pending_.erase(chunk);
  }

  std::vector<ChunkHash> GetPendingHashes() const {
    std::vector<ChunkHash> hashes;
    hashes.reserve(pending_.size());
    for (const GroupedChunk& chunk : pending_) hashes.push_back(chunk.descriptor.hash);
    return hashes;
  }

  ChunkFetcher& fetcher_;
  const ShardId shard_;
  std::vector<GroupedChunk> pending_;
  std::vector<Result<FetchedChunk>>& results_;
  std::map<NodeId, TimePoint> start_times_;  // Of the unanswered requests.
  size_t answer_count_ = 0;
  uint64_t newest_map_version_ = 0;
  bool has_io_errors_ = false;
  bool is_repair_ = false;
  Notifier request_ended_;

  // Only for an erasure-coded shard.
  RecordCollector records_;
  uint64_t round_count_ = 0;
  Duration round_timeout_ = kFirstMemberRoundTimeout;
  bool is_hedge_due_ = false;
  std::optional<Semaphore::Permit> member_hedge_permit_;
  TaskScope member_requests_;
};

Task<std::vector<Result<Buffer>>> ChunkFetcher::ReadChunks(std::vector<ChunkHash> hashes,
                                                           TimePoint deadline) {
  std::vector<Result<Buffer>> results;
  results.reserve(hashes.size());
  for (Result<FetchedChunk>& chunk : co_await FetchChunks(std::move(hashes), true, deadline)) {
    results.push_back(chunk.ok() ? Result<Buffer>(std::move(chunk->bytes)) : chunk.status());
  }
  co_return results;
}

Task<Result<Buffer>> ChunkFetcher::ReadChunk(ChunkHash hash, TimePoint deadline) {
  co_return (co_await ReadChunks({hash}, deadline)).front();
}

Task<std::vector<Result<EncodedChunk>>> ChunkFetcher::ReadEncodedChunks(
    std::vector<ChunkHash> hashes, TimePoint deadline, const RequiredFragments* fragments) {
  std::vector<Result<EncodedChunk>> results;
  results.reserve(hashes.size());
  for (Result<FetchedChunk>& chunk :
       co_await FetchChunks(std::move(hashes), false, deadline, fragments)) {
    results.push_back(chunk.ok() ? Result<EncodedChunk>(std::move(chunk->encoded))
                                 : chunk.status());
  }
  co_return results;
}

Task<std::vector<Status>> ChunkFetcher::CheckCopies(ShardId shard, std::vector<ChunkHash> hashes) {
  std::vector<Status> results(hashes.size(), Status(ErrorCode::kTimeout, "not examined in time"));
  for (const NodeInfo& node : RankReplicas(shard)) {
    if (router_.GetShardMap()->erasure_code) break;  // One located fragment proves nothing.
    const std::optional<Result<LocateChunksReply>> reply = co_await AwaitFor(
        kLookupTimeout,
        router_.GetEndpoint().Call(node.address, shard, LocateChunksRequest{hashes}));
    if (!reply || !reply->ok() || (*reply)->copies.size() != hashes.size()) {
      DemoteNode(node.id);
      continue;
    }
    for (size_t index = 0; index < hashes.size(); ++index) {
      if ((*reply)->copies[index]) results[index] = Status();
    }
    if (std::ranges::all_of(results, &Status::ok)) co_return results;
  }
  // A replica does not locate a copy that is staged, or that had a transient read error.
  const TimePoint deadline = GetTime() + kCheckReadTimeout;
  for (size_t next_index = 0; next_index < hashes.size() && GetTime() < deadline;) {
    std::vector<size_t> indexes;
    std::vector<ChunkHash> batch;
    for (; next_index < hashes.size() && batch.size() < kMaxReadGroupChunkCount; ++next_index) {
      if (results[next_index].ok()) continue;
      indexes.push_back(next_index);
      batch.push_back(hashes[next_index]);
    }
    const std::vector<Result<Buffer>> reads = co_await ReadChunks(std::move(batch), deadline);
    for (size_t index = 0; index < reads.size(); ++index)
      results[indexes[index]] = reads[index].status();
  }
  co_return results;
}

void ChunkFetcher::DemoteNode(NodeId node) {
  demotion_deadlines_[node] = GetTime() + kDemotionDuration;
}

bool ChunkFetcher::IsDemoted(NodeId node) const {
  const auto demotion = demotion_deadlines_.find(node);
  return demotion != demotion_deadlines_.end() && GetTime() < demotion->second;
}

void ChunkFetcher::RecordAnswer(NodeId node, TimePoint start_time) {
  mean_latency_ += (GetTime() - start_time - mean_latency_) / 8;
  TimePoint& answered_start_time = answered_start_times_[node];
  answered_start_time = std::max(answered_start_time, start_time);
}

bool ChunkFetcher::IsReplyQueued(NodeId node, TimePoint start_time) {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const NodeInfo* info = map->FindNode(node);
  if (info == nullptr) return false;
  const TimePoint progress_time = router_.GetEndpoint().GetReplyProgressTime(info->address);
  return GetTime() < progress_time + kReplyProgressTimeout &&
         answered_start_times_[node] < start_time + kMaxReorderingTime;
}

TimePoint ChunkFetcher::GetHedgeTime(TimePoint start_time) const {
  return start_time + std::max(kMinHedgeDelay, 4 * mean_latency_);
}

Task<> ChunkFetcher::WaitUntilLate(TimePoint start_time) {
  while (GetTime() < GetHedgeTime(start_time))
    co_await SleepUntil(std::min(GetHedgeTime(start_time), GetTime() + kReplyProgressTimeout));
}

Task<std::optional<Semaphore::Permit>> ChunkFetcher::AcquireHedgePermit(TimePoint start_time,
                                                                        size_t chunk_count) {
  std::optional<Semaphore::Permit> permit =
      co_await AwaitFor(kMinHedgeDelay, hedge_budget_.Acquire(chunk_count));
  if (GetTime() < GetHedgeTime(start_time)) permit.reset();
  co_return permit;
}

Task<std::vector<Result<FetchedChunk>>> ChunkFetcher::FetchChunks(
    std::vector<ChunkHash> hashes, bool retries, TimePoint deadline,
    const RequiredFragments* fragments) {
  std::vector<Result<FetchedChunk>> results(
      hashes.size(), Status(ErrorCode::kTimeout, "no replica with the chunk is reachable"));

  NodeRound node_round(*this, hashes, results);
  std::deque<GroupRead> reads;
  Notifier read_ended;
  std::function<void(std::vector<ChunkShardGroup>)> start_reads;
  TaskScope tasks;
  start_reads = [&](std::vector<ChunkShardGroup> groups) {
    for (ChunkShardGroup& group : groups) {
      tasks.Spawn(
          [&, &read = reads.emplace_back(*this, std::move(group), results, fragments)]() -> Task<> {
            Task<> task = retries ? read.RunWithRetries() : read.RunOnce();
            co_await task;
            if (std::vector<GroupedChunk> pending = read.TakePendingChunks();
                retries && !pending.empty())
              start_reads(RegroupChunks(*router_.GetShardMap(), std::move(pending)));
            read_ended.NotifyAll();
          });
    }
  };
  const auto start_reads_of = [&](const std::vector<size_t>& indexes) {
    std::vector<ChunkDescriptor> chunks;
    chunks.reserve(indexes.size());
    for (const size_t index : indexes) chunks.push_back({.hash = hashes[index]});
    std::vector<ChunkShardGroup> groups =
        GroupChunksByShard(*router_.GetShardMap(), chunks, kMaxReadGroupChunkCount);
    for (ChunkShardGroup& group : groups) {
      for (GroupedChunk& chunk : group.chunks) {
        for (size_t& index : chunk.indexes) index = indexes[index];
      }
    }
    start_reads(std::move(groups));
  };
  const std::vector<size_t> other_indexes = node_round.SendRequests(/*is_repair=*/!retries);
  start_reads_of(other_indexes);
  if (other_indexes.size() < hashes.size()) {
    tasks.Spawn([&]() -> Task<> {
      start_reads_of(co_await node_round.CollectChunks());
      read_ended.NotifyAll();
    });
  }
  const auto wait_for_reads = [&]() -> Task<> {
    while (tasks.size() > 0) co_await read_ended.Wait();
  };
  while (!co_await AwaitUntil(deadline, wait_for_reads())) {
    if (!node_round.HasQueuedReply() && std::ranges::none_of(reads, &GroupRead::HasQueuedReply))
      break;
    deadline = GetTime() + kDeadlineExtension;
  }
  tasks.CancelAll();
  co_return results;
}

std::vector<NodeInfo> ChunkFetcher::RankReplicas(ShardId shard) const {
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  if (map->FindShard(shard) == nullptr) return {};
  const ShardInfo& info = *map->FindShard(shard);
  std::vector<NodeId> ids = GetHolderNodes(*map, info);
  // A repair reads each chunk once, so no holder's cache is worth preferring.
  if (std::erase(ids, local_node_) > 0 && !ids.empty()) {
    std::swap(ids.front(), ids[GenerateRandom() % ids.size()]);
  }
  for (const NodeId id : info.nodes) {
    if (std::ranges::find(ids, id) == ids.end()) ids.push_back(id);
  }
  ids.insert(ids.end(), info.leaving_nodes.begin(), info.leaving_nodes.end());

  std::vector<NodeInfo> nodes;
  std::vector<NodeInfo> demoted_nodes;
  std::vector<NodeInfo> marked_nodes;
  for (const NodeId id : ids) {
    const NodeInfo* node = map->FindNode(id);
    if (node == nullptr || id == local_node_) continue;
    if (IsMarkedNode(*node)) {
      marked_nodes.push_back(*node);
      continue;
    }
    (IsDemoted(id) ? demoted_nodes : nodes).push_back(*node);
  }
  nodes.insert(nodes.end(), demoted_nodes.begin(), demoted_nodes.end());
  nodes.insert(nodes.end(), marked_nodes.begin(), marked_nodes.end());
  return nodes;
}

}  // namespace hivefs
