#include "node/data_loss_reporter.h"

#include "async/wait.h"
#include "audit/pool_audit.h"
#include "protocol/control.h"
#include "raft/types.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr const char* kAcceptedLossKey = "L";
constexpr const char* kPendingAuditKey = "M";
constexpr Duration kRetryInterval = 1s;
constexpr Duration kTransferTimeout = 3s;
constexpr Duration kRestorePollInterval = 50ms;
constexpr Duration kMinAuditInterval = 5s;
// An audit delays GC, so the pause after it is this many times as long.
constexpr int kAuditIntervalFactor = 10;

}  // namespace

DataLossReporter::DataLossReporter(KeyValueStore& store, ShardRouter& router)
    : store_(store), router_(router) {
  if (store_.Get(kPendingAuditKey)) state_ = AcceptedLossState::kUnchecked;
  tasks_.Spawn(ResolveLosses());
}

void DataLossReporter::WatchRestore(const RestoreDetector& detector, RaftHost& raft) {
  tasks_.Spawn([this, &detector, &raft]() -> Task<> {
    const auto has_counted_loss = [](const RaftReplicaStatus& replica) {
      return (replica.term & kRaftUnacceptedLossBit) != 0;
    };
    while (detector.is_restored()) {
      co_await SleepFor(kRestorePollInterval);
      if (std::ranges::any_of(co_await raft.GetReplicaStatuses(), has_counted_loss)) {
        std::ignore = co_await RecordLoss(/*is_accepted=*/false);
        co_return;
      }
    }
  });
}

Task<Status> DataLossReporter::RecordLoss(bool is_accepted) {
  ++accepted_loss_count_;
  state_ = AcceptedLossState::kUnchecked;
  store_.Write({.values = {{kPendingAuditKey, ""}}});
  if (is_accepted) store_.Write({.values = {{kAcceptedLossKey, ""}}});
  loss_accepted_.NotifyAll();
  co_return co_await store_.Flush();
}

Task<> DataLossReporter::TransferLossIfRemoving(NodeId self) {
  if (state_ == AcceptedLossState::kNone || transferred_loss_count_ == accepted_loss_count_)
    co_return;
  const auto map = router_.GetShardMap();
  if (!map->HasNodeFlag(self, &NodeInfo::is_removing)) co_return;
  std::vector<NodeInfo> targets = map->nodes;
  std::erase_if(targets, [](const NodeInfo& node) { return node.is_removing; });
  if (targets.empty()) co_return;
  const uint64_t loss_count = accepted_loss_count_;
  const RecordLossRequest request{.needs_recount = store_.Get(kAcceptedLossKey).has_value()};
  const Result<EmptyReply> reply =
      co_await CallNode(router_.GetEndpoint(), targets[GenerateRandom() % targets.size()], request,
                        GetTime() + kTransferTimeout);
  if (reply.ok()) transferred_loss_count_ = loss_count;
}

Task<> DataLossReporter::ResolveLosses() {
  while (true) {
    if (store_.Get(kAcceptedLossKey)) {
      co_await RequestRecount();
    } else if (store_.Get(kPendingAuditKey)) {
      co_await AuditDamage();
    } else {
      co_await loss_accepted_.Wait();
    }
  }
}

Task<> DataLossReporter::RequestRecount() {
  const uint64_t loss_count = accepted_loss_count_;
  const auto reply = co_await router_.Call(kControlShard, RecountReferencesRequest{});
  if (!reply.ok()) {
    co_await SleepFor(kRetryInterval);
  } else if (loss_count == accepted_loss_count_) {
    store_.Write({.values = {{kAcceptedLossKey, std::nullopt}}});
    std::ignore = co_await store_.Flush();
  }
}

Task<> DataLossReporter::AuditDamage() {
  const uint64_t loss_count = accepted_loss_count_;
  const TimePoint start_time = GetTime();
  const Result<PoolAudit> audit =
      co_await AuditPool(router_, /*is_deep=*/false, [](const std::string& /*step*/) {});
  if (loss_count != accepted_loss_count_) co_return;
  Duration interval = kMinAuditInterval;
  if (audit.ok()) {
    const AuditFindings& findings = audit->findings;
    if (findings.missing_chunks != 0 || findings.namespace_errors != 0) {
      state_ = AcceptedLossState::kDamaged;
    } else if (findings.unreachable_hashes.empty()) {
      state_ = AcceptedLossState::kNone;
      store_.Write({.values = {{kPendingAuditKey, std::nullopt}}});
      co_return;
    }
    interval = std::max(interval, (GetTime() - start_time) * kAuditIntervalFactor);
  }
  co_await AwaitFor(interval, loss_accepted_.Wait());
}

}  // namespace hivefs
