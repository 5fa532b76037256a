// Lookups by a thread of the mount, which put entries into the kernel's cache.

#include "async/wait.h"
#include "fuse/coherence/name_coherence.h"
#include "protocol/shard_map.h"

namespace hivefs {
namespace {

constexpr size_t kMaxCachingNameCount = 8;
constexpr uint32_t kMaxUndelayedLookupCount = 8;
// The caller of the waiting GETATTR may hold a lock that the mount's lookup needs.
constexpr Duration kNameLookupTimeout = 10ms;
constexpr Duration kReservedLookupTimeout = 100ms;
// A node that the kernel keeps for longer is reported as open, until the next query.
constexpr Duration kForgetTimeout = 1s;
// For a node that was in use at the last query, so that it does not slow each one.
constexpr Duration kRepeatedForgetTimeout = 100ms;

}  // namespace

// No request confirms a reply to a caller without a thread id, so a thread of the mount repeats its
// lookup, and gets the grant.
Task<> NameCoherence::CacheName(EntryKey key) {
  if (caching_names_.size() >= kMaxCachingNameCount && !caching_names_.contains(key)) co_return;
  const auto path = FindEntryPath(key);
  if (!path) co_return;
  const auto [position, is_new] = caching_names_.try_emplace(key);
  CachingName& state = position->second;
  // The caller's reply resets the granted timeout to 0. A caller in a loop would do so after each
  // grant, so its next walk waits in a GETATTR of the directory. It also waits for a delayed
  // thread.
  if (++state.lookup_count > kMaxUndelayedLookupCount || grants_.FindUsableInode(key, GetTime())) {
    state.delays_walks = true;
    state.needs_repetition = !is_new;
    grants_.RevokeAttributes(key.parent, GetTime());
    RunActions();
  }
  if (!is_new) co_return;
  do {
    co_await device_.GetNodeAccess().RefreshPath(*path);
  } while (std::exchange(state.needs_repetition, false) && !is_stopped_);
  caching_names_.erase(position);
  own_lookup_finished_.NotifyAll();
}

// Only the lookup of an uncached name needs the root's lock. A caller that waits for a call of the
// mount may hold that, but checks the root's permissions before it takes the lock.
Task<> NameCoherence::CacheReservedDirectory() {
  if (is_stopped_ || std::exchange(has_reserved_entry_, true)) co_return;
  reserved_lookup_deadline_ = GetTime() + kReservedLookupTimeout;
  const NodeAccess::NodePath path{NodeAccess::GetDirectoryName()};
  co_await device_.GetNodeAccess().RefreshPath(path);
  reserved_lookup_deadline_ = {};
  own_lookup_finished_.NotifyAll();
}

Task<> NameCoherence::PruneOrphans(std::vector<InodeId> orphans) {
  const auto is_in_kernel = [this](KernelNodeId node) {
    return S_ISREG(permissions_.GetFileType(node));
  };
  std::vector<KernelNodeId> nodes;
  std::vector<FuseNotification> notifications;
  Duration timeout = kRepeatedForgetTimeout;
  for (const InodeId inode : orphans) {
    const KernelNodeId node = nodes_.GetCurrentNode(inode);
    if (!is_in_kernel(node) || is_open_file_(node)) continue;
    if (!links_.IsNameless(node)) timeout = kForgetTimeout;
    nodes.push_back(node);
    notifications.push_back(EncodePrune(node.value));
  }
  if (nodes.empty() || is_stopped_) co_return;
  const TimePoint deadline = GetTime() + timeout;
  if (co_await AwaitUntil(deadline, device_.SendNotifications(std::move(notifications))) != 0)
    co_return;
  while (std::ranges::any_of(nodes, is_in_kernel) && GetTime() < deadline) co_await SleepFor(5ms);
  std::erase_if(nodes, [&](KernelNodeId node) { return !is_in_kernel(node); });
  for (const KernelNodeId node : nodes) links_.RecordPrune(node);
  if (nodes.empty() || std::exchange(is_refreshing_orphans_, true)) co_return;
  // An inotify watch also keeps a node, until an entry is pruned while its link count is 0.
  tasks_.Spawn([this, nodes]() -> Task<> {
    for (const KernelNodeId node : nodes) {
      if (is_stopped_ || !links_.IsNameless(node)) continue;
      std::ignore = co_await filesystem_.GetAttributes(nodes_.GetInode(node));
      co_await RefreshNode(node, FindPath(node), kForgetTimeout);
      if (!is_stopped_) co_await device_.SendNotifications(std::vector(1, EncodePrune(node.value)));
    }
    is_refreshing_orphans_ = false;
  });
}

Task<> NameCoherence::RemoveOwnEntries(std::vector<InodeId> orphans) {
  co_await PruneOrphans(orphans);
  std::vector<KernelNodeId> nodes;
  std::vector<FuseNotification> notifications;
  for (const InodeId inode : orphans) {
    const KernelNodeId node = nodes_.GetCurrentNode(inode);
    if (!links_.IsNameless(node) || is_open_file_(node)) continue;
    const auto entries = own_entries_.extract(node);
    if (!entries) continue;
    nodes.push_back(node);
    for (const std::string& name : entries.mapped()) {
      notifications.push_back(
          EncodeEntryInvalidation(NodeTable::kReservedNode.value, name, /*expires_only=*/false));
    }
  }
  if (nodes.empty() || is_stopped_) co_return;
  const TimePoint deadline = GetTime() + kForgetTimeout;
  co_await AwaitUntil(deadline, device_.SendNotifications(std::move(notifications)));
  const auto is_in_kernel = [this](KernelNodeId node) { return links_.IsNameless(node); };
  while (std::ranges::any_of(nodes, is_in_kernel) && GetTime() < deadline) co_await SleepFor(5ms);
}

Task<Status> NameCoherence::WaitForOwnLookups(KernelNodeId directory) {
  if (directory.value == kRootInode.value) {
    if (!has_reserved_entry_) {
      // A thread of the mount that waited for the hive would make umount(2) fail with EBUSY.
      HIVEFS_CO_TRY(co_await filesystem_.GetKnownAttributes(kRootInode));
      tasks_.Spawn(CacheReservedDirectory());
    }
    while (GetTime() < reserved_lookup_deadline_) {
      co_await AwaitUntil(reserved_lookup_deadline_, own_lookup_finished_.Wait());
    }
  }
  const auto delays_walk = [directory](const auto& item) {
    return item.first.parent == directory && item.second.delays_walks;
  };
  const TimePoint deadline = GetTime() + kNameLookupTimeout;
  while (std::ranges::any_of(caching_names_, delays_walk) && GetTime() < deadline) {
    co_await AwaitUntil(deadline, own_lookup_finished_.Wait());
  }
  co_return Status();
}

}  // namespace hivefs
