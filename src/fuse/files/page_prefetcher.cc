#include "fuse/files/page_prefetcher.h"

#include <unistd.h>

#include <algorithm>

namespace hivefs {
namespace {

constexpr uint64_t kSegmentBytes = 8 * kMiB;
constexpr uint64_t kJobBytes = 4 * kMiB;
constexpr uint64_t kMinStreamBytes = 10 * kMiB;
constexpr uint64_t kWindowBytes = 2 * kSegmentBytes;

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
    prefetch_handles_[read.node] = handle;
  }
}

bool PagePrefetcher::RecordSeek(Reader& reader, const Read& read) {
  reader.begin = reader.writeback_end = read.offset;
  reader.end = read.offset + read.length;
  reader.prefetch_end = 0;
  if (reader.seek_counts.size() > kMaxCountedSegmentCount) reader.seek_counts.clear();
  const uint64_t segment = GetSegmentStart(read.offset);
  if (++reader.seek_counts[segment] < kDenseSeekCount ||
      !access_.StartReadahead(read.node, read.thread_id, {segment, segment + kSegmentBytes},
                              reader.max_read_bytes)) {
    return false;
  }
  reader.seek_counts.erase(segment);
  return true;
}

bool PagePrefetcher::ContinueStream(Reader& reader, const Read& read) {
  reader.end = std::max(reader.end, read.offset + read.length);
  const uint64_t step = GetSegmentStart(read.offset);
  const uint64_t end = step + kSegmentBytes + kWindowBytes;
  if (reader.end - reader.begin < kMinStreamBytes || end <= reader.prefetch_end) return false;

  uint64_t begin = std::max(step + kSegmentBytes, std::exchange(reader.prefetch_end, end));
  for (; begin < end; begin += kJobBytes) {
    // The reader's own request for a step's first pages reports its progress. A close could not end
    // the request for a single page, which may be no readahead.
    const uint64_t skipped_bytes = begin % kSegmentBytes == 0 ? 2 * getpagesize() : 0;
    access_.StartReadahead(read.node, read.thread_id, {begin + skipped_bytes, begin + kJobBytes},
                           reader.max_read_bytes);
  }
  // The kernel would send a sequentially written mapping only at its msync or munmap.
  if (read.is_writable && reader.writeback_end < step &&
      access_.StartWriteback(read.node, read.thread_id, {reader.writeback_end, step})) {
    // The kernel's own readahead is ahead of the stores.
    reader.writeback_end = std::max(reader.begin, step - std::min(step, kSegmentBytes));
  }
  return true;
}

void PagePrefetcher::RemoveHandle(FileHandleId handle, KernelNodeId node) {
  readers_.erase(handle);
  if (FindHandle(node) == handle) prefetch_handles_.erase(node);
}

FileHandleId PagePrefetcher::FindHandle(KernelNodeId node) const {
  const auto found = prefetch_handles_.find(node);
  return found == prefetch_handles_.end() ? FileHandleId{} : found->second;
}

}  // namespace hivefs
