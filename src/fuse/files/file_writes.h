#pragma once

#include "fuse/files/file_mappings.h"
#include "fuse/files/outdated_size_guard.h"
#include "fuse/files/sleeping_reader_guard.h"

namespace hivefs {

struct WriteCall;

// Applies WRITE requests, and answers each one only after the kernel's pages agree with its result.
class FileWrites {
 public:
  FileWrites(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
             FileUpdater& updater, OutdatedSizeGuard& size_guard, SleepingReaderGuard& reader_guard,
             FileMappings& mappings, const DirectIoMode& direct_io_mode)
      : filesystem_(filesystem),
        device_(device),
        inodes_(inodes),
        updater_(updater),
        size_guard_(size_guard),
        reader_guard_(reader_guard),
        mappings_(mappings),
        direct_io_mode_(direct_io_mode) {}

  Task<Status> Write(FileCall call, uint64_t offset, Buffer data, WriteFlags flags);
  // See KernelFileCache.
  Task<bool> FinishWrites(InodeId inode);

 private:
  Task<Status> SyncWrite(KernelFileInodePointer node, FileHandleId handle);
  Task<> HideWaitingWrite(WriteCall& write, bool is_owned);
  Task<> UnblockUpdates(WriteCall& write);
  Task<Status> ApplyWrite(WriteCall& write, FileHandleId handle, Buffer data, WriteFlags flags);
  Task<std::optional<AppendCall>> FindAppendCall(WriteCall& write, FileHandleId handle);
  Task<> RecordResult(WriteCall& write, FileHandleId handle, bool is_applied);
  Task<> DropWrittenPages(WriteCall& write, bool probes_first);
  Task<> FinishWrite(WriteCall& write);
  Task<> FinishRefusedWrite(WriteCall& write);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
  OutdatedSizeGuard& size_guard_;
  SleepingReaderGuard& reader_guard_;
  FileMappings& mappings_;
  const DirectIoMode& direct_io_mode_;
};

}  // namespace hivefs
