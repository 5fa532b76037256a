#include "client/kernel/kernel_grants.h"

#include <algorithm>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// The kernel starts a timeout when the caller resumes, and rounds it up to a scheduler tick.
constexpr Duration kExpiryMargin = 25ms;
constexpr Duration kNameRemovalTimeout = 50ms;
constexpr size_t kMaxDirectoryNameCount = 8;

bool IsExpired(TimePoint expiry, TimePoint now) { return expiry + kExpiryMargin <= now; }

}  // namespace

TimePoint KernelGrants::GrantAttributes(const Inode& inode, TimePoint expiry) {
  if (cache_ == nullptr || expiry < GetTime() + ReplyTracker::kMinGrantDuration ||
      replies_.IsGuarded(inode.id))
    return {};
  groups_[inode.cache_group].inodes.insert(inode.id);
  TimePoint& recorded = attribute_expiries_[inode.id];
  recorded = std::max(recorded, expiry);
  return expiry;
}

TimePoint KernelGrants::GrantName(InodeId directory, const std::string& name, NameGrant grant) {
  const TimePoint now = GetTime();
  if (cache_ == nullptr || grant.expiry < now + ReplyTracker::kMinGrantDuration) return {};
  Group& group = groups_[directory];
  group.last_name_grant_time = now;
  NameGrant& recorded = group.names[name];
  recorded = {grant.inode, std::max(recorded.expiry, grant.expiry)};
  return grant.expiry;
}

NameGrant KernelGrants::GetNameGrant(InodeId directory, const std::string& name) const {
  const auto group = groups_.find(directory);
  if (group == groups_.end()) return {};
  const auto found = group->second.names.find(name);
  return found == group->second.names.end() ? NameGrant{} : found->second;
}

void KernelGrants::InheritName(InodeId directory, const std::string& name, NameGrant grant,
                               TimePoint limit) {
  if (cache_ == nullptr || IsExpired(grant.expiry, GetTime())) return;
  Group& group = groups_[directory];
  group.last_name_grant_time = GetTime();
  group.names[name] = grant;
  if (limit < grant.expiry) {
    replies_.GuardNames(directory, {{name, grant}}, cache_->InvalidateEntries(directory, {name}));
  }
}

Task<> KernelGrants::RevokeGroup(InodeId group) {
  if (cache_ == nullptr) co_return;
  co_await replies_.WithdrawReplies(GetGroupInode(group));
  if (IsNarrowGroup(group)) co_return RevokeAttributes(GetGroupInode(group));
  co_await RevokeNames(group);
  for (const InodeId inode : std::exchange(groups_[group].inodes, {})) RevokeAttributes(inode);
}

Task<> KernelGrants::RevokeInode(InodeId inode) {
  co_await replies_.WithdrawReplies(inode);
  co_await RevokeNames(inode);
  RevokeAttributes(inode);
}

// An invalidation also discards the reply to a permission check in progress, which then uses the
// kernel's old mode. During a grant, that mode is still current.
void KernelGrants::RevokeAttributes(InodeId inode) {
  const auto grant = attribute_expiries_.extract(inode);
  if (grant && !IsExpired(grant.mapped(), GetTime())) InvalidateAttributes(inode);
}

Task<> KernelGrants::RevokeNames(InodeId directory) {
  const auto found = groups_.find(directory);
  if (found == groups_.end()) co_return;
  // The grants stay recorded meanwhile, so that a concurrent revocation waits too.
  std::map<std::string, NameGrant> grants(found->second.names.begin(), found->second.names.end());
  const TimePoint grant_time = found->second.last_name_grant_time;
  const TimePoint now = GetTime();
  std::erase_if(grants, [now](const auto& item) { return IsExpired(item.second.expiry, now); });
  if (cache_ == nullptr || grants.empty()) co_return;

  std::vector<std::string> names;
  names.reserve(grants.size());
  for (const auto& [name, grant] : grants) names.push_back(name);
  // Hosts that change one directory hold its kernel lock while they wait for each other's
  // revocations, which therefore cannot wait for that lock.
  const Future<> expired = cache_->InvalidateEntries(directory, std::move(names));
  if (!co_await AwaitFor(ReplyTracker::kGuardDelay, expired)) {
    // The grants stay recorded, because the lock holder may be a rename that moves one.
    co_return replies_.GuardNames(directory, grants, expired);
  }
  Group& group = groups_[directory];
  if (group.last_name_grant_time == grant_time) group.names.clear();
}

void KernelGrants::InvalidateAttributes(InodeId inode) {
  if (cache_ != nullptr) cache_->InvalidateAttributes(inode);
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
  absl::erase_if(attribute_expiries_,
                 [now](const auto& grant) { return IsExpired(grant.second, now); });
  absl::erase_if(groups_, [&](auto& item) {
    Group& group = item.second;
    absl::erase_if(group.inodes,
                   [this](InodeId inode) { return !attribute_expiries_.contains(inode); });
    absl::erase_if(group.names,
                   [now](const auto& name) { return IsExpired(name.second.expiry, now); });
    return group.inodes.empty() && group.names.empty();
  });
}

}  // namespace hivefs
