#pragma once

#include "client/host_context.h"
#include "client/operations/kernel_update.h"

namespace hivefs {

// Brings the kernel's pages and size of an open file up to date after another host's writes.
//
// The kernel ends reads and starts appends at its own size. A reply with attributes does not set
// that size reliably: the kernel discards it after any concurrent change, and otherwise exposes the
// zero padding of the old last page. See journal/100-kernel-file-size.md.
class KernelUpdater {
 public:
  explicit KernelUpdater(HostContext& host) : host_(host) {}

  // Completion may wait for the inode's unanswered reads and writes. All can be cancelled.
  Task<> UpdateFile(HostInodePointer inode);
  // The same, but it always tries to take the kernel's inode lock, which ends outdated appends.
  Task<> LockAndUpdateFile(HostInodePointer inode);
  void StartUpdate(HostInodePointer inode);  // LockAndUpdateFile in the background.
  // For a request that holds the kernel's inode lock, which excludes other writes.
  Task<> UpdateLockedFile(HostInodePointer inode);
  // The same, bounded, for a request whose reply changes the kernel's size unconditionally.
  Task<> UpdateSizeBeforeReply(HostInodePointer inode);
  // Before the reply to a truncation.
  Task<> ProtectReaders(HostInodePointer inode);
  // For the request of KernelFileCache::RequestLockedUpdate.
  Task<> HandleLockedUpdate(HostInodePointer inode);

  // For a read that has locked the pages from `begin` to `end`: waits until the kernel's size is at
  // most the true one. Fails with ESTALE if the kernel refuses that size.
  Task<Status> WaitForLowerSize(HostInodePointer inode, uint64_t begin, uint64_t end);

  // The kernel has copied an append into the pages at `offset`, but it was written at
  // `true_offset`.
  Task<> DropMisplacedPages(HostInodePointer inode, uint64_t offset, uint64_t length,
                            uint64_t true_offset);

 private:
  HostContext& host_;
  TaskScope tasks_;
};

// Awaits `invalidation` unless the request is interrupted for a second. After its caller is killed,
// later requests wait for it, and may hold the page locks that `invalidation` needs.
Task<> AwaitInvalidation(Task<> invalidation, InterruptFlag interrupt);

}  // namespace hivefs
