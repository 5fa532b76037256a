#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <future>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "async/future.h"
#include "base/units.h"
#include "client/kernel/kernel_inode_table.h"
#include "client/kernel/kernel_pages.h"
#include "fuse/own_calls/revocable_buffer.h"
#include "protocol/inode.h"

namespace hivefs {

// System calls of the mount's process on its own nodes, for effects that no notification has. Each
// looks its node up in the directory KernelInodeTable::kReservedNode, under the result of
// FormatNodeName. Any of them may fail; this class itself reaches no node. Methods do not block.
class NodeAccess {
 public:
  // The REMOVEXATTR request of LockNode has this name.
  static constexpr std::string_view kLockXattrName = "system.hivefs.inode_lock";
  static constexpr std::string_view kProbeXattrName = "system.hivefs.lock_probe";  // Of LockPath.
  static constexpr std::string_view kStatusXattrName = "system.hivefs.status";
  static constexpr char kLoweringMark = '-';
  // Marks the open of EvictPage, whose READ requests must fail with EBADF.
  static constexpr int kProbeFlag = O_DSYNC;
  static constexpr int kBarrierFlag = O_APPEND;  // Marks the open of WriteBackRange.

  enum class PageState : uint8_t { kUnknown, kUpToDate, kNotUpToDate };
  enum class WritebackResult : uint8_t { kFailed, kLeased, kQueued };

  // Only one member is set.
  struct NodePath {
    std::string text;   // Below the root.
    KernelNodeId node;  // It is opened by its file handle, which needs no name and no lock.
  };
  struct PathTarget {
    InodeId inode;  // 0 after a failure.
    Attributes attributes;
    uint32_t block_size = 0;
  };

  // The name of KernelInodeTable::kReservedNode in the root. It is too long for any other entry.
  static const std::string& GetDirectoryName() {
    static const std::string name(256, '.');
    return name;
  }
  // A lookup with marks lowers the size. The kernel serializes the first lookups of one name.
  static std::string FormatNodeName(KernelNodeId node, uint32_t mark_count = 0) {
    return std::to_string(node.value).append(mark_count, kLoweringMark);
  }

  virtual ~NodeAccess() = default;

  // True for the caller of a request that this class has caused.
  virtual bool IsOwnThread(pid_t /*thread_id*/) const { return false; }
  // These two follow no symlink. RefreshPath ends with a GETATTR,
  // and returns the size, mode, owners and link count that the kernel then has. LockPath is like
  // LockNode, and accepts only the handle of a directory.
  virtual Future<PathTarget> RefreshPath(const NodePath& /*path*/) {
    return MakeReadyFuture(PathTarget{});
  }
  virtual Future<> LockPath(const NodePath& /*path*/) { return MakeReadyFuture(Unit{}); }
  // Returns the inode of the kernel's parent of `directory`, or 0.
  virtual Future<InodeId> GetParent(KernelNodeId /*directory*/) {
    return MakeReadyFuture(InodeId{});
  }
  // Returns the size, mode and owners that the kernel has after the lookup.
  virtual Future<std::optional<Attributes>> GetAttributes(KernelNodeId /*node*/,
                                                          uint32_t /*mark_count*/) {
    return MakeReadyFuture(std::optional<Attributes>());
  }
  // Returns the kernel's size. It uses the node's file handle, and so waits for no lock.
  virtual Future<std::optional<uint64_t>> GetCachedSize(KernelNodeId /*node*/) {
    return MakeReadyFuture(std::optional<uint64_t>());
  }
  // Makes the kernel send a request while it holds the inode lock.
  virtual Future<> LockNode(KernelNodeId /*node*/) { return MakeReadyFuture(Unit{}); }
  // Calls fsync, which takes the inode lock and waits for the replies to all writebacks. Returns
  // false if it cannot open the node.
  virtual Future<bool> SyncNode(KernelNodeId /*node*/) { return MakeReadyFuture(false); }
  // Opens the node, queues the writeback of each dirty page of `range`, and closes it, without the
  // inode lock. Returns kLeased if `lease_holder` may have a lease, or if the open has started to
  // break another one.
  virtual Future<WritebackResult> WriteBackRange(KernelNodeId /*node*/, FileRange /*range*/,
                                                 std::optional<pid_t> /*lease_holder*/) {
    return MakeReadyFuture(WritebackResult::kFailed);
  }
  // Sends a request that needs no lock and changes nothing. It arrives after the queued ones.
  virtual Future<> SendEmptyRequest() { return MakeReadyFuture(Unit{}); }
  // Completes once an unmount no longer ends the connection, which lasts until `release` is ready.
  virtual Future<> RetainSuperblock(std::future<void>&& /*release*/) {
    return MakeReadyFuture(Unit{});
  }
  // Removes `page` unless it is locked, mapped, dirty or used by a call. Returns its state then.
  // With `awaits_lock`, it first waits for a READ reply that is about to fill the page.
  virtual Future<PageState> EvictPage(KernelNodeId /*node*/, FileRange /*page*/,
                                      bool /*awaits_lock*/) {
    return MakeReadyFuture(PageState::kUnknown);
  }
  // Makes a cached write, which takes the inode lock. Returns true if it has written all `bytes`.
  virtual Future<bool> FillPage(KernelNodeId /*node*/, uint64_t /*offset*/,
                                const std::shared_ptr<RevocableBuffer>& /*bytes*/) {
    return MakeReadyFuture(false);
  }
  // These return false if they start nothing. They must not break a lease of the thread `reader`.
  // `step_bytes` is at most the kernel's readahead limit.
  virtual bool StartReadahead(KernelNodeId /*node*/, pid_t /*reader*/, FileRange /*range*/,
                              uint64_t /*step_bytes*/) {
    return false;
  }
  virtual bool StartWriteback(KernelNodeId /*node*/, pid_t /*reader*/, FileRange /*range*/) {
    return false;
  }
};

}  // namespace hivefs
