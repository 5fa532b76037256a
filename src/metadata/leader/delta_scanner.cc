#include "metadata/leader/delta_scanner.h"

#include "metadata/leader/delta_sorter.h"
#include "metadata/state/tables.h"

namespace hivefs::metadata {

Task<Result<PullDeltasReply>> DeltaScanner::ReadPage(PullDeltasRequest request) {
  request.max_count = std::clamp(request.max_count, 1U, kMaxReplyDeltaCount);
  const std::pair range(request.prefix_begin, request.prefix_end);
  std::shared_ptr<const Window> window = windows_by_range_[range];
  while (true) {
    if (window && window->request.after_hash <= request.after_hash) {
      const auto first = std::ranges::partition_point(
          window->deltas,
          [&](const ReferenceDelta& delta) { return delta.hash <= request.after_hash; });
      const auto end = first + std::min<ptrdiff_t>(request.max_count, window->deltas.end() - first);
      const bool is_end = !window->last_hash && end == window->deltas.end();
      if (is_end) windows_by_range_.erase(range);
      if (is_end || first != end) co_return PullDeltasReply{{first, end}, is_end};
      request.after_hash = std::max(request.after_hash, window->last_hash);
    }
    const auto next = std::make_shared<Window>(request);
    requested_windows_.push_back(next);
    if (!std::exchange(is_scanning_, true)) scope_.Spawn(RunScans());
    HIVEFS_CO_TRY(co_await next->filled.GetFuture());
    window = windows_by_range_[range] = next;
  }
}

Task<> DeltaScanner::RunScans() {
  while (!requested_windows_.empty()) {
    const std::vector<std::shared_ptr<Window>> windows = std::exchange(requested_windows_, {});
    const Status status = co_await FillWindows(windows);
    for (const std::shared_ptr<Window>& window : windows) window->filled.SetValue(status);
    co_await YieldToLoop();
  }
  is_scanning_ = false;
}

Task<Status> DeltaScanner::FillWindows(std::vector<std::shared_ptr<Window>> windows) {
  const size_t range_count = std::max(windows.size(), windows_by_range_.size());
  const size_t max_count = std::max<size_t>(max_memory_count_ / range_count, 1);
  YieldBudget budget;
  for (const auto rows = HIVEFS_CO_TRY(open_rows_()); rows->IsValid(); rows->Next()) {
    const auto row = *Decode<std::vector<ReferenceDelta>>(rows->value());
    for (const std::shared_ptr<Window>& window : windows) window->AddDeltas(row, max_count);
    co_await budget.ChargeWork(kStoredRowCost + (std::ssize(row) * kDeltaCost));
  }
  for (const std::shared_ptr<Window>& window : windows) window->NetAndTruncate(max_count);
  co_return Status();
}

void DeltaScanner::Window::AddDeltas(std::span<const ReferenceDelta> row, size_t max_count) {
  const auto first = std::ranges::partition_point(row, [&](const ReferenceDelta& delta) {
    return delta.hash.GetPrefix() < request.prefix_begin || delta.hash <= request.after_hash;
  });
  const auto end = std::partition_point(first, row.end(), [&](const ReferenceDelta& delta) {
    return delta.hash.GetPrefix() < request.prefix_end && (!last_hash || delta.hash <= *last_hash);
  });
  deltas.insert(deltas.end(), first, end);
  if (deltas.size() >= 2 * max_count) NetAndTruncate(max_count);
}

// `last_hash` only decreases, so no delta up to its final value is ever dropped.
void DeltaScanner::Window::NetAndTruncate(size_t max_count) {
  NetDeltas(deltas);
  if (deltas.size() <= max_count) return;
  deltas.resize(max_count);
  last_hash = deltas.back().hash;
}

}  // namespace hivefs::metadata
