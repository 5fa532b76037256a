#include "transfer/quota_cache.h"

#include <cerrno>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kQuotaRefreshAge = 250ms;
static_assert(kQuotaRefreshAge < kQuotaCacheLifetime);
// A refusal needs a newer state, so that a raised limit applies at once. This age bounds the
// requests of a program that retries in a loop.
constexpr Duration kMaxRefusingStateAge = 10ms;
// A host that loses its connection waits this long once.
constexpr Duration kQuotaWaitTimeout = 500ms;

}  // namespace

Task<Status> QuotaCache::CheckQuota(ProjectId project, QuotaState refusing_state) {
  if (project == kRootProject) co_return Status();
  const Duration age = request_time_ ? GetTime() - *request_time_ : Duration::max();
  const bool is_outdated =
      age > (GetState(project) >= refusing_state ? kMaxRefusingStateAge : kQuotaCacheLifetime);
  if ((is_outdated || age > kQuotaRefreshAge) && scope_.size() == 0) scope_.Spawn(RefreshStates());
  if (is_outdated && !is_unreachable_ && scope_.size() > 0) {
    is_unreachable_ = !(co_await AwaitFor(kQuotaWaitTimeout, refreshed_.Wait())).has_value();
  }
  if (GetState(project) < refusing_state) co_return Status();
  co_return Status::FromErrno(EDQUOT, fmt::format("project {} has reached its limit", project));
}

Status QuotaCache::CheckExcess(ProjectId project, uint64_t max_excess_bytes) const {
  const auto found = excess_bytes_.find(project);
  if (found == excess_bytes_.end() || found->second < max_excess_bytes) return {};
  return Status::FromErrno(
      EDQUOT, fmt::format("this host's mappings have added {} bytes to project {} beyond its limit",
                          found->second, project));
}

void QuotaCache::RecordGrowth(ProjectId project, uint64_t byte_count) {
  if (GetState(project) == QuotaState::kSizeExhausted) excess_bytes_[project] += byte_count;
}

QuotaState QuotaCache::GetState(ProjectId project) const {
  const auto found = states_.find(project);
  return found == states_.end() ? QuotaState::kAvailable : found->second;
}

Task<> QuotaCache::RefreshStates() {
  const TimePoint start_time = GetTime();
  const auto reply = co_await router_.Call(kControlShard, GetQuotaStatesRequest{digest_});
  if (reply.ok() && std::exchange(digest_, reply->digest) != reply->digest) {
    states_ = {reply->states.begin(), reply->states.end()};
    absl::erase_if(excess_bytes_, [this](const auto& entry) {
      return GetState(entry.first) != QuotaState::kSizeExhausted;
    });
  }
  // The router returns only permanent errors, which must not be repeated for each write.
  request_time_ = start_time;
  is_unreachable_ = false;
  refreshed_.NotifyAll();
}

}  // namespace hivefs
