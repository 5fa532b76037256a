#include "fuse/page_prefetcher.h"

#include <unistd.h>

#include <algorithm>

namespace hivefs {
namespace {

constexpr uint64_t kSegmentBytes = 8 * kMiB;
constexpr uint64_t kJobBytes = 4 * kMiB;
constexpr uint64_t kWindowBytes = 2 * kSegmentBytes;
constexpr uint64_t kMinStreamBytes = 10 * kMiB;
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
  const bool has_prefetched =
      is_sequential ? ContinueStream(reader, read) : RecordSeek(reader, read);
  if (StartWriteback(reader, read) || has_prefetched) {
    prefetch_handles_[read.inode] = handle;
  }
}

bool PagePrefetcher::RecordSeek(Reader& reader, const Read& read) {
  reader.begin = reader.writeback_end = read.offset;
  reader.end = read.offset + read.length;
  reader.prefetch_end = 0;
  reader.writeback = nullptr;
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
  const uint64_t segment = GetSegmentStart(read.offset);
  const uint64_t end = segment + kSegmentBytes + kWindowBytes;
  if (reader.end - reader.begin < kMinStreamBytes || end <= reader.prefetch_end) return false;

  uint64_t begin = std::max(segment + kSegmentBytes, std::exchange(reader.prefetch_end, end));
  for (; begin < end; begin += kJobBytes) {
    // The reader's own request for a segment's first page reports its progress.
    const uint64_t skipped_bytes = begin % kSegmentBytes == 0 ? getpagesize() : 0;
    access_.StartReadahead(read.inode, begin + skipped_bytes, begin + kJobBytes,
                           reader.max_read_bytes);
  }
  return true;
}

// The kernel would send a sequentially written mapping only at its msync or munmap.
bool PagePrefetcher::StartWriteback(Reader& reader, const Read& read) {
  if (!read.is_writable || reader.end < reader.writeback_end + kJobBytes) return false;
  reader.writeback_end = reader.end;
  if (!reader.writeback) reader.writeback = std::make_shared<MountAccess::Writeback>(reader.begin);
  // The kernel's readahead is less than a segment ahead of the stores.
  reader.writeback->stored_end = read.offset - std::min(read.offset, kSegmentBytes);
  access_.StartWriteback(read.inode, reader.writeback);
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
