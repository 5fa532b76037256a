#include "metadata/leader/commit_splitter.h"

#include "base/overloaded.h"
#include "metadata/state/file_map.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kRecordCost = 4us;
// Each part decodes, copies and encodes an inode once.
constexpr Duration kInodeCost = 2us;
constexpr Duration kStoredXattrCost = 500ns;
constexpr Duration kStoredXattrByteCost = 1ns;
constexpr Duration kCountedXattrCost = 30ns;  // Each change of an xattr sums the sizes of all.
constexpr Duration kSegmentCost = 20ns;       // Each record and each range copies the segments.
constexpr Duration kRangeCost = 3us;
constexpr Duration kExtentCost = 200ns;
constexpr Duration kPageCost = 20us;
// A shorter range has few pages unless its extents are tiny, and counting them costs a cursor.
constexpr uint64_t kMinCountedRangeBytes = 256 * kKiB;

// Estimates the cost of successive records from the state before the first. What a record adds to
// that state is charged to it, and a later record can remove it only once.
class CostEstimator {
 public:
  explicit CostEstimator(Tables& tables) : tables_(tables) {}

  bool IsExhausted() const { return cost_ >= kMaxCommitPartCost; }

  void AddOperation(const Operation& operation) {
    cost_ += kRecordCost;
    std::visit(
        Overloaded{[this](const CreateOperation& create) {
                     AddInode(create.parent);
                     inodes_.try_emplace(create.inode, nullptr, create.xattrs.size());
                   },
                   [this](const LinkOperation& link) {
                     AddInode(link.parent);
                     AddInode(link.inode);
                   },
                   [this](const UnlinkOperation& unlink) { AddEntry(unlink.parent, unlink.name); },
                   [this](const RenameOperation& rename) {
                     AddEntry(rename.parent, rename.name);
                     AddEntry(rename.new_parent, rename.new_name);
                   },
                   [this](const SetAttributesOperation& change) { AddAttributes(change); },
                   [this](const WriteOperation& write) { AddWrite(write); },
                   [](const auto& /*other*/) {}},
        operation);
  }

  struct InodeState {
    std::shared_ptr<const Inode> stored;  // Null if a record creates the inode.
    size_t xattr_count = 0;               // At most, after the added records.
  };

  // The result is valid until the next call.
  InodeState& AddInode(InodeId id) {
    const auto [position, is_new] = inodes_.try_emplace(id);
    InodeState& inode = position->second;
    if (is_new) {
      inode.stored = tables_.ShareInode(id);
      inode.xattr_count = inode.stored->xattrs.size();
      cost_ += kInodeCost + (inode.xattr_count * kStoredXattrCost) +
               (CountXattrBytes(inode.stored->xattrs) * kStoredXattrByteCost);
    }
    if (inode.stored) cost_ += inode.stored->map_segments.size() * kSegmentCost;
    return inode;
  }

 private:
  void AddEntry(InodeId directory, std::string_view name) {
    AddInode(directory);
    if (const std::optional<StoredEntry> entry = tables_.FindEntry(directory, name))
      AddInode(entry->inode);
  }

  void AddAttributes(const SetAttributesOperation& change) {
    InodeState& inode = AddInode(change.inode);
    inode.xattr_count += change.xattrs.size();
    // New permissions can change the ACL.
    if (!change.xattrs.empty() || change.permissions)
      cost_ += inode.xattr_count * kCountedXattrCost;
    if (change.size && *change.size <= kMaxFileSize)
      AddRange(inode.stored.get(), *change.size, kMaxFileSize - *change.size);
  }

  void AddWrite(const WriteOperation& write) {
    const Inode* inode = AddInode(write.inode).stored.get();
    for (const RangeUpdate& range : write.ranges) {
      if (IsExhausted()) return;
      cost_ += range.extents.size() * kExtentCost;
      AddRange(inode, range.offset, range.length);
    }
  }

  void AddRange(const Inode* inode, uint64_t offset, uint64_t length) {
    cost_ += kRangeCost;
    if (inode == nullptr || !inode->has_extent_pages) return;
    cost_ += inode->map_segments.size() * kSegmentCost;
    const uint64_t size = inode->unfinished_size.value_or(inode->attributes.size);
    if (offset >= size || length < kMinCountedRangeBytes) return;
    const size_t page_count =
        CountPages(tables_, *inode, offset, offset + std::min(length, size - offset));
    // Detaching many pages counts thousands of them, so it ends the part.
    cost_ +=
        page_count > kMaxRemovedPageCount ? kMaxCommitPartCost : Duration(page_count * kPageCost);
  }

  Tables& tables_;
  absl::flat_hash_map<InodeId, InodeState> inodes_;
  Duration cost_{};
};

template <typename Element>
std::vector<Element> TakePrefix(std::vector<Element>& elements, size_t count) {
  const auto end = elements.begin() + static_cast<ptrdiff_t>(count);
  std::vector<Element> prefix(std::move_iterator(elements.begin()), std::move_iterator(end));
  elements.erase(elements.begin(), end);
  return prefix;
}

}  // namespace

std::optional<CommitRequest> SplitCommit(Tables& tables, CommitRequest& request) {
  if (request.records.size() + request.released_inodes.size() <= 1) return std::nullopt;
  CostEstimator estimator(tables);
  const Sequence watermark = tables.GetJournal(request.mount.journal).watermark;
  size_t record_count = 0;
  for (; record_count < request.records.size() && !estimator.IsExhausted(); ++record_count) {
    const Record& record = request.records[record_count];
    if (record.sequence > watermark) estimator.AddOperation(record.operation);
  }
  size_t inode_count = 0;
  for (; inode_count < request.released_inodes.size() && !estimator.IsExhausted(); ++inode_count)
    estimator.AddInode(request.released_inodes[inode_count].inode);
  if (record_count == request.records.size() && inode_count == request.released_inodes.size())
    return std::nullopt;
  return CommitRequest{.mount = request.mount,
                       .records = TakePrefix(request.records, record_count),
                       .released_inodes = TakePrefix(request.released_inodes, inode_count),
                       .keeps_later_change_times = request.keeps_later_change_times};
}

}  // namespace hivefs::metadata
