#pragma once

#include "async/task_scope.h"
#include "client/filesystem.h"
#include "fuse/files/padded_page_readers.h"
#include "fuse/transport/fuse_device.h"

namespace hivefs {

// Carries out the actions of each KernelFile.
class FileUpdater {
 public:
  // After this time, the holder of the inode lock is probably waiting for the mount.
  static constexpr Duration kInodeLockTimeout = 250ms;
  // For the inode lock, if a fill needs it or its holder may be a descheduled append.
  static constexpr Duration kGrowthLockTimeout = 4s;
  // For the inode lock, if its holder is probably a write call that makes progress.
  static constexpr Duration kWriteCallTimeout = 1s;
  // A call that needs a lower size fails with ESTALE once the kernel has refused it for this long.
  // The time during which HasWaitingChange holds does not count.
  static constexpr Duration kRefusedSizeTimeout = 5s;

  FileUpdater(Filesystem& filesystem, FuseDevice& device)
      : filesystem_(filesystem), device_(device) {}

  // Call after each event of `node`.
  void RunActions(const KernelFileInodePointer& node);
  // No further notification or system call starts, and no wait completes.
  void Stop();
  PaddedPageReaders& readers() { return readers_; }
  // Waits until no read call has a dropped padded page, whose zeros a higher size would expose.
  Task<> WaitForReaders(KernelFileInode& node);

  void StartUpdate(const KernelFileInodePointer& node);
  // Waits until the kernel has all earlier changes. Returns false if it keeps too high a size. This
  // may wait for the node's READ and WRITE requests. A fill needs the inode lock, so a caller that
  // may hold it passes `fill_deadline`, after which a pending fill also gives false.
  Task<bool> Update(KernelFileInodePointer node, TimePoint fill_deadline = kNoDeadline);
  Task<> UpdatePages(KernelFileInodePointer node);
  // Waits for the inode lock, which ChangeLockDemand has requested. Returns false without it.
  Task<bool> WaitForLock(KernelFileInodePointer node);
  // Delays a reply after which a cached append could take a size that is about to rise.
  static Task<> WaitForSizeStore(KernelFileInodePointer node);
  // True if a request that may keep the kernel from accepting a lower size awaits the ownership.
  // With the ownership, such a request may itself be waiting for a READ that needs that size.
  bool HasWaitingChange(const KernelFileInode& node) const;

  Future<InodeLockUse> GetInodeLockUse(pid_t thread_id);
  Future<std::optional<Attributes>> GetKernelAttributes(const KernelFileInode& node,
                                                        uint32_t mark_count = 0);
  Future<NodeAccess::WritebackResult> WriteBackRange(const KernelFileInode& node, FileRange range,
                                                     std::optional<pid_t> lease_holder);

  // Starts to write back and drop the pages of `range`. A direct read into a mapping loses its
  // bytes if it has pinned one of them, so this must not replace a writeback that is possible.
  Future<> StartDrop(const KernelFileInodePointer& node, std::vector<FileRange> ranges);
  // Like StartDrop, but waits until each page has been dropped or locked by a READ request.
  Task<> DropPages(KernelFileInodePointer node, FileRange range);
  // DropPages for the request of a cached write, which may have locked the last page. The drop of a
  // locked page outlasts the write. With `probes_first`, such a page is left alone.
  Task<> DropWrittenPages(KernelFileInodePointer node, FileRange range, bool probes_first = false);
  // Drops the pages of `range`, which a request has changed without them, and waits for their
  // readers.
  Task<> FinishUncachedChange(KernelFileInodePointer node, FileRange range, uint64_t old_size);
  // Waits until the host has answered the writeback of each earlier store to a mapping.
  Task<> WriteBackPages(KernelFileInodePointer node);

 private:
  using Action = KernelFile::Action;

  Task<> RunAction(KernelFileInodePointer node, Action action);
  Future<int> InvalidatePages(const KernelFileInode& node, const std::vector<FileRange>& ranges);
  // Omits the result of KernelPages::GetInvalidLockedPage.
  Task<> InvalidateValidPages(KernelFileInodePointer node, FileRange range);
  Task<> RemovePages(KernelFileInodePointer node, Action action);
  // These return false if the last page has to be invalidated after all.
  Task<bool> RemovePagesUnderReaders(KernelFileInodePointer node, Action action);
  Task<bool> RefreshPage(KernelFileInodePointer node, FileRange page);
  // Returns nullptr if the file or its handles have changed meanwhile.
  Task<Result<std::shared_ptr<PageFill>>> StartFill(KernelFileInodePointer node, FileRange page);
  Task<NodeAccess::PageState> WaitUntilEvicted(KernelFileInodePointer node, FileRange page,
                                               bool awaits_lock, int max_attempt_count);
  Task<> WaitUntilDropsAreBlocked(KernelFileInodePointer node);
  Task<> RaiseSize(KernelFileInodePointer node, Action action);
  Task<std::optional<uint64_t>> ReadSize(KernelFileInodePointer node);
  Task<std::optional<uint64_t>> ProbeSize(KernelFileInodePointer node, Action action);
  Task<> LockInode(KernelFileInodePointer node);

  Filesystem& filesystem_;
  FuseDevice& device_;
  PaddedPageReaders readers_{device_.GetCallerInspector()};
  int blocked_store_count_ = 0;  // The size stores that await a page lock, in one thread each.
  bool is_stopped_ = false;
  TaskScope tasks_;
};

// Keeps the kernel's inode lock requested, and then held, while it exists.
class InodeLockDemand {
 public:
  InodeLockDemand(FileUpdater& updater, KernelFileInodePointer node)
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
  const KernelFileInodePointer node_;
};

}  // namespace hivefs
