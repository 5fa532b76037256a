#pragma once

#include <fcntl.h>

#include "async/task_scope.h"
#include "fuse/files/kernel_file_inode.h"
#include "fuse/transport/message_reader.h"

namespace hivefs {

// One WRITE request. With FUSE_ASYNC_DIO, the kernel may send all direct requests of a call at
// once. It then keeps the inode lock until their replies only if the call extends the file.
struct WriteCall {
  enum class Path : uint8_t {
    kCached,     // The kernel has copied the bytes into its pages.
    kDirect,     // Not every kernel drops the pages that the write replaces.
    kWriteback,  // Pages of a mapping.
  };

  KernelFileInodePointer node;
  pid_t thread_id = 0;
  FileRange range;  // At the kernel's offset.
  const WriteFlags& flags;
  Path path = SelectPath(flags);
  bool is_append = false;
  bool may_be_misplaced = false;
  bool may_be_repeated = false;               // After a refusal, by the kernel, as a cached write.
  bool holds_lock = false;                    // The caller is known to hold the inode lock.
  std::shared_ptr<CachedWrite> cached_write;  // Set for kCached.
  bool has_permitted_growth = false;
  bool has_explicit_offset = false;         // It is no size that the kernel had before that growth.
  std::optional<TaskScope> ownership_wait;  // Runs UnblockUpdates.
  // For SleepingReaderGuard: the pages that a reader may have while it sleeps on the write's last
  // page, and the result of the probe for such readers.
  std::optional<FileRange> preceding_pages;
  std::optional<Future<bool>> has_no_reader;
  std::optional<TaskScope> reader_probe;
  bool is_last_page_hidden = false;  // It was beyond the kernel's size at the write's arrival.
  bool may_be_missing = false;       // From the padded page.
  bool has_misplaced_successor = false;
  bool is_answered = false;  // With an error.

  static Path SelectPath(const WriteFlags& flags) {
    if (flags.is_writeback) return Path::kWriteback;
    return flags.is_direct ? Path::kDirect : Path::kCached;
  }

  bool HasOpenFlag(int flag) const { return (flags.open_flags & flag) != 0; }

  // True if the host has appended the bytes at another offset. `node->file` must not have them yet.
  bool IsMisplaced() const { return is_append && range.begin != node->file.size(); }

  // The kernel ends a request at its size limit, and after a first page that is not up to date.
  bool MayHaveSuccessor() const {
    const uint64_t size = range.end - range.begin;
    return size > kMaxFuseWriteBytes - kKernelPageSize ||
           (path == Path::kCached && size < kKernelPageSize && range.end % kKernelPageSize == 0);
  }

  // O_DIRECT requests are concurrent, and only those with O_APPEND can wait and keep their order.
  bool CanBeHidden() const { return !HasOpenFlag(O_DIRECT) || HasOpenFlag(O_APPEND); }

  void RecordArrival(FileHandleId handle, bool has_synchronous_direct_io) {
    KernelFile& file = node->file;
    if (HasOpenFlag(O_APPEND)) file.RecordAppendMode(handle.value);
    // The kernel completes a partial O_DIRECT write through its pages.
    may_be_repeated = has_synchronous_direct_io && path == Path::kDirect &&
                      !file.handles().at(handle.value).is_direct &&
                      file.IsLastWriteEnd(range.begin);
    holds_lock = has_synchronous_direct_io || path == Path::kCached || HasOpenFlag(O_APPEND) ||
                 range.end > file.kernel_size().max();
    file.ConfirmRepliesBeforeWrite(range);
  }

  void RecordStart() const {
    if (path == Path::kCached) ++node->cached_write_count;
    if (path == Path::kWriteback) ++node->writeback_count;
  }

  void RecordEnd() const {
    if (path == Path::kWriteback && --node->writeback_count == 0) node->changed.NotifyAll();
    if (path != Path::kCached) return;
    --node->cached_write_count;
    node->written_back_range = {};
    node->cached_write_time = GetTime();
    node->file.pages().ResetWriteRace();
  }

  // The pages no longer have unapplied bytes of this write.
  void ForgetCachedWrite() const {
    if (node->cached_write == cached_write) node->cached_write.reset();
  }
};

}  // namespace hivefs
