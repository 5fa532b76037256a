#include "audit/pool_audit.h"

#include "async/semaphore.h"
#include "audit/container_search.h"
#include "audit/namespace_audit.h"
#include "protocol/control.h"
#include "protocol/replica_comparison.h"
#include "rpc/split_retry.h"

namespace hivefs {
namespace {

constexpr uint32_t kHoldDurationMs = 30'000;
constexpr Duration kHoldRenewalInterval = 5s;
constexpr size_t kConcurrentShardsPerNode = 2;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kMapFetchTimeout = 5s;

Task<Result<AuditFindings>> AuditShardPart(ShardRouter& router, const ShardInfo& shard,
                                           AuditShardRequest request) {
  const auto map = router.GetShardMap();
  Status status = MakeError(ErrorCode::kUnavailable, "shard {} has no node", shard.id);
  request.shard = shard.id;
  // A large shard takes minutes, and a call fails if its node stalls for a second.
  for (size_t attempt = 0; attempt < kMaxAttemptCount * shard.nodes.size(); ++attempt) {
    if (attempt >= shard.nodes.size()) co_await SleepFor(kRetryDelay);
    const NodeInfo* node = map->FindNode(shard.nodes[attempt % shard.nodes.size()]);
    if (node == nullptr) continue;
    auto reply = co_await router.GetEndpoint().Call(node->address, {}, request);
    if (reply.ok()) co_return reply;
    status = reply.status();
    if (status.code() != ErrorCode::kShardSplit) continue;
    auto node_map = co_await CallNode(router.GetEndpoint(), *node, GetShardMapRequest{},
                                      GetTime() + kMapFetchTimeout);
    if (node_map.ok()) router.UpdateShardMap(*std::move(node_map));
    if (IsShardSplit(*router.GetShardMap(), shard.id)) break;
  }
  co_return status;
}

Task<Status> AuditShard(ShardRouter& router, const ShardInfo& shard, AuditShardRequest request,
                        AuditFindings& findings) {
  do {
    const Result<AuditFindings> part = co_await AuditShardPart(router, shard, request);
    if (const auto map = router.GetShardMap(); !part.ok() && IsShardSplit(*map, shard.id)) {
      // The descendants continue at `after_hash`, so no finding counts twice.
      for (const ShardInfo& descendant : FindOverlappingShards(*map, shard.id))
        HIVEFS_CO_TRY(co_await AuditShard(router, descendant, request, findings));
      co_return Status();
    }
    HIVEFS_CO_TRY(part.status());
    findings.Merge(*part);
    request.after_hash = part->last_hash;
  } while (request.after_hash);
  co_return Status();
}

Task<Result<AuditFindings>> AuditShards(ShardRouter& router, AuditShardRequest request,
                                        const std::function<void(std::string)>& report_step) {
  const auto map = router.GetShardMap();
  std::vector<ShardInfo> shards = map->chunk_shards;
  std::ranges::copy(map->metadata_shards, std::back_inserter(shards));
  AuditFindings findings;
  size_t finished_count = 0;
  Semaphore concurrency(kConcurrentShardsPerNode * map->nodes.size());
  const auto audit_shard = [&](const ShardInfo& shard) -> Task<Status> {
    const Semaphore::Permit permit = co_await concurrency.Acquire();
    HIVEFS_CO_TRY(co_await AuditShard(router, shard, request, findings));
    report_step(fmt::format("checked {} of {} shards", ++finished_count, shards.size()));
    co_return Status();
  };
  std::vector<Task<Status>> tasks;
  std::ranges::transform(shards, std::back_inserter(tasks), std::ref(audit_shard));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(tasks)));
  co_return findings;
}

// Fails with kFailedPrecondition if the hold was lost, as in a change of the control leader.
Task<Result<AuditFindings>> AuditOneEpoch(ShardRouter& router, bool is_deep, uint32_t page_count,
                                          const std::function<void(std::string)>& report_step,
                                          audit::UnsearchedNodes& unsearched_nodes) {
  const HoldGcRequest hold{GenerateRandom(), kHoldDurationMs};
  report_step("delivering reference counts");
  const uint64_t epoch = HIVEFS_CO_TRY(co_await router.Call(kControlShard, hold)).epoch;
  TaskScope renewal;
  renewal.Spawn([&]() -> Task<> {
    do {
      co_await SleepFor(kHoldRenewalInterval);
    } while ((co_await router.Call(kControlShard, hold)).ok());
  });
  // This follows the hold, which waits for the recount after a loss.
  unsearched_nodes = co_await audit::ListUnsearchedNodes(router);
  Result<AuditFindings> findings = co_await AuditShards(
      router, {{hold.holder_id, epoch}, {}, is_deep, {}, page_count}, report_step);
  renewal.CancelAll();
  const HoldGcReply last = HIVEFS_CO_TRY(co_await router.Call(kControlShard, hold));
  HIVEFS_CO_TRY(co_await router.Call(kControlShard, HoldGcRequest{hold.holder_id, 0}));
  if (last.epoch != epoch) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "garbage collection left epoch {} during the audit", epoch);
  }
  co_return findings;
}

// A chunk counts as missing only if the nodes of its shard have searched their containers for it.
Task<Result<AuditFindings>> AuditAndSearch(ShardRouter& router, bool is_deep, uint32_t page_count,
                                           const std::function<void(std::string)>& report_step) {
  std::optional<audit::UnsearchedNodes> failed_nodes;  // Of the search that preceded the audit.
  for (int failure_count = 0;;) {
    audit::UnsearchedNodes nodes;
    Result<AuditFindings> findings =
        co_await AuditOneEpoch(router, is_deep, page_count, report_step, nodes);
    if (findings.status().code() == ErrorCode::kFailedPrecondition &&
        ++failure_count < kMaxAttemptCount)
      continue;
    if (!findings.ok() || findings->missing_chunks == 0) co_return findings;
    if (!failed_nodes) {
      report_step("searching the containers for the missing chunks");
      const bool is_outdated = co_await audit::SearchContainers(router, nodes);
      failed_nodes = std::move(nodes);
      if (is_outdated) continue;
    }
    audit::MarkUnsearchedChunks(*router.GetShardMap(), *failed_nodes, *findings);
    co_return findings;
  }
}

Task<Status> FindFilesOfShard(ShardRouter& router, ShardId shard, FindChunkUsersRequest request,
                              std::set<InodeId>& files) {
  while (true) {
    const std::vector<InodeId> page = HIVEFS_CO_TRY(co_await router.Call(shard, request));
    files.insert(page.begin(), page.end());
    if (page.size() < request.max_count) co_return Status();
    request.after_inode = page.back();
  }
}

// Returns every file that uses one of `hashes`.
Task<Result<std::vector<InodeId>>> FindFiles(ShardRouter& router, std::span<const ChunkHash> hashes,
                                             uint32_t page_count) {
  const auto map = router.GetShardMap();
  std::set<InodeId> files;
  while (!hashes.empty()) {
    const auto page = hashes.first(std::min<size_t>(hashes.size(), page_count));
    hashes = hashes.subspan(page.size());
    std::vector<Task<Status>> tasks;
    tasks.reserve(map->metadata_shards.size());
    for (const ShardInfo& shard : map->metadata_shards) {
      tasks.push_back(
          FindFilesOfShard(router, shard.id, {{page.begin(), page.end()}, {}, page_count}, files));
    }
    HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(tasks)));
  }
  co_return std::vector(files.begin(), files.end());
}

}  // namespace

Task<Result<std::vector<std::string>>> CompareAllReplicas(ShardRouter& router) {
  const auto map = router.GetShardMap();
  std::vector<ShardInfo> shards;
  for (const ShardInfo* shard : map->ListShards()) shards.push_back(*shard);
  const auto replies =
      HIVEFS_CO_TRY(co_await CallShardsOrDescendants(router, shards, CompareReplicasRequest{}));
  std::vector<std::string> problems;
  for (const auto& [shard, reply] : replies) {
    for (const NodeId node : reply.differing_nodes) {
      problems.push_back(
          fmt::format("shard {}: the replica on {} differs from {}", shard, map->GetNodeName(node),
                      reply.is_rebuilding ? "the majority, and is being rebuilt" : "another"));
    }
  }
  co_return problems;
}

Task<Result<PoolAudit>> AuditPool(ShardRouter& router, bool is_deep,
                                  std::function<void(std::string)> report_step,
                                  std::optional<Timestamp> repair_time, uint32_t page_count) {
  std::vector<std::string> replica_problems;
  if (is_deep) {
    report_step("comparing the replicas");
    replica_problems = HIVEFS_CO_TRY(co_await CompareAllReplicas(router));
  }
  PoolAudit result{
      HIVEFS_CO_TRY(co_await AuditAndSearch(router, is_deep, page_count, report_step))};
  result.findings.replica_problems = std::move(replica_problems);
  report_step("finding the affected paths");
  HIVEFS_CO_TRY(co_await audit::ConfirmSuspectInodes(router, result.findings, repair_time));
  result.damaged_files =
      HIVEFS_CO_TRY(co_await FindFiles(router, result.findings.missing_hashes, page_count));
  result.unreachable_files =
      HIVEFS_CO_TRY(co_await FindFiles(router, result.findings.unreachable_hashes, page_count));
  result.snapshots =
      HIVEFS_CO_TRY(co_await AuditSnapshots(router, result.findings.missing_hashes, page_count));
  std::vector<ChunkHash> other_hashes;
  for (const ChunkProblem& problem : result.findings.chunk_problems) {
    if (!problem.is_data_lost) other_hashes.push_back(problem.hash);
  }
  const std::vector<InodeId> other_files =
      HIVEFS_CO_TRY(co_await FindFiles(router, other_hashes, page_count));
  std::set affected(other_files.begin(), other_files.end());
  affected.insert(result.damaged_files.begin(), result.damaged_files.end());
  affected.insert(result.unreachable_files.begin(), result.unreachable_files.end());
  result.affected_files.assign(affected.begin(), affected.end());
  co_return result;
}

}  // namespace hivefs
