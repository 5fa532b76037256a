#include "fuse/files/file_mappings.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "fuse/files/write_call.h"
#include "fuse/own_calls/own_requests.h"

namespace hivefs {
namespace {

// An open of NodeAccess may need the root's lock, whose holder may be waiting for the inode lock.
constexpr Duration kWritebackCallTimeout = 1s;
constexpr Duration kLeaseRetryInterval = 50ms;
// No open file has a handle with this bit.
constexpr uint64_t kBarrierHandleBit = kBorrowedHandleBit >> 1;

}  // namespace

Task<bool> FileMappings::WriteBackStores(FileCall call, FileRange range) {
  if (!inodes_.MayHaveDirtyPages(call.node)) co_return true;
  co_return co_await WriteBackRange(inodes_.Find(call.node), range, call.thread_id) ==
      WritebackResult::kQueued;
}

Task<> FileMappings::PrepareDirectRead(KernelNodeId id, FileRange range) {
  if (!inodes_.MayHaveDirtyPages(id)) co_return;
  const KernelFileInodePointer node = inodes_.Find(id);
  if (co_await WriteBackRange(node, range, std::nullopt) == WritebackResult::kQueued) co_return;
  co_await updater_.DropPages(node, range);
  while (node->writeback_count > 0) co_await node->changed.Wait();
}

Task<Status> FileMappings::WriteBackAllStores() {
  Status status;
  const auto nodes = inodes_.open_inodes();
  for (const auto& [id, node] : nodes) {
    while (inodes_.MayHaveDirtyPages(id) && !inodes_.IsRetired(node->id)) {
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
  }
  co_return status;
}

void FileMappings::RecordFailedWriteback(const KernelFileInode& node, const Status& error) {
  if (!writeback_errors_.HasUnreportedError(node.id) ||
      !filesystem_.GetHostStatus().has_unreported_loss) {
    spdlog::error("stores to a mapping of inode {} were discarded: {}", node.inode,
                  error.message());
  }
  writeback_errors_.RecordError(node, error);
  filesystem_.RecordDiscardedStores(node.inode);
}

// Linux 6.1 writes back a copy of a page, and only a holder of the inode lock can wait for that. It
// sends a page's second copy after the reply to the first, so that needs a second round.
Task<NodeAccess::WritebackResult> FileMappings::WriteBackRange(KernelFileInodePointer node,
                                                               FileRange range,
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
Task<> FileMappings::UpdateModifyTime(KernelFileInodePointer node) {
  if (!inodes_.MayHaveDirtyPages(node->id) || !node->file.pages().MayExist()) co_return;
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
Task<NodeAccess::WritebackResult> FileMappings::WaitForWritebackRequests(
    KernelFileInodePointer node, FileRange range, std::optional<pid_t> lock_holder) {
  // Beside a writable descriptor, only that one can have a lease, and only if it is the only one.
  std::optional<pid_t> lease_holder;
  if (node->file.handles().size() == 1) lease_holder = lock_holder;
  const Future<WritebackResult> call = updater_.WriteBackRange(*node, range, lease_holder);
  std::optional<WritebackResult> result;
  while (!result) {
    const bool was_open = !node->barriers.handles_.empty();
    result = co_await AwaitFor(kWritebackCallTimeout, call);
    if (!result && lock_holder && !was_open && node->barriers.handles_.empty())
      co_return WritebackResult::kFailed;
  }
  if (*result != WritebackResult::kQueued) co_return *result;
  const uint64_t last_handle = kBorrowedHandleBit | kBarrierHandleBit | barrier_count_;
  while (!node->barriers.handles_.empty() && *node->barriers.handles_.begin() <= last_handle) {
    co_await node->changed.Wait();
  }
  co_return WritebackResult::kQueued;
}

uint64_t FileMappings::AddBarrierHandle(KernelNodeId id) {
  const uint64_t handle = kBorrowedHandleBit | kBarrierHandleBit | ++barrier_count_;
  if (const KernelFileInodePointer node = inodes_.Find(id)) node->barriers.handles_.insert(handle);
  return handle;
}

Task<Status> FileMappings::PrepareAttributeChange(FileCall call, AttributeChange change,
                                                  InterruptFlag interrupt) {
  if (!inodes_.MayHaveDirtyPages(call.node) || inodes_.IsRetired(call.node)) co_return Status();
  if (!change.size) {
    // A later writeback would replace the time. POSIX permits that, so a failure is ignored.
    if (change.modify_time || change.modify_time_is_now) co_await WriteBackStores(call, kWholeFile);
    co_return Status();
  }
  // The kernel blocks writebacks during a truncation. Without the ownership, the hive would make
  // it, and the dirty pages would count as outdated. An empty allocation acquires the ownership.
  const KernelFileInodePointer node = inodes_.Find(call.node);
  const FileState state = HIVEFS_CO_TRY(filesystem_.GetFileState(node->inode));
  if (state.is_owned || (state.size == 0 && change.size == 0U)) co_return Status();
  const auto mappable = std::ranges::find_if(
      node->file.handles(), [](const auto& item) { return item.second.MayDirtyPages(); });
  co_return co_await filesystem_.Allocate(FileHandleId{mappable->first}, FALLOC_FL_KEEP_SIZE, 0, 0,
                                          interrupt);
}

// Which bytes are valid is known only once the host has the ownership and could apply them. If some
// are not, that attempt is abandoned, and the others are written separately.
Task<Status> FileMappings::ApplyWriteback(WriteCall& write, FileHandleId handle, Buffer data,
                                          WriteFlags flags) {
  KernelFileInode& node = *write.node;
  const std::array<std::shared_ptr<const CachedWrite>, 2> cached_writes{node.cached_write,
                                                                        node.GetNextCachedWrite()};
  const auto may_contain = [&](const std::shared_ptr<const CachedWrite>& cached) {
    return cached && cached->range.Overlaps(write.range);
  };
  Status result;
  for (std::vector<FileRange> parts{write.range}; !parts.empty();) {
    const FileRange part = parts.back();
    parts.pop_back();
    bool is_split = false;
    flags.is_append = [&]() -> Task<Result<bool>> {
      for (const auto& cached : cached_writes) {
        while (may_contain(cached) && !cached->is_applied.has_value()) co_await node.changed.Wait();
      }
      if (node.file.MayWriteBackOldBytes()) {
        co_return Status::FromErrno(ESTALE, "another host has changed the mapped file");
      }
      std::vector<FileRange> valid = node.file.pages().ExcludeMissedWrites(part);
      // The kernel crops a writeback to its own size, which may exceed the file's.
      const uint64_t size = HIVEFS_CO_TRY(filesystem_.GetFileState(node.inode)).size;
      valid = ExcludeRange(valid, {size, kWholeFile.end});
      for (const auto& cached : cached_writes) {
        if (!may_contain(cached) || cached->is_applied.value_or(true)) continue;
        valid = ExcludeRange(valid, cached->range);
        result = Status::FromErrno(ESTALE, "a failed write may have overwritten mapped stores");
      }
      is_split = valid.size() != 1 || valid.front() != part;
      if (!is_split) co_return false;
      parts.insert(parts.end(), valid.begin(), valid.end());
      co_return Status::FromErrno(EAGAIN);
    };
    const Status status = co_await filesystem_.Write(
        handle, part.begin, data.Slice(part.begin - write.range.begin, part.end - part.begin),
        flags);
    if (is_split) continue;
    HIVEFS_CO_TRY(status);
    node.written_back_range.Include(part);
  }
  co_return result;
}

}  // namespace hivefs
