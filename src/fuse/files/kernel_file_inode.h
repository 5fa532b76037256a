#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>
#include <memory>
#include <set>

#include "async/notifier.h"
#include "client/inodes/filesystem_types.h"
#include "client/kernel/kernel_file.h"
#include "client/kernel/kernel_inode_table.h"
#include "fuse/own_calls/revocable_buffer.h"

namespace hivefs {

// How the kernel sends direct requests. The session sets it before its reply to INIT.
struct DirectIoMode {
  bool is_synchronous = false;        // Without FUSE_ASYNC_DIO, each caller awaits its replies.
  uint32_t kernel_minor_version = 0;  // Of the FUSE protocol.

  // True before Linux 6.16. A page's writeback then ends for the kernel once a copy is queued.
  bool CopiesWritebacks() const { return kernel_minor_version < 44; }
};

// A cached write by the mount itself, which updates a page in place and raises the size to `end`.
struct PageFill {
  std::shared_ptr<RevocableBuffer> bytes;
  uint64_t end = 0;
  bool is_truncated = false;  // The file has shrunk since `bytes` were read.
  bool is_written = false;
};

struct CachedWrite {
  FileRange range;
  std::optional<bool> is_applied;  // Absent while the write waits.
};

// The kernel's inode of a regular file, while a handle, a request or an action uses it.
struct KernelFileInode {
  const KernelNodeId id;
  const InodeId inode;
  KernelFile file;
  Notifier changed;

  uint32_t cached_write_count = 0;   // Unanswered.
  uint32_t writeback_count = 0;      // Unanswered.
  uint32_t locked_change_count = 0;  // Of InodeLockHolders::RunUnderInodeLock.
  TimePoint cached_write_time;
  TimePoint lock_request_time;  // Of the last kLockInode.
  // Set while the pages may have bytes of a write that the host has not applied.
  std::shared_ptr<const CachedWrite> cached_write;
  // The write whose request arrives next, which may have copied its bytes already. Its range is
  // empty until then.
  std::shared_ptr<CachedWrite> next_cached_write;
  // Covers the applied writebacks that may have had bytes of the current or next cached write.
  FileRange written_back_range;
  // Counts the writes whose pages were dropped, except for those that READ requests had locked.
  uint64_t raced_write_count = 0;
  // Direct writes that the host has not applied. A mapping could dirty a page that is read
  // meanwhile, and its writeback would undo the write.
  std::vector<FileRange> pending_direct_writes;
  uint64_t write_request_count = 0;
  // The invalidations that a write's page lock has blocked. They continue after its reply.
  uint32_t blocked_invalidation_count = 0;
  uint32_t mappable_open_count = 0;  // Of the unanswered opens that permit a writable mapping.
  bool is_unreachable = false;       // For NodeAccess.
  // The kRaiseSize in progress may be waiting for a request, and a probe of the size has failed.
  bool is_size_store_unobservable = false;

  std::shared_ptr<PageFill> page_fill;  // Set until its system call returns.
  uint64_t change_count = 0;            // Of the calls of RevokeFill.
  TimePoint fill_deadline;              // After it, the page is invalidated instead.
  bool was_truncated = false;
  bool has_surplus_pages = false;  // Pages that were beyond the end of the file may be cached.
  // A thread that has lowered the size may zero and drop the pages of an answered READ request.
  bool has_truncated_reply = false;
  bool awaits_fill = false;
  bool delays_opens = false;  // A removal covers the last page, because it has found no reader.

  // Each of these states belongs to one class.
  class {
    friend class OutdatedSizeGuard;
    // Set if the last write was direct, ended beyond the kernel's size, and has failed.
    FileHandleId failed_direct_writer_;
    std::map<uint64_t, TimePoint> times_;  // By offset, of the writes that may have been misplaced.
  } refusals;
  class {
    friend class FileWrites;
    std::optional<pid_t>
        synchronous_thread_;     // Its uncached O_DSYNC append may have another request.
    FileHandleId plain_writer_;  // It has extended the file with no flag for appending.
  } appends;
  class {
    friend class FileMappings;
    std::set<uint64_t> handles_;  // Of NodeAccess::WriteBackRange, until their RELEASE requests.
  } barriers;
  class {
    friend class FileRanges;
    // The destinations of copies after which the kernel may be about to discard a partial page.
    std::set<FileHandleId> partial_page_handles_;
  } copies;
  class {
    friend class WithdrawnWrites;
    // No page has bytes of a write that the kernel withdrew in this many first gaps of request ids.
    uint64_t checked_gap_count_ = 0;
    TimePoint cancellation_time_;  // No FLUSH that drops such bytes is cancelled before it.
  } withdrawals;
  class {
    friend class FileHandles;
    bool has_exclusive_lock_ = false;
  } locks;
  class {
    friend class SleepingReaderGuard;
    TimePoint deadline_;  // Until then, the GETATTR of a read call waits, and a READ of `pages_`.
    FileRange pages_;
    bool awaits_write_ = false;        // That READ also waits for the result of the cached write.
    std::multiset<pid_t> thread_ids_;  // Of the delayed READ requests.
    // The caller of the last PrepareWriteCall, until a READ fills the padded page.
    std::optional<pid_t> prepared_thread_id_;
  } reader_delay;

  // True if a cached append that took the inode lock now could take a size that is about to rise.
  bool IsRaisingSize() const {
    return file.IsStoringSize() && !is_size_store_unobservable &&
           file.HasHandle(&KernelFile::Handle::WritesPages);
  }
  // True if a drop of the pages may be waiting for an unanswered write or truncation.
  bool MayBlockDrops() const {
    return cached_write_count > 0 || writeback_count > 0 || file.HasLockedRequest() ||
           file.HasBlockedHolder();
  }

  const std::shared_ptr<CachedWrite>& GetNextCachedWrite() {
    if (!next_cached_write) next_cached_write = std::make_shared<CachedWrite>();
    return next_cached_write;
  }

  std::shared_ptr<CachedWrite> BeginCachedWrite(FileRange range) {
    GetNextCachedWrite()->range = range;
    cached_write = next_cached_write;
    return std::exchange(next_cached_write, nullptr);
  }

  // Keeps a fill in progress from overwriting the change that the caller is about to make.
  void RevokeFill(bool shrinks) {
    ++change_count;
    was_truncated |= shrinks;
    if (!page_fill) return;
    page_fill->bytes->Revoke();
    page_fill->is_truncated |= shrinks;
  }
};

// Marks a request whose caller holds the inode lock, while it exists.
class LockedRequest {
 public:
  explicit LockedRequest(KernelFile& file) : file_(file) { file_.BeginLockedRequest(); }
  LockedRequest(const LockedRequest&) = delete;
  LockedRequest& operator=(const LockedRequest&) = delete;
  ~LockedRequest() { file_.EndLockedRequest(); }

 private:
  KernelFile& file_;
};

// Keeps `range` in the node's `pending_direct_writes` while it exists.
class PendingDirectWrite {
 public:
  PendingDirectWrite(KernelFileInode& node, FileRange range) : node_(node), range_(range) {
    node_.pending_direct_writes.push_back(range_);
  }
  PendingDirectWrite(const PendingDirectWrite&) = delete;
  PendingDirectWrite& operator=(const PendingDirectWrite&) = delete;
  ~PendingDirectWrite() {
    node_.pending_direct_writes.erase(std::ranges::find(node_.pending_direct_writes, range_));
    if (node_.file.HasHandle(&KernelFile::Handle::WritesPages)) ++node_.raced_write_count;
    node_.changed.NotifyAll();
  }

 private:
  KernelFileInode& node_;
  const FileRange range_;
};

using KernelFileInodePointer = std::shared_ptr<KernelFileInode>;

// The state of each regular file that the kernel may have. Unused ones keep only a summary.
class KernelFileInodeTable {
 public:
  explicit KernelFileInodeTable(KernelInodeTable& table) : table_(table) {}

  // For each entry of a reply. Returns true if the kernel cannot have `node` already.
  bool Add(KernelNodeId node, uint64_t size);
  void Forget(KernelNodeId node) { summaries_.erase(node); }
  // Returns nullptr unless `node` is a regular file. The result must not outlive this object.
  KernelFileInodePointer Find(KernelNodeId node);
  KernelFileInodePointer FindCurrent(InodeId inode) { return Find(table_.GetCurrentNode(inode)); }
  bool IsRetired(KernelNodeId node) const { return table_.IsRetired(node); }
  void Retire(InodeId inode) { table_.Retire(inode); }

  void RecordOpen(const KernelFileInodePointer& node) { open_inodes_.emplace(node->id, node); }
  void RecordLastClose(KernelNodeId node) { open_inodes_.erase(node); }
  const std::map<KernelNodeId, KernelFileInodePointer>& open_inodes() const { return open_inodes_; }
  // Returns nullptr unless an application has `node` open.
  KernelFileInode* FindOpen(KernelNodeId node) const;
  // Returns the result of `predicate` if `node` is open, and otherwise false.
  template <typename Predicate>
  bool TestOpenInode(KernelNodeId node, Predicate predicate) const {
    const KernelFileInode* found = FindOpen(node);
    return found != nullptr && std::invoke(predicate, *found);
  }
  bool HasWriter(KernelNodeId node) const { return HasHandle(node, &Handle::is_writable); }
  // True if the kernel may have stores to a mapping that no request has shown yet.
  bool MayHaveDirtyPages(KernelNodeId node) const {
    return HasHandle(node, &Handle::MayDirtyPages);
  }
  // True if the kernel must not cache the node's attributes, so that each read call beyond the size
  // sends a GETATTR request.
  bool TracksReaders(KernelNodeId node) const { return HasHandle(node, &Handle::IsTrackedReader); }

 private:
  using Handle = KernelFile::Handle;

  template <typename Predicate>
  bool HasHandle(KernelNodeId node, Predicate predicate) const {
    return TestOpenInode(
        node, [&](const KernelFileInode& open) { return open.file.HasHandle(predicate); });
  }
  void Deactivate(const KernelFileInode& node);

  KernelInodeTable& table_;
  absl::flat_hash_map<KernelNodeId, KernelFile::Summary> summaries_;
  absl::flat_hash_map<KernelNodeId, std::weak_ptr<KernelFileInode>> active_nodes_;
  std::map<KernelNodeId, KernelFileInodePointer> open_inodes_;
};

}  // namespace hivefs
