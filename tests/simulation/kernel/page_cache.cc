#include "simulation/kernel/page_cache.h"

#include <cerrno>

namespace hivefs::kernel_model {
namespace {

using Pages = std::vector<std::shared_ptr<Page>>;

std::shared_ptr<Page> AddLockedPage(Inode& inode, uint64_t index) {
  return inode.pages[index] = std::make_shared<Page>(Page{.index = index, .is_locked = true});
}

// Returns false, without the lock, if the page has left the cache meanwhile.
Task<bool> LockCachedPage(Inode& inode, Page& page) {
  co_await inode.kernel.scheduler.WaitUntil([&] { return !page.is_locked; });
  page.is_locked = page.is_cached;
  co_return page.is_cached;
}

void RemovePage(Inode& inode, Page& page) {
  page.is_cached = page.is_mapped = page.is_dirty = false;
  inode.pages.erase(page.index);
}

Pages ListPages(const Inode& inode, uint64_t first_index, uint64_t last_index) {
  Pages pages;
  for (const auto& [index, page] : inode.pages) {
    if (index >= first_index && index <= last_index) pages.push_back(page);
  }
  return pages;
}

Task<> VisitLockedPages(Inode& inode, uint64_t first_index, uint64_t last_index,
                        std::function<Task<>(Page&)> visit) {
  while (true) {
    const Pages batch = ListPages(inode, first_index, last_index);
    if (batch.empty()) co_return;
    for (const std::shared_ptr<Page>& page : batch) {
      co_await inode.kernel.scheduler.AllowPreemption();
      if (!co_await LockCachedPage(inode, *page)) continue;
      co_await visit(*page);
      UnlockPage(inode, *page);
    }
    first_index = batch.back()->index + 1;
  }
}

std::string EncodeRead(const File& file, const Pages& pages) {
  return EncodeStruct(fuse_read_in{.fh = file.handle,
                                   .offset = pages.front()->index * kPageSize,
                                   .size = static_cast<uint32_t>(pages.size() * kPageSize),
                                   .flags = file.flags});
}

// A short reply is padded with zeros. It lowers the size, unless the inode's attributes have
// changed since `attribute_version`.
void CompleteRead(Inode& inode, const Pages& pages, uint64_t attribute_version,
                  const Connection::Reply& reply) {
  inode.invalid_attributes |= kTimeAttributes;
  for (const std::shared_ptr<Page>& page : pages) UnlockPage(inode, *page);
  if (!reply.ok()) return;
  std::string bytes = *reply;
  const uint64_t end = pages.front()->index * kPageSize + bytes.size();
  if (bytes.size() < pages.size() * kPageSize && end < inode.attributes.size &&
      attribute_version >= inode.attribute_version && !inode.is_size_unstable) {
    inode.attribute_version = ++inode.kernel.attribute_version;
    inode.attributes.size = end;
  }
  bytes.resize(pages.size() * kPageSize);
  for (size_t index = 0; index < pages.size(); ++index) {
    pages[index]->bytes = bytes.substr(index * kPageSize, kPageSize);
    pages[index]->is_up_to_date = true;
  }
}

// Sends a background READ for each run of absent pages below the size.
Task<> StartReadahead(const Process& process, File& file, uint64_t index) {
  Inode& inode = file.inode;
  Kernel& kernel = inode.kernel;
  const uint64_t end_index = std::min(index + file.readahead_page_count,
                                      (inode.attributes.size + kPageSize - 1) / kPageSize);
  for (; index < end_index; ++index) {
    Pages pages;
    for (; index < end_index && !inode.pages.contains(index); ++index) {
      pages.push_back(AddLockedPage(inode, index));
    }
    if (pages.empty()) continue;
    for (const auto& page : pages) co_await WaitForPageWriteback(inode, page->index);
    co_await kernel.scheduler.AllowPreemption();
    kernel.connection.SendBackgroundRequest(
        process, {FUSE_READ, inode.node_id, EncodeRead(file, pages)},
        [reference = file.shared_from_this(), pages,
         version = kernel.attribute_version](const Connection::Reply& reply) {
          CompleteRead(reference->inode, pages, version, reply);
        });
  }
}

// The size at the time of sending crops `bytes`.
Task<> SendWriteback(std::shared_ptr<File> file, uint64_t index, std::string bytes) {
  Inode& inode = file->inode;
  co_await inode.kernel.scheduler.WaitUntil([&] { return !inode.blocks_writeback; });
  const auto complete = [file, &inode, index](const Connection::Reply& reply) {
    if (!reply.ok()) inode.writeback_error = reply.status();
    inode.invalid_attributes |= kTimeAttributes;
    inode.writeback_indexes.erase(index);
    inode.kernel.scheduler.WakeThreads();
  };
  const uint64_t offset = index * kPageSize;
  if (offset >= inode.attributes.size) co_return complete(std::string());
  bytes.resize(std::min(kPageSize, inode.attributes.size - offset));
  const fuse_write_in arguments{file->handle, offset, static_cast<uint32_t>(bytes.size()),
                                FUSE_WRITE_CACHE};
  inode.kernel.connection.SendBackgroundRequest(
      {}, {FUSE_WRITE, inode.node_id, EncodeStruct(arguments) + bytes}, complete);
}

// A store waits for the writeback of its page, so a dirty page has none in progress.
void StartPageWriteback(Inode& inode, Page& locked_page) {
  if (!std::exchange(locked_page.is_dirty, false)) return;
  std::erase_if(inode.mapped_files, [](const auto& file) { return file.expired(); });
  std::shared_ptr<File> file = inode.mapped_files.back().lock();
  inode.writeback_indexes.insert(locked_page.index);
  inode.kernel.tasks.Spawn(SendWriteback(std::move(file), locked_page.index, locked_page.bytes));
}

// Older versions write back a copy, so the page itself is free at once.
Task<> WaitUntilPageIsStable(Inode& inode, const Page& page) {
  if (inode.kernel.IsAtLeast({6, 16})) co_await WaitForPageWriteback(inode, page.index);
}

}  // namespace

std::shared_ptr<Page> FindPage(const Inode& inode, uint64_t index) {
  const auto found = inode.pages.find(index);
  return found != inode.pages.end() ? found->second : nullptr;
}

Task<std::shared_ptr<Page>> LockOrCreatePage(Inode& inode, uint64_t index) {
  while (const std::shared_ptr<Page> page = FindPage(inode, index)) {
    if (co_await LockCachedPage(inode, *page)) co_return page;
  }
  co_return AddLockedPage(inode, index);
}

void UnlockPage(Inode& inode, Page& page) {
  page.is_locked = false;
  ++page.unlock_count;
  inode.kernel.scheduler.WakeThreads();
}

Task<Result<bool>> UpdatePage(const Process& process, File& file, std::shared_ptr<Page> page) {
  Inode& inode = file.inode;
  Kernel& kernel = inode.kernel;
  if (page->is_locked) {
    const PageWaiter waiter{inode, *page, page->unlock_count, ++kernel.page_wait_count};
    kernel.page_waiters.emplace(process.id, waiter);
    co_await kernel.scheduler.WaitUntil([&] { return !waiter.IsAsleep() || process.is_killed; });
    kernel.page_waiters.erase(process.id);
    co_return false;
  }
  if (!page->is_cached || page->is_up_to_date) co_return page->is_cached;
  page->is_locked = true;
  co_await WaitForPageWriteback(inode, page->index);
  const uint64_t version = kernel.attribute_version;
  const auto reply = co_await CallMount(process, FUSE_READ, inode, EncodeRead(file, {page}));
  co_await kernel.WidenRace(200ms);
  CompleteRead(inode, {page}, version, reply);
  HIVEFS_CO_TRY(reply.status());
  co_return true;
}

Task<Result<std::shared_ptr<Page>>> ReadPage(const Process& process, File& file, uint64_t index) {
  Inode& inode = file.inode;
  while (!process.is_killed) {
    if (!inode.pages.contains(index)) co_await StartReadahead(process, file, index);
    std::shared_ptr<Page> page = FindPage(inode, index);
    if (!page) {
      page = AddLockedPage(inode, index);
      page->is_locked = false;
    }
    if (page->is_up_to_date) co_return page;
    if (HIVEFS_CO_TRY(co_await UpdatePage(process, file, page))) co_return page;
  }
  co_return Status::FromErrno(EINTR);
}

Task<> StartWriteback(Inode& inode, uint64_t first_index, uint64_t last_index) {
  Pages pages = ListPages(inode, first_index, last_index);
  std::erase_if(pages, [](const auto& page) { return !page->is_dirty; });
  for (const std::shared_ptr<Page>& page : pages) {
    if (!co_await LockCachedPage(inode, *page)) continue;
    StartPageWriteback(inode, *page);
    UnlockPage(inode, *page);
  }
}

Task<> WaitForWriteback(Inode& inode) {
  return inode.kernel.scheduler.WaitUntil([&inode] { return inode.writeback_indexes.empty(); });
}

Task<> WaitForPageWriteback(Inode& inode, uint64_t index) {
  return inode.kernel.scheduler.WaitUntil(
      [&inode, index] { return !inode.writeback_indexes.contains(index); });
}

Task<> InvalidatePages(Inode& inode, uint64_t first_index, uint64_t last_index) {
  return VisitLockedPages(inode, first_index, last_index, [&inode](Page& page) -> Task<> {
    co_await WaitUntilPageIsStable(inode, page);
    page.is_mapped = false;
    if (page.is_dirty) {
      StartPageWriteback(inode, page);
      co_await WaitForPageWriteback(inode, page.index);
    }
    RemovePage(inode, page);
  });
}

Task<> TruncatePages(Inode& inode, uint64_t size) {
  return VisitLockedPages(
      inode, size / kPageSize, UINT64_MAX, [&inode, size](Page& page) -> Task<> {
        co_await WaitUntilPageIsStable(inode, page);
        if (page.index * kPageSize >= size) co_return RemovePage(inode, page);
        std::fill(page.bytes.begin() + size % kPageSize, page.bytes.end(), '\0');
      });
}

void EvictUnusedPage(Inode& inode, uint64_t index) {
  const auto found = inode.pages.find(index);
  if (found == inode.pages.end() || found->second.use_count() > 1) return;
  const Page& page = *found->second;
  const bool is_in_writeback =
      inode.kernel.IsAtLeast({6, 16}) && inode.writeback_indexes.contains(index);
  if (!page.is_locked && !page.is_mapped && !page.is_dirty && !is_in_writeback)
    inode.pages.erase(found);
}

}  // namespace hivefs::kernel_model
