#pragma once

#include <map>

#include "client/inodes/busy_retry.h"
#include "client/inodes/host_context.h"
#include "client/inodes/request_executor.h"

namespace hivefs {

enum class ReleaseReason : uint8_t {
  kIdle,
  kRemoteRead,    // Needs that no handle holds the ownership.
  kRemoteWrite,   // Handles that use file locks also yield, while the host holds no lock.
  kRemoteAppend,  // So do handles that only append.
};

// Acquires and releases this host's ownerships (models/ownership.pml).
class OwnershipManager {
 public:
  // Excludes other acquisitions and releases of one inode while it exists.
  class Transition {
   public:
    static Task<Transition> Begin(HostInodePointer inode);
    Transition(Transition&&) noexcept = default;
    ~Transition();

   private:
    explicit Transition(HostInodePointer inode) : inode_(std::move(inode)) {}

    HostInodePointer inode_;
  };

  OwnershipManager(HostContext& host, RequestExecutor& executor);

  // Makes one attempt. On success, the inode accepts records. For a directory, the caller excludes
  // local changes, and all entries must stay cached meanwhile.
  Task<Status> Acquire(HostInodePointer inode, bool for_append = false);
  // `state` is owned by this host: the reply to a create or an acquire, or a journaled create.
  HostInodePointer BeginOwnership(const Inode& state);

  // True if the host owns `inode`, or has created it and no other host has ever changed it.
  bool IsPrivate(const HostInode& inode) const {
    return inode.IsOwned() || inode.state.sole_writer == host_.mount.journal;
  }

  static bool CanHandlesYield(const HostInode& inode, ReleaseReason reason);
  // The same, and no change is in progress.
  static bool CanRelease(const HostInode& inode, ReleaseReason reason);
  // Returns false if the host keeps the inode.
  Task<Result<bool>> Release(HostInodePointer inode, ReleaseReason reason);
  // Releases every inode that no handle holds.
  Task<Status> ReleaseAll();
  void StartRelease(const HostInodePointer& inode, ReleaseReason reason);
  // Ends an ownership that the hive no longer honours, at once and with no request. The inode's
  // uncommitted changes are forgotten, and its writable handles become stale.
  void AbandonOwnership(const HostInodePointer& inode);
  std::vector<HostInodePointer> ListOwnedInodes() const;
  bool HasUncommittedChanges(const HostInode& inode) const;

 private:
  bool IsIdle(const HostInode& inode) const;
  void ReleaseIdleInodes();
  Task<> AdoptCommittedVersion(HostInodePointer inode);
  void EndOwnership(HostInode& inode);
  void FinishRelease(HostInode& inode);
  Task<> RunMaintenance();

  HostContext& host_;
  RequestExecutor& executor_;
  std::map<InodeId, HostInodePointer> owned_inodes_;
  TaskScope scope_;
};

}  // namespace hivefs
