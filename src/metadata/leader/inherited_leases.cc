#include "metadata/leader/inherited_leases.h"

#include "async/wait.h"
#include "protocol/host_callbacks.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kRetryDelay = 50ms;

uint64_t GetRemainingMicroseconds(TimePoint expiry) {
  return std::chrono::ceil<std::chrono::microseconds>(std::max(expiry - GetTime(), Duration()))
      .count();
}

}  // namespace

void AddHeldInterest(JournalId journal, InodeId group, TimePoint expiry,
                     HandOverLeasesRequest& handover) {
  if (expiry <= GetTime()) return;
  HeldLease& lease = handover.leases[journal];
  lease.remaining_us = std::max(lease.remaining_us, GetRemainingMicroseconds(expiry));
  lease.groups.push_back(group);
}

void InheritedLeases::AdoptHandover(const HandOverLeasesRequest& handover, TimePoint arrival_time) {
  for (const auto& [journal, lease] : handover.leases) {
    const TimePoint expiry = arrival_time + (lease.remaining_us * 1us);
    listed_expiry_ = std::max(listed_expiry_, expiry);
    for (const InodeId group : lease.groups) interests_[{group, journal}] = expiry;
  }
  unknown_expiry_ =
      std::min<TimePoint>(unknown_expiry_, arrival_time + (handover.unknown_remaining_us * 1us));
  adopted_.NotifyAll();
}

void InheritedLeases::ExtendHandover(HandOverLeasesRequest& handover) const {
  handover.unknown_remaining_us = GetRemainingMicroseconds(unknown_expiry_);
  for (const auto& [key, expiry] : interests_)
    AddHeldInterest(key.second, key.first, expiry, handover);
}

Task<> InheritedLeases::RevokeInterests(JournalId writer, std::vector<InodeId> groups) {
  while (GetTime() < unknown_expiry_) co_await AwaitUntil(unknown_expiry_, adopted_.Wait());
  if (GetTime() >= listed_expiry_) interests_.clear();
  std::vector<Task<>> revocations;
  for (const InodeId group : groups) {
    for (auto interest = interests_.lower_bound({group, {}});
         interest != interests_.end() && interest->first.first == group; ++interest) {
      const JournalId holder = interest->first.second;
      if (holder != writer) revocations.push_back(RevokeInterest(holder, group, interest->second));
    }
  }
  if (!revocations.empty()) co_await AwaitAll(std::move(revocations));
}

Task<> InheritedLeases::RevokeInterest(JournalId journal, InodeId group, TimePoint expiry) {
  const InvalidateRequest request{shard_, {group}};
  while (GetTime() < expiry) {
    const auto reply = co_await AwaitUntil(expiry, endpoint_.Call(journal, {}, request));
    if (reply && reply->ok()) break;
    co_await SleepUntil(std::min(expiry, GetTime() + kRetryDelay));
  }
  interests_.erase({group, journal});
}

}  // namespace hivefs::metadata
