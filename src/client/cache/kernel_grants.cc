#include "client/cache/kernel_grants.h"

#include <algorithm>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// The kernel starts a timeout when the caller resumes, and rounds it up to a scheduler tick.
constexpr Duration kExpiryMargin = 25ms;
// Hosts that change one directory hold its kernel lock while they wait for each other's
// revocations, which need that lock. So a directory that another host changes gets no name grants.
constexpr Duration kContentionDuration = 5s;
constexpr Duration kNameRemovalTimeout = 50ms;
constexpr size_t kMaxDirectoryNameCount = 8;

bool IsExpired(TimePoint expiry, TimePoint now) { return expiry + kExpiryMargin <= now; }

}  // namespace

TimePoint KernelGrants::GrantAttributes(const Inode& inode, TimePoint expiry) {
  if (cache_ == nullptr || expiry < GetTime() + ReplyTracker::kMinGrantDuration ||
      replies_.IsGuarded(inode.id))
    return {};
  TimePoint& recorded = groups_[inode.cache_group].attribute_expiries[inode.id];
  recorded = std::max(recorded, expiry);
  return expiry;
}

TimePoint KernelGrants::GrantName(InodeId directory, const std::string& name, TimePoint expiry) {
  const TimePoint now = GetTime();
  if (cache_ == nullptr || expiry < now + ReplyTracker::kMinGrantDuration) return {};
  Group& group = groups_[directory];
  if (now < group.contention_end_time) return {};
  group.last_name_grant_time = now;
  TimePoint& recorded = group.name_expiries[name];
  recorded = std::max(recorded, expiry);
  return expiry;
}

TimePoint KernelGrants::GetNameExpiry(InodeId directory, const std::string& name) const {
  const auto group = groups_.find(directory);
  if (group == groups_.end()) return {};
  const auto found = group->second.name_expiries.find(name);
  return found == group->second.name_expiries.end() ? TimePoint{} : found->second;
}

void KernelGrants::InheritName(InodeId directory, const std::string& name, TimePoint expiry,
                               TimePoint limit) {
  if (cache_ == nullptr || IsExpired(expiry, GetTime())) return;
  groups_[directory].name_expiries[name] = expiry;
  if (limit < expiry) std::ignore = cache_->InvalidateEntries(directory, {name});
}

Task<> KernelGrants::RevokeGroup(InodeId group) {
  if (cache_ == nullptr) co_return;
  groups_[group].contention_end_time = GetTime() + kContentionDuration;
  co_await replies_.WithdrawReplies(group);
  co_await RevokeNames(group);
  for (const auto& [inode, expiry] : std::exchange(groups_[group].attribute_expiries, {})) {
    InvalidateAttributes(inode);
  }
}

Task<> KernelGrants::RevokeInode(InodeId inode, InodeId group) {
  co_await replies_.WithdrawReplies(inode);
  if (inode == group) co_await RevokeNames(inode);
  const auto found = groups_.find(group);
  if (found != groups_.end() && found->second.attribute_expiries.erase(inode) > 0) {
    InvalidateAttributes(inode);
  }
}

Task<> KernelGrants::RevokeNames(InodeId directory) {
  const auto found = groups_.find(directory);
  if (found == groups_.end() || found->second.name_expiries.empty()) co_return;
  // The grants stay recorded meanwhile, so that a concurrent revocation waits too.
  const std::map<std::string, TimePoint> grants(found->second.name_expiries.begin(),
                                                found->second.name_expiries.end());
  const TimePoint grant_time = found->second.last_name_grant_time;

  std::vector<std::string> names;
  TimePoint last_expiry;
  const TimePoint now = GetTime();
  for (const auto& [name, expiry] : grants) {
    if (!IsExpired(expiry, now)) names.push_back(name);
    last_expiry = std::max(last_expiry, expiry);
  }
  if (cache_ == nullptr || names.empty()) co_return;
  co_await AwaitUntil(last_expiry + kExpiryMargin,
                      cache_->InvalidateEntries(directory, std::move(names)));
  Group& group = groups_[directory];
  if (group.last_name_grant_time == grant_time) group.name_expiries.clear();
}

void KernelGrants::InvalidateAttributes(InodeId inode) {
  if (cache_ != nullptr) cache_->InvalidateAttributes(inode);
}

Future<> KernelGrants::InvalidatePages(InodeId inode, uint64_t offset, uint64_t length) {
  return cache_ != nullptr ? cache_->InvalidatePages(inode, offset, length)
                           : MakeReadyFuture(Unit{});
}

Future<> KernelGrants::RaiseSize(InodeId inode, uint64_t size) {
  return cache_ != nullptr ? cache_->RaiseSize(inode, size) : MakeReadyFuture(Unit{});
}

Future<uint64_t> KernelGrants::ReloadSize(InodeId inode) {
  return cache_ != nullptr ? cache_->ReloadSize(inode) : MakeReadyFuture(uint64_t{0});
}

Future<> KernelGrants::RequestLockedUpdate(InodeId inode) {
  return cache_ != nullptr ? cache_->RequestLockedUpdate(inode) : MakeReadyFuture(Unit{});
}

void KernelGrants::RecordDirectoryName(std::vector<KernelName>& names, KernelName name) {
  std::erase(names, name);
  if (names.size() == kMaxDirectoryNameCount) names.erase(names.begin());
  names.push_back(std::move(name));
}

bool KernelGrants::RemoveOldDirectoryNames(std::vector<KernelName>& names,
                                           const KernelName& current) {
  bool has_moved = false;
  for (const KernelName& old : std::exchange(names, {current})) {
    if (cache_ == nullptr || old.parent == current.parent) continue;
    has_moved = true;
    name_removal_deadline_ = GetTime() + kLeaseDuration;
    name_removals_.Spawn([this, old]() -> Task<> {
      co_await cache_->RemoveEntry(old.parent, old.name);
      name_removed_.NotifyAll();
    });
  }
  return has_moved;
}

Task<> KernelGrants::WaitForNameRemovals() {
  const TimePoint deadline = std::min(name_removal_deadline_, GetTime() + kNameRemovalTimeout);
  while (name_removals_.size() > 0 && GetTime() < deadline) {
    co_await AwaitUntil(deadline, name_removed_.Wait());
  }
}

void KernelGrants::RemoveExpiredGrants() {
  const TimePoint now = GetTime();
  const auto is_expired = [now](const auto& grant) { return IsExpired(grant.second, now); };
  absl::erase_if(groups_, [&](auto& item) {
    Group& group = item.second;
    absl::erase_if(group.attribute_expiries, is_expired);
    absl::erase_if(group.name_expiries, is_expired);
    return group.attribute_expiries.empty() && group.name_expiries.empty() &&
           group.contention_end_time <= now;
  });
}

}  // namespace hivefs
