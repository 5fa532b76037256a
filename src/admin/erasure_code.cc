#include "admin/erasure_code.h"

#include "admin/upgrade.h"
#include "node_status/node_space.h"
#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kConversionRequestTimeout = 10s;
constexpr Duration kConversionPollInterval = 500ms;

// Returns why the leader of `shard` converts no chunk, or nullopt.
std::optional<std::string> FindConversionObstacle(const PoolStatus& status,
                                                  const ShardInfo& shard) {
  for (const NodeId id : shard.nodes) {
    const NodeInfo& node = *status.map.FindNode(id);
    const auto report = status.reports.find(id);
    if (report == status.reports.end()) return node.name + " is down";
    if (IsMarkedNode(node)) return node.name + " is slow or stopping";
    if (!HasSpaceForConversion(GetChunkSpace(report->second.chunks)))
      return node.name + " is full; delete files, or add disks or nodes";
  }
  if (!shard.leaving_nodes.empty()) return "a replica is moving";
  return std::nullopt;
}

// A lower bound of the chunks that no repair, and so no conversion, can read.
uint64_t CountUnreadableChunks(const NodeReports& reports, ShardId shard) {
  uint64_t count = 0;
  for (const auto& [node, report] : reports) {
    if (const ChunkShardStatistics* replica = report.FindChunkShard(shard))
      count = std::max(count, replica->unrepairable_count);
  }
  return count;
}

}  // namespace

Status SelectErasureCode(std::string_view text, PoolLayout& layout) {
  const ErasureCode code = HIVEFS_TRY(ParseErasureCode(text));
  HIVEFS_TRY(CheckErasureCode(code, layout.nodes));
  layout.erasure_code = code;
  layout.replica_count = GetCopyCount(code);
  return {};
}

std::string DescribeRedundancy(const ShardMap& map) {
  return map.erasure_code ? "erasure code " + FormatErasureCode(*map.erasure_code)
                          : fmt::format("{} replicas", map.replica_count);
}

std::string DescribeConversion(const PoolStatus& status) {
  const PoolTotals& totals = status.totals;
  const uint64_t converted_count =
      totals.chunk_count - std::min(totals.chunk_count, totals.unconverted_count);
  std::string text = fmt::format("{}% done, {} of {} chunks remain",
                                 100 * converted_count / std::max<uint64_t>(totals.chunk_count, 1),
                                 totals.unconverted_count, totals.chunk_count);
  std::vector<std::string> obstacles;
  for (const ShardInfo& shard : status.map.chunk_shards) {
    const NodeReport* leader = FindLeaderReport(status.reports, shard.id);
    const ChunkShardStatistics* replica = leader ? leader->FindChunkShard(shard.id) : nullptr;
    if (replica != nullptr && replica->unconverted_count.value_or(0) == 0) continue;
    if (auto obstacle = FindConversionObstacle(status, shard)) obstacles.push_back(*obstacle);
  }
  if (obstacles.empty()) return text;
  return fmt::format("{}; paused in {} of {} shards, because {}", text, obstacles.size(),
                     status.map.chunk_shards.size(), obstacles.front());
}

Task<Status> StartConversion(ShardRouter& router, ErasureCode code, StepCallback report_step) {
  HIVEFS_CO_TRY(co_await RequireNodeLevel(router, kLevel1, "erasure coding"));
  report_step("setting the erasure code");
  while (true) {
    Result<ShardMap> map = co_await router.Call(kControlShard, SetErasureCodeRequest{code},
                                                GetTime() + kConversionRequestTimeout);
    if (map.ok()) router.UpdateShardMap(*map);
    if (map.status().code() != ErrorCode::kTimeout && map.status().code() != ErrorCode::kConflict)
      co_return map.status();
    report_step(fmt::format("waiting to begin: {}", map.status().message()));
    co_await SleepFor(kConversionPollInterval);
  }
}

Task<Status> WaitForConversion(ShardRouter& router, StepCallback report_step) {
  for (;; co_await SleepFor(kConversionPollInterval)) {
    const PoolStatus status = co_await CollectNodeReports(router);
    report_step("encoding: " + DescribeConversion(status));
    // A report may come from a leader that has not applied its log since a restart.
    const auto leaders =
        co_await CallShards(router, status.map.chunk_shards, GetChunkShardStatisticsRequest{},
                            GetTime() + kConversionRequestTimeout);
    uint64_t remaining_count = 0;
    const auto is_finished = [&](const Result<ChunkShardStatistics>& leader) {
      if (!leader.ok() || !leader->unconverted_count || leader->is_estimate) return false;
      remaining_count += *leader->unconverted_count;
      return *leader->unconverted_count <= CountUnreadableChunks(status.reports, leader->shard);
    };
    if (!std::ranges::all_of(leaders, is_finished)) continue;
    if (remaining_count == 0) co_return Status();
    co_return MakeError(ErrorCode::kCorruption,
                        "{} chunks are not encoded, and as many have no intact copy; `hivefs fsck "
                        "--deep` names the damaged files",
                        remaining_count);
  }
}

}  // namespace hivefs
