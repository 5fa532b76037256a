#pragma once

#include "async/task_scope.h"
#include "client/filesystem.h"
#include "fuse/coherence/file_nodes.h"
#include "fuse/fuse_device.h"

namespace hivefs {

// Carries out the actions of each KernelFile.
class FileUpdater {
 public:
  // A request waits for this long if the file cannot grow until readers close it.
  static constexpr Duration kBlockedGrowthTimeout = 2500ms;

  FileUpdater(Filesystem& filesystem, FuseDevice& device)
      : filesystem_(filesystem), device_(device) {}

  // Call after each event of `node`.
  void RunActions(const FileNodePointer& node);
  // No further notification or system call starts, and no wait completes.
  void Stop();

  void StartUpdate(const FileNodePointer& node);
  // Waits until the kernel has all earlier changes. Returns false if it keeps another size. This
  // may wait for the node's READ and WRITE requests. A fill or a reader's close may need the inode
  // lock, so a caller that may hold it limits the wait for those with `growth_deadline`.
  Task<bool> Update(FileNodePointer node, TimePoint growth_deadline = kNoDeadline);
  Task<> UpdatePages(FileNodePointer node);
  // Waits for the inode lock, which ChangeLockDemand has requested. Returns false without it.
  Task<bool> WaitForLock(FileNodePointer node);

  Future<std::optional<Attributes>> GetKernelAttributes(const FileNode& node,
                                                        uint32_t mark_count = 0);

  // Starts to write back and drop `ranges`. Outside KernelFile::ExcludePadding, that blocks growth.
  Future<> StartDrop(const FileNodePointer& node, std::vector<FileRange> ranges);
  // The same, until each page has been dropped or locked by a READ request.
  Task<> DropPages(FileNodePointer node, FileRange range);
  // The same for `ranges`, during the cached write `written`, which may have locked its last page.
  Task<> DropWrittenPages(FileNodePointer node, FileRange written, std::vector<FileRange> ranges);
  Task<> DropUnpaddedPages(FileNodePointer node, FileRange range);
  // Waits until the host has answered the writeback of each earlier store to a mapping.
  Task<> WriteBackPages(FileNodePointer node);

  // Evicts the padded page, or else drops it. `cached_write` is the caller's own, if any.
  Task<> ReleasePadding(FileNodePointer node, FileRange cached_write);
  // Precedes a reply that raises the size. The file must change before the caller next suspends.
  Task<Status> PrepareGrowth(FileNodePointer node, FileRange cached_write,
                             bool is_padding_outdated);
  Task<> WaitForTruncatedReads(FileNodePointer node);
  // An append at an old size would hold the padded page. So it stays evicted while one is possible.
  void ScheduleEviction(const FileNodePointer& node);
  void CountGrowthDelay() { ++growth_delay_count_; }
  uint64_t growth_delay_count() const { return growth_delay_count_; }

 private:
  using Action = KernelFile::Action;

  Task<> RunAction(FileNodePointer node, Action action);
  Future<int> InvalidatePages(const FileNode& node, const std::vector<FileRange>& ranges);
  Task<> SyncPages(FileNodePointer node);
  Task<> RemovePages(FileNodePointer node, FileRange range);
  // Evicts or fills `page`. Returns false if it has to be dropped.
  Task<bool> RefreshPage(FileNodePointer node, FileRange page);
  // Returns nullptr if the file or its handles have changed meanwhile.
  Task<Result<std::shared_ptr<PageFill>>> StartFill(FileNodePointer node, FileRange page);
  Task<> RunFill(FileNodePointer node, std::shared_ptr<PageFill> fill);
  Task<bool> EvictPadding(FileNodePointer node, FileRange range, bool awaits_lock,
                          int max_attempt_count);
  // Returns at the next event of `node`, or at `deadline`.
  Task<> WaitForReaders(FileNodePointer node, TimePoint deadline);
  Task<bool> WaitUntilEvicted(FileNodePointer node, FileRange page, bool awaits_lock,
                              int max_attempt_count);
  Task<> RaiseSize(FileNodePointer node, Action action);
  Task<bool> HasSize(FileNodePointer node, uint64_t min_size);
  Task<std::optional<uint64_t>> ProbeSize(FileNodePointer node, Action action);
  Task<> LockInode(FileNodePointer node);

  Filesystem& filesystem_;
  FuseDevice& device_;
  uint64_t growth_delay_count_ = 0;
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
