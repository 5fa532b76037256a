#include "metadata/sealed_run.h"

#include "async/wait.h"

namespace hivefs::metadata {
namespace {

constexpr size_t kScanSliceDeltaCount = 16384;

}  // namespace

Task<Result<PullDeltasReply>> SealedRun::Handle(PullDeltasRequest request) {
  if (!CheckEpoch(request.epoch).ok()) HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  HIVEFS_CO_TRY(CheckEpoch(request.epoch));
  if (epoch_ != request.epoch) {
    windows_.clear();
    whole_run_.reset();
    Window run = co_await BuildWindow({request.epoch, 0, kHashPrefixCount}, max_delta_count_);
    if (!run.last_hash) whole_run_ = std::move(run);
    epoch_ = request.epoch;
  }
  const std::pair range(request.prefix_begin, request.prefix_end);
  if (!whole_run_) {
    const auto cached = windows_.find(range);
    if (cached == windows_.end() || request.after_hash < cached->second.after_hash ||
        (cached->second.last_hash && request.after_hash >= cached->second.last_hash)) {
      const size_t share = 4 * max_delta_count_ * (range.second - range.first) / kHashPrefixCount;
      Window window = co_await BuildWindow(request, std::max<size_t>(share, 1));
      windows_[range] = std::move(window);
    }
  }
  // A later seal during the build may have removed part of the run.
  HIVEFS_CO_TRY(CheckEpoch(request.epoch));

  const Window& window = whole_run_ ? *whole_run_ : windows_.at(range);
  const auto begin = std::ranges::partition_point(window.deltas, [&](const ReferenceDelta& delta) {
    return delta.hash.GetPrefix() < request.prefix_begin || delta.hash <= request.after_hash;
  });
  const auto end = std::partition_point(
      begin, window.deltas.end(),
      [&](const ReferenceDelta& delta) { return delta.hash.GetPrefix() < request.prefix_end; });
  const auto count =
      std::min<ptrdiff_t>(end - begin, std::clamp(request.max_count, 1U, kMaxReplyDeltaCount));
  co_return PullDeltasReply{{begin, begin + count}, begin + count == end && !window.last_hash};
}

// A window that ends before its range does is never empty, and ends at its last delta.
Task<SealedRun::Window> SealedRun::BuildWindow(PullDeltasRequest range, size_t max_count) {
  Window window{.after_hash = range.after_hash};
  const std::string prefix = MakeKey(kDeltaTag, range.epoch);
  const auto is_inside = [&](const ReferenceDelta& delta) {
    return delta.hash.GetPrefix() >= range.prefix_begin &&
           delta.hash.GetPrefix() < range.prefix_end && delta.hash > range.after_hash &&
           (!window.last_hash || delta.hash <= window.last_hash);
  };
  std::string cursor = prefix;
  while (true) {
    size_t scanned_count = 0;
    context_.tables.Scan<std::vector<ReferenceDelta>>(
        std::string(cursor), GetPrefixEnd(prefix), [&](std::string_view key, const auto& deltas) {
          std::ranges::copy_if(deltas, std::back_inserter(window.deltas), is_inside);
          cursor = MakeKey(key, '\0');
          scanned_count += deltas.size();
          return scanned_count < kScanSliceDeltaCount;
        });
    const bool is_scan_complete = scanned_count < kScanSliceDeltaCount;
    if (!is_scan_complete && window.deltas.size() < 2 * max_count) {
      co_await YieldToLoop();
      continue;
    }
    window.deltas =
        co_await context_.environment.RunOnWorker([deltas = std::move(window.deltas)]() mutable {
          NetDeltas(deltas);
          return std::move(deltas);
        });
    if (window.deltas.size() > max_count) {
      window.deltas.resize(max_count);
      window.last_hash = window.deltas.back().hash;
    }
    if (!is_scan_complete) continue;
    if (!window.last_hash || !window.deltas.empty()) break;
    // Everything up to the cut netted to zero.
    range.after_hash = std::exchange(window.last_hash, std::nullopt);
    cursor = prefix;
  }
  if (window.last_hash) window.last_hash = window.deltas.back().hash;
  window.deltas.shrink_to_fit();
  co_return window;
}

Status SealedRun::CheckEpoch(uint64_t epoch) {
  const uint64_t sealed_epoch = context_.tables.statistics().sealed_epoch;
  if (epoch == sealed_epoch) return {};
  return MakeError(ErrorCode::kFailedPrecondition, "the sealed epoch is {}, not {}", sealed_epoch,
                   epoch);
}

}  // namespace hivefs::metadata
