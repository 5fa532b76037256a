#include "fuse/coherence/page_prefetcher.h"

#include <unistd.h>

#include <algorithm>

namespace hivefs {
namespace {

constexpr uint64_t kSegmentBytes = 8 * kMiB;
constexpr uint64_t kJobBytes = 4 * kMiB;

struct StreamPolicy {
  uint64_t min_stream_bytes;
  uint64_t step_bytes;
  uint64_t window_bytes;
};
constexpr StreamPolicy kReadPolicy{10 * kMiB, kSegmentBytes, 2 * kSegmentBytes};
// The final msync waits for the last step.
constexpr StreamPolicy kWritePolicy{5 * kMiB, 2 * kMiB, kSegmentBytes};

// This many random reads take about as long as one read of the whole segment.
constexpr uint32_t kDenseSeekCount = 12;
// The counts then restart, so that uniform reads of a much larger file prefetch nothing.
constexpr size_t kMaxCountedSegmentCount = 256;

uint64_t GetSegmentStart(uint64_t offset) { return offset - (offset % kSegmentBytes); }

}  // namespace

void PagePrefetcher::RecordRead(FileHandleId handle, const Read& read) {
  if (!is_enabled_) return;
  Reader& reader = readers_[handle];
  reader.max_read_bytes = std::max(reader.max_read_bytes, read.length);
  const uint64_t max_gap_bytes = reader.prefetch_end == 0 ? 0 : kSegmentBytes;
  const bool is_sequential =
      read.offset + max_gap_bytes >= reader.end && read.offset <= reader.end + max_gap_bytes;
  if (is_sequential ? ContinueStream(reader, read) : RecordSeek(reader, read)) {
    prefetch_handles_[read.inode] = handle;
  }
}

bool PagePrefetcher::RecordSeek(Reader& reader, const Read& read) {
  reader.begin = reader.writeback_end = read.offset;
  reader.end = read.offset + read.length;
  reader.prefetch_end = 0;
  if (reader.seek_counts.size() > kMaxCountedSegmentCount) reader.seek_counts.clear();
  const uint64_t segment = GetSegmentStart(read.offset);
  if (++reader.seek_counts[segment] < kDenseSeekCount ||
      !access_.StartReadahead(read.inode, segment, segment + kSegmentBytes,
                              reader.max_read_bytes)) {
    return false;
  }
  reader.seek_counts.erase(segment);
  return true;
}

bool PagePrefetcher::ContinueStream(Reader& reader, const Read& read) {
  reader.end = std::max(reader.end, read.offset + read.length);
  const StreamPolicy& policy = read.is_writable ? kWritePolicy : kReadPolicy;
  const uint64_t step = read.offset - (read.offset % policy.step_bytes);
  const uint64_t end = step + policy.step_bytes + policy.window_bytes;
  if (reader.end - reader.begin < policy.min_stream_bytes || end <= reader.prefetch_end)
    return false;

  const uint64_t job_bytes = std::min(kJobBytes, policy.step_bytes);
  uint64_t begin = std::max(step + policy.step_bytes, std::exchange(reader.prefetch_end, end));
  for (; begin < end; begin += job_bytes) {
    // The reader's own request for a step's first page reports its progress.
    const uint64_t skipped_bytes = begin % policy.step_bytes == 0 ? getpagesize() : 0;
    access_.StartReadahead(read.inode, begin + skipped_bytes, begin + job_bytes,
                           reader.max_read_bytes);
  }
  // The kernel would send a sequentially written mapping only at its msync or munmap.
  if (read.is_writable && reader.writeback_end < step &&
      access_.StartWriteback(read.inode, reader.writeback_end, step)) {
    // The kernel's own readahead is ahead of the stores.
    reader.writeback_end = std::max(reader.begin, step - std::min(step, kSegmentBytes));
  }
  return true;
}

void PagePrefetcher::RemoveHandle(FileHandleId handle, InodeId inode) {
  readers_.erase(handle);
  if (FindHandle(inode) == handle) prefetch_handles_.erase(inode);
}

std::optional<FileHandleId> PagePrefetcher::FindHandle(InodeId inode) const {
  const auto found = prefetch_handles_.find(inode);
  return found == prefetch_handles_.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace hivefs
