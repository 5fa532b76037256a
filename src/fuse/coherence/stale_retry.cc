#include "fuse/coherence/stale_retry.h"

#include <cerrno>

#include "async/wait.h"
#include "fuse/thread_state.h"

namespace hivefs {
namespace {

constexpr Duration kEntryLifetime = 10s;
// The waiting request may hold a directory lock that the move needs.
constexpr Duration kMoveTimeout = 1s;
constexpr Duration kMoveCheckInterval = 100ms;
constexpr size_t kMaxPendingMoveCount = 4096;
constexpr int kMaxCreateAttemptCount = 16;

}  // namespace

Task<Result<EntryReply>> StaleRetryHandler::Lookup(pid_t thread_id, InodeId parent,
                                                   std::string name) {
  if (!moved_directories_.empty()) co_await WaitForMovedDirectory(thread_id);
  const auto found = existing_files_.find(thread_id);
  const bool is_create_retry = found != existing_files_.end() && found->second.parent == parent &&
                               found->second.name == name;
  const std::optional<Entry> existing_file =
      is_create_retry ? TakeEntry(existing_files_, thread_id) : std::nullopt;

  const int own_count = !waiting_threads_.empty() && MountAccess::IsOwnThread(thread_id) ? 1 : 0;
  own_lookup_count_ += own_count;
  const absl::Cleanup end_lookup = [&] { own_lookup_count_ -= own_count; };
  const EntryReply reply = HIVEFS_CO_TRY(co_await filesystem_.Lookup(parent, name));
  // Only the first lookup reports a move, but all fail until the kernel has moved its entry.
  if (reply.has_moved) {
    if (pending_moves_.size() == kMaxPendingMoveCount) pending_moves_.erase(pending_moves_.begin());
    pending_moves_[reply.target.inode] = GetTime();
  }
  if (pending_moves_.contains(reply.target.inode)) {
    RecordEntry(moved_directories_, thread_id, {parent, name, reply.target.inode});
  }
  // The kernel would fail with ELOOP, after which it makes no second attempt.
  if (reply.is_former_ancestor) co_return Status::FromErrno(ESTALE);
  if (!existing_file) co_return reply;
  // Another create could fail again. The file had this name during the call, so the call opens it.
  Result<AttributeReply> file = reply.target;
  if (!file->inode) file = co_await filesystem_.GetAttributes(existing_file->inode);
  if (!file.ok() || !S_ISREG(file->attributes.mode)) {
    co_return co_await filesystem_.Lookup(parent, name);
  }
  // If this reply invalidates an older entry, the kernel looks the name up once more.
  if (!existing_file->was_returned) {
    RecordEntry(existing_files_, thread_id,
                {.parent = parent, .name = name, .inode = file->inode, .was_returned = true});
  }
  co_return EntryReply{{file->inode, file->attributes}};
}

Task<Result<AttributeReply>> StaleRetryHandler::GetAttributes(pid_t thread_id, InodeId inode,
                                                              bool is_permission_check) {
  // This is the permission check that follows the last lookup.
  if (const auto found = existing_files_.find(thread_id);
      found != existing_files_.end() && found->second.inode == inode) {
    existing_files_.erase(found);
  }
  if (!moved_directories_.empty()) co_await WaitForMovedDirectory(thread_id);
  co_return co_await filesystem_.GetAttributes(inode, thread_id, is_permission_check);
}

Task<Result<CreateReply>> StaleRetryHandler::Create(pid_t thread_id, Caller caller, InodeId parent,
                                                    std::string name, uint32_t mode, int flags) {
  for (int attempt = 0; attempt < kMaxCreateAttemptCount; ++attempt) {
    Result<CreateReply> reply = co_await filesystem_.Create(caller, parent, name, mode, flags);
    if (reply.status().ToErrno() != ESTALE) co_return reply;
    const EntryReply existing = HIVEFS_CO_TRY(co_await filesystem_.Lookup(parent, name));
    if (!existing.target.inode) continue;
    RecordEntry(existing_files_, thread_id, {parent, name, existing.target.inode});
    break;
  }
  co_return Status::FromErrno(ESTALE);
}

void StaleRetryHandler::RecordEntry(EntryMap& entries, pid_t thread_id, Entry entry) {
  std::erase_if(entries,
                [&](const auto& item) { return item.second.time + kEntryLifetime < entry.time; });
  // Threads outside this PID namespace all have id 0.
  if (thread_id != 0 && !MountAccess::IsOwnThread(thread_id)) entries[thread_id] = std::move(entry);
}

std::optional<StaleRetryHandler::Entry> StaleRetryHandler::TakeEntry(EntryMap& entries,
                                                                     pid_t thread_id) {
  auto node = entries.extract(thread_id);
  if (!node || node.mapped().time + kEntryLifetime < GetTime()) return std::nullopt;
  return std::move(node.mapped());
}

Task<> StaleRetryHandler::WaitForMovedDirectory(pid_t thread_id) {
  const std::optional<Entry> moved = TakeEntry(moved_directories_, thread_id);
  if (!moved) co_return;
  waiting_threads_.insert(thread_id);
  const absl::Cleanup end_move = [&] { waiting_threads_.erase(thread_id); };
  const auto path = co_await filesystem_.GetDirectoryPath(moved->inode);
  if (!path.ok()) co_return;
  TaskScope scope;
  const Future<> move =
      scope.Submit([&] { return MoveKernelEntries(thread_id, moved->inode, *path); });
  for (TimePoint deadline = GetTime() + kMoveTimeout; GetTime() < deadline;) {
    if (co_await AwaitFor(kMoveCheckInterval, move)) break;
    if (co_await IsMoveAwaitingReply()) deadline = GetTime() + kMoveTimeout;
  }
}

// A lookup moves the kernel's only entry of `directory`, but not while any rename is in progress.
Task<> StaleRetryHandler::MoveKernelEntries(pid_t thread_id, InodeId directory,
                                            std::vector<std::string> path) {
  const TimePoint start_time = GetTime();
  int error = co_await access_.ResolvePath(path);
  for (; error == ESTALE; error = co_await access_.ResolvePath(path)) co_await SleepFor(1ms);
  // After ENOENT, `path` was outdated and the entry has not moved.
  if (const auto pending = pending_moves_.find(directory);
      error != ENOENT && pending != pending_moves_.end() && pending->second <= start_time) {
    pending_moves_.erase(pending);
  }
  // A rename's first attempt may have ended before its lookup of the target, which can have moved.
  if (const std::optional<PathArgument> target = co_await GetRenameTarget(thread_id)) {
    while (co_await access_.ResolvePath(*target) == ESTALE) co_await SleepFor(1ms);
  }
}

// True if the move's own lookup, or a rename, waits for the hive instead of for a kernel lock.
Task<bool> StaleRetryHandler::IsMoveAwaitingReply() {
  if (own_lookup_count_ > 0) co_return true;
  for (const pid_t caller : list_delayed_callers_()) {
    if (!waiting_threads_.contains(caller) && co_await GetRenameTarget(caller)) co_return true;
  }
  co_return false;
}

}  // namespace hivefs
