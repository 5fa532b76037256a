#include "fuse/names/reserved_directory.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// The caller of the waiting GETATTR may hold a lock that the mount's lookup needs.
constexpr Duration kReservedLookupTimeout = 100ms;

}  // namespace

Task<Status> ReservedDirectory::CacheOwnEntry() {
  // A thread of the mount that waited for the hive would make umount(2) fail with EBUSY.
  if (!is_cached_) HIVEFS_CO_TRY(co_await filesystem_.GetKnownAttributes(kRootInode));
  if (!kernel_.is_stopped() && !std::exchange(is_cached_, true)) {
    lookup_deadline_ = GetTime() + kReservedLookupTimeout;
    tasks_.Spawn([this]() -> Task<> {
      co_await kernel_.access().RefreshPath({NodeAccess::GetDirectoryName()});
      lookup_deadline_ = {};
      lookup_finished_.NotifyAll();
    });
  }
  while (GetTime() < lookup_deadline_)
    co_await AwaitUntil(lookup_deadline_, lookup_finished_.Wait());
  co_return Status();
}

std::vector<FuseNotification> ReservedDirectory::TakeEntries(KernelNodeId node) {
  std::vector<FuseNotification> notifications;
  if (const auto names = names_.extract(node)) {
    for (const std::string& name : names.mapped()) {
      notifications.push_back(EncodeEntryInvalidation(KernelInodeTable::kReservedNode.value, name,
                                                      /*expires_only=*/false));
    }
  }
  return notifications;
}

void ReservedDirectory::ForgetNode(KernelNodeId node) {
  names_.erase(node);
  if (node != KernelInodeTable::kReservedNode) return;
  is_cached_ = false;
  entries_.RevokeAttributes(kRootNode);
}

}  // namespace hivefs
