#include "fuse/files/file_sizes.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// A truncation blocks the writeback of a dirty page, and so its drop, until the reply.
constexpr Duration kDirtyPageTimeout = 250ms;
constexpr Duration kConfirmationDelay = 5ms;
// An update may need the root's lock, which the caller of a removal may hold.
constexpr Duration kSizeUpdateTimeout = 100ms;
// A read or a seek then continues at the old size, so that lseek(SEEK_END) releases the inode lock.
constexpr Duration kReaderFillTimeout = 10ms;

using Handle = KernelFile::Handle;

// True if a truncation to `size` only adds pages to a file that may have a writable mapping.
bool CanKeepMappedPages(KernelFile& file, uint64_t size) {
  return file.IsCurrent() && size > file.size() && file.size() % kKernelPageSize == 0 &&
         file.pages().MayExist() && file.HasHandle(&Handle::MayDirtyPages);
}

}  // namespace

bool FileSizes::RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten) {
  const KernelFileInodePointer node = inodes_.FindCurrent(inode);
  if (!node) return true;
  KernelFile& file = node->file;
  // All mappings of a node share its pages, so a running program keeps the node to itself.
  if (is_rewritten && file.HasHandle(&Handle::is_executable) &&
      !file.HasHandle(&Handle::is_writable)) {
    inodes_.Retire(inode);
    return false;
  }
  node->RevokeFill(/*shrinks=*/size < file.size());
  node->has_surplus_pages |= size < file.size() && file.pages().MayExist();
  file.RecordRemoteChange(size, is_rewritten);
  updater_.RunActions(node);
  return true;
}

bool FileSizes::PrepareAttributeReply(KernelNodeId id, Attributes& attributes, bool is_entry) {
  if (!S_ISREG(attributes.mode)) return true;
  if (is_entry && inodes_.Add(id, attributes.size)) {
    // No change was recorded while the file had no node.
    const Result<FileState> state =
        filesystem_.GetFileState(filesystem_.GetKernelInodeTable().GetInode(id));
    if (!state.ok() || state->size == attributes.size) return true;
    inodes_.Find(id)->file.RecordChange({}, state->size);
  }
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node || node->file.MayApplySize(attributes.size)) return true;
  // If the kernel has evicted the node, it takes an entry's size for the new one.
  const KernelSize& bounds = node->file.kernel_size();
  if (is_entry) attributes.size = std::clamp(attributes.size, bounds.min(), bounds.max());
  device_.InvalidateAttributes(id.value);
  return false;
}

Task<> FileSizes::DetermineSize(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node || inodes_.IsRetired(node->id) || node->file.GetKnownSize()) co_return;
  updater_.StartUpdate(node);
  // The update of an open file may be waiting for the caller.
  if (node->file.handles().empty()) co_await AwaitFor(kSizeUpdateTimeout, updater_.Update(node));
}

// Reads end at the kernel's size, and Linux 7.3 reports no higher one after a discarded reply.
Task<Result<bool>> FileSizes::UpdateSize(FileCall call) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return false;
  if (inodes_.IsRetired(node->id)) co_return Status::FromErrno(ESTALE);
  if (node->file.GetKnownSize() == node->file.size()) co_return false;
  const Promise<Status> result;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { result.SetValue(co_await WaitForSize(node, call.handle)); });
  scope.Spawn([&]() -> Task<> { result.SetValue(co_await lock_holders_.WatchLockHolder(call)); });
  const Status status = co_await result.GetFuture();
  scope.CancelAll();
  co_await FileUpdater::WaitForSizeStore(node);
  HIVEFS_CO_TRY(status);
  co_return true;
}

// The GETATTR of a read or a seek names a handle, and its caller uses the kernel's size.
Task<Status> FileSizes::WaitForSize(KernelFileInodePointer node, FileHandleId handle) {
  TimePoint deadline = GetTime() + FileUpdater::kRefusedSizeTimeout;
  const TimePoint fill_deadline = handle ? GetTime() + kReaderFillTimeout : kNoDeadline;
  while (!co_await updater_.Update(node, fill_deadline)) {
    if (node->awaits_fill || !handle) break;
    if (updater_.HasWaitingChange(*node)) deadline = GetTime() + FileUpdater::kRefusedSizeTimeout;
    if (node->is_unreachable || GetTime() >= deadline) co_return Status::FromErrno(ESTALE);
  }
  co_return Status();
}

Task<Result<std::optional<uint64_t>>> FileSizes::ProbeReadableSize(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node || !node->file.kernel_size().MayAwaitWrite()) co_return std::optional<uint64_t>();
  const std::optional<uint64_t> size = co_await device_.GetNodeAccess().GetCachedSize(id);
  if (!size) co_return Status::FromErrno(ESTALE, "cannot read the kernel's size of the file");
  co_return size;
}

Task<> FileSizes::AssignSize(FileCall call, AttributeReply& reply, bool is_truncation) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node) co_return;
  uint64_t& size = reply.attributes.size;
  KernelFile& file = node->file;
  file.ConfirmReplies();
  const LockedRequest locked_request(file);
  // Another thread has lowered the size, but may not have dropped the pages. A reply with the
  // kernel's size drops none either, and they must be gone before the size rises.
  if (is_truncation && file.MayBeTruncatingPages())
    file.pages().MarkOutdated({size, kWholeFile.end});
  if (is_truncation && CanKeepMappedPages(file, size) && !inodes_.IsRetired(node->id)) {
    // The kernel drops all pages, also pinned ones, unless it already has the size of the reply.
    file.RecordChange({}, size);
    co_await updater_.Update(node);
  } else if (is_truncation) {
    // The truncation bypasses the pages of the file's current node.
    if (inodes_.IsRetired(node->id)) RecordRemoteChange(node->inode, size, /*is_rewritten=*/false);
    node->RevokeFill(/*shrinks=*/true);
    file.RecordChange({}, size);
    updater_.readers().RecordForcedDrop(*node);
  } else if (!file.handles().empty()) {
    while (!file.GetKnownSize()) {
      if (!co_await updater_.Update(node, /*fill_deadline=*/GetTime())) break;
    }
  }
  while (file.IsStoringSize()) co_await node->changed.Wait();
  // A call that does not change the size leaves the kernel's size to an update.
  if (!is_truncation) size = file.GetKnownSize().value_or(file.size());
  file.RecordAssignment(size);
  file.SetUnconfirmedThread(call.thread_id);
  if (!file.handles().empty()) co_await PrepareTruncationReply(node, size);
  updater_.RunActions(node);
  ScheduleConfirmation(node);
  if (size != file.size() || inodes_.IsRetired(node->id)) reply.valid_until = {};
}

// An update confirms replies by taking the inode lock. It cannot while the lock's holder waits for
// the mount, so each request also confirms what its arrival proves.
void FileSizes::ConfirmReplies(const KernelFileInodePointer& node, pid_t thread_id,
                               bool may_continue_write, bool holds_inode_lock) {
  KernelFile& file = node->file;
  const bool has_returned = file.IsUnconfirmedThread(thread_id) && !may_continue_write &&
                            !file.HasLockedRequest() && node->cached_write_count == 0;
  if (file.kernel_size().HasUnconfirmedReply() && (has_returned || holds_inode_lock)) {
    file.ConfirmReplies();
    updater_.RunActions(node);
  }
}

// An update needs the inode lock to confirm a reply. It cannot get that for the GETATTR of
// lseek(SEEK_END), so a file that stays open is confirmed in advance.
void FileSizes::ScheduleConfirmation(const KernelFileInodePointer& node) {
  const auto needs_confirmation = [node] {
    return !node->file.handles().empty() && node->file.kernel_size().HasUnconfirmedAssignment();
  };
  if (!needs_confirmation() || !confirming_nodes_.insert(node->id).second) return;
  tasks_.Spawn([this, node, needs_confirmation]() -> Task<> {
    co_await SleepFor(kConfirmationDelay);
    confirming_nodes_.erase(node->id);
    if (!needs_confirmation()) co_return;
    const InodeLockDemand demand(updater_, node);
    co_await updater_.WaitForLock(node);
  });
}

// The kernel assigns `size` first. Only then does it zero the rest of that page, and drop the
// others.
Task<> FileSizes::PrepareTruncationReply(KernelFileInodePointer node, uint64_t size) {
  KernelFile& file = node->file;
  if (!file.pages().MayExist()) co_return;
  FileRange range{size, size};
  if (size < file.kernel_size().max()) range = GetPaddingRange(size);
  const bool may_grow = size > file.kernel_size().min();
  if (may_grow && !file.HasCurrentPages()) range.begin = file.kernel_size().min();
  const bool may_be_dirty = file.HasHandle(&Handle::WritesPages);
  co_await AwaitUntil(may_be_dirty ? GetTime() + kDirtyPageTimeout : kNoDeadline,
                      updater_.DropPages(node, range));
}

std::optional<uint64_t> FileSizes::GetLoweredSize(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node) return std::nullopt;
  inodes_.Add(id, node->file.size());
  return node->file.GetLoweredSize();
}

Status FileSizes::AcceptPageFill(KernelNodeId id) {
  const KernelFileInodePointer node = inodes_.Find(id);
  if (!node || !node->page_fill || node->page_fill->is_truncated) return Status::FromErrno(ESTALE);
  node->file.ConfirmReplies();
  const uint64_t end = node->page_fill->end;
  node->file.RecordWriteReply(end, /*is_direct=*/false);
  // An append that waits for the inode lock starts at `end`.
  if (end != node->file.size()) node->file.AddOutdatedSizes({end, end + 1});
  node->file.pages().RecordRefill(GetPageRange(node->page_fill->end - 1));
  node->file.SetUnconfirmedThread(0);
  return {};
}

}  // namespace hivefs
