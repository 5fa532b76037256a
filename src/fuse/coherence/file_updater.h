#pragma once

#include "async/task_scope.h"
#include "client/filesystem.h"
#include "fuse/coherence/padded_page_readers.h"
#include "fuse/transport/fuse_device.h"

namespace hivefs {

// Carries out the actions of each KernelFile.
class FileUpdater {
 public:
  // After this time, the holder of the inode lock is probably waiting for the mount.
  static constexpr Duration kInodeLockTimeout = 250ms;
  // For that lock, if a fill needs it or its holder may be a descheduled append.
  static constexpr Duration kGrowthLockTimeout = 4s;

  FileUpdater(Filesystem& filesystem, FuseDevice& device)
      : filesystem_(filesystem), device_(device) {}

  // Call after each event of `node`.
  void RunActions(const FileNodePointer& node);
  // No further notification or system call starts, and no wait completes.
  void Stop();
  PaddedPageReaders& readers() { return readers_; }
  // Precedes a higher size, and follows the drop of the padded page.
  Task<> WaitForReaders(FileNode& node) {
    if (node.blocked_invalidation_count > 0) readers_.RecordForcedDrop(node.id);
    return readers_.Wait(node);
  }

  void StartUpdate(const FileNodePointer& node);
  // Waits until the kernel has all earlier changes. Returns false if it keeps too high a size. This
  // may wait for the node's READ and WRITE requests. A fill needs the inode lock, so a caller that
  // may hold it passes `fill_deadline`, after which a pending fill also gives false.
  Task<bool> Update(FileNodePointer node, TimePoint fill_deadline = kNoDeadline);
  Task<> UpdatePages(FileNodePointer node);
  // Waits for the inode lock, which ChangeLockDemand has requested. Returns false without it.
  Task<bool> WaitForLock(FileNodePointer node);
  // Precedes a reply after which a cached append could take a size that is about to rise.
  static Task<> WaitForSizeStore(FileNodePointer node);

  Future<InodeLockUse> GetInodeLockUse(pid_t thread_id);
  Future<std::optional<Attributes>> GetKernelAttributes(const FileNode& node,
                                                        uint32_t mark_count = 0);
  Future<NodeAccess::WritebackResult> WriteBackRange(const FileNode& node, FileRange range,
                                                     std::optional<pid_t> lease_holder);

  // Starts to write back and drop the pages of `range`. A direct read into a mapping loses its
  // bytes if it has pinned one of them, so this must not replace a writeback that is possible.
  Future<> StartDrop(const FileNodePointer& node, std::vector<FileRange> ranges);
  // The same, until each page has been dropped or locked by a READ request.
  Task<> DropPages(FileNodePointer node, FileRange range);
  // The same for the request of a cached write, which may have locked the last page.
  Task<> DropWrittenPages(FileNodePointer node, FileRange range);
  // Waits until the host has answered the writeback of each earlier store to a mapping.
  Task<> WriteBackPages(FileNodePointer node);

 private:
  using Action = KernelFile::Action;

  Task<> RunAction(FileNodePointer node, Action action);
  Future<int> InvalidatePages(const FileNode& node, const std::vector<FileRange>& ranges);
  // Omits the result of KernelPages::GetInvalidLockedPage.
  Task<> InvalidateValidPages(FileNodePointer node, FileRange range);
  Task<> RemovePages(FileNodePointer node, Action action);
  // These return false if the last page has to be invalidated after all.
  Task<bool> RemovePagesUnderReaders(FileNodePointer node, Action action);
  Task<bool> RefreshPage(FileNodePointer node, FileRange page);
  // Returns nullptr if the file or its handles have changed meanwhile.
  Task<Result<std::shared_ptr<PageFill>>> StartFill(FileNodePointer node, FileRange page);
  Task<NodeAccess::PageState> WaitUntilEvicted(FileNodePointer node, FileRange page,
                                               bool awaits_lock, int max_attempt_count);
  Task<> WaitUntilDropsAreBlocked(FileNodePointer node);
  Task<> RaiseSize(FileNodePointer node, Action action);
  Task<std::optional<uint64_t>> ReadSize(FileNodePointer node);
  Task<std::optional<uint64_t>> ProbeSize(FileNodePointer node, Action action);
  Task<> LockInode(FileNodePointer node);

  Filesystem& filesystem_;
  FuseDevice& device_;
  PaddedPageReaders readers_{device_.GetNodeAccess()};
  int blocked_store_count_ = 0;  // The size stores that await a page lock, in one thread each.
  bool is_stopped_ = false;
  TaskScope tasks_;
};

// Keeps the kernel's inode lock requested, and then held, while it exists.
class InodeLockDemand {
 public:
  InodeLockDemand(FileUpdater& updater, FileNodePointer node)
      : updater_(updater), node_(std::move(node)) {
    node_->file.ChangeLockDemand(1);
  }
  InodeLockDemand(const InodeLockDemand&) = delete;
  InodeLockDemand& operator=(const InodeLockDemand&) = delete;
  ~InodeLockDemand() {
    node_->file.ChangeLockDemand(-1);
    updater_.RunActions(node_);
  }

 private:
  FileUpdater& updater_;
  const FileNodePointer node_;
};

}  // namespace hivefs
