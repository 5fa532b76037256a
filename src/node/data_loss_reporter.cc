#include "node/data_loss_reporter.h"

#include "async/wait.h"
#include "audit/pool_audit.h"
#include "protocol/control.h"

namespace hivefs {
namespace {

constexpr const char* kAcceptedLossKey = "L";
constexpr const char* kPendingAuditKey = "M";
constexpr Duration kRetryInterval = 1s;
constexpr Duration kMinAuditInterval = 5s;
// An audit delays GC, so the pause after it is this many times as long.
constexpr int kAuditIntervalFactor = 10;

}  // namespace

DataLossReporter::DataLossReporter(KeyValueStore& store, ShardRouter& router)
    : store_(store), router_(router) {
  if (store_.Get(kPendingAuditKey)) state_ = AcceptedLossState::kUnchecked;
  tasks_.Spawn(ResolveLosses());
}

Task<Status> DataLossReporter::RecordAcceptedLoss() {
  ++accepted_loss_count_;
  state_ = AcceptedLossState::kUnchecked;
  store_.Write({.values = {{kAcceptedLossKey, ""}, {kPendingAuditKey, ""}}});
  loss_accepted_.NotifyAll();
  co_return co_await store_.Flush();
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
