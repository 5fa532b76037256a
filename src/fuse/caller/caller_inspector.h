#pragma once

#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "async/future.h"
#include "base/units.h"
#include "client/content/append_call.h"
#include "client/kernel/directory_nodes.h"
#include "fuse/caller/caller_state.h"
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

// A rename that is looking up its source or its target.
struct RenameCall {
  // The last components of the two paths. Both are empty if /proc does not show the arguments.
  std::string source_name;
  std::string target_name;
  bool is_no_replace = false;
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
  // False if it is in no read call, or if it sleeps. Between taking the last page and the size,
  // such a call sleeps only on a later page; see FindPageWait.
  bool may_be_reading = true;
  Duration cpu_time{};
};

// Answers what a FUSE request does not say about its calling thread (docs/development/kernel.md).
// Methods do not block. This class itself inspects nothing, and tests override its answers.
class CallerInspector {
 public:
  virtual ~CallerInspector() = default;

  virtual bool HasExited(pid_t /*thread_id*/) const { return false; }
  // Also true for a process that its parent has not reaped.
  virtual bool HasProcessExited(pid_t process_id) const { return HasExited(process_id); }
  virtual CallerProbe GetCallerProbe() {
    return [](pid_t /*thread_id*/) { return CallerState::kUnknown; };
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
  // The result is `thread_id` itself if that thread has exited.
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
  // True if the thread's GETATTR is certainly for a permission check, which reads only the mode and
  // the owners.
  virtual Future<bool> IsCheckingPermission(pid_t /*thread_id*/) { return MakeReadyFuture(false); }
  // For a lookup of `name` that has found a moved directory, which the kernel has under one of
  // `kernel_names`. The result is not kCreation if the thread has a mount on or below it, because
  // a walk through a temporary node would miss that mount.
  virtual Future<LookupPurpose> GetLookupPurpose(pid_t /*thread_id*/, const std::string& /*name*/,
                                                 const std::set<std::string>& /*kernel_names*/) {
    return MakeReadyFuture(LookupPurpose::kUnknown);
  }
  // For a LOOKUP. The result is absent if that is not for the source or the target of a rename.
  virtual Future<std::optional<RenameCall>> FindRenameCall(pid_t /*thread_id*/) {
    return MakeReadyFuture(std::optional<RenameCall>());
  }
  virtual Future<InodeLockUse> GetInodeLockUse(pid_t /*thread_id*/) {
    return MakeReadyFuture(InodeLockUse::kNone);
  }
  virtual Future<bool> MayBeRenaming(pid_t /*thread_id*/) { return MakeReadyFuture(true); }
  // Ends the wait for a read call. It is absent if /proc cannot be read.
  virtual Future<std::optional<ReaderState>> GetReaderState(pid_t /*thread_id*/) {
    return MakeReadyFuture(std::optional<ReaderState>());
  }
  // True if a read call that has taken some pages keeps them while it waits for the next one.
  virtual bool MayReaderSleepWithPages() const { return false; }
  // Returns how often the thread has slept, unless /proc proves that it is not waiting for a page
  // in a read call of `inode`.
  virtual Future<std::optional<uint64_t>> FindPageWait(pid_t /*thread_id*/, InodeId /*inode*/) {
    return MakeReadyFuture(std::optional<uint64_t>());
  }
  // Of all other processes, including those that may be waiting for a page. This reads /proc for
  // each thread, and is absent if that fails.
  virtual Future<std::optional<std::vector<pid_t>>> ListRunnableThreads() {
    return MakeReadyFuture(std::optional<std::vector<pid_t>>(std::in_place));
  }
};

}  // namespace hivefs
