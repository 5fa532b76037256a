#include "fuse/files/page_reads.h"

#include "async/wait.h"
#include "fuse/files/sleeping_reader_guard.h"

namespace hivefs {
namespace {

constexpr Duration kReadRetryInterval = 100ms;
// Longer than a write waits for the ownership by default.
constexpr Duration kDelayedReadTimeout = 60s;

using Handle = KernelFile::Handle;

}  // namespace

void PageReads::RecordReader(const FileCall& call) {
  KernelFileInode* node = inodes_.FindOpen(call.node);
  if (node == nullptr) return;
  const auto found = node->file.handles().find(call.handle.value);
  if (found == node->file.handles().end() || !found->second.ReadsPages()) return;
  updater_.readers().Add(*node, call.handle, call.thread_id);
}

Task<bool> PageReads::PaceReader(FileCall call) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node || !call.handle) co_return false;
  co_return co_await updater_.readers().PaceReader(*node, call.thread_id);
}

Task<Result<BufferList>> PageReads::ReadPages(FileCall call, FileRange range) {
  const KernelFileInodePointer node = inodes_.Find(call.node);
  if (!node || !call.handle) co_return Status::FromErrno(EBADF);
  KernelFile& file = node->file;
  uint64_t reply_end = range.end;
  file.pages().BeginRead(range);
  bool has_page_locks = true;
  const auto end_read = [&] {
    if (std::exchange(has_page_locks, false)) file.pages().EndRead(range, reply_end);
  };
  const absl::Cleanup cleanup = end_read;
  const auto watch = call.WatchCancellation(end_read);
  const TimePoint start_time = GetTime();
  TimePoint refusal_deadline = start_time + FileUpdater::kRefusedSizeTimeout;
  for (std::optional<uint64_t> ticket;;) {
    const uint64_t raced_write_count = node->raced_write_count;
    BufferList data =
        HIVEFS_CO_TRY(co_await filesystem_.Read(call.handle, range.begin, range.end - range.begin));
    while (file.HasHandle(&Handle::WritesPages) &&
           std::ranges::any_of(node->pending_direct_writes,
                               [range](FileRange write) { return write.Overlaps(range); })) {
      co_await node->changed.Wait();
    }
    const bool is_delayed =
        co_await SleepingReaderGuard::DelayPageRead(*node, range, call.thread_id);
    if (!has_page_locks) co_return Status::FromErrno(EINTR);
    if (is_delayed || raced_write_count != node->raced_write_count) continue;
    const uint64_t data_end = range.begin + GetTotalSize(data);
    if (file.MayReplyToRead(range, data_end)) {
      reply_end = data_end;
      PaddedPageReaders& readers = updater_.readers();
      if (!device_.GetNodeAccess().IsOwnThread(call.thread_id)) {
        readers.AddPageReader(*node, call.handle, call.thread_id);
      }
      if (data_end < range.end || file.HasOutdatedSizes()) readers.RecordPaddedPage(call.node);
      // A call from before a truncation can cache a page beyond the size.
      node->has_surplus_pages |= data_end < range.end && node->was_truncated &&
                                 GetPageRange(range.end - 1).begin >= file.kernel_size().min();
      node->has_truncated_reply |= ticket || file.MayBeTruncatingPages();
      // For a partial page, the kernel would first zero all of it, also if it is still mapped.
      const FileRange padding = GetPaddingRange(data_end);
      if (!padding.IsEmpty() && padding.end <= range.end) {
        data.push_back(Buffer::FromString(std::string(padding.end - padding.begin, '\0')));
      }
      co_return data;
    }
    const TimePoint now = GetTime();
    if (updater_.HasWaitingChange(*node)) refusal_deadline = now + FileUpdater::kRefusedSizeTimeout;
    const bool is_refused =
        ticket && file.IsRefused(*ticket) && (node->is_unreachable || now >= refusal_deadline);
    if (is_refused || now >= start_time + kDelayedReadTimeout) co_return Status::FromErrno(ESTALE);
    if (!ticket || !(file.IsUpdateRequested() || file.IsCurrent())) {
      ticket = file.RequestUpdate();
      updater_.RunActions(node);
    }
    co_await AwaitFor(kReadRetryInterval, node->changed.Wait());
  }
}

}  // namespace hivefs
