#include "fuse/files/padded_page_readers.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kMaxProbeInterval = 16ms;
// Far more than a read call uses between taking its pages and the size.
constexpr Duration kMaxCpuTime = 10ms;

// An append at an outdated size copies its bytes also into a page without padding.
bool MayHavePaddedPage(KernelFileInode& node) {
  return node.file.pages().MayHavePadding() || node.file.HasOutdatedSizes();
}

}  // namespace

void PaddedPageReaders::Add(KernelFileInode& node, FileHandleId handle, pid_t thread_id) {
  FindOrAddReader(node, handle, thread_id);
}

void PaddedPageReaders::AddPageReader(KernelFileInode& node, FileHandleId handle, pid_t thread_id) {
  FindOrAddReader(node, handle, thread_id).may_lock_page = true;
}

PaddedPageReaders::Reader& PaddedPageReaders::FindOrAddReader(KernelFileInode& node,
                                                              FileHandleId handle,
                                                              pid_t thread_id) {
  std::vector<Reader>& readers = readers_[node.id];
  auto reader = std::ranges::find_if(readers, [=](const Reader& each) {
    return each.handle == handle && each.thread_id == thread_id;
  });
  if (reader == readers.end()) {
    if (readers.size() == readers.capacity()) {
      std::erase_if(readers,
                    [&](const Reader& each) { return inspector_.HasExited(each.thread_id); });
      readers.reserve(2 * readers.size());
    }
    reader = readers.insert(readers.end(), {.handle = handle, .thread_id = thread_id});
    RestartProbes(*reader);
  }
  if (reader->page_use == PageUse::kNone && MayHavePaddedPage(node)) {
    reader->page_use = PageUse::kMayHaveCachedPage;
  }
  reader->has_new_reply = true;
  return *reader;
}

std::span<PaddedPageReaders::Reader> PaddedPageReaders::GetReaders(KernelNodeId node) {
  const auto found = readers_.find(node);
  return found != readers_.end() ? found->second : std::span<Reader>();
}

void PaddedPageReaders::ReleaseThread(KernelFileInode& node, pid_t thread_id) {
  for (Reader& reader : GetReaders(node.id)) {
    if (reader.thread_id != thread_id) continue;
    reader.may_lock_page = false;
    ReleaseReader(node, reader);
  }
}

void PaddedPageReaders::ReleaseReader(KernelFileInode& node, Reader& reader) {
  if (reader.page_use == PageUse::kMayHaveDroppedPage) released_.NotifyAll();
  reader.page_use = MayHavePaddedPage(node) ? PageUse::kMayHaveCachedPage : PageUse::kNone;
  RestartProbes(reader);
}

void PaddedPageReaders::RestartProbes(Reader& reader) {
  reader.version = ++last_version_;
  reader.initial_cpu_time.reset();
  reader.has_new_reply = false;
}

// A later reply cannot give the thread a page that is gone, so only a further drop voids a probe.
void PaddedPageReaders::AwaitReader(Reader& reader) {
  reader.page_use = PageUse::kMayHaveDroppedPage;
  if (reader.has_new_reply) RestartProbes(reader);
}

void PaddedPageReaders::RemoveHandle(KernelNodeId node, FileHandleId handle) {
  const auto found = readers_.find(node);
  if (found == readers_.end()) return;
  std::erase_if(found->second, [handle](const Reader& reader) { return reader.handle == handle; });
  if (found->second.empty()) readers_.erase(found);
  released_.NotifyAll();
}

void PaddedPageReaders::RecordPaddedPage(KernelNodeId node) {
  ChangePageUse(node, PageUse::kNone, PageUse::kMayHaveCachedPage);
}

void PaddedPageReaders::RecordForcedDrop(KernelNodeId node) {
  for (Reader& reader : GetReaders(node)) {
    if (reader.page_use != PageUse::kNone) AwaitReader(reader);
  }
}

void PaddedPageReaders::RecordEviction(KernelNodeId node) {
  ChangePageUse(node, PageUse::kMayHaveCachedPage, PageUse::kNone);
}

void PaddedPageReaders::ChangePageUse(KernelNodeId node, PageUse old_use, PageUse new_use) {
  for (Reader& reader : GetReaders(node)) {
    if (reader.page_use == old_use) reader.page_use = new_use;
  }
}

Task<> PaddedPageReaders::WaitForPageLocks(KernelFileInode& node) {
  for (Reader& reader : GetReaders(node.id)) {
    if (reader.may_lock_page) AwaitReader(reader);
  }
  return Wait(node);
}

Task<> PaddedPageReaders::Wait(KernelFileInode& node) {
  const auto is_awaited = [](const Reader& reader) {
    return reader.page_use == PageUse::kMayHaveDroppedPage;
  };
  for (Duration interval = 1ms;; interval = std::min(2 * interval, kMaxProbeInterval)) {
    std::vector<Reader> awaited;
    std::ranges::copy_if(GetReaders(node.id), std::back_inserter(awaited), is_awaited);
    for (const Reader& reader : awaited) co_await ProbeReader(node, reader);
    if (std::ranges::none_of(GetReaders(node.id), is_awaited)) break;
    co_await AwaitFor(interval, released_.Wait());
  }
}

Task<> PaddedPageReaders::ProbeReader(KernelFileInode& node, Reader probed) {
  const std::optional<ReaderState> state = co_await inspector_.GetReaderState(probed.thread_id);
  const std::span<Reader> readers = GetReaders(node.id);
  const auto reader = std::ranges::find(readers, probed.version, &Reader::version);
  // If the probe has failed, the next one repeats it.
  if (reader == readers.end() || !state) co_return;
  if (!reader->initial_cpu_time) reader->initial_cpu_time = state->cpu_time;
  if (state->is_runnable && state->cpu_time <= *reader->initial_cpu_time + kMaxCpuTime) co_return;
  reader->may_lock_page &= reader->has_new_reply;
  ReleaseReader(node, *reader);
}

}  // namespace hivefs
