#pragma once

#include "client/inodes/filesystem_types.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/files/kernel_file_inode.h"

namespace hivefs {

// A read call takes its pages, and only then the file's size. If the kernel drops a padded page in
// between, nothing shows that the call still has it. So the size does not grow until each caller
// that may have that page has sent another request, closed its handle, or left the call. A thread
// stays known until that close, because its sendfile of a cached page sends no request.
//
// Any thread may read through an untracked handle without a request. One entry stands for all of
// them, and its probe covers each runnable thread of the machine.
//
// A call can also sleep with the padded page, on the lock of a later one. So the caller of Wait has
// first dropped all later pages, which wakes such a call. The page that a cached write has locked
// cannot be dropped, and is the concern of SleepingReaderGuard.
class PaddedPageReaders {
 public:
  explicit PaddedPageReaders(CallerInspector& inspector) : inspector_(inspector) {}

  // Precedes a reply to an open or to a read call.
  void Add(KernelFileInode& node, FileHandleId handle, pid_t thread_id);
  // Add for a READ request, whose caller may be the one that unlocks its pages.
  void AddPageReader(KernelFileInode& node, FileHandleId handle, pid_t thread_id);
  // The thread has sent a request for which it waits, so it has no page.
  void ReleaseThread(KernelFileInode& node, pid_t thread_id);
  void RemoveHandle(KernelFileInode& node, FileHandleId handle);

  void RecordPaddedPage(KernelNodeId node);
  // The padded page may have been dropped although a call was using it.
  void RecordForcedDrop(KernelFileInode& node);
  // The padded page is gone, and no call was using it.
  void RecordEviction(KernelNodeId node);
  Task<> Wait(KernelFileInode& node);
  // Also waits until the callers of the answered READ requests have unlocked their pages.
  Task<> WaitForPageLocks(KernelFileInode& node);
  // Delays a read call after a probe of all threads, because that call causes the next such probe.
  // So `tail -f` costs a direct writer a fraction of its time. Returns true if it has waited.
  Task<bool> PaceReader(KernelFileInode& node, pid_t thread_id);

  // Returns the threads that have sent a request for an open handle.
  std::vector<pid_t> ListKnownThreads(KernelNodeId node);
  // Returns true if the thread sleeps, or has no page that was dropped before the first call with
  // `initial_cpu_time`.
  Task<bool> HasLeftCall(pid_t thread_id, std::optional<Duration>& initial_cpu_time);

 private:
  static constexpr pid_t kAnyThread = -1;

  enum class PageUse : uint8_t { kNone, kMayHaveCachedPage, kMayHaveDroppedPage };

  struct Reader {
    FileHandleId handle;
    pid_t thread_id = 0;
    PageUse page_use = PageUse::kNone;
    bool may_lock_page = false;
    bool has_new_reply = false;  // Since `version` changed.
    uint64_t version = 0;        // Unique. It changes when an earlier probe no longer applies.
    std::optional<Duration> initial_cpu_time;  // At the first probe of this `version`.
    TimePoint pause_end;                       // For PaceReader.
  };

  Reader& FindOrAddReader(KernelFileInode& node, FileHandleId handle, pid_t thread_id);
  std::span<Reader> GetReaders(KernelNodeId node);
  void ChangePageUse(KernelNodeId node, PageUse old_use, PageUse new_use);
  void ReleaseReader(KernelFileInode& node, Reader& reader);
  void RestartProbes(Reader& reader);
  void AwaitReader(Reader& reader);
  Task<> ProbeReader(KernelFileInode& node, Reader probed);
  Task<> ProbeAllThreads(KernelFileInode& node, uint64_t version);

  CallerInspector& inspector_;
  absl::flat_hash_map<KernelNodeId, std::vector<Reader>> readers_;
  uint64_t last_version_ = 0;
  Notifier released_;
};

}  // namespace hivefs
