#include "client/kernel/kernel_grants.h"

#include "base/check.h"

namespace hivefs {
namespace {

// The leader's margin on a lease covers a reply that is applied within this time.
constexpr Duration kPromptApplyDelay = 5ms;
// The kernel rounds a timeout up to scheduler ticks.
constexpr Duration kRoundingMargin = 25ms;
// Attributes whose timeout may have started late are invalidated this long before their expiry.
constexpr Duration kInvalidationLeadTime = 150ms;
constexpr Duration kMinAttributeTimeout = kInvalidationLeadTime + KernelGrants::kTimerInterval;
constexpr Duration kNameCheckInterval = 250ms;
// For names that only await the confirmation of a reply to an idle thread.
constexpr Duration kIdleCheckInterval = 60s;
constexpr Duration kRecentChangeAge = 100ms;
constexpr Duration kContentionDuration = 10s;
// Each creation begins with the lookup of an absent name, so the first few predict a change.
constexpr uint32_t kShortAbsentNameCount = 16;

bool IsUsable(const PendingReplies& replies, TimePoint now) {
  return !replies.IsEmpty() && now - kRoundingMargin < replies.GetUseDeadline();
}

bool MayOutlast(const PendingReplies& replies, TimePoint limit, TimePoint now) {
  return IsUsable(replies, now) && replies.GetUseDeadline() > limit + kPromptApplyDelay;
}

}  // namespace

Duration KernelGrants::GrantAttributes(pid_t thread, KernelNodeId node, KernelNodeId parent,
                                       InodeId group, TimePoint valid_until, TimePoint now) {
  if (valid_until < now + kMinAttributeTimeout || late_nodes_.contains(node) ||
      HasLateNodes(node)) {
    return {};
  }
  Node& state = nodes_[node];
  const TimePoint expiry = std::min(valid_until, GetNameLimit(state, now));
  if (expiry < now + kMinAttributeTimeout) return {};
  if (state.group != group) {
    group_members_.erase({state.group, node});
    group_members_.emplace(state.group = group, node);
  }
  state.replies.AddReply(GetReply(thread), expiry - now);
  state.expiry = std::max(state.expiry, expiry);
  if (parent && std::ranges::count(state.entry_parents, parent) == 0) {
    state.entry_parents.push_back(parent);
  }
  ScheduleCheck(node, state, expiry - kInvalidationLeadTime);
  return expiry - now;
}

Duration KernelGrants::GrantName(pid_t thread, const EntryKey& key, const NameGrant& grant,
                                 TimePoint now) {
  if (const auto found = nodes_.find(key.parent);
      found != nodes_.end() && now < found->second.contention_end) {
    // A host that gets no lease gets no further revocation either.
    if (grant.valid_until <= now) found->second.contention_end = now + kContentionDuration;
    // A thread that queues for the directory's lock could not confirm this reply to the holder.
    if (grant.may_revalidate && now < found->second.last_change_time + kContentionDuration)
      return {};
  }
  if (grant.valid_until <= now) return {};
  Name name;
  if (Name* old = FindMutableName(key); old != nullptr && IsUsable(old->replies, now)) {
    // The kernel keeps its old entry until it applies this reply, so that entry stays recorded.
    if (old->grant.inode != grant.inode) return {};
    name.replies = std::move(old->replies);
    name.grant.may_revalidate = old->grant.may_revalidate;
  }
  Node& directory = nodes_[key.parent];
  Duration timeout = grant.valid_until - now;
  if (now < directory.last_change_time + kRecentChangeAge ||
      (!grant.inode && ++directory.absent_name_count <= kShortAbsentNameCount)) {
    timeout = std::min(timeout, kShortNameTimeout);
  } else if (now < directory.contention_end) {
    timeout = std::min(timeout, kContendedNameTimeout);
  }
  name.grant = {grant.inode, grant.valid_until, grant.may_revalidate || name.grant.may_revalidate};
  name.replies.AddReply(GetReply(thread), timeout);
  name.expiry = now + timeout;
  InsertName(key, std::move(name), now);
  return timeout;
}

void KernelGrants::InsertName(const EntryKey& key, Name name, TimePoint now) {
  Node& directory = nodes_[key.parent];
  directory.name_limit = std::min(directory.name_limit, name.grant.valid_until);
  if (name.grant.valid_until < directory.expiry) RevokeAttributes(key.parent, now);
  name.serial = ++last_serial_;
  directory.names.insert_or_assign(key.name, std::move(name));
  ScheduleCheck(key.parent, directory, now + kNameCheckInterval);
}

std::shared_ptr<SentReply> KernelGrants::GetReply(pid_t thread) {
  std::weak_ptr<SentReply>& last_reply = last_replies_[thread];
  std::shared_ptr<SentReply> reply = last_reply.lock();
  if (!reply || reply->IsApplied()) last_reply = reply = std::make_shared<SentReply>();
  return reply;
}

std::shared_ptr<SentReply> KernelGrants::GetLockedReply(pid_t thread, KernelNodeId node) {
  std::shared_ptr<SentReply> reply = GetReply(thread);
  locked_replies_[node] = reply;
  return reply;
}

std::shared_ptr<SentReply> KernelGrants::FindLockedReply(KernelNodeId node) const {
  const auto found = locked_replies_.find(node);
  return found == locked_replies_.end() ? nullptr : found->second.lock();
}

void KernelGrants::ConfirmReply(pid_t thread, TimePoint now) {
  if (const auto last_reply = last_replies_.extract(thread)) {
    if (const auto reply = last_reply.mapped().lock()) reply->Confirm(now);
  }
  std::ranges::copy(late_nodes_, std::back_inserter(actions_.invalidations));
}

void KernelGrants::ConfirmExitedThreads(const std::function<bool(pid_t)>& has_exited,
                                        TimePoint now) {
  absl::erase_if(last_replies_, [&](const auto& item) {
    const std::shared_ptr<SentReply> reply = item.second.lock();
    if (reply && has_exited(item.first)) reply->Confirm(now);
    return !reply || reply->IsApplied();
  });
}

void KernelGrants::ConfirmLockedReply(KernelNodeId node, TimePoint now) {
  if (const auto reply = FindLockedReply(node)) reply->Confirm(now);
  locked_replies_.erase(node);
}

void KernelGrants::RemoveNode(KernelNodeId node, TimePoint now) {
  ConfirmLockedReply(node, now);
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  EndAttributeGrant(node, found->second);
  found->second.names.clear();
}

void KernelGrants::RecordChange(KernelNodeId directory, TimePoint now) {
  Node& node = nodes_[directory];
  node.last_change_time = now;
  node.absent_name_count = 0;
  ScheduleCheck(directory, node, now + kNameCheckInterval);
}

void KernelGrants::RecordRemoteChange(KernelNodeId directory, TimePoint now) {
  Node& node = nodes_[directory];
  node.contention_end = now + kContentionDuration;
  ScheduleCheck(directory, node, node.contention_end);
}

void KernelGrants::RemoveName(const EntryKey& key) {
  const auto directory = nodes_.find(key.parent);
  if (directory != nodes_.end()) directory->second.names.erase(key.name);
}

void KernelGrants::MoveName(const EntryKey& source, const EntryKey& target, bool is_exchange,
                            TimePoint now) {
  const auto take_name = [this](const EntryKey& key) {
    Name* found = FindMutableName(key);
    Name name = found != nullptr ? std::move(*found) : Name();
    RemoveName(key);
    return name;
  };
  const auto put_name = [&](const EntryKey& key, const Name& name) {
    if (!IsUsable(name.replies, now)) return;
    Name moved{name.grant, name.replies, name.expiry};
    // The lease on one directory does not cover another.
    if (source.parent != target.parent) moved.grant.valid_until = {};
    InsertName(key, std::move(moved), now);
    if (name.is_expiring) NotifyName(key, *FindMutableName(key), /*is_outdated=*/false, now);
  };
  const Name replaced = take_name(target);
  put_name(target, take_name(source));
  if (is_exchange) put_name(source, replaced);
}

void KernelGrants::ExpireNames(KernelNodeId directory, TimePoint now) {
  const auto found = nodes_.find(directory);
  if (found == nodes_.end()) return;
  RevokeAttributes(directory, now);
  for (auto& [text, name] : found->second.names) {
    NotifyName({directory, text}, name, /*is_outdated=*/false, now);
  }
}

void KernelGrants::ExpireName(const EntryKey& key, TimePoint now) {
  if (Name* name = FindMutableName(key)) NotifyName(key, *name, /*is_outdated=*/false, now);
}

// Detaching an entry unmounts what is below it and breaks getcwd, so only an outdated one is
// detached, as the kernel itself would do. It is the only defence against a late revalidation.
void KernelGrants::NotifyName(const EntryKey& key, Name& name, bool is_outdated, TimePoint now) {
  const bool is_renewable = name.MayBeRenewed();
  const bool detaches = is_outdated && (is_renewable || name.is_expired);
  if (!IsUsable(name.replies, now) || (detaches ? name.is_detaching : name.is_expiring)) return;
  name.is_expiring = true;
  name.is_detaching = detaches;
  actions_.notifications.push_back(
      {{key, name.grant.inode, name.serial}, detaches, detaches || !is_renewable});
}

void KernelGrants::CompleteNotification(const NameNotification& notification) {
  Name* name = FindMutableName(notification.version);
  if (name == nullptr) return;
  HIVEFS_CHECK(name->is_expiring);
  name->is_expired = true;
  if (notification.is_final) RemoveName(notification.version.key);
}

void KernelGrants::RevokeNode(KernelNodeId node, TimePoint now) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  ExpireNames(node, now);
  for (auto& [text, name] : found->second.names) name.grant.valid_until = {};
  found->second.name_limit = {};
}

void KernelGrants::RevokeGroup(InodeId group, TimePoint now) {
  for (auto member = group_members_.lower_bound({group, {}});
       member != group_members_.end() && member->first == group; ++member) {
    RevokeAttributes(member->second, now);
  }
}

void KernelGrants::RevokeAttributes(KernelNodeId id, TimePoint now) {
  const auto node = nodes_.find(id);
  if (node != nodes_.end() && IsUsable(node->second.replies, now)) {
    actions_.invalidations.push_back(id);
  }
}

void KernelGrants::CompleteInvalidation(KernelNodeId node, bool is_effective, TimePoint now) {
  const auto found = nodes_.find(node);
  if (found == nodes_.end()) return;
  Node& state = found->second;
  if (is_effective || state.entry_parents.empty() || state.replies.AreApplied()) {
    EndAttributeGrant(node, state);
  } else if (late_nodes_.insert(node).second) {
    for (const KernelNodeId parent : state.entry_parents) RevokeAttributes(parent, now);
  }
}

void KernelGrants::EndAttributeGrant(KernelNodeId id, Node& node) {
  group_members_.erase({std::exchange(node.group, {}), id});
  late_nodes_.erase(id);
  node.replies = {};
  node.expiry = {};
  node.entry_parents.clear();
}

bool KernelGrants::HasLateNodes(KernelNodeId directory) const {
  return std::ranges::any_of(late_nodes_, [&](KernelNodeId node) {
    return std::ranges::count(nodes_.at(node).entry_parents, directory) > 0;
  });
}

// Returns the latest expiry of the attributes of `directory` that keeps the invariant.
TimePoint KernelGrants::GetNameLimit(Node& directory, TimePoint now) {
  if (directory.name_limit >= now + kMinAttributeTimeout) return directory.name_limit;
  directory.name_limit = kNoDeadline;
  for (const auto& [text, name] : directory.names) {
    if (!MayOutlast(name.replies, name.grant.valid_until, now)) continue;
    directory.name_limit = std::min(directory.name_limit, name.grant.valid_until);
  }
  return directory.name_limit;
}

std::vector<KernelGrants::NameVersion> KernelGrants::ListUnverifiedNames(KernelNodeId directory,
                                                                         TimePoint now) {
  const TimePoint horizon = now + kMinAttributeTimeout;
  const auto found = nodes_.find(directory);
  if (found == nodes_.end() || GetNameLimit(found->second, now) >= horizon) return {};
  std::vector<NameVersion> versions;
  for (const auto& [text, name] : found->second.names) {
    const TimePoint valid_until = name.grant.valid_until;
    if (valid_until >= horizon || !MayOutlast(name.replies, valid_until, now)) continue;
    HIVEFS_CHECK(found->second.expiry <= std::max(valid_until, now) ||
                 late_nodes_.contains(directory));
    versions.push_back({{directory, text}, name.grant.inode, name.serial});
  }
  return versions;
}

void KernelGrants::RecordCorrectName(const NameVersion& version, TimePoint valid_until) {
  Name* name = FindMutableName(version);
  if (name != nullptr) name->grant.valid_until = std::max(name->grant.valid_until, valid_until);
}

void KernelGrants::RecordOutdatedName(const NameVersion& version, TimePoint now) {
  if (Name* name = FindMutableName(version))
    NotifyName(version.key, *name, /*is_outdated=*/true, now);
}

KernelGrants::NameState KernelGrants::GetNameState(const NameVersion& version,
                                                   TimePoint now) const {
  const Name* name = FindName(version);
  if (name == nullptr || !IsUsable(name->replies, now)) return NameState::kUnusable;
  return name->is_expired ? NameState::kRenewable : NameState::kUsable;
}

InodeId KernelGrants::FindUsableInode(const EntryKey& key, TimePoint now) const {
  const Name* name = FindName(key);
  return name != nullptr && IsUsable(name->replies, now) ? name->grant.inode : InodeId{};
}

bool KernelGrants::IsLeasedName(const EntryKey& key, InodeId inode, TimePoint now) const {
  const Name* name = FindName(key);
  return name != nullptr && name->grant.inode == inode && now < name->grant.valid_until;
}

bool KernelGrants::HasUnconfirmedReply(const NameVersion& version) const {
  const Name* name = FindName(version);
  return name != nullptr && !name->replies.AreApplied();
}

const KernelGrants::Name* KernelGrants::FindName(const EntryKey& key) const {
  const auto directory = nodes_.find(key.parent);
  if (directory == nodes_.end()) return nullptr;
  const auto name = directory->second.names.find(key.name);
  return name == directory->second.names.end() ? nullptr : &name->second;
}

const KernelGrants::Name* KernelGrants::FindName(const NameVersion& version) const {
  const Name* name = FindName(version.key);
  return name != nullptr && name->serial == version.serial ? name : nullptr;
}

void KernelGrants::AdvanceTime(TimePoint now) {
  std::ranges::copy(late_nodes_, std::back_inserter(actions_.invalidations));
  while (!checks_.empty() && checks_.begin()->first <= now) {
    CheckNode(checks_.extract(checks_.begin()).value().second, now);
  }
  HIVEFS_CHECK(checks_.size() == nodes_.size());
  absl::erase_if(locked_replies_, [](const auto& item) { return item.second.expired(); });
}

void KernelGrants::ScheduleCheck(KernelNodeId id, Node& node, TimePoint time) {
  if (time >= node.check_time) return;
  if (node.check_time != kNoDeadline) checks_.erase({node.check_time, id});
  checks_.emplace(node.check_time = time, id);
}

void KernelGrants::CheckNode(KernelNodeId id, TimePoint now) {
  Node& node = nodes_.at(id);
  node.check_time = kNoDeadline;
  std::erase_if(node.names, [&](const auto& item) { return !IsUsable(item.second.replies, now); });
  if (!IsUsable(node.replies, now)) {
    EndAttributeGrant(id, node);
  } else if (now < node.expiry - kInvalidationLeadTime) {
    ScheduleCheck(id, node, node.expiry - kInvalidationLeadTime);
    if (node.names.empty()) return;
  } else if (MayOutlast(node.replies, node.expiry, now)) {
    RevokeAttributes(id, now);
  }
  if (node.replies.IsEmpty() && node.names.empty()) {
    if (now < node.contention_end) {
      ScheduleCheck(id, node, node.contention_end);
    } else {
      nodes_.erase(id);
    }
    return;
  }
  // Unless it is renewable, a name with an unconfirmed reply needs no verification after this.
  for (auto& [text, name] : node.names) {
    if (name.expiry + kRoundingMargin + kPromptApplyDelay > now) continue;
    NotifyName({id, text}, name, /*is_outdated=*/false, now);
  }
  const bool is_idle =
      node.replies.IsEmpty() && std::ranges::all_of(node.names, [](const auto& item) {
        return item.second.is_expired && !item.second.replies.AreApplied();
      });
  ScheduleCheck(id, node, now + (is_idle ? kIdleCheckInterval : kNameCheckInterval));
}

}  // namespace hivefs
