#include "metadata/state/operations/write.h"

#include <cerrno>

#include "metadata/state/file_map.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {

Status CheckWriteStep(const Inode& inode, const WriteOperation& write) {
  return inode.IsRegularFile() ? ValidateWrite(write) : Status::FromErrno(EINVAL, "file type");
}

void ApplyWriteStep(Tables& tables, Inode& inode, const WriteOperation& write) {
  if (inode.is_discarded) return;
  const uint64_t old_visible_size = inode.attributes.size;
  inode.ExposeUnfinishedAppend(tables.GetVersion());
  const uint64_t old_size = inode.attributes.size;
  // The end of the file forced the last boundary.
  if (write.needs_rechunk && write.min_size > old_size && inode.attributes.mapped_bytes > 0) {
    AddRechunkRange(inode, old_size, old_size);
  }
  ReplaceExtents(tables, inode, write.ranges);
  for (const RangeUpdate& range : write.ranges) {
    if (write.needs_rechunk) AddRechunkRange(inode, range.offset, range.offset + range.length);
  }
  ApplyWriteAttributes(write, inode);
  const uint64_t visible_size =
      std::max(old_visible_size, write.max_visible_size.value_or(kMaxFileSize));
  if (visible_size < inode.attributes.size) {
    inode.unfinished_size = std::exchange(inode.attributes.size, visible_size);
  }
  inode.RecordBytesChange(tables.GetVersion());
}

// Keeps the list short by merging the nearest neighbours.
void AddRechunkRange(Inode& inode, uint64_t begin, uint64_t end) {
  constexpr size_t kMaxRangeCount = 16;
  auto& ranges = inode.rechunk_ranges;
  ranges.emplace(std::ranges::upper_bound(ranges, std::pair(begin, end)), begin, end);
  const auto get_gap = [&](size_t index) {
    return static_cast<int64_t>(ranges[index + 1].first - ranges[index].second);
  };
  while (ranges.size() > 1) {
    size_t nearest = 0;
    for (size_t index = 1; index + 1 < ranges.size(); ++index) {
      if (get_gap(index) < get_gap(nearest)) nearest = index;
    }
    if (ranges.size() <= kMaxRangeCount && get_gap(nearest) > kMaxChunkSize) return;
    ranges[nearest].second = std::max(ranges[nearest].second, ranges[nearest + 1].second);
    ranges.erase(ranges.begin() + static_cast<ptrdiff_t>(nearest) + 1);
  }
}

}  // namespace hivefs::metadata
