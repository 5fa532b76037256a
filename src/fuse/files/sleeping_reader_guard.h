#pragma once

#include "fuse/files/file_call.h"
#include "fuse/files/file_updater.h"

namespace hivefs {

struct WriteCall;

// A cached write that extends the file into a new page keeps that page locked until its reply. On
// older kernels, a read call takes the preceding pages and sleeps on that lock. The reply wakes the
// reader and raises the size, so the reader copies from those pages, even if they have been dropped
// (docs/development/kernel.md). Two rules keep that copy correct:
// 1. No READ of those pages is answered until the write has its result, and its outdated pages are
// gone (DelayPageRead).
// 2. If the pages that the write has found were outdated, it is applied only if no thread sleeps
//    with them (AdmitWrite).
// PrepareWriteCall and DelayReadCall keep read calls away from such a write, so that rule 2 need
// not refuse it. No byte depends on their timeout.
class SleepingReaderGuard {
 public:
  SleepingReaderGuard(Filesystem& filesystem, FuseDevice& device, KernelFileInodeTable& inodes,
                      FileUpdater& updater)
      : filesystem_(filesystem), device_(device), inodes_(inodes), updater_(updater) {}

  // True if a read call of `node` can sleep on the page of a cached write.
  bool MayHaveSleepingReader(const KernelFileInode& node) const;

  // For the GETXATTR of security.capability. A cached write sends it before it copies into the
  // pages, if the kernel has applied any attributes since the last one.
  Task<> PrepareWriteCall(FileCall call);
  // For the GETATTR of a read call. Returns true if it has waited.
  Task<bool> DelayReadCall(FileCall call);
  // Precedes the reply to a READ of `range`. Returns true if it has waited.
  static Task<bool> DelayPageRead(KernelFileInode& node, FileRange range, pid_t thread_id);
  // Undoes PrepareWriteCall, whose caller has turned out to make no cached write.
  static void CancelPreparation(KernelFileInode& node);

  // These steps of a cached write follow KernelPages::BeginCachedWrite.
  void BeginWrite(WriteCall& write, bool is_owned);
  // Call with the ownership, before the write is applied. The error is EINTR.
  Task<Status> AdmitWrite(WriteCall& write);
  void RecordWriteResult(WriteCall& write, bool is_misplaced);
  // Call once the outdated pages of `write` are dropped.
  static void EndWrite(WriteCall& write);
  // Precedes an error reply, which may come before the result.
  void RecordErrorReply(WriteCall& write);

  // Returns true once no thread has a page that precedes the locked one of `write`, so that the
  // size may rise. Returns false if a thread may be sleeping with such a page.
  Task<bool> ExcludeReaders(WriteCall& write);

 private:
  static void EndDelays(KernelFileInode& node);
  void StartReaderProbe(WriteCall& write);
  Task<bool> DropPagesAndProbeReaders(KernelFileInodePointer node, FileRange pages);
  // These return false if a thread does not wake from its sleep on a page of `node`. READ
  // requests in progress extend the wait up to `read_timeout`.
  Task<bool> WaitForThreads(KernelFileInode& node, bool includes_unknown_threads,
                            Duration read_timeout);
  Task<bool> WaitForThread(KernelFileInode& node, pid_t thread_id, Duration read_timeout);

  Filesystem& filesystem_;
  FuseDevice& device_;
  KernelFileInodeTable& inodes_;
  FileUpdater& updater_;
};

}  // namespace hivefs
