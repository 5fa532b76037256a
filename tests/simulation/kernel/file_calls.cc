#include "simulation/kernel/file_calls.h"

#include <fcntl.h>

#include <cerrno>

#include "simulation/kernel/attributes.h"
#include "simulation/kernel/page_cache.h"

namespace hivefs::kernel_model {
namespace {

// Lasts until the result is destroyed.
auto MarkPageReader(const Process& process) {
  std::multiset<pid_t>& ids = process.kernel.page_reader_ids;
  return absl::Cleanup([&ids, position = ids.insert(process.id)] { ids.erase(position); });
}

// Returns the bytes of a run of pages, or "" at the end of the file. The kernel takes the pages,
// then the size, and then copies, all without a lock.
Task<Result<std::string>> ReadPageBatch(const Process& process, File& file, uint64_t offset,
                                        uint64_t end) {
  Inode& inode = file.inode;
  if (offset >= inode.attributes.size) co_return "";
  const auto first_page = HIVEFS_CO_TRY(co_await ReadPage(process, file, offset / kPageSize));
  const uint64_t truncation_count = inode.truncation_count;
  std::vector pages{first_page};
  for (uint64_t index = first_page->index + 1; index * kPageSize < end; ++index) {
    const std::shared_ptr<Page> page = FindPage(inode, index);
    if (!page) break;
    if (page->is_up_to_date) {
      pages.push_back(page);
      continue;
    }
    // This page can be beyond the size. The call continues with `pages`, also after an error.
    if (inode.kernel.SleepsWithPages()) {
      const Result<bool> is_read = co_await UpdatePage(process, file, page);
      if (is_read.ok() && *is_read) pages.push_back(page);
    }
    break;
  }
  if ((pages.back()->index + 1) * kPageSize > inode.attributes.size) {
    co_await inode.kernel.WidenRace(600ms);
  }
  co_await inode.kernel.scheduler.AllowPreemption();
  const uint64_t size = inode.attributes.size;
  co_await inode.kernel.scheduler.AllowPreemption();
  // A truncation on the same kernel gives this reader zeros on every filesystem, ext4 included.
  // That is no fault of the mount, so the model leaves the interleaving out.
  if (inode.truncation_count != truncation_count) {
    co_return co_await ReadPageBatch(process, file, offset, end);
  }
  std::string bytes;
  for (const std::shared_ptr<Page>& page : pages) bytes += page->bytes;
  co_return bytes.substr(offset % kPageSize, std::clamp(size, offset, end) - offset);
}

Task<Result<std::string>> ReadCached(const Process& process, File& file, uint64_t offset,
                                     size_t length) {
  const auto reader = MarkPageReader(process);
  if (process.kernel.HasCapability(FUSE_AUTO_INVAL_DATA) ||
      offset + length > file.inode.attributes.size) {
    HIVEFS_CO_TRY(co_await GetAttributes(process, file.inode, kSizeAttribute, &file));
  }
  co_return co_await SendFile(process, file, offset, length);
}

Task<Status> SendWrite(const Process& process, File& file, uint64_t offset, std::string bytes) {
  fuse_write_in arguments{file.handle, offset, static_cast<uint32_t>(bytes.size())};
  arguments.flags = file.flags;
  if (process.credentials.uid != 0) arguments.write_flags |= FUSE_WRITE_KILL_SUIDGID;
  if (file.IsDirect()) {
    arguments.write_flags |= FUSE_WRITE_LOCKOWNER;
    arguments.lock_owner = process.lock_owner;
  }
  const auto reply = DecodeStruct<fuse_write_out>(HIVEFS_CO_TRY(
      co_await CallMount(process, FUSE_WRITE, file.inode, EncodeStruct(arguments) + bytes)));
  HIVEFS_CHECK(reply.size == bytes.size(), "short writes of the mount are not modelled");
  co_return Status();
}

// Writes a prefix of `bytes` with one request, and returns its length. The bytes are in the pages,
// where readers see them, before the mount has the request. Only a page that is not up to date
// stays locked, and it ends the request.
Task<Result<size_t>> WritePageBatch(const Process& process, File& file, uint64_t offset,
                                    std::string bytes) {
  Inode& inode = file.inode;
  std::vector<std::shared_ptr<Page>> pages;
  size_t length = 0;
  bool holds_lock = false;
  while (length < bytes.size() && !holds_lock) {
    const uint64_t position = offset + length;
    Page& page = *pages.emplace_back(co_await LockOrCreatePage(inode, position / kPageSize));
    if (process.is_buffer_unreadable()) {
      HIVEFS_CHECK(length == 0, "a fault after {} bytes is not modelled", length);
      UnlockPage(inode, page);
      co_return Status::FromErrno(EFAULT);
    }
    const size_t count = std::min(kPageSize - position % kPageSize, bytes.size() - length);
    page.bytes.replace(position % kPageSize, count, bytes, length, count);
    length += count;
    page.is_up_to_date |= count == kPageSize;
    holds_lock = !page.is_up_to_date;
    if (!holds_lock) UnlockPage(inode, page);
  }
  for (const auto& page : pages) co_await WaitForPageWriteback(inode, page->index);
  co_await inode.kernel.WidenRace(50ms);
  const Status status = co_await SendWrite(process, file, offset, bytes.substr(0, length));
  for (const auto& page : pages) page->is_up_to_date &= status.ok();
  if (holds_lock) UnlockPage(inode, *pages.back());
  HIVEFS_CO_TRY(status);
  co_return length;
}

Task<Result<size_t>> WriteCached(const Process& process, File& file, uint64_t offset,
                                 std::string bytes) {
  Inode& inode = file.inode;
  inode.is_size_unstable = offset + bytes.size() > inode.attributes.size;
  size_t length = 0;
  Result<size_t> batch = 0;
  while (batch.ok() && length < bytes.size()) {
    batch = co_await WritePageBatch(process, file, offset + length, bytes.substr(length));
    if (batch.ok()) length += *batch;
  }
  RecordWrite(inode, length > 0 ? offset + length : 0);
  inode.is_size_unstable = false;
  co_return length > 0 ? length : batch;
}

// Direct I/O to a range that is being written back waits for all of the inode's writeback.
bool HasWriteback(const Inode& inode, uint64_t offset, size_t length) {
  const auto index = inode.writeback_indexes.lower_bound(offset / kPageSize);
  return index != inode.writeback_indexes.end() && *index * kPageSize < offset + length;
}

// Older versions leave the cached pages of other descriptors as they are.
Task<Result<size_t>> WriteDirect(const Process& process, File& file, uint64_t offset,
                                 std::string bytes) {
  Inode& inode = file.inode;
  const uint64_t end = offset + bytes.size();
  const auto invalidate_pages = [&] {
    return InvalidatePages(inode, offset / kPageSize, (end - 1) / kPageSize);
  };
  if (HasWriteback(inode, offset, bytes.size())) co_await WaitForWriteback(inode);
  if (inode.kernel.IsAtLeast({6, 6})) co_await invalidate_pages();
  const Status status = co_await SendWrite(process, file, offset, bytes);
  RecordWrite(inode, status.ok() ? end : 0);
  HIVEFS_CO_TRY(status);
  if (inode.kernel.IsAtLeast({6, 19})) co_await invalidate_pages();
  co_return bytes.size();
}

Task<Result<size_t>> WriteOnce(const Process& process, File& file, uint64_t offset,
                               std::string bytes, bool& extends_file) {
  Inode& inode = file.inode;
  const Semaphore::Permit lock = co_await inode.lock.Acquire(kExclusiveLock);
  if ((file.flags & O_APPEND) != 0) offset = inode.attributes.size;
  if (file.IsDirect()) co_return co_await WriteDirect(process, file, offset, std::move(bytes));
  if (!inode.has_no_capabilities) {
    std::ignore = co_await RequestAbsentXattr(process, inode, "security.capability");
    inode.has_no_capabilities = true;
  }
  extends_file = offset + bytes.size() > inode.attributes.size;
  co_return co_await WriteCached(process, file, offset, std::move(bytes));
}

// Returns the page locked.
Task<Result<std::shared_ptr<Page>>> HandlePageFault(const Process& process, File& file,
                                                    uint64_t index) {
  Inode& inode = file.inode;
  while (index * kPageSize < inode.attributes.size) {
    std::shared_ptr<Page> page;
    {
      const auto reader = MarkPageReader(process);
      page = HIVEFS_CO_TRY(co_await ReadPage(process, file, index));
    }
    co_await inode.kernel.scheduler.WaitUntil([&] { return !page->is_locked; });
    if (!page->is_cached || !page->is_up_to_date || index * kPageSize >= inode.attributes.size)
      continue;
    page->is_locked = page->is_mapped = true;
    co_return page;
  }
  co_return Status::FromErrno(EFAULT);
}

}  // namespace

Task<Result<std::string>> SendFile(const Process& process, File& file, uint64_t offset,
                                   size_t length) {
  const auto reader = MarkPageReader(process);
  std::string bytes;
  while (bytes.size() < length) {
    const auto batch =
        co_await ReadPageBatch(process, file, offset + bytes.size(), offset + length);
    if (!batch.ok() && bytes.empty()) co_return batch;
    if (!batch.ok() || batch->empty()) break;
    bytes += *batch;
  }
  co_return bytes;
}

Task<Result<std::string>> ReadFile(const Process& process, File& file, uint64_t offset,
                                   size_t length) {
  if (!file.IsDirect()) co_return co_await ReadCached(process, file, offset, length);
  Inode& inode = file.inode;
  if (HasWriteback(inode, offset, length)) {
    const Semaphore::Permit lock = co_await inode.lock.Acquire(kExclusiveLock);
    co_await WaitForWriteback(inode);
  }
  inode.invalid_attributes |= kTimeAttributes;
  const fuse_read_in arguments{
      file.handle,        offset,    static_cast<uint32_t>(length), FUSE_READ_LOCKOWNER,
      process.lock_owner, file.flags};
  co_return co_await CallMount(process, FUSE_READ, inode, EncodeStruct(arguments));
}

// The mount can refuse a cached write beside a reader that sleeps on a page, and the application
// then repeats it (docs/reference/known-issues.md).
Task<Result<size_t>> WriteFile(const Process& process, File& file, uint64_t offset,
                               std::string bytes) {
  constexpr int kMaxAttemptCount = 5;
  const Kernel& kernel = process.kernel;
  for (int attempt = 1;; ++attempt) {
    const uint64_t ended_wait_count = kernel.page_wait_count - kernel.page_waiters.size();
    bool extends_file = false;
    const Result<size_t> count = co_await WriteOnce(process, file, offset, bytes, extends_file);
    const bool may_be_refused = kernel.SleepsWithPages() && extends_file &&
                                kernel.page_wait_count > ended_wait_count && !process.has_signal;
    if (count.status().ToErrno() != EINTR || !may_be_refused || attempt == kMaxAttemptCount) {
      co_return count;
    }
  }
}

Task<Status> SyncFile(const Process& process, File& file) {
  Inode& inode = file.inode;
  const Semaphore::Permit lock = co_await inode.lock.Acquire(kExclusiveLock);
  co_await StartWriteback(inode);
  co_await WaitForWriteback(inode);
  HIVEFS_CO_TRY(std::exchange(inode.writeback_error, {}));
  const fuse_fsync_in arguments{file.handle};
  co_return (co_await CallMount(process, FUSE_FSYNC, inode, EncodeStruct(arguments))).status();
}

Task<Status> FlushFile(const Process& process, File& file) {
  Inode& inode = file.inode;
  if ((file.fuse_flags & FOPEN_NOFLUSH) != 0) co_return Status();
  co_await StartWriteback(inode);
  {
    Semaphore::Permit lock;
    if (!inode.kernel.IsAtLeast({6, 16})) lock = co_await inode.lock.Acquire(kExclusiveLock);
    co_await WaitForWriteback(inode);
  }
  HIVEFS_CO_TRY(std::exchange(inode.writeback_error, {}));
  const fuse_flush_in arguments{.fh = file.handle, .lock_owner = process.lock_owner};
  co_return (co_await CallMount(process, FUSE_FLUSH, inode, EncodeStruct(arguments))).status();
}

Task<Status> LockFile(const Process& process, File& file, LockKind kind, uint32_t type,
                      bool waits) {
  const fuse_lk_in arguments{
      .fh = file.handle,
      .owner = kind == LockKind::kProcess ? process.lock_owner : file.lock_owner,
      .lk = {0, INT64_MAX, type, type == F_UNLCK ? 0 : static_cast<uint32_t>(process.id)},
      .lk_flags = kind == LockKind::kFlock ? uint32_t{FUSE_LK_FLOCK} : 0};
  HIVEFS_CO_TRY(co_await CallMount(process, waits ? FUSE_SETLKW : FUSE_SETLK, file.inode,
                                   EncodeStruct(arguments)));
  file.has_flock |= kind == LockKind::kFlock;
  co_return Status();
}

Status MapFile(File& file) {
  if (file.IsDirect()) return Status::FromErrno(ENODEV);
  if ((file.flags & O_ACCMODE) == O_RDWR) file.inode.mapped_files.push_back(file.weak_from_this());
  ++file.inode.mapping_count;
  return {};
}

Task<> UnmapFile(File& file) {
  Inode& inode = file.inode;
  if (--inode.mapping_count == 0) {
    for (const auto& [index, page] : inode.pages) page->is_mapped = false;
  }
  co_await StartWriteback(inode);
  if (inode.kernel.IsAtLeast({6, 16})) co_await WaitForWriteback(inode);
}

Task<Result<std::string>> LoadMappedBytes(const Process& process, File& file, uint64_t offset,
                                          size_t length) {
  std::shared_ptr<Page> page = FindPage(file.inode, offset / kPageSize);
  if (!page || !page->is_mapped) {
    page = HIVEFS_CO_TRY(co_await HandlePageFault(process, file, offset / kPageSize));
    UnlockPage(file.inode, *page);
  }
  co_return page->bytes.substr(offset % kPageSize, length);
}

Task<Status> StoreMappedBytes(const Process& process, File& file, uint64_t offset,
                              std::string bytes) {
  std::shared_ptr<Page> page = FindPage(file.inode, offset / kPageSize);
  if (!page || !page->is_mapped || !page->is_dirty) {
    page = HIVEFS_CO_TRY(co_await HandlePageFault(process, file, offset / kPageSize));
    co_await WaitForPageWriteback(file.inode, page->index);
    page->is_dirty = true;
    UnlockPage(file.inode, *page);
  }
  page->bytes.replace(offset % kPageSize, bytes.size(), bytes);
  co_return Status();
}

}  // namespace hivefs::kernel_model
