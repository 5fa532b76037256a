#include "client/kernel/kernel_pages.h"

#include <functional>
#include <utility>

#include "base/check.h"

namespace hivefs {

std::vector<FileRange> ExcludeRange(const std::vector<FileRange>& ranges, FileRange excluded) {
  std::vector<FileRange> parts;
  for (const FileRange range : ranges) {
    parts.push_back({range.begin, std::min(range.end, excluded.begin)});
    parts.push_back({std::max(range.begin, excluded.end), range.end});
  }
  std::erase_if(parts, std::mem_fn(&FileRange::IsEmpty));
  return parts;
}

void KernelPages::MarkOutdated(FileRange range) {
  if (!may_exist_ || range.IsEmpty()) return;
  outdated_.Include(range);
}

FileRange KernelPages::TakeOutdatedRange() {
  if (outdated_ == kWholeFile && reads_.empty()) may_exist_ = may_have_empty_page_ = false;
  return std::exchange(outdated_, {});
}

void KernelPages::BeginRead(FileRange range) {
  may_exist_ = was_read_ = true;
  reads_.push_back(range);
}

void KernelPages::EndRead(FileRange range, uint64_t data_end) {
  const auto found = std::ranges::find(reads_, range);
  HIVEFS_CHECK(found != reads_.end(), "no read of offset {} is in progress", range.begin);
  reads_.erase(found);
  RecordRefill(range);
  if (range.Overlaps(partly_written_page_)) partly_written_page_ = {};
  may_have_empty_page_ |= data_end + kKernelPageSize <= range.end;
  if (data_end < range.end && data_end % kKernelPageSize != 0) {
    padded_page_ = GetPageRange(data_end);
  }
}

bool KernelPages::IsBeingRead(FileRange range) const {
  return std::ranges::any_of(reads_, [range](FileRange read) { return read.Overlaps(range); });
}

std::vector<FileRange> KernelPages::ExcludeReads(std::vector<FileRange> ranges) const {
  std::erase_if(ranges, std::mem_fn(&FileRange::IsEmpty));
  for (const FileRange read : reads_) ranges = ExcludeRange(ranges, read);
  return ranges;
}

void KernelPages::AssumePadding(uint64_t size) {
  if (MayExist() && !padded_page_ && size % kKernelPageSize != 0) padded_page_ = GetPageRange(size);
}

std::optional<FileRange> KernelPages::TakePaddedPage(FileRange range) {
  if (!padded_page_ || !padded_page_->Overlaps(range)) return std::nullopt;
  return std::exchange(padded_page_, std::nullopt);
}

std::optional<FileRange> KernelPages::BeginPaddingRemoval(FileRange range) {
  const std::optional<FileRange> page = TakePaddedPage(range);
  is_removing_padding_ = page.has_value();
  return page;
}

void KernelPages::BeginDrop(FileRange range) {
  drops_.push_back(range);
  dropped_range_.Include(range);
}

void KernelPages::EndDrop(FileRange range) {
  const auto found = std::ranges::find(drops_, range);
  HIVEFS_CHECK(found != drops_.end(), "EndDrop has no matching BeginDrop");
  drops_.erase(found);
}

void KernelPages::RecordRefill(FileRange range) {
  missed_writes_ = ExcludeRange(missed_writes_, range);
  if (range.begin <= counted_page_.begin && counted_page_.end <= range.end) ++fill_count_;
}

void KernelPages::BeginFillCount(FileRange page) {
  counted_page_ = page;
  fill_count_ = 1;
}

void KernelPages::RestartFillCount(FileRange page, bool was_beyond_size) {
  const bool is_invalid = (page == counted_page_ && fill_count_ == 0) ||
                          (was_beyond_size && MayBeLockedByWrite() && !may_have_empty_page_);
  counted_page_ = page;
  fill_count_ = is_invalid ? 0 : 1;
}

std::vector<FileRange> KernelPages::ExcludeMissedWrites(FileRange range) const {
  std::vector<FileRange> parts{range};
  for (const FileRange write : missed_writes_) parts = ExcludeRange(parts, write);
  return parts;
}

void KernelPages::BeginCachedWrite(FileRange range) {
  RecordRefill(range);
  const FileRange page = GetPageRange(range.end - 1);
  partly_written_page_ = range.begin <= page.begin && range.end == page.end ? FileRange{} : page;
}

void KernelPages::ResetWriteRace() {
  dropped_range_ = {};
  for (const FileRange drop : drops_) dropped_range_.Include(drop);
  was_read_ = !reads_.empty();
}

}  // namespace hivefs
