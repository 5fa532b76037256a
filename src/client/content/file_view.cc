#include "client/content/file_view.h"

namespace hivefs {
namespace {

constexpr size_t kMinTrimmedExtentCount = 64;
// A read that continues into a new page needs the end of the preceding one.
constexpr uint64_t kRetainedMapBytes = 16 * kMiB;
constexpr uint64_t kExpectedPageBytes = 16 * kMiB;
constexpr uint64_t kTailPageBytes = 4 * kKiB;

std::vector<RangeUpdate> ListRangeUpdates(const Operation& operation) {
  if (const auto* write = std::get_if<WriteOperation>(&operation)) return write->ranges;
  const auto* change = std::get_if<SetAttributesOperation>(&operation);
  if (change == nullptr || !change->size) return {};
  return {{*change->size, kMaxFileSize - *change->size}};
}

}  // namespace

FileView::FileView(const Inode& inode, ExtentBudget& budget) : inode_(inode.id), budget_(budget) {
  AdoptInode(inode);
}

FileView::~FileView() { budget_.count -= budgeted_count_; }

void FileView::VisitParts(uint64_t begin, uint64_t end,
                          absl::FunctionRef<bool(FilePart)> visitor) const {
  using Kind = FilePart::Kind;
  const auto visit_committed = [&](uint64_t from, uint64_t to, const Extent* extent) {
    if (extent == nullptr) return visitor({from, to, Kind::kUnknown});
    if (extent->length == 0) return visitor({from, to, Kind::kHole});
    return visitor({from, to, Kind::kChunk, {}, extent->Clip(from, to)});
  };
  overlay_.VisitRange(begin, end, [&](uint64_t from, uint64_t to, const Change* change) {
    if (change == nullptr) return committed_.VisitRange(from, to, visit_committed);
    const uint64_t source_offset = from - change->origin;
    if (change->chunk) {
      const ChunkDescriptor& chunk = change->chunk->descriptor;
      const Extent extent{from, static_cast<uint32_t>(to - from), chunk.hash,
                          static_cast<uint32_t>(source_offset), chunk.size};
      return visitor({from, to, Kind::kChunk, {}, extent, change->chunk});
    }
    if (change->bytes.empty()) return visitor({from, to, Kind::kHole});
    return visitor({from, to, Kind::kBytes, change->bytes.Slice(source_offset, to - from)});
  });
}

std::vector<FilePart> FileView::InsertTailBytes(std::vector<FilePart> parts) const {
  if (tail_.size() == 0) return parts;
  std::vector<FilePart> result;
  for (FilePart& part : parts) {
    if (part.kind != FilePart::Kind::kChunk) {
      result.push_back(std::move(part));
      continue;
    }
    tail_.VisitRange(part.begin, part.end, [&](uint64_t from, uint64_t to, const Change* copy) {
      if (copy == nullptr) {
        result.push_back({from, to, part.kind, {}, part.extent.Clip(from, to), part.pending});
      } else {
        result.push_back(
            {from, to, FilePart::Kind::kBytes, copy->bytes.Slice(from - copy->origin, to - from)});
      }
      return true;
    });
  }
  return result;
}

void FileView::CopyTailBytes(uint64_t size) {
  if (size < tail_end_) return;
  tail_end_ = size;
  VisitParts(size - (size % kTailPageBytes), size, [this](const FilePart& part) {
    if (part.kind == FilePart::Kind::kBytes) {
      tail_.AssignRange(part.begin, part.end,
                        {.origin = part.begin, .bytes = Buffer::CopyFrom(part.bytes.view())});
    }
    return true;
  });
}

void FileView::Refresh(const Inode& inode) {
  if (owned_generation_ != 0 || inode.content_version <= content_version_) return;
  DropCommittedMap();
  AdoptInode(inode);
}

void FileView::AdoptInode(const Inode& inode) {
  content_version_ = inode.content_version;
  size_ = inode.attributes.size;
  mapped_bytes_ = inode.attributes.mapped_bytes;
  is_known_dense_ = mapped_bytes_ == size_;
  needs_rechunk_ = !inode.rechunk_ranges.empty();
  AssignCommitted(inode.has_extent_pages ? size_ : 0, kMaxFileSize, inode.inline_extents);
}

void FileView::SetOwnedGeneration(uint64_t generation) {
  owned_generation_ = generation;
  if (generation == 0) {
    tail_ = {};
    tail_end_ = 0;
  }
  for (PageFetch& fetch : fetches_) fetch.is_obsolete = true;
}

void FileView::DropCommittedMap() {
  committed_ = {};
  is_known_dense_ = false;
  UpdateBudget();
}

void FileView::DiscardChanges() {
  ++discard_count_;
  overlay_ = {};
  backlog_bytes = 0;
  content_version_.reset();
  DropCommittedMap();
}

FileView::PageFetchHandle FileView::StartFetch(uint64_t offset) {
  return fetches_.insert(fetches_.end(), {.offset = offset});
}

FileView::PageFetch* FileView::FindFetch(uint64_t offset) {
  const auto found = std::ranges::find_if(fetches_, [&](const PageFetch& fetch) {
    return offset >= fetch.offset && offset < fetch.offset + kExpectedPageBytes;
  });
  return found == fetches_.end() ? nullptr : &*found;
}

void FileView::InstallPage(PageFetchHandle fetch, const GetExtentsReply& page) {
  if (fetch->is_obsolete) return;
  if (owned_generation_ == 0 && page.content_version != content_version_) {
    if (page.content_version < content_version_) return;
    DropCommittedMap();
    content_version_ = page.content_version;
    mapped_bytes_ = size_ = page.size;
  }
  TrimCommittedMap(fetch->offset);
  AssignCommitted(fetch->offset, page.end_offset, page.extents);
  for (const RangeUpdate& range : fetch->committed_ranges) {
    AssignCommitted(range.offset, range.offset + range.length, range.extents);
  }
}

void FileView::FinishFetch(PageFetchHandle fetch) {
  fetch->finished.NotifyAll();
  fetches_.erase(fetch);
}

void FileView::WriteBytes(uint64_t serial, uint64_t offset, Buffer bytes) {
  const uint64_t end = offset + bytes.size();
  size_ = std::max(size_, end);
  is_known_dense_ = false;
  tail_.EraseRange(offset, end);
  AssignChange(offset, end, {serial, offset, std::move(bytes)});
}

void FileView::ApplyChange(uint64_t serial, const Operation& operation,
                           const PendingChunkList& chunks) {
  is_known_dense_ = false;
  if (const auto* write = std::get_if<WriteOperation>(&operation)) {
    size_ = std::max(size_, write->min_size);
  }
  VisitChanges(serial, ListRangeUpdates(operation), chunks,
               [&](uint64_t begin, uint64_t end, const Change& change) {
                 tail_.EraseRange(begin, end);
                 AssignChange(begin, end, change);
               });
  if (const auto* change = std::get_if<SetAttributesOperation>(&operation)) {
    size_ = change->size.value_or(size_);
    tail_end_ = std::min(tail_end_, size_);
    mapped_bytes_ = std::min(mapped_bytes_, size_);
  }
}

void FileView::ReplaceBytes(uint64_t serial, const WriteOperation& write,
                            const PendingChunkList& chunks) {
  CopyTailBytes(write.min_size);
  VisitChanges(serial, write.ranges, chunks,
               [&](uint64_t begin, uint64_t end, const Change& change) {
                 for (const auto [from, to] : ListChangedRanges(serial, begin, end)) {
                   AssignChange(from, to, change);
                 }
               });
}

void FileView::CommitRecord(uint64_t serial, const Operation& operation) {
  if (const auto* write = std::get_if<WriteOperation>(&operation)) {
    needs_rechunk_ = needs_rechunk_ || write->needs_rechunk;
    tail_.EraseRange(0, write->min_size - (write->min_size % kTailPageBytes));
  }
  for (const RangeUpdate& range : ListRangeUpdates(operation)) {
    const uint64_t end = range.offset + range.length;
    for (const auto [from, to] : ListChangedRanges(serial, range.offset, end)) {
      overlay_.EraseRange(from, to);
    }
    TrimCommittedMap(range.offset);
    AssignCommitted(range.offset, end, range.extents);
    for (PageFetch& fetch : fetches_) fetch.committed_ranges.push_back(range);
  }
}

void FileView::VisitChanges(uint64_t serial, const std::vector<RangeUpdate>& ranges,
                            const PendingChunkList& chunks, ChangeVisitor visitor) {
  size_t chunk_index = 0;
  for (const RangeUpdate& range : ranges) {
    uint64_t offset = range.offset;
    const auto visit_hole = [&](uint64_t end) {
      if (offset < end) visitor(offset, end, {.serial = serial});
    };
    for (const Extent& extent : range.extents) {
      visit_hole(extent.file_offset);
      offset = extent.GetEnd();
      visitor(extent.file_offset, offset,
              {serial, extent.file_offset - extent.chunk_offset, {}, chunks.at(chunk_index++)});
    }
    visit_hole(range.offset + range.length);
  }
}

void FileView::AssignChange(uint64_t begin, uint64_t end, Change change) {
  VisitParts(begin, end, [&](const FilePart& part) {
    if (part.kind == FilePart::Kind::kBytes || part.kind == FilePart::Kind::kChunk) {
      mapped_bytes_ -= std::min(mapped_bytes_, part.end - part.begin);
    }
    return true;
  });
  if (change.chunk || !change.bytes.empty()) {
    mapped_bytes_ = std::min(mapped_bytes_ + (end - begin), size_);
  }
  overlay_.AssignRange(begin, end, std::move(change));
}

std::vector<std::pair<uint64_t, uint64_t>> FileView::ListChangedRanges(uint64_t serial,
                                                                       uint64_t begin,
                                                                       uint64_t end) const {
  std::vector<std::pair<uint64_t, uint64_t>> ranges;
  overlay_.VisitRange(begin, end, [&](uint64_t from, uint64_t to, const Change* change) {
    if (change == nullptr || change->serial > serial) return true;
    if (ranges.empty() || ranges.back().second != from) ranges.emplace_back(from, to);
    ranges.back().second = to;
    return true;
  });
  return ranges;
}

void FileView::AssignCommitted(uint64_t begin, uint64_t end, const std::vector<Extent>& extents) {
  committed_.EraseRange(begin, end);
  for (const Extent& extent : extents) {
    committed_.AssignRange(begin, extent.file_offset, {});
    committed_.AssignRange(std::max(begin, extent.file_offset), extent.GetEnd(), extent);
    begin = extent.GetEnd();
  }
  committed_.AssignRange(begin, end, {});
  UpdateBudget();
}

void FileView::TrimCommittedMap(uint64_t offset) {
  if (budget_.count <= budget_.max_count || committed_.size() < kMinTrimmedExtentCount) return;
  exceeds_map_budget_ = true;
  const auto retention = RetainRange(offset - std::min(offset, kRetainedMapBytes), offset);
  uint64_t retained_end = 0;
  for (const auto [begin, end] : retained_ranges_) {
    if (retained_end < begin) committed_.EraseRange(retained_end, begin);
    retained_end = std::max(retained_end, end);
  }
  if (retained_end < size_) committed_.EraseRange(retained_end, size_);
}

void FileView::UpdateBudget() {
  budget_.count += committed_.size() - std::exchange(budgeted_count_, committed_.size());
}

}  // namespace hivefs
