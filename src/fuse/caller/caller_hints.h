#pragma once

// What /proc shows of a request's caller. Each result is the cautious one if /proc does not show
// the thread. The functions may block on the caller, so the main loop must not call them.

#include "fuse/caller/caller_inspector.h"

namespace hivefs {

// For a thread that awaits the reply to a write, as the caller of an append always does.
AppendFlag ReadAppendFlag(pid_t thread_id);
bool IsInSynchronousAppend(pid_t thread_id, bool has_append_mode);
// True if the thread executes a write or an ftruncate whose arguments match `request`.
bool IsInCallWithOffset(OffsetRequest request);
// Returns 0 unless the thread is in a call that opens a file.
uint64_t ReadOpenFlags(pid_t thread_id);
// The kernel counts each synchronous write call of a thread just before it returns.
std::optional<uint64_t> ReadWriteCallCount(pid_t thread_id);
// For a thread that awaits a reply.
CallKind ReadCallKind(pid_t thread_id);
bool IsInPermissionCheck(pid_t thread_id);
// For a lookup of `name`. An earlier component with the call's new name gets kCreation too.
LookupPurpose ReadLookupPurpose(pid_t thread_id, const std::string& name);
std::optional<RenameCall> ReadRenameCall(pid_t thread_id);
InodeLockUse ReadInodeLockUse(pid_t thread_id);
bool MayBeInRename(pid_t thread_id);
// `call` may be asynchronous, so its thread may be in any other call.
PositionHint ReadPositionUse(DirectCall call);
// False if none of the thread's descriptors has a lease from F_SETLEASE.
bool MayHoldLease(pid_t thread_id);
// True if the thread sleeps in a read or a splice whose source is not `inode`.
bool IsReadingOtherFile(pid_t thread_id, InodeId inode);

}  // namespace hivefs
