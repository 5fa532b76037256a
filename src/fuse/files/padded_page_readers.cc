#include "fuse/files/padded_page_readers.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kMaxProbeInterval = 16ms;
constexpr Duration kThreadProbeInterval = 4ms;
// Far more than a read call uses between taking its pages and the size.
constexpr Duration kMaxCpuTime = 10ms;
// A probe can wait for an execve, which can wait for the caller of the mount's request.
constexpr Duration kProbeTimeout = 100ms;
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPause = 100ms;

using Handle = KernelFile::Handle;

// An append at an outdated size copies its bytes also into a page without padding.
bool MayHavePaddedPage(KernelFileInode& node) {
  return node.file.pages().MayHavePadding() || node.file.HasOutdatedSizes();
}

}  // namespace

void PaddedPageReaders::Add(KernelFileInode& node, FileHandleId handle, pid_t thread_id) {
  const auto found = node.file.handles().find(handle.value);
  const bool is_untracked = found != node.file.handles().end() && found->second.IsUntrackedReader();
  FindOrAddReader(node, is_untracked ? FileHandleId() : handle,
                  is_untracked ? kAnyThread : thread_id);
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
      std::erase_if(readers, [&](const Reader& each) {
        return each.thread_id != kAnyThread && inspector_.HasExited(each.thread_id);
      });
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

std::vector<pid_t> PaddedPageReaders::ListKnownThreads(KernelNodeId node) {
  std::vector<pid_t> thread_ids;
  for (const Reader& reader : GetReaders(node)) {
    if (reader.thread_id != kAnyThread) thread_ids.push_back(reader.thread_id);
  }
  return thread_ids;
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

void PaddedPageReaders::RemoveHandle(KernelFileInode& node, FileHandleId handle) {
  const auto found = readers_.find(node.id);
  if (found == readers_.end()) return;
  const bool has_untracked_reader = node.file.HasHandle(&Handle::IsUntrackedReader);
  std::erase_if(found->second, [&](const Reader& reader) {
    return reader.thread_id == kAnyThread ? !has_untracked_reader : reader.handle == handle;
  });
  if (found->second.empty()) readers_.erase(found);
  released_.NotifyAll();
}

void PaddedPageReaders::RecordPaddedPage(KernelNodeId node) {
  ChangePageUse(node, PageUse::kNone, PageUse::kMayHaveCachedPage);
}

void PaddedPageReaders::RecordForcedDrop(KernelFileInode& node) {
  // An unknown thread may have started a call at any time.
  if (node.file.HasHandle(&Handle::IsUntrackedReader)) FindOrAddReader(node, {}, kAnyThread);
  for (Reader& reader : GetReaders(node.id)) {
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
    for (const Reader& reader : awaited) {
      co_await (reader.thread_id == kAnyThread ? ProbeAllThreads(node, reader.version)
                                               : ProbeReader(node, reader));
    }
    if (std::ranges::none_of(GetReaders(node.id), is_awaited)) break;
    co_await AwaitFor(interval, released_.Wait());
  }
}

Task<bool> PaddedPageReaders::HasLeftCall(pid_t thread_id,
                                          std::optional<Duration>& initial_cpu_time) {
  const auto result = co_await AwaitFor(kProbeTimeout, inspector_.GetReaderState(thread_id));
  // If the probe has failed, the next one repeats it.
  if (!result || !*result) co_return false;
  const auto [may_be_reading, cpu_time] = **result;
  if (!initial_cpu_time) initial_cpu_time = cpu_time;
  co_return !may_be_reading || cpu_time > *initial_cpu_time + kMaxCpuTime;
}

Task<> PaddedPageReaders::ProbeReader(KernelFileInode& node, Reader probed) {
  const bool has_left_call = co_await HasLeftCall(probed.thread_id, probed.initial_cpu_time);
  const std::span<Reader> readers = GetReaders(node.id);
  const auto reader = std::ranges::find(readers, probed.version, &Reader::version);
  if (reader == readers.end()) co_return;
  if (!reader->initial_cpu_time) reader->initial_cpu_time = probed.initial_cpu_time;
  if (!has_left_call) co_return;
  reader->may_lock_page &= reader->has_new_reply;
  ReleaseReader(node, *reader);
}

Task<> PaddedPageReaders::ProbeAllThreads(KernelFileInode& node, uint64_t version) {
  const TimePoint start_time = GetTime();
  const std::optional<std::vector<pid_t>> thread_ids = co_await inspector_.ListRunnableThreads();
  if (!thread_ids) co_return;
  const auto find_reader = [&]() -> Reader* {
    const std::span<Reader> readers = GetReaders(node.id);
    const auto reader = std::ranges::find(readers, version, &Reader::version);
    return reader != readers.end() ? &*reader : nullptr;
  };
  const auto wait_for_thread = [&](pid_t thread_id) -> Task<> {
    std::optional<Duration> initial_cpu_time;
    while (find_reader() != nullptr) {
      if (co_await HasLeftCall(thread_id, initial_cpu_time)) break;
      co_await SleepFor(kThreadProbeInterval);
    }
  };
  std::vector<Task<>> waits;
  waits.reserve(thread_ids->size());
  for (const pid_t thread_id : *thread_ids) waits.push_back(wait_for_thread(thread_id));
  co_await AwaitAll(std::move(waits));
  if (Reader* reader = find_reader()) {
    reader->pause_end = GetTime() + std::min(kPauseFactor * (GetTime() - start_time), kMaxPause);
    ReleaseReader(node, *reader);
  }
}

Task<bool> PaddedPageReaders::PaceReader(KernelFileInode& node, pid_t thread_id) {
  const std::span<Reader> readers = GetReaders(node.id);
  const auto reader = std::ranges::find(readers, kAnyThread, &Reader::thread_id);
  if (reader == readers.end() || GetTime() >= reader->pause_end ||
      !node.file.HasHandle(&Handle::bypasses_page_readers) ||
      node.file.IsUnconfirmedThread(thread_id)) {
    co_return false;
  }
  co_await SleepFor(reader->pause_end - GetTime());
  co_return true;
}

}  // namespace hivefs
