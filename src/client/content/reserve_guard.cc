#include "client/content/reserve_guard.h"

#include <cerrno>

#include "async/wait.h"
#include "client/push/push_session.h"
#include "node_status/pool_space.h"

namespace hivefs {
namespace {

constexpr uint64_t kHostShareDivisor = 8;
// Other hosts use the reserve too, so a host asks the nodes again after this many bytes.
constexpr uint64_t kMaxAllowanceBytes = 64 * kMiB;
constexpr Duration kSpaceReportTimeout = 1s;
constexpr Duration kBacklogPollInterval = 100ms;
// Bounds the requests for a mapping with many dirty pages.
constexpr Duration kRefusalLifetime = 250ms;

}  // namespace

Task<Status> ReserveGuard::AdmitBytes(uint64_t byte_count, bool is_writeback) {
  if (!pipeline_.IsPoolFull()) {
    allowance_bytes_ = kInitialAllowanceBytes;
    co_return Status();
  }
  if (!is_writeback) co_return Status::FromErrno(ENOSPC, "the pool is full");
  const Semaphore::Permit permit = co_await renewal_mutex_.Acquire();
  if (allowance_bytes_ < byte_count) HIVEFS_CO_TRY(co_await RenewAllowance(byte_count));
  allowance_bytes_ -= std::min(allowance_bytes_, byte_count);
  co_return Status();
}

Task<Status> ReserveGuard::RenewAllowance(uint64_t byte_count) {
  while (pipeline_.IsPoolFull()) {
    if (GetTime() < refusal_end_time_) {
      co_return Status::FromErrno(ENOSPC,
                                  "the pool is full, and the rest of its reserve is for confirmed "
                                  "writes");
    }
    // Read first, because a report may lack the bytes that commit while it is on its way.
    const uint64_t backlog_bytes = pipeline_.session().throttle().GetBacklogBytes();
    const uint64_t remaining_bytes = co_await FetchRemainingBytes();
    // A backlog that does not commit is not waited for, so it may take all that remains.
    const bool is_stalled =
        GetTime() >= pipeline_.session().throttle().GetProgressTime() + kFullPoolStallTimeout;
    const uint64_t share_bytes =
        remaining_bytes / (is_stalled && backlog_bytes > 0 ? 1 : kHostShareDivisor);
    if (remaining_bytes >= byte_count && backlog_bytes <= share_bytes) {
      allowance_bytes_ = std::min(share_bytes - backlog_bytes, kMaxAllowanceBytes);
      break;
    }
    if (remaining_bytes < byte_count || is_stalled) {
      refusal_end_time_ = GetTime() + kRefusalLifetime;
    } else {
      co_await SleepFor(kBacklogPollInterval);
    }
  }
  co_return Status();
}

Task<uint64_t> ReserveGuard::FetchRemainingBytes() {
  const std::map<NodeId, double> holders = GetNodeShares(*router_.GetShardMap());
  std::vector<Future<>> reports;
  reports.reserve(holders.size());
  for (const auto& [node, share] : holders) reports.push_back(node_statuses_.RefreshStatus(node));
  const TimePoint deadline = GetTime() + kSpaceReportTimeout;
  for (const Future<>& report : reports) co_await AwaitUntil(deadline, report);
  uint64_t remaining_bytes = UINT64_MAX;
  for (const auto& [node, share] : holders) {
    const NodeStatus status = node_statuses_.GetStatus(node);
    if (status.state != NodeState::kReachable) continue;
    const uint64_t uploadable_bytes = status.space->uploadable_bytes;
    const uint64_t kept_bytes = GetJournalReserve(status.space->capacity_bytes) / 2;
    remaining_bytes =
        std::min(remaining_bytes, uploadable_bytes - std::min(uploadable_bytes, kept_bytes));
  }
  co_return remaining_bytes;
}

}  // namespace hivefs
