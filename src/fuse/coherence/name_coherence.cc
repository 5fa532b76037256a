#include "fuse/coherence/name_coherence.h"

#include <linux/fuse.h>

#include "async/wait.h"
#include "protocol/metadata.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

using NameState = KernelGrants::NameState;

// Hosts that change one directory hold its kernel lock while they wait for each other's
// revocations, which therefore cannot wait indefinitely for that lock.
constexpr Duration kRevocationTimeout = 20ms;
constexpr size_t kNotificationBatchSize = 64;
constexpr KernelNodeId kRootNode{kRootInode.value};

// False for a request that the kernel can send in the background, or while it applies a reply.
bool FollowsAppliedReply(uint32_t opcode) {
  return opcode != FUSE_READ && opcode != FUSE_WRITE && opcode != FUSE_RELEASE &&
         opcode != FUSE_RELEASEDIR && opcode != FUSE_GETXATTR && opcode != FUSE_FORGET &&
         opcode != FUSE_BATCH_FORGET && opcode != FUSE_INTERRUPT;
}

bool ChangesAttributes(uint32_t opcode) {
  return opcode == FUSE_SETATTR || opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR;
}

// True for a request whose caller holds the lock of its node.
bool HoldsNodeLock(uint32_t opcode) {
  constexpr std::array kOpcodes{FUSE_CREATE, FUSE_MKNOD, FUSE_MKDIR,  FUSE_SYMLINK, FUSE_LINK,
                                FUSE_UNLINK, FUSE_RMDIR, FUSE_RENAME, FUSE_RENAME2};
  return ChangesAttributes(opcode) || std::ranges::count(kOpcodes, opcode) > 0;
}

// A later check is overdue at worst when the next request restarts the timer.
bool NeedsTimer(const KernelGrants& grants) {
  return grants.GetNextCheckTime() < GetTime() + 2 * kLeaseDuration;
}

}  // namespace

NameCoherence::NameCoherence(Filesystem& filesystem, FuseDevice& device,
                             std::function<size_t(KernelNodeId)> count_requests,
                             std::function<bool(KernelNodeId)> is_open_file)
    : filesystem_(filesystem),
      device_(device),
      count_requests_(std::move(count_requests)),
      is_open_file_(std::move(is_open_file)) {
  filesystem_.SetKernelNameCache(this);
}

void NameCoherence::Stop() {
  filesystem_.SetKernelNameCache(nullptr);
  is_stopped_ = true;
}

Task<> NameCoherence::RevokeGroup(InodeId group) {
  last_revocation_time_ = GetTime();
  const KernelNodeId node = nodes_.GetCurrentNode(GetGroupInode(group));
  if (!IsNarrowGroup(group)) grants_.RecordRemoteChange(node, GetTime());
  // Until the revocation is acknowledged, the names are valid and delay no holder of the lock.
  grants_.ExpireNames(node, GetTime());
  // The kernel checks a directory's owner without a GETATTR, so only a lookup gives it a new one.
  const EntryKey entry = directories_.FindEntry(node);
  const bool has_cached_name = grants_.FindUsableInode(entry, GetTime()) == GetGroupInode(group);
  if (has_cached_name) grants_.ExpireName(entry, GetTime());
  RunActions();
  const TimePoint deadline = GetTime() + kRevocationTimeout;
  const std::array directories{node, has_cached_name ? entry.parent : KernelNodeId{}};
  for (const KernelNodeId directory : directories) {
    while (co_await WaitForNotification(directory, deadline)) {
    }
  }
  grants_.RevokeNode(nodes_.GetCurrentNode(GetGroupInode(group)), GetTime());
  grants_.RevokeGroup(group, GetTime());
  RunActions();
}

bool NameCoherence::MayBeOpenWithoutHandle(InodeId inode) const {
  const KernelNodeId node = nodes_.GetCurrentNode(inode);
  const uint32_t type = permissions_.GetFileType(node);
  return S_ISFIFO(type) || S_ISCHR(type) || S_ISBLK(type) || links_.IsNameless(node);
}

void NameCoherence::RecordRequest(const Request& request) {
  if (request.opcode == FUSE_OPENDIR) open_directories_.insert(request.node);
  if (request.opcode == FUSE_RELEASEDIR) open_directories_.extract(request.node);
  if (request.opcode == FUSE_LOOKUP && request.node == kRootNode) has_root_permissions_ = true;
  if (!FollowsAppliedReply(request.opcode)) return;
  if (HoldsNodeLock(request.opcode)) grants_.ConfirmLockedReply(request.node, GetTime());
  directories_.RecordRequest(request.thread, request.node);
  if (ChangesAttributes(request.opcode)) directories_.RecordCallEnd(request.thread);
  grants_.ConfirmReply(request.thread, GetTime());
  RunActions();
}

void NameCoherence::ForgetNode(KernelNodeId node, bool is_last) {
  permissions_.ForgetNode(node, is_last);
  links_.ForgetNode(node, is_last);
  if (!is_last) return;
  kernel_acls_.erase(node);
  own_entries_.erase(node);
  grants_.RemoveNode(node, GetTime());
  directories_.RemoveNode(node);
  if (node != NodeTable::kReservedNode) return;
  has_reserved_entry_ = false;
  grants_.RevokeAttributes(kRootNode, GetTime());
  RunActions();
}

KernelNodeId NameCoherence::AddLookup(const Request& request, const EntryReply& entry) {
  const InodeId inode = entry.target.inode;
  if (!S_ISDIR(entry.target.attributes.mode)) return nodes_.AddLookup(inode);
  const KernelNodeId old_node = nodes_.GetCurrentNode(inode);
  // After a failed move, the kernel would repeat a mkdir that has taken effect.
  if (request.opcode == FUSE_MKDIR && !MayListEntry(request.node, entry)) nodes_.Retire(inode);
  // The mount can try again later, so its own lookup need not retire the node.
  if (!MayListEntry(request.node, entry) && device_.GetNodeAccess().IsOwnThread(request.thread)) {
    directories_.ForgetMove(request.thread);
  }
  const KernelNodeId node = directories_.AddLookup(
      request.thread, inode, {request.node, entry.name}, GetTime(), request.purpose);
  if (directories_.IsMoveTarget(request.node, GetTime()))
    grants_.RevokeAttributes(request.node, GetTime());
  if (nodes_.IsRetired(old_node)) grants_.RevokeNode(old_node, GetTime());
  RunActions();
  return node;
}

bool NameCoherence::MayListEntry(KernelNodeId parent, const EntryReply& entry) const {
  return !S_ISDIR(entry.target.attributes.mode) ||
         !directories_.NeedsMove(entry.target.inode, parent);
}

NameCoherence::Grant NameCoherence::GrantEntry(const Request& request, KernelNodeId node,
                                               const EntryReply& entry) {
  const TimePoint now = GetTime();
  const AttributeReply& target = entry.target;
  const EntryKey key{entry.name.empty() ? KernelNodeId{} : request.node, entry.name};
  const bool is_lookup = request.opcode == FUSE_LOOKUP;
  const bool is_change =
      !is_lookup && request.opcode != FUSE_GETATTR && request.opcode != FUSE_READDIRPLUS;
  const bool may_revalidate = is_lookup && permissions_.GetFileType(node) != 0;
  // No invalidation makes the kernel discard the reply to a change of a node that it has.
  const bool is_revocable = request.opcode != FUSE_SETATTR && request.opcode != FUSE_LINK;
  DropOutdatedAcls(node);
  if (is_lookup && key.parent) links_.RecordLookup(request.thread, key, node);
  if (node && key.parent) links_.AddEntry(key, node);
  const auto link_count = ChooseLinkCount(request, node, target.attributes.link_count);
  Grant grant{.link_count = link_count.value_or(target.attributes.link_count)};
  const bool discards_reply = !is_change && (!link_count || permissions_.FindMarkedChange(node));
  if (discards_reply) {
    device_.InvalidateAttributes(node.value);
  } else if (node && !S_ISDIR(target.attributes.mode)) {
    using enum KernelLinks::ReplyKind;
    const auto kind = permissions_.GetFileType(node) == 0 ? kCreating : kOther;
    links_.RecordLinkCount(node, grant.link_count, is_revocable ? kind : kAssigning);
  }
  if (is_change) {
    const KernelNodeId locked_node = is_revocable ? request.node : node;
    grants_.ConfirmLockedReply(locked_node, now);
    grant.marker = permissions_.RecordChangeReply(
        node, target.attributes,
        {grants_.GetLockedReply(request.thread, locked_node), locked_node});
    grants_.RemoveName(key);
    RecordInodeChange(request.node);
  } else if (node) {
    permissions_.RecordReply(node, target.attributes,
                             request.opcode == FUSE_GETATTR ? KernelNodeId{} : request.node);
  }
  // A handler can be suspended between its read of `entry` and its reply.
  if (target.read_time <= last_revocation_time_) return grant;
  // Without a grant, a successful move is confirmed by a request on the directory.
  if (key.parent && !MayListEntry(key.parent, entry)) return grant;
  if (node && is_revocable && !target.is_discarded && !discards_reply &&
      links_.GetRemovalState(node) == KernelLinks::RemovalState::kNone && !nodes_.IsRetired(node) &&
      (node != kRootNode || has_root_permissions_) &&
      !(S_ISDIR(target.attributes.mode) && directories_.IsMoveTarget(node, now)) &&
      permissions_.AreInstalled(node, target.attributes)) {
    grant.attribute_timeout = grants_.GrantAttributes(request.thread, node, key.parent,
                                                      target.cache_group, target.valid_until, now);
    if (grant.attribute_timeout > 0s) ClearUnlockedThreads(node);
  }
  if (key.parent && !nodes_.IsRetired(key.parent)) {
    grant.name_timeout = grants_.GrantName(request.thread, key,
                                           {target.inode, entry.valid_until, may_revalidate}, now);
    if (request.thread == 0 && may_revalidate && entry.valid_until > now)
      tasks_.Spawn(CacheName(key));
  }
  RunActions();
  return grant;
}

Status NameCoherence::RefuseRequest(const Request& request, std::string_view reason) {
  directories_.RecordRefusal(request.thread, GetTime());
  return Status::FromErrno(ESTALE, reason);
}

Task<Status> NameCoherence::ChangeEntries(pid_t thread, std::vector<KernelNodeId> directories,
                                          Task<Status> change) {
  const auto is_excluded = [this](KernelNodeId node) {
    const auto other = changing_directories_.find(nodes_.GetInode(node));
    return other != changing_directories_.end() && other->second != node;
  };
  while (std::ranges::any_of(directories, is_excluded)) co_await change_finished_.Wait();
  std::vector<decltype(changing_directories_)::iterator> positions;
  for (const KernelNodeId node : directories) {
    positions.push_back(changing_directories_.emplace(nodes_.GetInode(node), node));
    grants_.RecordChange(node, GetTime());
  }
  RunActions();
  const Status status = co_await TrackHiveCall(std::move(change));
  for (const auto position : positions) {
    SetUnlocked(position->second, thread, true);
    changing_directories_.erase(position);
  }
  directories_.RecordCallEnd(thread);
  if (status.ToErrno() == ESTALE) directories_.RecordRefusal(thread, GetTime());
  change_finished_.NotifyAll();
  co_return status;
}

void NameCoherence::RecordRemoval(const EntryKey& key) {
  RecordInodeChange(key.parent);
  RecordInodeChange(directories_.FindNode(key));
  grants_.RemoveName(key);
  links_.RemoveEntry(key);
}

void NameCoherence::RecordRename(const EntryKey& source, const EntryKey& target, bool is_exchange) {
  for (const EntryKey* key : {&source, &target}) {
    RecordInodeChange(key->parent);
    RecordInodeChange(directories_.FindNode(*key));
  }
  links_.MoveEntry(source, target, is_exchange);
  directories_.RecordRename(source, target, is_exchange);
  if (source.parent != target.parent) directories_.RecordCrossDirectoryRename(GetTime());
  grants_.MoveName(source, target, is_exchange, GetTime());
  RunActions();
}

void NameCoherence::RecordInodeChange(KernelNodeId node) {
  if (!nodes_.IsRetired(node)) return;
  last_revocation_time_ = GetTime();
  grants_.RevokeNode(nodes_.GetCurrentNode(nodes_.GetInode(node)), GetTime());
  RunActions();
}

Task<bool> NameCoherence::WaitForNotification(KernelNodeId directory, TimePoint deadline) {
  const auto queue = queues_.find(directory);
  if (queue == queues_.end()) co_return false;
  co_return (co_await AwaitUntil(deadline, queue->second.advanced.Wait())).has_value();
}

void NameCoherence::RunActions() {
  while (true) {
    KernelGrants::Actions actions = grants_.TakeActions();
    if (actions.invalidations.empty() && actions.notifications.empty()) break;
    for (const KernelNodeId node : actions.invalidations) {
      ClearUnlockedThreads(node);
      const TimePoint start_time = GetTime();
      grants_.CompleteInvalidation(node, is_stopped_ || device_.InvalidateAttributes(node.value),
                                   start_time);
    }
    std::vector<KernelNodeId> idle_directories;
    for (KernelGrants::NameNotification& notification : actions.notifications) {
      const auto [queue, is_new] = queues_.try_emplace(notification.version.key.parent);
      if (is_new) idle_directories.push_back(queue->first);
      queue->second.notifications.push_back(std::move(notification));
    }
    for (const KernelNodeId node : idle_directories) tasks_.Spawn(SendNotifications(node));
  }
  if (NeedsTimer(grants_) && !std::exchange(is_timer_running_, true)) tasks_.Spawn(RunTimer());
}

Task<> NameCoherence::RunTimer() {
  while (NeedsTimer(grants_)) {
    co_await SleepFor(KernelGrants::kTimerInterval);
    ConfirmExitedThreads();
    permissions_.RemoveAppliedChanges();
    grants_.AdvanceTime(GetTime());
    RunActions();
  }
  is_timer_running_ = false;
}

void NameCoherence::ConfirmExitedThreads() {
  grants_.ConfirmExitedThreads(std::bind_front(&NodeAccess::HasExited, &device_.GetNodeAccess()),
                               GetTime());
}

Task<> NameCoherence::SendNotifications(KernelNodeId directory) {
  NotificationQueue& queue = queues_.at(directory);
  while (!queue.notifications.empty()) {
    std::vector<KernelGrants::NameNotification> batch;
    std::vector<FuseNotification> messages;
    for (; !queue.notifications.empty() && batch.size() < kNotificationBatchSize;
         queue.notifications.pop_front()) {
      KernelGrants::NameNotification& next = queue.notifications.front();
      if (grants_.GetNameState(next.version, GetTime()) == NameState::kUnusable) continue;
      messages.push_back(EncodeEntryInvalidation(directory.value, next.version.key.name,
                                                 /*expires_only=*/!next.detaches));
      batch.push_back(std::move(next));
    }
    if (is_stopped_) co_return;
    if (!batch.empty()) co_await device_.SendNotifications(std::move(messages));
    for (const auto& notification : batch) grants_.CompleteNotification(notification);
    queue.advanced.NotifyAll();
  }
  queues_.erase(directory);
}

}  // namespace hivefs
