#include "audit/pool_audit.h"

#include "async/semaphore.h"
#include "audit/namespace_audit.h"
#include "protocol/control.h"
#include "protocol/replica_comparison.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr uint32_t kHoldDurationMs = 30'000;
constexpr Duration kHoldRenewalInterval = 5s;
constexpr size_t kConcurrentShardsPerNode = 2;
constexpr int kMaxAttemptCount = 3;
constexpr Duration kRetryDelay = 1s;

Task<Status> AuditShard(ShardRouter& router, const ShardInfo& shard, AuditShardRequest request,
                        AuditFindings& findings) {
  const auto map = router.GetShardMap();
  Status status = MakeError(ErrorCode::kUnavailable, "shard {} has no node", shard.id);
  request.shard = shard.id;
  // A large shard takes minutes, and a call fails if its node stalls for a second.
  for (size_t attempt = 0; attempt < kMaxAttemptCount * shard.nodes.size(); ++attempt) {
    if (attempt >= shard.nodes.size()) co_await SleepFor(kRetryDelay);
    const NodeInfo* node = map->FindNode(shard.nodes[attempt % shard.nodes.size()]);
    if (node == nullptr) continue;
    const auto reply = co_await router.GetEndpoint().Call(node->address, {}, request);
    status = reply.status();
    if (reply.ok()) {
      findings.Merge(*reply);
      break;
    }
  }
  co_return status;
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
Task<Result<AuditFindings>> AuditOneEpoch(ShardRouter& router, bool is_deep,
                                          const std::function<void(std::string)>& report_step) {
  const HoldGcRequest hold{GenerateRandom(), kHoldDurationMs};
  report_step("delivering reference counts");
  const uint64_t epoch = HIVEFS_CO_TRY(co_await router.Call(kControlShard, hold)).epoch;
  TaskScope renewal;
  renewal.Spawn([&]() -> Task<> {
    do {
      co_await SleepFor(kHoldRenewalInterval);
    } while ((co_await router.Call(kControlShard, hold)).ok());
  });
  Result<AuditFindings> findings =
      co_await AuditShards(router, {{hold.holder_id, epoch}, {}, is_deep}, report_step);
  renewal.CancelAll();
  const HoldGcReply last = HIVEFS_CO_TRY(co_await router.Call(kControlShard, hold));
  HIVEFS_CO_TRY(co_await router.Call(kControlShard, HoldGcRequest{hold.holder_id, 0}));
  if (last.epoch != epoch) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "garbage collection left epoch {} during the audit", epoch);
  }
  co_return findings;
}

Task<Result<std::vector<InodeId>>> FindFiles(ShardRouter& router, const AuditFindings& findings,
                                             bool only_data_loss) {
  FindChunkUsersRequest request;
  for (const ChunkProblem& problem : findings.chunk_problems) {
    if (problem.is_data_lost || !only_data_loss) request.hashes.push_back(problem.hash);
  }
  std::vector<InodeId> files;
  if (request.hashes.empty()) co_return files;
  const auto map = router.GetShardMap();
  const auto replies =
      HIVEFS_CO_TRY(CollectValues(co_await CallShards(router, map->metadata_shards, request)));
  for (const auto& reply : replies) std::ranges::copy(reply, std::back_inserter(files));
  co_return files;
}

}  // namespace

Task<Result<std::vector<std::string>>> CompareAllReplicas(ShardRouter& router) {
  const auto map = router.GetShardMap();
  std::vector<ShardInfo> shards;
  for (const ShardInfo* shard : map->ListShards()) shards.push_back(*shard);
  const auto replies =
      HIVEFS_CO_TRY(CollectValues(co_await CallShards(router, shards, CompareReplicasRequest{})));
  std::vector<std::string> problems;
  for (size_t index = 0; index < replies.size(); ++index) {
    for (const NodeId node : replies[index].differing_nodes) {
      problems.push_back(fmt::format(
          "shard {}: the replica on {} differs from {}", shards[index].id, map->GetNodeName(node),
          replies[index].is_rebuilding ? "the majority, and is being rebuilt" : "another"));
    }
  }
  co_return problems;
}

Task<Result<PoolAudit>> AuditPool(ShardRouter& router, bool is_deep,
                                  std::function<void(std::string)> report_step,
                                  std::optional<Timestamp> repair_time) {
  std::vector<std::string> replica_problems;
  if (is_deep) {
    report_step("comparing the replicas");
    replica_problems = HIVEFS_CO_TRY(co_await CompareAllReplicas(router));
  }
  Result<AuditFindings> findings = co_await AuditOneEpoch(router, is_deep, report_step);
  for (int attempt = 1;
       attempt < kMaxAttemptCount && findings.status().code() == ErrorCode::kFailedPrecondition;
       ++attempt) {
    findings = co_await AuditOneEpoch(router, is_deep, report_step);
  }
  PoolAudit result{HIVEFS_CO_TRY(std::move(findings))};
  result.findings.replica_problems = std::move(replica_problems);
  report_step("finding the affected paths");
  HIVEFS_CO_TRY(co_await audit::ConfirmSuspectInodes(router, result.findings, repair_time));
  result.damaged_files =
      HIVEFS_CO_TRY(co_await FindFiles(router, result.findings, /*only_data_loss=*/true));
  result.affected_files =
      HIVEFS_CO_TRY(co_await FindFiles(router, result.findings, /*only_data_loss=*/false));
  co_return result;
}

}  // namespace hivefs
