#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

namespace hivefs {

inline constexpr uint64_t kKernelPageSize = 4096;

struct FileRange {
  uint64_t begin = 0;
  uint64_t end = 0;

  bool operator==(const FileRange&) const = default;
  bool IsEmpty() const { return begin >= end; }
  bool Overlaps(FileRange other) const {
    return std::max(begin, other.begin) < std::min(end, other.end);
  }
};

inline constexpr FileRange kWholeFile{0, INT64_MAX};

constexpr FileRange GetPageRange(uint64_t offset) {
  const uint64_t begin = offset - (offset % kKernelPageSize);
  return {begin, begin + kKernelPageSize};
}

// The rest of the page in which a file of `size` bytes ends.
constexpr FileRange GetPaddingRange(uint64_t size) {
  return {size, size % kKernelPageSize == 0 ? size : GetPageRange(size).end};
}

// Returns the non-empty parts of `ranges` outside `excluded`.
std::vector<FileRange> ExcludeRange(const std::vector<FileRange>& ranges, FileRange excluded);

// The part of a KernelFile that knows which pages the kernel may have, and which are outdated.
class KernelPages {
 public:
  KernelPages(bool may_exist, bool are_outdated, FileRange padded)
      : may_exist_(may_exist),
        outdated_(are_outdated ? kWholeFile : FileRange{}),
        padded_(padded) {}

  bool MayExist() const { return may_exist_ || drop_count_ > 0; }
  bool HasOutdatedRange() const { return !outdated_.IsEmpty(); }
  void MarkOutdated(FileRange range);
  uint64_t change_count() const { return change_count_; }
  // The caller drops the result.
  FileRange TakeOutdatedRange();

  // A READ request keeps the pages of `range` locked, and not up to date, until its reply.
  void BeginRead(FileRange range);
  void EndRead(FileRange range);
  bool IsBeingRead(FileRange range) const;
  std::vector<FileRange> ExcludeReads(std::vector<FileRange> ranges) const;

  // The pages from that of `size` up to the offset `end` may be up to date, although the file ends
  // at `size`.
  void RecordPadding(uint64_t size, uint64_t end);
  // The pages of `range` have been removed since padding_version was `version`.
  void RemovePadding(FileRange range, uint64_t version);
  // The caller drops the result. Only a truncation leaves such pages beyond the kernel's `size`.
  FileRange TakePaddingBeyond(uint64_t size);
  FileRange padded() const { return padded_; }
  uint64_t padding_version() const { return padding_version_; }

  // These enclose anything that removes pages although a write call may be using them.
  void BeginDrop(bool includes_padding = false);
  void EndDrop(bool includes_padding = false);
  bool WasPaddingDropped() const { return padding_drop_count_ > 0 || was_padding_dropped_; }
  bool HasEndedPaddingDrop() const { return was_padding_dropped_; }
  // The inode lock's holder is no cached write.
  void ForgetPaddingDrop() { was_padding_dropped_ = false; }
  bool WasDropped() const { return was_dropped_; }
  bool WasRead() const { return was_read_; }
  // No cached write is in progress, or the host has just applied the only one.
  void ResetWriteRace();
  void RecordCachedWrite() { may_exist_ = true; }
  // A cached write keeps its last page locked if it covers only a part of it, and that page is not
  // up to date. A READ of the page during the write proves that it has not.
  void BeginCachedWrite(FileRange range);
  FileRange partly_written_page() const { return partly_written_page_; }
  bool MayBeLockedByWrite() const { return !partly_written_page_.IsEmpty(); }

 private:
  bool may_exist_;
  FileRange outdated_;
  uint64_t change_count_ = 0;
  FileRange padded_;
  uint64_t padding_version_ = 0;
  std::vector<FileRange> reads_;
  FileRange partly_written_page_;
  uint32_t drop_count_ = 0;
  uint32_t padding_drop_count_ = 0;
  bool was_padding_dropped_ = false;
  bool was_dropped_ = false;  // Both since ResetWriteRace.
  bool was_read_ = false;
};

}  // namespace hivefs
