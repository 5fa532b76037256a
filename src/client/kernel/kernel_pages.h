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
  void Include(FileRange other) {
    *this = IsEmpty() ? other : FileRange{std::min(begin, other.begin), std::max(end, other.end)};
  }
};

inline constexpr FileRange kWholeFile{0, INT64_MAX};

constexpr FileRange GetPageRange(uint64_t offset) {
  const uint64_t begin = offset - (offset % kKernelPageSize);
  return {begin, begin + kKernelPageSize};
}

constexpr FileRange GetCoveredPages(FileRange range) {
  return {GetPageRange(range.begin).begin, GetPageRange(range.end - 1).end};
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
  KernelPages(bool may_exist, bool are_outdated)
      : may_exist_(may_exist), outdated_(are_outdated ? kWholeFile : FileRange{}) {}

  bool MayExist() const { return may_exist_ || !drops_.empty(); }
  bool HasOutdatedRange() const { return !outdated_.IsEmpty(); }
  void MarkOutdated(FileRange range);
  // The caller drops the result.
  FileRange TakeOutdatedRange();

  // A READ request keeps the pages of `range` locked, and not up to date, until its reply.
  void BeginRead(FileRange range);
  // `data_end` is the end of the reply's bytes, or `range.end` after an error.
  void EndRead(FileRange range, uint64_t data_end);
  bool IsBeingRead(FileRange range) const;
  size_t GetReadCount() const { return reads_.size(); }
  std::vector<FileRange> ExcludeReads(std::vector<FileRange> ranges) const;

  // The last page of a file of `size` bytes may remain from the reads of closed handles.
  void AssumePadding(uint64_t size);
  // Returns and forgets the page that the kernel has last padded with zeros, if it is in `range`.
  std::optional<FileRange> TakePaddedPage(FileRange range);
  // TakePaddedPage for a caller that removes the result, and then calls EndPaddingRemoval.
  std::optional<FileRange> BeginPaddingRemoval(FileRange range);
  void EndPaddingRemoval() { is_removing_padding_ = false; }
  bool MayHavePadding() const { return padded_page_ || is_removing_padding_; }
  const std::optional<FileRange>& padded_page() const { return padded_page_; }

  // These enclose anything that removes pages although a write call may be using them.
  void BeginDrop(FileRange range = kWholeFile);
  void EndDrop(FileRange range = kWholeFile);
  bool WasDropped(FileRange range) const { return dropped_range_.Overlaps(range); }
  bool WasRead() const { return was_read_; }
  // No cached write is in progress, or the host has just applied the only one.
  void ResetWriteRace();
  void RecordCachedWrite() { may_exist_ = true; }
  // A cached write keeps its last page locked if it covers only a part of it, and that page is not
  // up to date. A READ of the page during the write proves that it has not.
  void BeginCachedWrite(FileRange range);
  bool MayBeLockedByWrite() const { return !partly_written_page_.IsEmpty(); }
  // Set while that write is unanswered, once its page is known not to be up to date.
  void SetWrittenPageInvalid(bool is_invalid) { is_written_page_invalid_ = is_invalid; }
  // Returns that page, unless a READ may have filled it. It needs no drop, and would block one.
  std::optional<FileRange> GetInvalidLockedPage() const {
    if (!is_written_page_invalid_ || !MayBeLockedByWrite() || IsBeingRead(partly_written_page_)) {
      return std::nullopt;
    }
    return partly_written_page_;
  }

  // The caller drops the pages of `range`, which may lack a write of it. A mapping may have dirtied
  // them, so a writeback must omit `range` until a READ or a cached write has refilled it. Both
  // wait for the earlier writebacks of their pages.
  void RecordMissedWrite(FileRange range) { missed_writes_.push_back(range); }
  void RecordRefill(FileRange range);
  std::vector<FileRange> ExcludeMissedWrites(FileRange range) const;

  // These enclose a removal after which `page` is absent, not up to date, or newly read.
  void BeginFillCount(FileRange page);
  void EndFillCount() { --fill_count_; }
  // Precedes the reply to a cached write that ends in `page`. With `was_beyond_size`, only a READ
  // without bytes can have filled that page before.
  void RestartFillCount(FileRange page, bool was_beyond_size);
  // False if at most one copy of `page` has been up to date since that reply.
  bool MayHaveBeenFilledTwice(FileRange page) const {
    return page != counted_page_ || fill_count_ > 1;
  }

 private:
  bool may_exist_;
  bool may_have_empty_page_ = may_exist_;  // From a READ beyond the end of the file.
  FileRange outdated_;
  std::vector<FileRange> reads_;
  std::optional<FileRange> padded_page_;
  std::vector<FileRange> missed_writes_;
  FileRange partly_written_page_;
  FileRange counted_page_;
  uint64_t fill_count_ = 0;
  std::vector<FileRange> drops_;
  bool is_written_page_invalid_ = false;
  bool is_removing_padding_ = false;
  FileRange dropped_range_;  // Both since ResetWriteRace.
  bool was_read_ = false;
};

}  // namespace hivefs
