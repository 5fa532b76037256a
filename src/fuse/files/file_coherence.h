#pragma once

#include "fuse/files/file_handles.h"
#include "fuse/files/file_writes.h"
#include "fuse/files/page_reads.h"
#include "fuse/files/superblock_reference.h"
#include "fuse/files/writeback_barrier.h"

namespace hivefs {

// Keeps the kernel's pages and sizes of regular files coherent (docs/development/kernel.md). It
// owns a class for each concern, and passes them the events of the host and of the kernel's queue.
// They ignore nodes of other file types. FileReply orders the steps of a reply.
class FileCoherence final : public KernelFileCache {
 public:
  FileCoherence(Filesystem& filesystem, FuseDevice& device);
  ~FileCoherence() override { Stop(); }
  // No further notification or system call starts.
  void Stop();

  bool RecordRemoteChange(InodeId inode, uint64_t size, bool is_rewritten) override {
    return sizes_.RecordRemoteChange(inode, size, is_rewritten);
  }
  bool RetireMappedNode(InodeId inode) override;
  Task<bool> FinishWrites(InodeId inode) override { return writes_.FinishWrites(inode); }
  Task<> WaitForEarlierWritebacks(std::optional<InodeId> inode) override;
  Task<> WaitForQueuedWritebacks(InodeId inode, bool includes_dirty_pages) override;
  Task<bool> ReloadPermissions(KernelNodeId id, Attributes expected) override;
  bool MayHaveQueuedRequest(TimePoint time) const override { return backlog_time_ <= time; }

  void RecordEmptyQueue() { backlog_time_ = kNoDeadline; }
  // The dispatcher calls this for each request, before its handler.
  void RecordRequest(const FileCall& call, uint32_t opcode);
  // `is_last` is the result of KernelInodeTable::RemoveLookups.
  void Forget(KernelNodeId id, bool is_last);

  DirectIoMode& direct_io_mode() { return direct_io_mode_; }
  const KernelFileInodeTable& inodes() const { return inodes_; }
  InodeLockHolders& lock_holders() { return lock_holders_; }
  FileSizes& sizes() { return sizes_; }
  OutdatedSizeGuard& size_guard() { return size_guard_; }
  SleepingReaderGuard& reader_guard() { return reader_guard_; }
  FileMappings& mappings() { return mappings_; }
  FileRanges& ranges() { return ranges_; }
  FileWrites& writes() { return writes_; }
  WithdrawnWrites& withdrawn_writes() { return withdrawn_writes_; }
  PageReads& reads() { return reads_; }
  FileHandles& handles() { return handles_; }
  WritebackBarrier& writeback_barrier() { return writeback_barrier_; }
  SuperblockReference& superblock() { return superblock_; }

 private:
  Task<> RefreshOpenFiles();

  Filesystem& filesystem_;
  FuseDevice& device_;
  DirectIoMode direct_io_mode_;
  KernelFileInodeTable inodes_{filesystem_.GetKernelInodeTable()};
  FileUpdater updater_{filesystem_, device_};
  InodeLockHolders lock_holders_{inodes_, updater_};
  FileSizes sizes_{filesystem_, device_, inodes_, updater_, lock_holders_};
  OutdatedSizeGuard size_guard_{filesystem_, device_, inodes_, updater_};
  SleepingReaderGuard reader_guard_{filesystem_, device_, inodes_, updater_};
  FileMappings mappings_{filesystem_, inodes_, updater_};
  FileRanges ranges_{filesystem_, inodes_, updater_};
  FileWrites writes_{filesystem_, device_,       inodes_,   updater_,
                     size_guard_, reader_guard_, mappings_, direct_io_mode_};
  WithdrawnWrites withdrawn_writes_{inodes_, updater_, reader_guard_};
  PageReads reads_{filesystem_, device_, inodes_, updater_};
  FileHandles handles_{filesystem_,
                       device_,
                       inodes_,
                       updater_,
                       {lock_holders_, sizes_, mappings_, ranges_, withdrawn_writes_},
                       direct_io_mode_};
  WritebackBarrier writeback_barrier_{device_, inodes_, updater_, direct_io_mode_};
  SuperblockReference superblock_{device_, inodes_, direct_io_mode_};
  TimePoint backlog_time_ = kNoDeadline;  // Of the first WRITE since the kernel's queue was empty.
  absl::flat_hash_set<KernelNodeId> refreshing_nodes_;
  TaskScope tasks_;
};

}  // namespace hivefs
