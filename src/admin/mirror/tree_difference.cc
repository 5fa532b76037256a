#include "admin/mirror/tree_difference.h"

#include "async/wait.h"
#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr size_t kComparedInodeCount = 256;
constexpr size_t kComparisonTaskCount = 8;
// These two bound one visit, and so its chunks in memory and its log entry.
constexpr uint64_t kMaxImportChunkBytes = 32 * kMiB;
constexpr uint64_t kMaxImportRowBytes = 256 * kKiB;
// Beyond this many, the extents that one page of the expected map replaces count as different.
constexpr size_t kMaxReplacedExtentCount = 16384;

bool HasImportedFields(const Inode& inode, const ImportedInode& imported) {
  if (!inode.id || imported.attributes.link_count == 0)
    return !inode.id && imported.attributes.link_count == 0;
  Attributes attributes = inode.attributes;
  attributes.mapped_bytes = imported.attributes.mapped_bytes;
  return attributes == imported.attributes && inode.parent == imported.parent &&
         inode.name == imported.name && inode.symlink_target == imported.symlink_target &&
         inode.xattrs == imported.xattrs;
}

// True if the sorted `extents` map all of `expected` to the same chunk bytes. A file map can store
// one extent in several parts, depending on its earlier truncations.
bool ContainsExtent(const std::vector<Extent>& extents, const Extent& expected) {
  uint64_t offset = expected.file_offset;
  for (auto part = std::ranges::upper_bound(extents, offset, {}, &Extent::GetEnd);
       offset < expected.GetEnd(); ++part) {
    if (part == extents.end() || part->file_offset > offset) return false;
    const uint64_t end = std::min(part->GetEnd(), expected.GetEnd());
    if (part->Clip(offset, end) != expected.Clip(offset, end)) return false;
    offset = end;
  }
  return true;
}

struct ComparedRange {
  RangeUpdate update;     // It has at most one extent.
  bool is_equal = false;  // The update would change nothing.
};

// Returns the updates of [begin, end) that turn the sorted extents `actual` into `expected`, and
// the extents that both have. From `known_end` on, `actual` is incomplete.
std::vector<ComparedRange> ListRangeUpdates(const std::vector<Extent>& expected,
                                            const std::vector<Extent>& actual, uint64_t begin,
                                            uint64_t end, uint64_t known_end) {
  std::vector<ComparedRange> updates;
  const auto clear_range = [&](uint64_t hole_end) {
    const auto next = std::ranges::upper_bound(actual, begin, {}, &Extent::GetEnd);
    if (begin < hole_end &&
        (hole_end > known_end || (next != actual.end() && next->file_offset < hole_end))) {
      updates.push_back({{begin, hole_end - begin}});
    }
  };
  for (const Extent& whole : expected) {
    if (whole.file_offset >= end) break;
    const Extent extent = whole.Clip(begin, end);
    clear_range(extent.file_offset);
    updates.push_back(
        {{extent.file_offset, extent.length, {extent}}, ContainsExtent(actual, extent)});
    begin = extent.GetEnd();
  }
  clear_range(end);
  return updates;
}

// Collects changes, and passes them on in parts of a bounded size.
class ImportBatch {
 public:
  explicit ImportBatch(const TreeDifference::ImportVisitor& visitor) : visitor_(visitor) {}

  bool IsFull() const {
    return chunk_bytes_ >= kMaxImportChunkBytes || row_bytes_ >= kMaxImportRowBytes;
  }
  // Adds `inode` unless it is the last one.
  void AddInode(const ImportedInode& inode) {
    if (!imports_.inodes.empty() && imports_.inodes.back().id == inode.id) return;
    imports_.inodes.push_back(inode);
    row_bytes_ += sizeof(inode) + inode.symlink_target.size() + CountXattrBytes(inode.xattrs);
  }
  // Adjacent ranges are joined, since a shard applies each at a cost.
  void AddRange(const ImportedInode& inode, const ComparedRange& range) {
    const RangeUpdate& update = range.update;
    for (const Extent& extent : update.extents) {
      imports_.chunks.push_back({inode.id, {extent.hash, extent.chunk_size}});
      chunk_bytes_ += extent.chunk_size;
    }
    row_bytes_ += sizeof(Extent);
    if (range.is_equal) return;
    AddInode(inode);
    std::vector<RangeUpdate>& ranges = imports_.inodes.back().ranges;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != update.offset)
      ranges.push_back({update.offset});
    ranges.back().length += update.length;
    std::ranges::copy(update.extents, std::back_inserter(ranges.back().extents));
  }
  Task<Status> Flush() {
    chunk_bytes_ = row_bytes_ = 0;
    if (imports_.inodes.empty() && imports_.chunks.empty()) co_return Status();
    co_return co_await visitor_(std::exchange(imports_, {}));
  }

 private:
  const TreeDifference::ImportVisitor& visitor_;
  InodeImports imports_;
  uint64_t chunk_bytes_ = 0;
  uint64_t row_bytes_ = 0;
};

// Compares the next part of a file map, and advances `offset` past it. The earlier updates of this
// file can be applied or not. They change no extent of this part that is equal in both maps.
Task<Result<std::vector<ComparedRange>>> CompareExtents(const TreeDifference& trees,
                                                        const Inode& expected, const Inode& actual,
                                                        uint64_t& offset) {
  const GetExtentsReply page = HIVEFS_CO_TRY(co_await trees.expected.ReadExtents(expected, offset));
  // The map can extend beyond the size, by an unfinished append.
  const uint64_t end = std::min(page.end_offset, expected.attributes.size);
  std::vector<Extent> extents;
  uint64_t known_end = offset;
  while (known_end < end && extents.size() < kMaxReplacedExtentCount) {
    const GetExtentsReply part =
        HIVEFS_CO_TRY(co_await trees.actual.ReadExtents(actual, known_end));
    for (const Extent& extent : part.extents) {
      if (extents.empty() || extent.file_offset > extents.back().file_offset)
        extents.push_back(extent);
    }
    known_end = part.end_offset;
  }
  co_return ListRangeUpdates(page.extents, extents, std::exchange(offset, end), end, known_end);
}

Task<Status> CompareInodes(const TreeDifference& trees, std::vector<InodeId> ids,
                           const TreeDifference::InodeResolver& resolver) {
  const std::vector<ExpectedInode> inodes = HIVEFS_CO_TRY(co_await resolver(std::move(ids)));
  ids = {};
  std::ranges::transform(inodes, std::back_inserter(ids), &ExpectedInode::id);
  const std::vector<Inode> actual_inodes = HIVEFS_CO_TRY(co_await trees.actual.ReadInodes(ids));
  ImportBatch batch(trees.visitor);
  for (size_t index = 0; index < ids.size(); ++index) {
    const Inode &expected = inodes[index].value, &actual = actual_inodes[index];
    const ImportedInode imported{ids[index],    expected.attributes,     expected.parent,
                                 expected.name, expected.symlink_target, expected.xattrs};
    if (!HasImportedFields(actual, imported)) batch.AddInode(imported);
    for (uint64_t offset = 0; expected.IsRegularFile() && offset < expected.attributes.size;) {
      const auto ranges = HIVEFS_CO_TRY(co_await CompareExtents(trees, expected, actual, offset));
      for (const ComparedRange& range : ranges) {
        if (!range.is_equal || trees.lists_equal_chunks) batch.AddRange(imported, range);
        if (batch.IsFull()) HIVEFS_CO_TRY(co_await batch.Flush());
      }
    }
    if (batch.IsFull()) HIVEFS_CO_TRY(co_await batch.Flush());
  }
  co_return co_await batch.Flush();
}

}  // namespace

Task<Status> TreeDifference::VisitImports(std::vector<InodeId> ids, InodeResolver resolver) const {
  const auto map = actual.router.GetShardMap();
  std::vector<std::pair<ShardId, InodeId>> queue;
  queue.reserve(ids.size());
  for (const InodeId id : std::exchange(ids, {}))
    queue.emplace_back(map->GetMetadataShard(id).id, id);
  std::ranges::sort(queue, std::greater());
  queue.erase(std::ranges::unique(queue).begin(), queue.end());
  // A few large files are spread over all tasks.
  const size_t batch_count =
      std::clamp<size_t>(queue.size() / (4 * kComparisonTaskCount), 1, kComparedInodeCount);
  const auto run_task = [&]() -> Task<Status> {
    while (!queue.empty()) {
      std::vector<InodeId> batch;
      for (const ShardId shard = queue.back().first;
           !queue.empty() && queue.back().first == shard && batch.size() < batch_count;
           queue.pop_back()) {
        batch.push_back(queue.back().second);
      }
      Status status = co_await CompareInodes(*this, std::move(batch), resolver);
      if (status.ok()) continue;
      queue.clear();
      co_return status;
    }
    co_return Status();
  };
  std::vector<Task<Status>> tasks;
  std::generate_n(std::back_inserter(tasks), kComparisonTaskCount, std::ref(run_task));
  co_return co_await AwaitAllOk(std::move(tasks));
}

}  // namespace hivefs
