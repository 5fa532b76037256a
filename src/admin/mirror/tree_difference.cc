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

// Returns the updates of [begin, end) that turn the sorted extents `actual` into `expected`. Each
// has at most one extent. From `known_end` on, `actual` is incomplete.
std::vector<RangeUpdate> ListRangeUpdates(const std::vector<Extent>& expected,
                                          const std::vector<Extent>& actual, uint64_t begin,
                                          uint64_t end, uint64_t known_end) {
  std::vector<RangeUpdate> updates;
  const auto clear_range = [&](uint64_t hole_end) {
    const auto next = std::ranges::upper_bound(actual, begin, {}, &Extent::GetEnd);
    if (begin < hole_end &&
        (hole_end > known_end || (next != actual.end() && next->file_offset < hole_end))) {
      updates.push_back({begin, hole_end - begin});
    }
  };
  for (const Extent& whole : expected) {
    if (whole.file_offset >= end) break;
    const Extent extent = whole.Clip(begin, end);
    clear_range(extent.file_offset);
    if (!ContainsExtent(actual, extent))
      updates.push_back({extent.file_offset, extent.length, {extent}});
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
    if (!inodes_.empty() && inodes_.back().id == inode.id) return;
    inodes_.push_back(inode);
    row_bytes_ += sizeof(inode) + inode.symlink_target.size() + CountXattrBytes(inode.xattrs);
  }
  // Adjacent ranges are joined, since a shard applies each at a cost.
  void AddRange(const ImportedInode& inode, RangeUpdate range) {
    AddInode(inode);
    for (const Extent& extent : range.extents) chunk_bytes_ += extent.chunk_size;
    row_bytes_ += sizeof(Extent);
    std::vector<RangeUpdate>& ranges = inodes_.back().ranges;
    if (ranges.empty() || ranges.back().offset + ranges.back().length != range.offset)
      ranges.push_back({range.offset});
    ranges.back().length += range.length;
    std::ranges::copy(range.extents, std::back_inserter(ranges.back().extents));
  }
  Task<Status> Flush() {
    chunk_bytes_ = row_bytes_ = 0;
    if (inodes_.empty()) co_return Status();
    co_return co_await visitor_(std::exchange(inodes_, {}));
  }

 private:
  const TreeDifference::ImportVisitor& visitor_;
  std::vector<ImportedInode> inodes_;
  uint64_t chunk_bytes_ = 0;
  uint64_t row_bytes_ = 0;
};

}  // namespace

void TreeDifference::AddChanges(const ChangedRows& rows) {
  for (const SnapshotLink& link : rows.removed_links) --link_changes_[link.inode];
  for (const SnapshotLink& link : rows.added_links) {
    ++link_changes_[link.inode];
    if (S_ISDIR(link.type)) added_directories_[link.inode] = {link.directory, link.name};
  }
  for (const InodeId inode : rows.inodes) AddInode(inode);
}

Task<Status> TreeDifference::VisitImports(ImportVisitor visitor) {
  const auto map = actual_.router.GetShardMap();
  std::vector<std::pair<ShardId, InodeId>> queue;
  queue.reserve(link_changes_.size());
  for (const auto& [id, change] : link_changes_)
    queue.emplace_back(map->GetMetadataShard(id).id, id);
  std::ranges::sort(queue, std::greater());
  // A few large files are spread over all tasks.
  const size_t batch_count =
      std::clamp<size_t>(queue.size() / (4 * kComparisonTaskCount), 1, kComparedInodeCount);
  const auto run_task = [&]() -> Task<Status> {
    while (!queue.empty()) {
      std::vector<InodeId> ids;
      for (const ShardId shard = queue.back().first;
           !queue.empty() && queue.back().first == shard && ids.size() < batch_count;
           queue.pop_back()) {
        ids.push_back(queue.back().second);
      }
      Status status = co_await CompareInodes(std::move(ids), visitor);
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

Task<Status> TreeDifference::CompareInodes(std::vector<InodeId> ids, const ImportVisitor& visitor) {
  std::vector<Task<Result<std::vector<Inode>>>> reads;
  for (const PoolTree* tree : {&expected_, &actual_, &base_})
    reads.push_back(tree->ReadInodes(ids));
  const auto replies = co_await AwaitAll(std::move(reads));
  for (const auto& reply : replies) HIVEFS_CO_TRY(reply.status());
  ImportBatch batch(visitor);
  for (size_t index = 0; index < ids.size(); ++index) {
    const Inode &expected = (*replies[0])[index], &actual = (*replies[1])[index];
    const ImportedInode imported =
        HIVEFS_CO_TRY(MakeImport(ids[index], expected, (*replies[2])[index]));
    if (!HasImportedFields(actual, imported)) batch.AddInode(imported);
    const bool has_map = imported.attributes.link_count > 0 && expected.IsRegularFile();
    for (uint64_t offset = 0; has_map && offset < expected.attributes.size;) {
      auto ranges = HIVEFS_CO_TRY(co_await CompareExtents(expected, actual, offset));
      for (RangeUpdate& range : ranges) {
        batch.AddRange(imported, std::move(range));
        if (batch.IsFull()) HIVEFS_CO_TRY(co_await batch.Flush());
      }
    }
    if (batch.IsFull()) HIVEFS_CO_TRY(co_await batch.Flush());
  }
  co_return co_await batch.Flush();
}

Result<ImportedInode> TreeDifference::MakeImport(InodeId id, const Inode& expected,
                                                 const Inode& base) const {
  const int64_t base_link_count = base.IsDirectory() ? 1 : base.attributes.link_count;
  const int64_t link_count = id == kRootInode ? 1 : base_link_count + link_changes_.at(id);
  if (link_count == 0) return ImportedInode{id};
  const auto added = added_directories_.find(id);
  if (link_count > 0 && !expected.id && (added != added_directories_.end() || base.IsDirectory())) {
    ImportedInode empty{id, {.mode = S_IFDIR | 0555, .link_count = 2}, base.parent, base.name};
    if (added != added_directories_.end()) std::tie(empty.parent, empty.name) = added->second;
    return empty;
  }
  if (link_count < 0 || !expected.id) {
    return MakeError(ErrorCode::kCorruption,
                     "inode {} has {} entries in snapshot {}, and {} links; run `hivefs fsck`", id,
                     link_count, expected_.number, expected.attributes.link_count);
  }
  ImportedInode imported{id,
                         expected.attributes,
                         expected.parent,
                         expected.name,
                         expected.symlink_target,
                         expected.xattrs};
  if (!expected.IsDirectory()) imported.attributes.link_count = static_cast<uint32_t>(link_count);
  return imported;
}

// The earlier updates of this file can be applied or not. They change no extent of this part that
// is equal in both maps.
Task<Result<std::vector<RangeUpdate>>> TreeDifference::CompareExtents(const Inode& expected,
                                                                      const Inode& actual,
                                                                      uint64_t& offset) {
  const GetExtentsReply page = HIVEFS_CO_TRY(co_await expected_.ReadExtents(expected, offset));
  // The map can extend beyond the size, by an unfinished append.
  const uint64_t end = std::min(page.end_offset, expected.attributes.size);
  std::vector<Extent> extents;
  uint64_t known_end = offset;
  while (known_end < end && extents.size() < kMaxReplacedExtentCount) {
    const GetExtentsReply part = HIVEFS_CO_TRY(co_await actual_.ReadExtents(actual, known_end));
    for (const Extent& extent : part.extents) {
      if (extents.empty() || extent.file_offset > extents.back().file_offset)
        extents.push_back(extent);
    }
    known_end = part.end_offset;
  }
  co_return ListRangeUpdates(page.extents, extents, std::exchange(offset, end), end, known_end);
}

}  // namespace hivefs
