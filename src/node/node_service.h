#pragma once

#include "control/node_requests.h"
#include "control/probe_service.h"
#include "node/data_loss_reporter.h"
#include "node/disk_service.h"
#include "node/reconciler.h"

namespace hivefs {

// Serves control/node_requests.h, GetShardMapRequest and audits on the main loop.
class NodeService {
 public:
  NodeService(NodeComponents& components, Reconciler& reconciler);

 private:
  template <typename... Requests>
  void ServeRequests();
  std::vector<NodeId> ListDelayingNodes() const;
  uint64_t UpdateRepairRate(uint64_t repaired_bytes);

  Task<Result<ShardMap>> HandleRequest(GetShardMapRequest request);
  Task<Result<NodeReport>> HandleRequest(GetNodeReportRequest request);
  Task<Result<NodeReport>> HandleRequest(SyncNodeRequest request);
  Task<Result<EmptyReply>> HandleRequest(MoveLeaderRequest request);
  Task<Result<EmptyReply>> HandleRequest(BootstrapRequest request);
  Task<Result<ConfirmDiskReply>> HandleRequest(ConfirmDiskRequest request);
  Task<Result<EmptyReply>> HandleRequest(CompactNodeRequest request);
  Task<Result<QueryHostsReply>> HandleRequest(QueryHostsRequest request);

  NodeComponents& components_;
  Reconciler& reconciler_;
  DataLossReporter data_loss_reporter_{*components_.store, *components_.router};
  const TimePoint start_time_ = GetTime();
  TimePoint repair_sample_time_ = start_time_;
  uint64_t sampled_repaired_bytes_ = 0;
  uint64_t repair_bytes_per_second_ = 0;
  ProbeService probes_{components_.environment, *components_.router,
                       [this] { return components_.directories.ListUsablePaths(); },
                       [this] { return ListDelayingNodes(); },
                       [this] { return components_.chunk_store->CountTransferredBytes(); }};
  DiskService disks_{components_};
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace hivefs
