#include "node/data_loss_reporter.h"

#include "async/wait.h"
#include "audit/pool_audit.h"
#include "protocol/control.h"
#include "raft/types.h"

namespace hivefs {
namespace {

constexpr const char* kAcceptedLossKey = "L";
constexpr const char* kPendingAuditKey = "M";
constexpr Duration kRetryInterval = 1s;
constexpr Duration kControlStatusTimeout = 1s;
constexpr Duration kRestorePollInterval = 50ms;

}  // namespace

DataLossReporter::DataLossReporter(KeyValueStore& store, ShardRouter& router)
    : store_(store), router_(router) {
  if (store_.Get(kPendingAuditKey) || store_.Get(kAcceptedLossKey))
    state_ = AcceptedLossState::kUnchecked;
  tasks_.Spawn(ReportLosses());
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
  HIVEFS_CO_TRY(co_await store_.Flush());
  has_accepted_loss_ |= is_accepted;
  co_return Status();
}

Task<Status> DataLossReporter::AcceptUndetectedLoss() {
  if (has_accepted_loss_) {
    if (store_.Get(kAcceptedLossKey)) co_return Status();  // The control group will learn of it.
    const Result<ControlStatus> status = co_await router_.Call(
        kControlShard, GetControlStatusRequest{}, GetTime() + kControlStatusTimeout);
    if (!status.ok() || status->gc_error.find("--accept-data-loss") == std::string::npos)
      co_return Status();
  }
  co_return co_await RecordLoss(/*is_accepted=*/true);
}

Task<> DataLossReporter::ReportLosses() {
  while (true) {
    while (state_ == AcceptedLossState::kNone) co_await loss_accepted_.Wait();
    const uint64_t loss_count = accepted_loss_count_;
    const RecordLossRequest request{.is_accepted = store_.Get(kAcceptedLossKey).has_value()};
    if (!(co_await router_.Call(kControlShard, request)).ok()) {
      co_await SleepFor(kRetryInterval);
    } else if (loss_count == accepted_loss_count_) {
      state_ = AcceptedLossState::kNone;
      store_.Write(
          {.values = {{kAcceptedLossKey, std::nullopt}, {kPendingAuditKey, std::nullopt}}});
      std::ignore = co_await store_.Flush();
    }
  }
}

Task<Result<AcceptedLossState>> AuditDamage(ShardRouter& router) {
  const Result<PoolAudit> audit =
      co_await AuditPool(router, /*is_deep=*/false, [](const std::string& /*step*/) {});
  if (!audit.ok()) co_return audit.status();
  const AuditFindings& findings = audit->findings;
  if (findings.missing_chunks != 0 || findings.namespace_errors != 0)
    co_return AcceptedLossState::kDamaged;
  co_return findings.unreachable_hashes.empty() ? AcceptedLossState::kNone
                                                : AcceptedLossState::kUnchecked;
}

}  // namespace hivefs
