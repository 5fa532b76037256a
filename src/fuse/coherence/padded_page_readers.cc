#include "fuse/coherence/padded_page_readers.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// For an uninterruptible sleep, which may be a wait for the growth itself.
constexpr Duration kReaderTimeout = 4s;
// An idle thread that /proc does not show always costs the whole timeout.
constexpr Duration kUnknownReaderTimeout = 250ms;
constexpr Duration kMaxProbeInterval = 16ms;
// Far more than a read call uses between taking its pages and the size.
constexpr Duration kMaxCpuTime = 10ms;
// Beyond this count, readers are forgotten at their deadline.
constexpr size_t kMaxRetainedReaderCount = 1024;

}  // namespace

void PaddedPageReaders::Add(FileNode& node, FileHandleId handle, pid_t thread_id) {
  const TimePoint now = GetTime();
  const bool is_full = readers_.size() > kMaxRetainedReaderCount;
  RemoveIf([&](const Reader& reader) {
    return (reader.deadline <= now && (is_full || reader.thread_id == 0)) ||
           (reader.handle == handle && reader.thread_id == thread_id &&
            reader.page_use != PageUse::kMayHaveDroppedPage);
  });
  // An append at an outdated size copies its bytes also into a page without padding.
  const bool may_have_page = node.file.pages().MayHavePadding() || node.file.HasOutdatedSizes();
  readers_.push_back({node.id, handle, thread_id,
                      now + (thread_id != 0 ? kReaderTimeout : kUnknownReaderTimeout),
                      may_have_page ? PageUse::kMayHaveCachedPage : PageUse::kNone});
}

void PaddedPageReaders::AddUntracked(FileNode& node, FileHandleId handle) {
  if (!node.file.pages().MayHavePadding()) return;
  readers_.push_back({.node = node.id,
                      .handle = handle,
                      .deadline = GetTime() + kUnknownReaderTimeout,
                      .page_use = PageUse::kMayHaveCachedPage,
                      .is_untracked = true});
}

// All threads outside the mount's PID namespace have the id 0.
void PaddedPageReaders::RemoveThread(pid_t thread_id) {
  if (thread_id != 0) RemoveIf([=](const Reader& reader) { return reader.thread_id == thread_id; });
}

void PaddedPageReaders::RemoveHandle(FileHandleId handle) {
  RemoveIf([handle](const Reader& reader) { return reader.handle == handle; });
}

void PaddedPageReaders::RecordPaddedPage(KernelNodeId node) {
  ChangePageUse(node, PageUse::kNone, PageUse::kMayHaveCachedPage);
}

void PaddedPageReaders::RecordForcedDrop(KernelNodeId node) {
  ChangePageUse(node, PageUse::kMayHaveCachedPage, PageUse::kMayHaveDroppedPage);
}

void PaddedPageReaders::RecordEviction(KernelNodeId node) {
  ChangePageUse(node, PageUse::kMayHaveCachedPage, PageUse::kNone);
  RemoveIf([](const Reader& reader) {
    return reader.is_untracked && reader.page_use == PageUse::kNone;
  });
}

void PaddedPageReaders::ChangePageUse(KernelNodeId node, PageUse old_use, PageUse new_use) {
  for (Reader& reader : readers_) {
    if (reader.node == node && reader.page_use == old_use) reader.page_use = new_use;
  }
}

Task<> PaddedPageReaders::Wait(KernelNodeId node, NodeAccess& access) {
  while (true) {
    const auto found = std::ranges::find_if(readers_, [&](const Reader& reader) {
      return reader.node == node && reader.page_use == PageUse::kMayHaveDroppedPage;
    });
    if (found == readers_.end()) break;
    const Reader awaited = *found;
    co_await WaitForReader(awaited, access);
    RemoveIf([&](const Reader& reader) { return reader == awaited; });
  }
}

Task<> PaddedPageReaders::WaitForReader(Reader reader, NodeAccess& access) {
  std::optional<Duration> initial_cpu_time;
  for (Duration interval = 1ms; std::ranges::count(readers_, reader) > 0;
       interval = std::min(2 * interval, kMaxProbeInterval)) {
    TimePoint deadline = reader.deadline;
    if (reader.thread_id != 0) {
      const std::optional<ReaderState> state = co_await access.GetReaderState(reader.thread_id);
      if (state) {
        if (!initial_cpu_time) initial_cpu_time = state->cpu_time;
        if (!state->may_be_reading || state->cpu_time > *initial_cpu_time + kMaxCpuTime) break;
        if (state->awaits_page) {
          for (Reader& other : readers_) {
            if (other == reader) other.page_use = PageUse::kMayHaveCachedPage;
          }
          break;
        }
        if (state->is_runnable) deadline = kNoDeadline;
      } else {
        deadline -= kReaderTimeout - kUnknownReaderTimeout;
      }
    }
    if (GetTime() >= deadline) break;
    co_await AwaitUntil(std::min(deadline, GetTime() + interval), removed_.Wait());
  }
}

}  // namespace hivefs
