// Stores to a shared mapping, which send no request until their writeback.

#include <fcntl.h>

#include "async/wait.h"
#include "fuse/coherence/file_coherence.h"
#include "fuse/coherence/own_requests.h"

namespace hivefs {
namespace {

using Handle = KernelFile::Handle;
using WritebackResult = NodeAccess::WritebackResult;

// An open of NodeAccess may need the root's lock, whose holder may be waiting for the inode lock.
constexpr Duration kWritebackCallTimeout = 1s;
constexpr Duration kLeaseRetryInterval = 50ms;
// No open file has a handle with this bit.
constexpr uint64_t kBarrierHandleBit = kBorrowedHandleBit >> 1;

}  // namespace

bool FileCoherence::IsDirectHandle(const Call& call) const {
  const auto node = open_nodes_.find(call.node);
  if (node == open_nodes_.end()) return false;
  const auto& handles = node->second->file.handles();
  const auto handle = handles.find(call.handle.value);
  return handle != handles.end() && handle->second.is_direct;
}

bool FileCoherence::MayHaveDirtyPages(KernelNodeId id) const {
  const auto found = open_nodes_.find(id);
  return found != open_nodes_.end() && found->second->file.HasHandle(&Handle::MayDirtyPages);
}

Task<bool> FileCoherence::WriteBackStores(Call call, FileRange range) {
  if (!MayHaveDirtyPages(call.node)) co_return true;
  co_return co_await WriteBackRange(nodes_.Find(call.node), range, call.thread_id) ==
      WritebackResult::kQueued;
}

Task<> FileCoherence::PrepareDirectRead(KernelNodeId id, FileRange range) {
  if (!MayHaveDirtyPages(id)) co_return;
  const FileNodePointer node = nodes_.Find(id);
  if (co_await WriteBackRange(node, range, std::nullopt) == WritebackResult::kQueued) co_return;
  co_await updater_.DropPages(node, range);
  while (node->writeback_count > 0) co_await node->changed.Wait();
}

Task<Status> FileCoherence::WriteBackAllStores() {
  Status status;
  const auto nodes = open_nodes_;
  for (const auto& [id, node] : nodes) {
    while (MayHaveDirtyPages(id) && !IsRetired(*node)) {
      const WritebackResult result = co_await WriteBackRange(node, kWholeFile, std::nullopt);
      if (result == WritebackResult::kFailed) {
        status = MakeError(ErrorCode::kUnavailable,
                           "the mount cannot open inode {} to write back the stores to its "
                           "mappings; close that file, and drain again",
                           node->inode);
      }
      if (result != WritebackResult::kLeased) break;
      co_await SleepFor(kLeaseRetryInterval);
    }
    if (const Status error = writeback_errors_.GetUnreportedError(id);
        !error.ok() && MayHaveDirtyPages(id)) {
      status =
          Status::FromErrno(EIO, fmt::format("stores to a mapping of inode {} were discarded ({})",
                                             node->inode, error.message()));
    }
  }
  co_return status;
}

// Linux 6.1 writes back a copy of a page, and only a holder of the inode lock can wait for that. It
// sends a page's second copy after the reply to the first, so that needs a second round.
Task<WritebackResult> FileCoherence::WriteBackRange(FileNodePointer node, FileRange range,
                                                    std::optional<pid_t> lock_holder) {
  for (int round = 0; round < 2 && node->file.pages().MayExist() && !range.IsEmpty(); ++round) {
    const uint64_t write_request_count = node->write_request_count;
    const bool was_idle = node->writeback_count == 0;
    const WritebackResult result = co_await WaitForWritebackRequests(node, range, lock_holder);
    if (result != WritebackResult::kQueued) co_return result;
    while (node->writeback_count > 0) co_await node->changed.Wait();
    if (was_idle && write_request_count == node->write_request_count) break;
  }
  co_return WritebackResult::kQueued;
}

// For a new reader, which would otherwise see the time change at its first seek. No byte depends on
// this, so the open waits neither for the ownership nor beyond the timeout.
Task<> FileCoherence::UpdateModifyTime(FileNodePointer node) {
  if (!MayHaveDirtyPages(node->id) || !node->file.pages().MayExist()) co_return;
  const Result<FileState> state = filesystem_.GetFileState(node->inode);
  if (!state.ok() || !state->is_owned) co_return;
  const Promise<> finished;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> {
    if (co_await WaitForWritebackRequests(node, kWholeFile, std::nullopt) ==
        WritebackResult::kQueued) {
      while (node->writeback_count > 0) co_await node->changed.Wait();
    }
    finished.SetValue();
  });
  co_await AwaitFor(kWritebackCallTimeout, finished.GetFuture());
}

// A RELEASE request is in the same queue as the writebacks, and so arrives after the earlier ones.
Task<WritebackResult> FileCoherence::WaitForWritebackRequests(FileNodePointer node, FileRange range,
                                                              std::optional<pid_t> lock_holder) {
  // Beside a writable descriptor, only that one can have a lease, and only if it is the only one.
  std::optional<pid_t> lease_holder;
  if (node->file.handles().size() == 1) lease_holder = lock_holder;
  const Future<WritebackResult> call = updater_.WriteBackRange(*node, range, lease_holder);
  std::optional<WritebackResult> result;
  while (!result) {
    const bool was_open = !node->barrier_handles.empty();
    result = co_await AwaitFor(kWritebackCallTimeout, call);
    if (!result && lock_holder && !was_open && node->barrier_handles.empty())
      co_return WritebackResult::kFailed;
  }
  if (*result != WritebackResult::kQueued) co_return *result;
  const uint64_t last_handle = kBorrowedHandleBit | kBarrierHandleBit | barrier_count_;
  while (!node->barrier_handles.empty() && *node->barrier_handles.begin() <= last_handle) {
    co_await node->changed.Wait();
  }
  co_return WritebackResult::kQueued;
}

uint64_t FileCoherence::AddBarrierHandle(KernelNodeId id) {
  const uint64_t handle = kBorrowedHandleBit | kBarrierHandleBit | ++barrier_count_;
  if (const FileNodePointer node = nodes_.Find(id)) node->barrier_handles.insert(handle);
  return handle;
}

Task<Status> FileCoherence::PrepareAttributeChange(Call call, AttributeChange change,
                                                   InterruptFlag interrupt) {
  if (!MayHaveDirtyPages(call.node) || table_.IsRetired(call.node)) co_return Status();
  if (!change.size) {
    // A later writeback would replace the time. POSIX permits that, so a failure is ignored.
    if (change.modify_time || change.modify_time_is_now) co_await WriteBackStores(call, kWholeFile);
    co_return Status();
  }
  // The kernel blocks writebacks during a truncation. Without the ownership, the hive would make
  // it, and the dirty pages would count as outdated. An empty allocation acquires the ownership.
  const FileNodePointer node = nodes_.Find(call.node);
  const FileState state = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode));
  if (state.is_owned || (state.size == 0 && change.size == 0U)) co_return Status();
  const auto mappable = std::ranges::find_if(
      node->file.handles(), [](const auto& item) { return item.second.MayDirtyPages(); });
  co_return co_await filesystem_.Allocate(FileHandleId{mappable->first}, FALLOC_FL_KEEP_SIZE, 0, 0,
                                          interrupt);
}

}  // namespace hivefs
