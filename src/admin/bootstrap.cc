#include "admin/bootstrap.h"

#include <fcntl.h>
#include <unistd.h>

#include "config/paths.h"
#include "io/posix_file.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr Duration kNodePollInterval = 50ms;

std::string GetPermitPath(const Config& admin) {
  return GetParentPath(admin.path) + "/bootstrap.permit";
}

Status RemovePermit(const Config& admin) {
  const std::string path = GetPermitPath(admin);
  if (!PathExists(path)) return {};
  const FileDescriptor directory =
      HIVEFS_TRY(OpenDescriptor(GetParentPath(path), O_RDONLY | O_DIRECTORY));
  if (unlink(path.c_str()) != 0 || fsync(directory.get()) != 0)
    return Status::FromErrno(errno, path);
  return {};
}

// A node that is down could have the evidence that the pool has been used.
Task<Result<PoolStatus>> WaitForAllNodes(ShardRouter& router, TimePoint deadline) {
  while (true) {
    PoolStatus status = co_await CollectPoolStatus(router);
    if (status.node_errors.empty()) co_return status;
    if (GetTime() >= deadline) {
      const auto& [node, error] = *status.node_errors.begin();
      co_return MakeError(ErrorCode::kUnavailable, "a bootstrap needs all nodes; start {}: {}",
                          status.map.GetNodeName(node), error);
    }
    co_await SleepFor(kNodePollInterval);
  }
}

Status CheckPoolIsNew(const PoolStatus& status, const Config& admin, const NodeInfo& waiting_node) {
  if (HasBootstrapPermit(admin) && !HasPoolBeenUsed(status)) return {};
  const std::string evidence =
      HasPoolBeenUsed(status)
          ? "the pool has stored data"
          : fmt::format("{}, which `hivefs init` writes and the first bootstrap removes, is absent",
                        GetPermitPath(admin));
  return MakeError(
      ErrorCode::kFailedPrecondition,
      "{0} may have lost its replicas, because {1}; mount its disks and restart it, or "
      "give up their data with `hivefs node confirm-disk {0} --accept-data-loss`",
      waiting_node.name, evidence);
}

}  // namespace

Status CreateBootstrapPermit(const Config& admin, const ShardMap& map) {
  const auto has_sole_voter = [](const ShardInfo* shard) { return shard->nodes.size() == 1; };
  if (std::ranges::none_of(map.ListShards(), has_sole_voter)) return {};
  return ReplaceFileContents(GetPermitPath(admin),
                             "This pool is new. `hivefs bootstrap` removes this file.\n");
}

bool HasBootstrapPermit(const Config& admin) { return PathExists(GetPermitPath(admin)); }

bool HasPoolBeenUsed(const PoolStatus& status) {
  const auto has_chunks = [](const auto& entry) {
    return entry.second.SumChunkShards(&ChunkShardStatistics::held_count) != 0;
  };
  return status.metadata.mapped_bytes != 0 || std::ranges::any_of(status.reports, has_chunks) ||
         (status.control && status.control->gc.finished_epoch != 0);
}

Task<Result<uint64_t>> BootstrapPool(ShardRouter& router, Config admin, TimePoint deadline) {
  const PoolStatus status = HIVEFS_CO_TRY(co_await WaitForAllNodes(router, deadline));
  std::vector<NodeInfo> waiting_nodes;
  for (const auto& [node, report] : status.reports) {
    if (report.unbootstrapped_shard_count) waiting_nodes.push_back(*status.map.FindNode(node));
  }
  if (!waiting_nodes.empty()) HIVEFS_CO_TRY(CheckPoolIsNew(status, admin, waiting_nodes.front()));
  HIVEFS_CO_TRY(CollectValues(
      co_await CallNodes(router.GetEndpoint(), waiting_nodes, BootstrapRequest{}, deadline)));
  HIVEFS_CO_TRY(RemovePermit(admin));
  co_return waiting_nodes.size();
}

}  // namespace hivefs
