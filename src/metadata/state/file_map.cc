#include "metadata/state/file_map.h"

#include <span>

#include "metadata/state/encoded_page.h"

namespace hivefs::metadata {
namespace {

constexpr size_t kMaxPageRunCount = 64;
constexpr size_t kMaxPageExtentCount = 1024;
constexpr size_t kMaxCountedPageCount = 2048;
constexpr size_t kMaxMovedPageCount = 64;

using Page = std::vector<Extent>;

// The file range [begin, end) whose pages are stored under `id`.
struct Segment {
  uint64_t id;
  uint64_t begin;
  uint64_t end;
};

std::vector<Segment> ListSegments(const Inode& inode) {
  std::vector<Segment> segments = {{0, 0, kMaxFileSize}};
  for (const MapSegment& segment : inode.map_segments) {
    segments.back().end = segment.offset;
    segments.push_back({segment.id, segment.offset, kMaxFileSize});
  }
  return segments;
}

std::string MakePageKey(InodeId inode, const Segment& segment, uint64_t end_offset) {
  return MakeKey(kExtentTag, inode, segment.id, end_offset);
}

Page ExpandRuns(const ExtentPage& runs) {
  Page page;
  page.reserve(runs.size() + 2);  // An overwrite within an extent adds two.
  for (const ExtentRun& run : runs) {
    for (uint64_t index = 0; index < run.count; ++index)
      page.emplace_back(run.first).file_offset += index * run.first.length;
  }
  return page;
}

// Visits the pages of `segment` that end after `offset`, until `visitor` returns false.
void ScanEncodedPages(Tables& tables, InodeId inode, const Segment& segment, uint64_t offset,
                      ShardStore::Visitor visitor) {
  offset = std::max(offset, segment.begin);
  if (offset >= segment.end) return;
  tables.ScanEncodedRows(MakePageKey(inode, segment, offset + 1),
                         MakePageKey(inode, segment, segment.end + 1), visitor);
}

void ScanPages(Tables& tables, InodeId inode, const Segment& segment, uint64_t offset,
               absl::FunctionRef<bool(Page&)> visitor) {
  ScanEncodedPages(tables, inode, segment, offset,
                   [&](std::string_view /*key*/, std::string_view value) {
                     Page page = ExpandRuns(*Decode<ExtentPage>(value));
                     return visitor(page);
                   });
}

struct StoredPage {
  uint64_t end;
  std::string bytes;
};

// Returns the pages of `segment` that end after `begin`, up to the first that reaches `end`.
std::vector<StoredPage> ReadPages(Tables& tables, InodeId inode, const Segment& segment,
                                  uint64_t begin, uint64_t end) {
  std::vector<StoredPage> pages;
  const auto add_page = [&](std::string_view key, std::string_view value) {
    pages.push_back({ParseKeyPart<uint64_t>(key, kThirdPartOffset), std::string(value)});
    return pages.back().end < end;
  };
  // A cursor of the key-value store costs more than the rest of a small overwrite. Pages do not
  // overlap, so a buffered page that spans [begin, end) is the only one that the cursor would find.
  tables.ScanBufferedRows(MakePageKey(inode, segment, end),
                          MakePageKey(inode, segment, segment.end + 1),
                          [&](std::string_view key, std::string_view value) {
                            std::pair<uint64_t, ExtentRun> size_and_first_run;
                            Decoder(value).Read(size_and_first_run);
                            if (size_and_first_run.second.first.file_offset <= begin)
                              add_page(key, value);
                            return false;
                          });
  if (pages.empty()) ScanEncodedPages(tables, inode, segment, begin, add_page);
  return pages;
}

uint64_t GetRunEnd(const ExtentRun& run) {
  return run.first.file_offset + (uint64_t{run.count} * run.first.length);
}

bool ContinuesRun(const ExtentRun& run, const Extent& extent) {
  if (extent.hash != run.first.hash) return false;
  Extent next = run.first;
  next.file_offset = GetRunEnd(run);
  return extent == next;
}

// Returns how many of the non-empty `extents` belong in their first page.
size_t CountFirstPageExtents(std::span<const Extent> extents) {
  if (extents.size() <= kMaxPageRunCount) return extents.size();
  // Halving the last two pages keeps insertions from splitting off tiny ones.
  const bool is_halved = extents.size() < 2 * kMaxPageRunCount;
  const size_t max_run_count = is_halved ? (extents.size() + 1) / 2 : kMaxPageRunCount;
  ExtentRun run{extents.front()};
  size_t count = 1;
  for (size_t run_count = 1; count < std::min(extents.size(), kMaxPageExtentCount); ++count) {
    if (ContinuesRun(run, extents[count])) {
      ++run.count;
    } else if (run_count++ < max_run_count) {
      run = {extents[count]};
    } else {
      break;
    }
  }
  return count;
}

ExtentPage MergeRuns(std::span<const Extent> extents) {
  ExtentPage page;
  page.reserve(std::min(extents.size(), kMaxPageRunCount));
  for (const Extent& extent : extents) {
    if (!page.empty() && ContinuesRun(page.back(), extent)) {
      ++page.back().count;
    } else {
      page.emplace_back().first = extent;
    }
  }
  return page;
}

void WritePage(Tables& tables, InodeId inode, const Segment& segment,
               std::span<const Extent> extents) {
  tables.Put(MakePageKey(inode, segment, extents.back().GetEnd()), MergeRuns(extents));
}

void WritePages(Tables& tables, InodeId inode, const Segment& segment,
                std::span<const Extent> extents) {
  while (!extents.empty()) {
    const size_t count = CountFirstPageExtents(extents);
    WritePage(tables, inode, segment, extents.first(count));
    extents = extents.subspan(count);
  }
}

// Replaces [begin, end) of `extents` by the parts of `replacements` in that range.
void SpliceExtents(Tables& tables, Inode& inode, Page& extents, uint64_t begin, uint64_t end,
                   const Page& replacements) {
  const auto first = std::ranges::upper_bound(extents, begin, {}, &Extent::GetEnd);
  const auto last = std::ranges::lower_bound(first, extents.end(), end, {}, &Extent::file_offset);
  Page inserted;
  inserted.reserve(replacements.size() + 2);
  std::optional<Extent> suffix;
  for (const Extent& extent : std::span(first, last)) {
    const bool has_prefix = extent.file_offset < begin;
    const bool has_suffix = extent.GetEnd() > end;
    if (has_prefix) inserted.push_back(extent.Clip(0, begin));
    if (has_suffix) suffix = extent.Clip(end, kMaxFileSize);
    if (has_prefix == has_suffix) tables.AddReference(extent.hash, has_prefix ? 1 : -1);
    inode.attributes.mapped_bytes -= extent.Clip(begin, end).length;
  }
  for (const Extent& extent : replacements) {
    if (extent.file_offset >= end || extent.GetEnd() <= begin) continue;
    inserted.push_back(extent.Clip(begin, end));
    tables.AddReference(extent.hash, 1);
    inode.attributes.mapped_bytes += inserted.back().length;
  }
  if (suffix) inserted.push_back(*suffix);
  extents.insert(extents.erase(first, last), inserted.begin(), inserted.end());
}

// Applies [begin, end) of `update` to `stored` without decoding its other extents. Returns false,
// with no change, unless the result is certain to be one page with the same key.
bool SpliceStoredPage(Tables& tables, Inode& inode, const Segment& segment,
                      const StoredPage& stored, uint64_t begin, uint64_t end,
                      const RangeUpdate& update) {
  if (end >= stored.end) return false;
  const std::optional<EncodedExtentPage> page = EncodedExtentPage::Parse(stored.bytes);
  // An update in the middle of an extent also splits it.
  if (!page || page->GetExtentCount() + update.extents.size() + 1 > kMaxPageRunCount) return false;
  // The neighbours are included, because they may form a run with the new extents.
  const size_t begin_index = std::max<size_t>(page->CountExtentsBefore(begin), 2) - 2;
  size_t end_index = begin_index;
  Page extents;
  extents.reserve(update.extents.size() + 4);
  while (end_index < page->GetExtentCount() &&
         (extents.empty() || extents.back().file_offset < end)) {
    extents.push_back(page->DecodeExtent(end_index++));
  }
  SpliceExtents(tables, inode, extents, begin, end, update.extents);
  const std::string key = MakePageKey(inode.id, segment, stored.end);
  tables.PutEncoded(key, page->ReplaceExtents(begin_index, end_index, MergeRuns(extents)));
  return true;
}

// Consecutive pages of one segment, which stay decoded while the ascending ranges of a write fall
// into them. The result is the same as if each range had read and written its pages.
class PageWindow {
 public:
  PageWindow(Tables& tables, Inode& inode) : tables_(tables), inode_(inode) {}

  void ReplaceInSegment(const Segment& segment, const RangeUpdate& update) {
    const uint64_t begin = std::max(update.offset, segment.begin);
    const uint64_t end = std::min(update.offset + update.length, segment.end);
    if (begin >= end) return;
    // A page that ends exactly at `begin` is included, so that appends fill it.
    const uint64_t offset = std::max(std::max<uint64_t>(begin, 1) - 1, segment.begin);
    if (pages_.empty() || segment.begin != segment_.begin || offset < offset_ ||
        GetPageEnd(pages_.back()) < end) {
      Flush();
      const std::vector<StoredPage> stored = ReadPages(tables_, inode_.id, segment, offset, end);
      if (stored.size() == 1 &&
          SpliceStoredPage(tables_, inode_, segment, stored.front(), begin, end, update))
        return;
      LoadPages(segment, offset, stored);
    }
    const auto first = std::ranges::upper_bound(pages_, offset, {}, GetPageEnd);
    auto last = std::ranges::lower_bound(first, pages_.end(), end, {}, GetPageEnd);
    if (last != pages_.end()) ++last;
    Page extents = first == last ? Page() : std::move(*first);
    for (auto page = first == last ? last : first + 1; page != last; ++page)
      extents.insert(extents.end(), page->begin(), page->end());
    SpliceExtents(tables_, inode_, extents, begin, end, update.extents);
    auto position = pages_.erase(first, last);
    if (!extents.empty() && CountFirstPageExtents(extents) == extents.size()) {
      pages_.insert(position, std::move(extents));
      return;
    }
    for (std::span<const Extent> rest = extents; !rest.empty();) {
      const std::span<const Extent> page = rest.first(CountFirstPageExtents(rest));
      position = pages_.emplace(position, page.begin(), page.end()) + 1;
      rest = rest.subspan(page.size());
    }
  }

  // Must precede every other access to the file's pages.
  void Flush() {
    for (const uint64_t page_end : stored_ends_)
      tables_.Delete(MakePageKey(inode_.id, segment_, page_end));
    for (const Page& page : pages_) WritePage(tables_, inode_.id, segment_, page);
    stored_ends_.clear();
    pages_.clear();
  }

 private:
  static uint64_t GetPageEnd(const Page& page) { return page.back().GetEnd(); }

  void LoadPages(const Segment& segment, uint64_t offset, const std::vector<StoredPage>& stored) {
    segment_ = segment;
    offset_ = offset;
    for (const StoredPage& page : stored) {
      stored_ends_.push_back(page.end);
      pages_.push_back(ExpandRuns(*Decode<ExtentPage>(page.bytes)));
    }
  }

  Tables& tables_;
  Inode& inode_;
  Segment segment_{};
  uint64_t offset_ = 0;  // The preceding pages of the segment end at or before it.
  std::vector<uint64_t> stored_ends_;
  std::vector<Page> pages_;
};

// Afterwards no page has extents on both sides of `offset`.
void SplitPage(Tables& tables, Inode& inode, const Segment& segment, uint64_t offset) {
  Page page;
  ScanPages(tables, inode.id, segment, offset, [&](Page& first) {
    page = std::move(first);
    return false;
  });
  if (page.empty() || page.front().file_offset >= offset) return;
  SpliceExtents(tables, inode, page, offset, offset, {});
  const auto middle = std::ranges::lower_bound(page, offset, {}, &Extent::file_offset);
  WritePages(tables, inode.id, segment, {page.begin(), middle});
  WritePages(tables, inode.id, segment, {middle, page.end()});
}

// Sums the extents of `segments`, whose pages do not cross their bounds. Returns nullopt beyond
// `max_page_count`.
std::optional<uint64_t> CountMappedBytes(Tables& tables, InodeId inode,
                                         const std::vector<Segment>& segments,
                                         size_t max_page_count) {
  uint64_t mapped_bytes = 0;
  size_t page_count = 0;
  for (const Segment& segment : segments) {
    if (segment.begin >= segment.end) continue;
    tables.Scan<ExtentPage>(MakePageKey(inode, segment, segment.begin + 1),
                            MakePageKey(inode, segment, segment.end + 1),
                            [&](std::string_view /*key*/, const ExtentPage& runs) {
                              for (const ExtentRun& run : runs)
                                mapped_bytes += uint64_t{run.count} * run.first.length;
                              return ++page_count <= max_page_count;
                            });
    if (page_count > max_page_count) return std::nullopt;
  }
  return mapped_bytes;
}

void SetExactMappedBytes(Tables& tables, Inode& inode, uint64_t mapped_bytes) {
  inode.attributes.mapped_bytes = mapped_bytes;
  const std::string prefix = MakeKey(kOvercountTag, inode.id);
  for (const std::string& key : tables.ListKeys(prefix, GetPrefixEnd(prefix))) tables.Delete(key);
}

// Counts the remaining or the detached pages. If both are many, RemoveDetachedPages subtracts.
void DeductDetachedBytes(Tables& tables, Inode& inode, const std::vector<Segment>& detached) {
  const size_t max_page_count = tables.has_rules(RuleVersion::k3) ? kMaxCountedPageCount : SIZE_MAX;
  if (const auto remaining =
          CountMappedBytes(tables, inode.id, ListSegments(inode), max_page_count)) {
    SetExactMappedBytes(tables, inode, *remaining);
  } else if (const auto removed = CountMappedBytes(tables, inode.id, detached, max_page_count)) {
    inode.attributes.mapped_bytes -= *removed;
  } else {
    for (const Segment& segment : detached)
      tables.Put(MakeKey(kOvercountTag, inode.id, segment.id, segment.end), std::monostate{});
  }
}

// Replaces [begin, end) by an empty segment, and queues its old pages for removal.
void DetachRange(Tables& tables, Inode& inode, uint64_t begin, uint64_t end) {
  std::vector<MapSegment> segments = {{begin, tables.AllocateSerials(1)}};
  std::vector<Segment> detached;
  for (const Segment& segment : ListSegments(inode)) {
    if (segment.begin < std::min(begin, segment.end))
      segments.push_back({segment.begin, segment.id});
    if (segment.end > end) segments.push_back({std::max(segment.begin, end), segment.id});
    const uint64_t removed_begin = std::max(begin, segment.begin);
    const uint64_t removed_end = std::min(end, segment.end);
    if (removed_begin >= removed_end) continue;
    SplitPage(tables, inode, segment, removed_begin);
    SplitPage(tables, inode, segment, removed_end);
    tables.Put(MakeKey(kGarbageTag, inode.id, segment.id, removed_end), removed_begin);
    detached.push_back({segment.id, removed_begin, removed_end});
  }
  std::ranges::sort(segments, {}, &MapSegment::offset);
  inode.map_segments = std::move(segments);
  DeductDetachedBytes(tables, inode, detached);
}

// Lets a map with no extent from `size` on grow into a new segment, whose scans meet no tombstones.
// A short last segment moves into it, so that the segments stay few.
void RenewLastSegment(Tables& tables, Inode& inode, uint64_t size) {
  std::erase_if(inode.map_segments,
                [&](const MapSegment& segment) { return segment.offset >= size; });
  Segment last = ListSegments(inode).back();
  last.end = size;
  std::vector<Page> pages;
  ScanPages(tables, inode.id, last, 0, [&](Page& page) {
    pages.push_back(std::move(page));
    return pages.size() <= kMaxMovedPageCount;
  });
  Segment renewed{tables.AllocateSerials(1), size, kMaxFileSize};
  if (pages.size() <= kMaxMovedPageCount) {
    renewed.begin = last.begin;
    if (!inode.map_segments.empty()) inode.map_segments.pop_back();
    for (const Page& page : pages) {
      tables.Delete(MakePageKey(inode.id, last, page.back().GetEnd()));
      WritePages(tables, inode.id, renewed, page);
    }
  }
  inode.map_segments.push_back({renewed.begin, renewed.id});
}

bool HasHoles(const RangeUpdate& update) {
  uint64_t mapped_bytes = 0;
  for (const Extent& extent : update.extents) mapped_bytes += extent.length;
  return mapped_bytes < update.length;
}

void ReplaceRange(Tables& tables, Inode& inode, const RangeUpdate& update, PageWindow& window) {
  if (update.length == 0) return;
  const uint64_t end = update.offset + update.length;
  if (inode.has_extent_pages) {
    const bool may_detach =
        tables.has_rules(RuleVersion::k3) ? HasHoles(update) : update.extents.empty();
    if (may_detach) window.Flush();
    if (may_detach && CountPages(tables, inode, update.offset, end) > kMaxRemovedPageCount) {
      DetachRange(tables, inode, update.offset, end);
      if (update.extents.empty()) return;
    }
    for (const Segment& segment : ListSegments(inode)) window.ReplaceInSegment(segment, update);
    return;
  }
  SpliceExtents(tables, inode, inode.inline_extents, update.offset, end, update.extents);
  if (inode.inline_extents.size() > kMaxInlineExtentCount) {
    WritePages(tables, inode.id, ListSegments(inode).back(), inode.inline_extents);
    inode.inline_extents.clear();
    inode.has_extent_pages = true;
  }
}

}  // namespace

ExtentCollector::ExtentCollector(const Inode& inode, uint64_t offset, size_t max_count)
    : offset_(offset),
      max_count_(max_count),
      reply_{
          inode.content_version, inode.attributes.size, {}, kMaxFileSize, inode.owner.generation} {
  if (inode.has_extent_pages) return;
  for (const Extent& extent : inode.inline_extents) AddExtent(extent);
}

bool ExtentCollector::AddPage(const ExtentPage& page) {
  for (ExtentRun run : page) {
    for (; run.count > 0; --run.count, run.first.file_offset += run.first.length) {
      if (!AddExtent(run.first)) return false;
    }
  }
  return true;
}

bool ExtentCollector::AddExtent(const Extent& extent) {
  if (extent.GetEnd() <= offset_) return true;
  if (reply_.extents.size() == max_count_) {
    reply_.end_offset = std::min(reply_.end_offset, extent.file_offset);
    return false;
  }
  reply_.extents.push_back(extent);
  return true;
}

std::vector<std::pair<std::string, std::string>> ListPageKeyRanges(const Inode& inode,
                                                                   uint64_t offset) {
  std::vector<std::pair<std::string, std::string>> ranges;
  if (!inode.has_extent_pages) return ranges;
  for (const Segment& segment : ListSegments(inode)) {
    const uint64_t begin = std::max(offset, segment.begin);
    if (begin >= segment.end) continue;
    ranges.emplace_back(MakePageKey(inode.id, segment, begin + 1),
                        MakePageKey(inode.id, segment, segment.end + 1));
  }
  return ranges;
}

GetExtentsReply ReadExtents(Tables& tables, const Inode& inode, uint64_t offset, size_t max_count) {
  ExtentCollector collector(inode, offset, max_count);
  bool needs_pages = true;
  for (const auto& [begin, end] : ListPageKeyRanges(inode, offset)) {
    tables.Scan<ExtentPage>(begin, end, [&](std::string_view /*key*/, const ExtentPage& page) {
      return needs_pages = collector.AddPage(page);
    });
    if (!needs_pages) break;
  }
  return collector.TakeReply();
}

size_t CountPages(Tables& tables, const Inode& inode, uint64_t begin, uint64_t end) {
  size_t page_count = 0;
  for (const Segment& segment : ListSegments(inode)) {
    if (segment.begin >= end || page_count > kMaxRemovedPageCount) break;
    ScanEncodedPages(tables, inode.id, segment, begin,
                     [&](std::string_view key, std::string_view /*value*/) {
                       return ++page_count <= kMaxRemovedPageCount &&
                              ParseKeyPart<uint64_t>(key, kThirdPartOffset) < end;
                     });
  }
  return page_count;
}

void ReplaceExtents(Tables& tables, Inode& inode, std::span<const RangeUpdate> updates) {
  PageWindow window(tables, inode);
  for (const RangeUpdate& update : updates) ReplaceRange(tables, inode, update, window);
  window.Flush();
}

void ReplaceExtents(Tables& tables, Inode& inode, const RangeUpdate& update) {
  ReplaceExtents(tables, inode, std::span(&update, 1));
}

void TruncateExtents(Tables& tables, Inode& inode, uint64_t size) {
  const uint64_t old_mapped_bytes = inode.attributes.mapped_bytes;
  ReplaceExtents(tables, inode, {size, kMaxFileSize - size, {}});
  if (!inode.has_extent_pages) return;
  if (size > 0) {
    if (tables.has_rules(RuleVersion::k3) && inode.attributes.mapped_bytes != old_mapped_bytes)
      RenewLastSegment(tables, inode, size);
    return;
  }
  SetExactMappedBytes(tables, inode, 0);
  // The map grows into one new segment, whose scans meet no tombstones of the removed pages.
  inode.has_extent_pages = false;
  inode.map_segments = {{0, tables.AllocateSerials(1)}};
}

void RemoveDetachedPages(Tables& tables) {
  const std::string prefix = MakeKey(kGarbageTag);
  const std::vector<std::string> keys = tables.ListKeys(prefix, GetPrefixEnd(prefix), 1);
  if (keys.empty()) return;
  const std::string& key = keys.front();
  const InodeId inode{ParseKeyPart<uint64_t>(key, kFirstPartOffset)};
  const Segment segment{ParseKeyPart<uint64_t>(key, kSecondPartOffset), 0,
                        ParseKeyPart<uint64_t>(key, kThirdPartOffset)};
  std::vector<uint64_t> page_ends;
  uint64_t removed_bytes = 0;
  ScanPages(tables, inode, segment, tables.Find<uint64_t>(key).value_or(kMaxFileSize),
            [&](const Page& page) {
              for (const Extent& extent : page) {
                tables.AddReference(extent.hash, -1);
                removed_bytes += extent.length;
              }
              page_ends.push_back(page.back().GetEnd());
              return page_ends.size() < kMaxRemovedPageCount;
            });
  for (const uint64_t page_end : page_ends) tables.Delete(MakePageKey(inode, segment, page_end));
  const std::string overcount_key = MakeKey(kOvercountTag, inode, segment.id, segment.end);
  std::optional<Inode> overcounted =
      tables.Find<std::monostate>(overcount_key) ? tables.FindInode(inode) : std::nullopt;
  if (overcounted) {
    overcounted->attributes.mapped_bytes -= removed_bytes;
    tables.PutInode(*overcounted);
  }
  if (page_ends.size() < kMaxRemovedPageCount) {
    tables.Delete(key);
    if (overcounted) tables.Delete(overcount_key);
  } else {
    tables.Put(key, page_ends.back());
  }
}

}  // namespace hivefs::metadata
