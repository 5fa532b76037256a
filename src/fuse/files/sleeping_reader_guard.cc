#include "fuse/files/sleeping_reader_guard.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "fuse/files/write_call.h"

namespace hivefs {
namespace {

// From a reply to a write call until its next request.
constexpr Duration kReaderDelayTimeout = 250ms;
constexpr Duration kPageWaitProbeInterval = 2ms;
// After these times, a thread that sleeps on a page counts as waiting for the write. The second one
// applies while a READ request is in progress that could wake it.
constexpr Duration kPageWaitTimeout = 50ms;
constexpr Duration kPageReadTimeout = 5s;
// Read calls wait this long for a probe, which may scan all threads of a busy machine.
constexpr Duration kProbeTimeout = 5s;

using Handle = KernelFile::Handle;

// True if the reply to `write` could expose padding in place of its own or another host's bytes, or
// its bytes at an offset that they do not get.
bool MayExposeOutdatedBytes(const WriteCall& write) {
  const KernelFile& file = write.node->file;
  const uint64_t offset = write.range.begin;
  if (write.may_be_missing) return true;
  const bool may_be_misplaced =
      offset != file.size() && (write.HasOpenFlag(O_APPEND) || file.IsOutdatedSize(offset));
  return file.GetKnownSize() != file.size() && (may_be_misplaced || !file.HasCurrentPages());
}

// The padded page can be dropped and read again between a write's copy and its request. That page
// was also up to date before, or else the request would have ended with it.
bool MayLackWrite(KernelFile& file) {
  const FileRange page = GetPageRange(file.kernel_size().min());
  return file.MayLackCachedWrite(page) && file.pages().MayHaveBeenFilledTwice(page);
}

// Returns the pages from the one with the kernel's last byte up to the offset `end`. A read call
// starts below the size, so it reaches a later page only through the first of these.
FileRange GetLastPages(const KernelFile& file, uint64_t end) {
  return {GetPageRange(std::max<uint64_t>(file.kernel_size().min(), 1) - 1).begin, end};
}

}  // namespace

bool SleepingReaderGuard::MayHaveSleepingReader(const KernelFileInode& node) const {
  return node.file.HasHandle(&Handle::IsOpenPageReader) &&
         node.file.HasHandle(&Handle::WritesPages) &&
         device_.GetCallerInspector().MayReaderSleepWithPages();
}

Task<> SleepingReaderGuard::PrepareWriteCall(FileCall call) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node || !MayHaveSleepingReader(*node)) co_return;
  const Result<FileState> state = filesystem_.GetFileState(node->inode);
  KernelFile& file = node->file;
  const FileRange padding = GetPaddingRange(file.size());
  const bool is_current = state.ok() && state->is_owned && file.GetKnownSize() == file.size();
  if (is_current && !file.pages().WasDropped(padding) && !MayLackWrite(file)) co_return;
  node->reader_delay.deadline_ = GetTime() + kProbeTimeout;
  // Without cached attributes, each read call beyond the size sends a GETATTR.
  device_.InvalidateAttributes(call.node.value);
  const bool has_unknown_threads = node->file.HasHandle(&Handle::IsUntrackedReader);
  co_await AwaitFor(kProbeTimeout, WaitForThreads(*node, has_unknown_threads, kReaderDelayTimeout));
  node->reader_delay.deadline_ = GetTime() + kReaderDelayTimeout;
  node->reader_delay.prepared_thread_id_ = call.thread_id;
}

Task<bool> SleepingReaderGuard::DelayReadCall(FileCall call) {
  const KernelFileInodePointer node = call.handle ? inodes_.Find(call.node) : nullptr;
  if (!node || GetTime() >= node->reader_delay.deadline_) co_return false;
  while (GetTime() < node->reader_delay.deadline_) {
    co_await AwaitUntil(node->reader_delay.deadline_, node->changed.Wait());
  }
  co_return true;
}

Task<bool> SleepingReaderGuard::DelayPageRead(KernelFileInode& node, FileRange range,
                                              pid_t thread_id) {
  auto& delay = node.reader_delay;
  const auto is_delayed = [&] {
    return range.Overlaps(delay.pages_) && (delay.awaits_write_ || GetTime() < delay.deadline_);
  };
  if (!is_delayed()) {
    if (range.end > node.file.kernel_size().min()) delay.prepared_thread_id_.reset();
    co_return false;
  }
  const auto position = delay.thread_ids_.insert(thread_id);
  const absl::Cleanup end_delay = [&] { delay.thread_ids_.erase(position); };
  while (is_delayed()) {
    co_await AwaitUntil(delay.awaits_write_ ? kNoDeadline : delay.deadline_, node.changed.Wait());
  }
  co_return true;
}

void SleepingReaderGuard::CancelPreparation(KernelFileInode& node) {
  if (!node.reader_delay.awaits_write_) EndDelays(node);
}

void SleepingReaderGuard::EndDelays(KernelFileInode& node) {
  auto& delay = node.reader_delay;
  if (!delay.awaits_write_ && delay.deadline_ == TimePoint()) return;
  delay.pages_ = {};
  delay.awaits_write_ = false;
  delay.deadline_ = {};
  node.changed.NotifyAll();
}

void SleepingReaderGuard::BeginWrite(WriteCall& write, bool is_owned) {
  KernelFileInode& node = *write.node;
  KernelFile& file = node.file;
  auto& delay = node.reader_delay;
  // After the reply to its GETXATTR, the write has copied into the last copy of the padded page.
  const bool follows_reads = std::exchange(delay.prepared_thread_id_, {}) == write.thread_id;
  const uint64_t page_offset = GetPageRange(write.range.end - 1).begin;
  // A reader can also open the file while the write waits.
  if (!device_.GetCallerInspector().MayReaderSleepWithPages() ||
      !file.pages().MayBeLockedByWrite() || page_offset < file.kernel_size().min() ||
      file.kernel_size().max() == 0) {
    if (!write.MayHaveSuccessor()) EndDelays(node);
    return;
  }
  // The preceding request of the call has dropped these pages, and no READ has filled them since.
  const bool are_pages_absent = GetTime() < delay.deadline_ && !delay.pages_.IsEmpty() &&
                                delay.pages_.end == write.range.begin;
  write.preceding_pages = delay.pages_ = GetLastPages(file, page_offset);
  write.is_last_page_hidden = page_offset >= file.kernel_size().max();
  delay.awaits_write_ = true;
  write.may_be_missing = !follows_reads &&
                         GetPaddingRange(file.kernel_size().min()).Overlaps(write.range) &&
                         MayLackWrite(file);
  if (are_pages_absent) {
    write.has_no_reader = MakeReadyFuture(true);
  } else if (!is_owned || MayExposeOutdatedBytes(write)) {
    // A later probe would also find the threads that await a delayed READ.
    StartReaderProbe(write);
  }
}

Task<Status> SleepingReaderGuard::AdmitWrite(WriteCall& write) {
  if (!write.preceding_pages || !MayExposeOutdatedBytes(write)) co_return Status();
  if (co_await ExcludeReaders(write)) co_return Status();
  // BeginWrite had only a lower bound. If the kernel's size covers all pages that the reader may
  // have, a refusal would hide none of their bytes.
  const std::optional<uint64_t> size =
      co_await device_.GetNodeAccess().GetCachedSize(write.node->id);
  if (size > write.preceding_pages->end) co_return Status();
  spdlog::debug(
      "node {}: refusing the write at offset {}; the size is {}, in the kernel at least {}",
      write.node->id, write.range.begin, write.node->file.size(),
      write.node->file.kernel_size().min());
  co_return Status::FromErrno(EINTR, "a read call may be waiting with an outdated page");
}

void SleepingReaderGuard::RecordWriteResult(WriteCall& write, bool is_misplaced) {
  write.reader_probe.reset();
  write.has_misplaced_successor = is_misplaced && write.MayHaveSuccessor() && !write.is_answered &&
                                  device_.GetCallerInspector().MayReaderSleepWithPages();
  if (!write.has_misplaced_successor) return;
  // The next request of the call locks none of these pages.
  auto& delay = write.node->reader_delay;
  delay.pages_ = GetLastPages(write.node->file, write.range.end);
  delay.awaits_write_ = true;
}

void SleepingReaderGuard::EndWrite(WriteCall& write) {
  if (write.is_answered) return;
  KernelFileInode& node = *write.node;
  node.file.pages().RestartFillCount(GetPageRange(write.range.end - 1), write.is_last_page_hidden);
  if (!write.has_misplaced_successor) return EndDelays(node);
  node.reader_delay.awaits_write_ = false;
  node.reader_delay.deadline_ = GetTime() + kReaderDelayTimeout;
  node.changed.NotifyAll();
}

// The reply wakes a reader that earlier probes have seen asleep, and that has the refused bytes.
void SleepingReaderGuard::RecordErrorReply(WriteCall& write) {
  if (std::exchange(write.is_answered, true)) return;
  EndDelays(*write.node);
  if (!write.preceding_pages) return;
  updater_.readers().RecordPaddedPage(write.node->id);
  updater_.readers().RecordForcedDrop(*write.node);
}

Task<bool> SleepingReaderGuard::ExcludeReaders(WriteCall& write) {
  if (!write.preceding_pages) co_return true;
  if (write.is_answered) co_return false;
  if (!write.has_no_reader) StartReaderProbe(write);
  co_return co_await *write.has_no_reader;
}

void SleepingReaderGuard::StartReaderProbe(WriteCall& write) {
  const Promise<bool> result;
  write.has_no_reader = result.GetFuture();
  write.reader_probe.emplace().Spawn([this, &write, result]() -> Task<> {
    // The probe cannot tell the second waiter for a delayed READ from a waiter for the write.
    KernelFileInode& node = *write.node;
    node.reader_delay.deadline_ = GetTime() + kProbeTimeout;
    device_.InvalidateAttributes(node.id.value);
    const bool has_no_reader =
        co_await DropPagesAndProbeReaders(write.node, *write.preceding_pages);
    if (!write.is_answered) node.reader_delay.deadline_ = {};
    node.changed.NotifyAll();
    result.SetValue(has_no_reader);
  });
}

Task<bool> SleepingReaderGuard::DropPagesAndProbeReaders(KernelFileInodePointer node,
                                                         FileRange pages) {
  TaskScope scope;
  const Future<> drop = scope.Submit([&] { return updater_.DropPages(node, pages); });
  // The drop of a dirty page waits for its writeback, which can wait for the write's result.
  while (!co_await AwaitFor(kPageReadTimeout, drop)) {
    if (node->writeback_count > 0) co_return false;
  }
  if (!MayHaveSleepingReader(*node)) co_return true;
  // A thread that splices a cached page sends no request, so only a scan finds it.
  co_return co_await WaitForThreads(*node, /*includes_unknown_threads=*/true, kPageReadTimeout);
}

Task<bool> SleepingReaderGuard::WaitForThreads(KernelFileInode& node, bool includes_unknown_threads,
                                               Duration read_timeout) {
  std::optional<std::vector<pid_t>> thread_ids;
  if (!includes_unknown_threads) thread_ids = updater_.readers().ListKnownThreads(node.id);
  while (!thread_ids) {
    thread_ids = co_await device_.GetCallerInspector().ListRunnableThreads();
    if (!thread_ids) co_await SleepFor(kPageWaitProbeInterval);
  }
  std::vector<Task<bool>> waits;
  waits.reserve(thread_ids->size());
  for (const pid_t thread_id : *thread_ids)
    waits.push_back(WaitForThread(node, thread_id, read_timeout));
  co_return std::ranges::count(co_await AwaitAll(std::move(waits)), false) == 0;
}

Task<bool> SleepingReaderGuard::WaitForThread(KernelFileInode& node, pid_t thread_id,
                                              Duration read_timeout) {
  std::optional<Duration> initial_cpu_time;
  while (!co_await updater_.readers().HasLeftCall(thread_id, initial_cpu_time)) {
    co_await SleepFor(kPageWaitProbeInterval);
  }
  const std::multiset<pid_t>& delayed_ids = node.reader_delay.thread_ids_;
  const TimePoint start_time = GetTime();
  TimePoint deadline = start_time + kPageWaitTimeout;
  std::optional<uint64_t> initial_sleep_count;
  while (true) {
    const bool is_last_probe = GetTime() >= deadline;
    const auto result = co_await AwaitFor(
        kPageReadTimeout, device_.GetCallerInspector().FindPageWait(thread_id, node.inode));
    // The caller of a delayed READ has locked its page, and so cannot have reached a later one.
    if (delayed_ids.contains(thread_id)) co_return true;
    if (!result) co_return false;
    const std::optional<uint64_t> sleep_count = *result;
    if (!sleep_count) co_return true;
    if (!initial_sleep_count) initial_sleep_count = sleep_count;
    // The first probe may have preceded the count of the sleep that it has found.
    if (*sleep_count > *initial_sleep_count + 1) co_return true;
    if (node.file.pages().GetReadCount() > delayed_ids.size()) {
      deadline = std::min(GetTime() + kPageWaitTimeout, start_time + read_timeout);
    }
    if (is_last_probe && GetTime() >= deadline) co_return false;
    co_await SleepFor(kPageWaitProbeInterval);
  }
}

}  // namespace hivefs
