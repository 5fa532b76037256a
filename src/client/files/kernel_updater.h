#pragma once

#include "client/host_context.h"

namespace hivefs {

// Brings the kernel's pages and size of an open file up to date after another host's writes.
//
// The kernel ends reads and starts appends at its own size. A reply with attributes does not set
// that size reliably: the kernel discards it after any concurrent change, and otherwise exposes the
// zero padding of the old last page. See journal/100-kernel-file-size.md.
class KernelUpdater {
 public:
  explicit KernelUpdater(HostContext& host) : host_(host) {}

  // Completion may wait for the inode's unanswered reads and writes. Both can be cancelled.
  Task<> UpdateFile(HostInodePointer inode);
  // For a request that holds the kernel's inode lock, which excludes other writes.
  Task<> UpdateLockedFile(HostInodePointer inode);
  // The same, bounded, for a request whose reply changes the kernel's size unconditionally.
  Task<> UpdateSizeBeforeReply(HostInodePointer inode);
  // Until the kernel has applied this host's truncation, it pads a short read to the old size.
  Task<> WaitForTruncation(HostInodePointer inode);
  void StartUpdate(HostInodePointer inode) { tasks_.Spawn(UpdateFile(std::move(inode))); }

  // The kernel has copied an append into the pages at `offset`, but it was written at
  // `true_offset`.
  Task<> DropMisplacedPages(HostInodePointer inode, uint64_t offset, uint64_t length,
                            uint64_t true_offset);

  // A cached write keeps a partly written page locked, so it waits no longer for an invalidation.
  static constexpr Duration kLockedPageTimeout = 100ms;

 private:
  Task<> RunUpdate(HostInodePointer inode);
  Task<bool> LowerSize(HostInodePointer inode);

  HostContext& host_;
  TaskScope tasks_;
};

// Awaits `invalidation` unless the request is interrupted for a second. After its caller is killed,
// later requests wait for it, and may hold the page locks that `invalidation` needs.
Task<> AwaitInvalidation(Task<> invalidation, InterruptFlag interrupt);

}  // namespace hivefs
