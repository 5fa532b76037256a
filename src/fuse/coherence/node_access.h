#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <string_view>

#include "async/future.h"
#include "base/units.h"
#include "client/content/append_call.h"
#include "client/kernel/directory_nodes.h"
#include "client/kernel/kernel_pages.h"
#include "client/kernel/node_table.h"
#include "fuse/coherence/revocable_buffer.h"
#include "protocol/inode.h"

namespace hivefs {

// Which of RWF_APPEND and RWF_NOAPPEND a write call has. Its request does not say.
enum class AppendFlag : uint8_t { kNone, kMayAppend, kNoAppend };

// A thread's system call. After ESTALE, the kernel repeats a kPathChange, which includes each
// open. A kDescriptorChange changes xattrs or times, and uses no name. Both may check the
// permissions of an inode under its lock.
enum class CallKind : uint8_t {
  kUnknown,
  kPathChange,
  kDescriptorChange,
  kWrite,
  kFtruncate,
  kOther,
};

// Whether the caller of a regular file's GETATTR holds its inode lock. A write call is kUnknown.
enum class InodeLockUse : uint8_t { kUnknown, kNone, kHeld };

// Whether a call has taken its offset from the file position, and then advances that position.
// kUnknown is like kNotAdvanced, but /proc shows no position.
enum class PositionUse : uint8_t { kNone, kAdvanced, kNotAdvanced, kUnknown };

// Each request of a call with one buffer is at least this large, except for its last.
inline constexpr uint64_t kMinContinuedRequestBytes = 64 * kKiB;

// A read or a write through a direct handle.
struct DirectCall {
  pid_t thread_id = 0;
  InodeId inode;
  uint64_t offset = 0;
  uint64_t size = 0;  // Of the request, which may be a part of the call.
  bool is_write = false;
  bool has_direct_flag = false;   // O_DIRECT.
  bool has_other_handle = false;  // Of the same file.
  uint64_t min_file_size = 0;
};

struct PositionHint {
  PositionUse use = PositionUse::kNone;
  // The handle has one of these positions. If the set is empty, it may have any.
  std::set<uint64_t> possible_positions{};
  uint64_t max_call_size = UINT64_MAX;
};

// A WRITE at `offset`, or a SETATTR of the size `offset`, whose reply `thread_id` awaits.
struct OffsetRequest {
  pid_t thread_id = 0;
  InodeId inode;
  uint64_t offset = 0;
  bool is_truncation = false;
};

struct ReaderState {
  // Otherwise it sleeps, which a read call does not between taking the last page and the size.
  bool is_runnable = true;
  Duration cpu_time{};
};

// System calls of the mount's process on its own nodes, for effects that no notification has. Each
// looks its node up in the directory NodeTable::kReservedNode, under the result of FormatNodeName.
// Any of them may fail; this class itself reaches no node. Methods do not block.
class NodeAccess {
 public:
  // The REMOVEXATTR request of LockNode has this name.
  static constexpr std::string_view kLockXattrName = "system.hivefs.inode_lock";
  static constexpr std::string_view kProbeXattrName = "system.hivefs.lock_probe";  // Of LockPath.
  static constexpr char kLoweringMark = '-';
  // Marks the open of EvictPage, whose READ requests must fail with EBADF.
  static constexpr int kProbeFlag = O_DSYNC;
  static constexpr int kBarrierFlag = O_APPEND;  // Marks the open of WriteBackRange.

  enum class PageState : uint8_t { kUnknown, kUpToDate, kNotUpToDate };
  enum class WritebackResult : uint8_t { kFailed, kLeased, kQueued };

  struct NodePath {
    std::string text;  // Below the root.
    // If set, it is opened by its file handle where possible, which needs no name and no lock.
    KernelNodeId node;
  };
  struct PathTarget {
    InodeId inode;  // 0 after a failure.
    Attributes attributes;
    uint32_t block_size = 0;
  };

  // The name of NodeTable::kReservedNode in the root. It is too long for any other entry.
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
  virtual bool HasExited(pid_t /*thread_id*/) const { return false; }
  // Also true for a process that its parent has not reaped.
  virtual bool HasProcessExited(pid_t process_id) const { return HasExited(process_id); }
  // True if GetReaderState has a result for the thread.
  virtual bool IsVisible(pid_t thread_id) const { return thread_id != 0; }
  virtual bool IsInInitialPidNamespace() const { return true; }
  // These two follow no symlink. RefreshPath ends with a GETATTR,
  // and returns the size, mode, owners and link count that the kernel then has. LockPath is like
  // LockNode, and accepts only the handle of a directory.
  virtual Future<PathTarget> RefreshPath(const NodePath& /*path*/) {
    return MakeReadyFuture(PathTarget{});
  }
  virtual Future<> LockPath(const NodePath& /*path*/) { return MakeReadyFuture(Unit{}); }
  // Returns the inode of the kernel's parent of `directory`, or 0. Needs the directory's handle.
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
  // A hint about the caller of a WRITE request, which saves it a repeated call.
  virtual Future<AppendFlag> GetAppendFlag(pid_t /*thread_id*/) {
    return MakeReadyFuture(AppendFlag::kMayAppend);
  }
  // True if /proc proves that the application has chosen the offset of `request`. Otherwise the
  // kernel may have taken it from its own size, for an append or to revert a failed write.
  virtual Future<bool> HasExplicitOffset(OffsetRequest /*request*/) {
    return MakeReadyFuture(false);
  }
  // True if the caller of an OPEN request has passed O_TRUNC, which the request omits.
  virtual Future<bool> IsInTruncatingOpen(pid_t /*thread_id*/) { return MakeReadyFuture(false); }
  // Identifies the call of a WRITE request, if /proc shows that it is synchronous and appends.
  virtual Future<std::optional<AppendCall>> FindAppendCall(pid_t /*thread_id*/,
                                                           bool /*has_append_mode*/) {
    return MakeReadyFuture(std::optional<AppendCall>());
  }
  // The result is `thread_id` itself if /proc does not show that thread.
  virtual Future<pid_t> GetProcessId(pid_t thread_id) { return MakeReadyFuture(thread_id); }
  // See ReadGroups.
  virtual Future<std::optional<std::set<uint32_t>>> GetGroups(pid_t /*thread_id*/,
                                                              uint32_t /*uid*/) {
    return MakeReadyFuture(std::optional<std::set<uint32_t>>());
  }
  virtual Future<PositionHint> GetPositionUse(DirectCall /*call*/) {
    return MakeReadyFuture(PositionHint());
  }
  virtual Future<CallKind> GetCallKind(pid_t /*thread_id*/) {
    return MakeReadyFuture(CallKind::kUnknown);
  }
  // For a lookup of `name` that has found a moved directory, which the kernel has under one of
  // `kernel_names`. The result is not kCreation if the thread has a mount on or below it, because
  // a walk through a temporary node would miss that mount.
  virtual Future<LookupPurpose> GetLookupPurpose(pid_t /*thread_id*/, const std::string& /*name*/,
                                                 const std::set<std::string>& /*kernel_names*/) {
    return MakeReadyFuture(LookupPurpose::kUnknown);
  }
  virtual Future<InodeLockUse> GetInodeLockUse(pid_t thread_id) {
    return MakeReadyFuture(thread_id != 0 ? InodeLockUse::kNone : InodeLockUse::kUnknown);
  }
  virtual Future<bool> MayBeRenaming(pid_t /*thread_id*/) { return MakeReadyFuture(true); }
  // Ends the wait for a read call. It is absent if /proc hides the thread.
  virtual Future<std::optional<ReaderState>> GetReaderState(pid_t /*thread_id*/) {
    return MakeReadyFuture(std::optional<ReaderState>());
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
