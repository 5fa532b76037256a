#include "control/probe_service.h"

#include <absl/cleanup/cleanup.h>

#include "async/wait.h"
#include "chunking/hash.h"

namespace hivefs {
namespace {

constexpr Duration kStallTimerInterval = 100ms;
constexpr Duration kChunkRateWindow = 800ms;
// A larger probe file is truncated after the write.
constexpr uint64_t kMaxRetainedProbeBytes = 16 * kKiB;

Status CheckProbeSize(uint64_t byte_count) {
  if (byte_count <= kMaxProbeBytes && byte_count % kDiskBlockSize == 0) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "the probe has {} bytes; expected a multiple of {}, up to {}", byte_count,
                   kDiskBlockSize, kMaxProbeBytes);
}

Task<Result<std::shared_ptr<File>>> OpenProbeFile(Disk& disk, std::string directory) {
  const std::string path = directory + "/latency-probe";
  Result<std::shared_ptr<File>> file = co_await disk.OpenFile(path, {.direct = true});
  if (file.ok()) co_return file;
  // The mount point of a detached disk lacks this subdirectory.
  HIVEFS_CO_TRY(co_await disk.ListDirectory(directory + "/containers"));
  co_return co_await disk.OpenFile(path, {.create = true, .direct = true});
}

Task<Status> WriteProbeFile(Disk& disk, std::string directory, Buffer bytes) {
  const std::shared_ptr<File> file =
      HIVEFS_CO_TRY(co_await OpenProbeFile(disk, std::move(directory)));
  HIVEFS_CO_TRY(co_await file->WriteAndSync(0, BufferList(1, bytes)));
  if (bytes.size() <= kMaxRetainedProbeBytes) co_return Status();
  co_return co_await file->Truncate(kMaxRetainedProbeBytes);
}

}  // namespace

ProbeService::ProbeService(Environment& environment, ShardRouter& router,
                           std::function<std::vector<std::string>()> list_directories,
                           std::function<std::vector<NodeId>()> list_delaying_nodes,
                           std::function<ChunkByteCounts()> count_chunk_bytes)
    : environment_(environment),
      router_(router),
      list_directories_(std::move(list_directories)),
      list_delaying_nodes_(std::move(list_delaying_nodes)),
      count_chunk_bytes_(std::move(count_chunk_bytes)) {
  RpcEndpoint& endpoint = router.GetEndpoint();
  registrations_.push_back(
      endpoint.Serve<ProbeRequest>(ShardId{}, std::bind_front(&ProbeService::HandleProbe, this)));
  registrations_.push_back(endpoint.Serve<ProbePeersRequest>(
      ShardId{}, std::bind_front(&ProbeService::HandleProbePeers, this)));
  tasks_.Spawn(MeasureStalls());
}

Task<Result<Buffer>> ProbeService::HandleProbe(const Identity& /*caller*/, ProbeRequest request) {
  HIVEFS_CO_TRY(CheckProbeSize(request.bytes.size()));
  ++incoming_probe_count_;
  const absl::Cleanup end_probe = [this] {
    --incoming_probe_count_;
    probe_ended_.NotifyAll();
  };
  std::vector<Future<>> turns;
  for (EventLoop* loop : environment_.GetLoops()) {
    const Promise<> turn;
    turns.push_back(turn.GetFuture());
    loop->Post([turn] { turn.SetValue(); });
  }
  for (const Future<>& turn : turns) co_await turn;
  co_await environment_.RunOnWorker(
      [bytes = request.bytes] { return ComputeChunkHash(bytes.view()); });
  std::vector<Task<Status>> writes;
  const std::vector<std::string> directories = list_directories_();
  writes.reserve(directories.size());
  for (const std::string& directory : directories) {
    writes.push_back(WriteProbeFile(environment_.GetDisk(), directory, request.bytes));
  }
  // Only the duration matters. The chunk store detects disks that fail or are full.
  co_await AwaitAll(std::move(writes));
  co_return std::move(request.bytes);
}

Task<Result<ProbePeersReply>> ProbeService::HandleProbePeers(const Identity& /*caller*/,
                                                             ProbePeersRequest request) {
  HIVEFS_CO_TRY(CheckProbeSize(request.byte_count));
  const Buffer bytes = Buffer::FromString(std::string(request.byte_count, 'p'));
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const TimePoint deadline = GetTime() + kProbeTimeout;
  ProbePeersReply reply;
  std::vector<Task<>> probes;
  for (const NodeId target : request.targets) {
    if (const NodeInfo* node = map->FindNode(target))
      probes.push_back(MeasureLatency(*node, bytes, reply));
  }
  co_await AwaitAll(std::move(probes));
  // The stall and the chunk rate must cover the time that this node's own probes took.
  while (incoming_probe_count_ > 0 && co_await AwaitUntil(deadline, probe_ended_.Wait())) {
  }
  reply.stall_us = std::exchange(longest_stall_, {}) / 1us;
  if (auto nodes = list_delaying_nodes_(); !nodes.empty()) reply.delaying_nodes = std::move(nodes);
  const auto [stored_rate, served_rate] = UpdateChunkRates();
  reply.stored_bytes_per_second = stored_rate;
  reply.served_bytes_per_second = served_rate;
  co_return reply;
}

ProbeService::ChunkByteCounts ProbeService::UpdateChunkRates() {
  const auto [now, counts] = chunk_byte_counts_.emplace_back(GetTime(), count_chunk_bytes_());
  while (chunk_byte_counts_.size() > 1 && chunk_byte_counts_[1].first + kChunkRateWindow <= now)
    chunk_byte_counts_.pop_front();
  const auto [start_time, start_counts] = chunk_byte_counts_.front();
  const int64_t elapsed_ms = std::max(now - start_time, kChunkRateWindow) / 1ms;
  return {(counts.first - start_counts.first) * 1000 / elapsed_ms,
          (counts.second - start_counts.second) * 1000 / elapsed_ms};
}

Task<> ProbeService::MeasureLatency(NodeInfo target, Buffer bytes, ProbePeersReply& reply) {
  const TimePoint start_time = GetTime();
  const std::optional<bool> has_succeeded =
      co_await AwaitFor(kProbeTimeout, SendProbe(target, std::move(bytes)));
  if (has_succeeded.value_or(true))
    reply.latencies_us[target.id] = std::min(GetTime() - start_time, kProbeTimeout) / 1us;
}

// The call outlives a timeout and delays the next, so that probes do not accumulate on a slow link.
Task<bool> ProbeService::SendProbe(NodeInfo target, Buffer bytes) {
  while (!probed_nodes_.insert(target.id).second) co_await probe_ended_.Wait();
  const Promise<bool> has_succeeded;
  tasks_.Spawn([this, target, bytes, has_succeeded]() -> Task<> {
    const Result<Buffer> reply =
        co_await router_.GetEndpoint().Call(target.address, ShardId{}, ProbeRequest{bytes});
    has_succeeded.SetValue(reply.ok());
    probed_nodes_.erase(target.id);
    probe_ended_.NotifyAll();
  });
  co_return co_await has_succeeded.GetFuture();
}

// Probes miss most short stalls, and all those of the node that starts the rounds.
Task<> ProbeService::MeasureStalls() {
  while (true) {
    // A fixed interval could fall into step with periodic stalls, and then miss all of them.
    const TimePoint due_time = GetTime() + (kStallTimerInterval / 2) +
                               Duration(GenerateRandom() % kStallTimerInterval.count());
    co_await SleepUntil(due_time);
    longest_stall_ = std::max(longest_stall_, GetTime() - due_time);
    UpdateChunkRates();
  }
}

}  // namespace hivefs
