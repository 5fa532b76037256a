// Remote changes and attributes. Handles, writes, ranges, mappings and the holders of the inode
// lock are in the other files file_coherence_*.cc.

#include "fuse/coherence/file_coherence.h"

#include <linux/fuse.h>

#include "async/wait.h"

namespace hivefs {
namespace {

// A cached read or a mapping sends no request, so only polling shows it another host's changes.
constexpr Duration kRefreshInterval = 3s;
// A truncation blocks the writeback of a dirty page, and so its drop, until the reply.
constexpr Duration kDirtyPageTimeout = 250ms;
constexpr Duration kWritebackTimeout = 5s;
constexpr Duration kConfirmationDelay = 5ms;
constexpr Duration kWriteCallTimeout = 1s;
// An update may need the root's lock, which the caller of a removal may hold.
constexpr Duration kSizeUpdateTimeout = 100ms;
constexpr int kMaxPermissionReloadCount = 10;
// A read or a seek then continues at the old size, so that lseek(SEEK_END) releases the inode lock.
constexpr Duration kReaderFillTimeout = 10ms;

using Handle = KernelFile::Handle;

// True if the caller has the lock, and its call has had no reply that changes the size.
bool HoldsInodeLock(uint32_t opcode) {
  return opcode == FUSE_SETATTR || opcode == FUSE_SETXATTR || opcode == FUSE_REMOVEXATTR ||
         opcode == FUSE_FALLOCATE;
}

// A write call sets the size after its last request. It sends a READ if its buffer is a mapping.
bool MayContinueWrite(uint32_t opcode) { return opcode == FUSE_WRITE || opcode == FUSE_READ; }

// True if a truncation to `size` only adds pages to a file that may have a writable mapping.
bool CanKeepMappedPages(KernelFile& file, uint64_t size) {
  return file.IsCurrent() && size > file.size() && file.size() % kKernelPageSize == 0 &&
         file.pages().MayExist() && file.HasHandle(&Handle::MayDirtyPages);
}

}  // namespace

FileCoherence::FileCoherence(Filesystem& filesystem, FuseDevice& device)
    : filesystem_(filesystem), device_(device) {
  filesystem_.SetKernelFileCache(this);
  tasks_.Spawn(RefreshOpenFiles());
}

void FileCoherence::Stop() {
  filesystem_.SetKernelFileCache(nullptr);
  updater_.Stop();
}

bool FileCoherence::RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten) {
  const FileNodePointer node = nodes_.Find(table_.GetCurrentNode(inode));
  if (!node) return true;
  KernelFile& file = node->file;
  // All mappings of a node share its pages, so a running program keeps the node to itself.
  if (is_rewritten && file.HasHandle(&Handle::is_executable) &&
      !file.HasHandle(&Handle::is_writable)) {
    table_.Retire(inode);
    return false;
  }
  node->RevokeFill(/*shrinks=*/size < file.size());
  node->has_surplus_pages |= size < file.size() && file.pages().MayExist();
  file.RecordRemoteChange(size, is_rewritten);
  updater_.RunActions(node);
  return true;
}

bool FileCoherence::RetireMappedNode(InodeId inode) {
  const FileNodePointer node = nodes_.Find(table_.GetCurrentNode(inode));
  if (!node || !node->file.HasHandle(&Handle::MayDirtyPages)) return false;
  RecordRemoteChange(inode, node->file.size(), /*is_rewritten=*/true);
  table_.Retire(inode);
  return true;
}

// A write call holds the inode lock from its first copy, which a writeback may store, to its last
// request.
Task<bool> FileCoherence::FinishWrites(InodeId inode) {
  const FileNodePointer node = nodes_.Find(table_.GetCurrentNode(inode));
  if (!node) co_return true;
  // The holder of the inode lock may be waiting for the end of this release.
  if (!co_await AwaitFor(kWritebackTimeout, updater_.WriteBackPages(node))) co_return false;
  if (!node->file.kernel_size().HasUnconfirmedReply() && !node->file.HasLockedRequest() &&
      node->cached_write_count == 0 && node->written_back_range.IsEmpty()) {
    co_return true;
  }
  const InodeLockDemand demand(updater_, node);
  co_return (co_await AwaitFor(kWriteCallTimeout, updater_.WaitForLock(node))).has_value();
}

Task<> FileCoherence::RefreshOpenFiles() {
  while (true) {
    co_await SleepFor(kRefreshInterval);
    for (const auto& [id, open_node] : open_nodes_) {
      if (IsRetired(*open_node) || std::exchange(open_node->is_refreshing, true)) continue;
      tasks_.Spawn([this, node = open_node]() -> Task<> {
        // After an error, the next interval tries again.
        std::ignore = co_await filesystem_.RefreshFile(node->inode);
        node->is_refreshing = false;
        updater_.StartUpdate(node);
      });
    }
  }
}

// An update confirms replies by taking the inode lock. It cannot while the lock's holder waits for
// the mount, so each request also confirms what its arrival proves.
void FileCoherence::RecordRequest(const Call& call, uint32_t opcode) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) return;
  // The caller of a readahead does not wait for it.
  if (opcode != FUSE_READ) updater_.readers().ReleaseThread(*node, call.thread_id);
  KernelFile& file = node->file;
  if (opcode == FUSE_WRITE) {
    ++node->write_request_count;
    backlog_time_ = std::min(backlog_time_, GetTime());
  }
  if (opcode == FUSE_FSYNC || HoldsInodeLock(opcode)) node->written_back_range = {};
  if (opcode == FUSE_RELEASE) {
    node->barrier_handles.erase(call.handle.value);
    node->partial_page_copiers.erase(call.handle);
    node->changed.NotifyAll();
  }
  const bool has_returned = file.IsUnconfirmedThread(call.thread_id) && !MayContinueWrite(opcode) &&
                            !file.HasLockedRequest() && node->cached_write_count == 0;
  if (file.kernel_size().HasUnconfirmedReply() && (has_returned || HoldsInodeLock(opcode))) {
    file.ConfirmReplies();
    updater_.RunActions(node);
  }
}

void FileCoherence::Forget(KernelNodeId id, bool is_last) {
  if (is_last) {
    nodes_.Forget(id);
    writeback_errors_.RemoveNode(id);
  } else if (const FileNodePointer node = nodes_.Find(id)) {
    node->file.RecordRecreation();
  }
}

bool FileCoherence::PrepareAttributeReply(KernelNodeId id, Attributes& attributes, bool is_entry) {
  if (!S_ISREG(attributes.mode)) return true;
  if (is_entry && nodes_.Add(id, attributes.size)) {
    // No change was recorded while the file had no node.
    const Result<FileState> state = filesystem_.GetFileState(table_.GetInode(id));
    if (!state.ok() || state->size == attributes.size) return true;
    nodes_.Find(id)->file.RecordChange({}, state->size);
  }
  const FileNodePointer node = nodes_.Find(id);
  if (!node || node->file.MayApplySize(attributes.size)) return true;
  // If the kernel has evicted the node, it takes an entry's size for the new one.
  const KernelSize& bounds = node->file.kernel_size();
  if (is_entry) attributes.size = std::clamp(attributes.size, bounds.min(), bounds.max());
  device_.InvalidateAttributes(id.value);
  return false;
}

Task<> FileCoherence::DetermineSize(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node || IsRetired(*node) || node->file.GetKnownSize()) co_return;
  updater_.StartUpdate(node);
  // The update of an open file may be waiting for the caller.
  if (node->file.handles().empty()) co_await AwaitFor(kSizeUpdateTimeout, updater_.Update(node));
}

bool FileCoherence::TracksReaders(KernelNodeId id) const {
  const auto found = open_nodes_.find(id);
  return found != open_nodes_.end() && found->second->file.HasHandle(&Handle::IsOpenPageReader);
}

void FileCoherence::RecordReader(const Call& call) {
  if (!call.handle || !open_nodes_.contains(call.node)) return;
  FileNode& node = *open_nodes_.at(call.node);
  const auto found = node.file.handles().find(call.handle.value);
  if (found == node.file.handles().end() || !found->second.ReadsPages()) return;
  updater_.readers().Add(node, call.handle, call.thread_id);
}

// Reads end at the kernel's size, and Linux 7.3 reports no higher one after a discarded reply.
Task<Result<bool>> FileCoherence::UpdateSize(Call call) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) co_return false;
  if (IsRetired(*node)) co_return Status::FromErrno(ESTALE);
  if (node->file.GetKnownSize() == node->file.size()) co_return false;
  const Promise<Status> result;
  TaskScope scope;
  scope.Spawn([&]() -> Task<> { result.SetValue(co_await WaitForSize(node, call.handle)); });
  scope.Spawn([&]() -> Task<> { result.SetValue(co_await WatchLockHolder(call)); });
  const Status status = co_await result.GetFuture();
  scope.CancelAll();
  co_await FileUpdater::WaitForSizeStore(node);
  HIVEFS_CO_TRY(status);
  co_return true;
}

// The GETATTR of a read or a seek names a handle, and its caller uses the kernel's size.
Task<Status> FileCoherence::WaitForSize(FileNodePointer node, FileHandleId handle) {
  const TimePoint deadline = GetTime() + kRefusedSizeTimeout;
  const TimePoint fill_deadline = handle ? GetTime() + kReaderFillTimeout : kNoDeadline;
  while (!co_await updater_.Update(node, fill_deadline)) {
    if (node->awaits_fill || !handle) break;
    if (node->is_unreachable || GetTime() >= deadline) co_return Status::FromErrno(ESTALE);
  }
  co_return Status();
}

Task<Result<std::optional<uint64_t>>> FileCoherence::ProbeReadableSize(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node || !node->file.kernel_size().MayAwaitWrite()) co_return std::optional<uint64_t>();
  const std::optional<uint64_t> size = co_await device_.GetNodeAccess().GetCachedSize(id);
  if (!size) co_return Status::FromErrno(ESTALE, "cannot read the kernel's size of the file");
  co_return size;
}

Task<bool> FileCoherence::ReloadPermissions(KernelNodeId id, Attributes expected) {
  const FileNodePointer node = nodes_.Find(id);
  std::optional<InodeLockDemand> demand;
  for (int attempt = 0; node && attempt < kMaxPermissionReloadCount; ++attempt) {
    // The inode lock excludes writes, each of which makes the kernel discard a reply.
    if (attempt > 0) {
      if (!demand) demand.emplace(updater_, node);
      co_await AwaitFor(kWriteCallTimeout, updater_.WaitForLock(node));
    }
    if (node->file.GetKnownSize() != node->file.size()) {
      if (!co_await updater_.Update(node, GetTime() + kWriteCallTimeout)) break;
    }
    const std::optional<Attributes> actual = co_await updater_.GetKernelAttributes(*node);
    if (!actual) break;
    if (expected.HasSamePermissions(*actual)) co_return true;
  }
  co_return false;
}

bool FileCoherence::HasWriter(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  return node && node->file.HasHandle(&Handle::is_writable);
}

Task<> FileCoherence::AssignSize(Call call, AttributeReply& reply, bool is_truncation) {
  const FileNodePointer node = nodes_.Find(call.node);
  if (!node) co_return;
  uint64_t& size = reply.attributes.size;
  KernelFile& file = node->file;
  file.ConfirmReplies();
  const LockedRequest locked_request(file);
  // Another thread has lowered the size, but may not have dropped the pages. A reply with the
  // kernel's size drops none either, and they must be gone before the size rises.
  if (is_truncation && file.MayBeTruncatingPages())
    file.pages().MarkOutdated({size, kWholeFile.end});
  if (is_truncation && CanKeepMappedPages(file, size) && !IsRetired(*node)) {
    // The kernel drops all pages, also pinned ones, unless it already has the size of the reply.
    file.RecordChange({}, size);
    co_await updater_.Update(node);
  } else if (is_truncation) {
    if (IsRetired(*node)) RecordRemoteChange(node->inode, size, /*is_rewritten=*/false);
    node->RevokeFill(/*shrinks=*/true);
    file.RecordChange({}, size);
    updater_.readers().RecordForcedDrop(node->id);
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
  if (size != file.size() || IsRetired(*node)) reply.valid_until = {};
}

// An update needs the inode lock to confirm a reply. It cannot get that for the GETATTR of
// lseek(SEEK_END), so a file that stays open is confirmed in advance.
void FileCoherence::ScheduleConfirmation(const FileNodePointer& node) {
  const auto needs_confirmation = [node] {
    return !node->file.handles().empty() && node->file.kernel_size().HasUnconfirmedAssignment();
  };
  if (!needs_confirmation() || std::exchange(node->is_confirming, true)) return;
  tasks_.Spawn([this, node, needs_confirmation]() -> Task<> {
    co_await SleepFor(kConfirmationDelay);
    node->is_confirming = false;
    if (!needs_confirmation()) co_return;
    const InodeLockDemand demand(updater_, node);
    co_await updater_.WaitForLock(node);
  });
}

// The kernel assigns `size` first. Only then does it zero the rest of that page, and drop the
// others.
Task<> FileCoherence::PrepareTruncationReply(FileNodePointer node, uint64_t size) {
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

std::optional<uint64_t> FileCoherence::GetLoweredSize(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node) return std::nullopt;
  nodes_.Add(id, node->file.size());
  return node->file.GetLoweredSize();
}

Task<> FileCoherence::HoldInodeLock(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
  if (!node || !node->file.RecordLockAcquired()) co_return;
  updater_.RunActions(node);
  while (node->file.HoldsLock()) co_await node->changed.Wait();
}

Status FileCoherence::AcceptPageFill(KernelNodeId id) {
  const FileNodePointer node = nodes_.Find(id);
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
