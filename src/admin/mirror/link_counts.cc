#include "admin/mirror/link_counts.h"

#include "async/wait.h"
#include "protocol/snapshot_reads.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// A LinkCounter compares this many inodes together. It keeps the links of two such groups.
constexpr size_t kMaxPendingInodeCount = 32768;

template <typename Map>
std::vector<InodeId> ListInodeIds(const Map& map) {
  std::vector<InodeId> ids;
  ids.reserve(map.size());
  for (const auto& [id, value] : map) ids.push_back(id);
  return ids;
}

// The number of entries that should lead to `inode`.
int64_t GetEntryCount(const Inode& inode) {
  return inode.IsDirectory() ? 1 : inode.attributes.link_count;
}

// Returns the mirror's value of the source's inode `stored`, to which `entry_count` entries lead.
// `directory_link` is one of them if they are of a directory.
Result<ExpectedInode> MakeExpectedInode(InodeId id, Inode stored, int64_t entry_count,
                                        const SnapshotLink* directory_link) {
  if (id == kRootInode) entry_count = 1;
  if (entry_count == 0) return ExpectedInode{id};
  if (directory_link != nullptr && (!stored.id || IsOmittedProjectRoot(stored))) {
    // Below node level 2, the source does not return the root of an omitted project.
    if (!stored.id) stored = {.id = id, .attributes = {.mode = S_IFDIR | 0555, .link_count = 2}};
    stored.parent = directory_link->directory;
    stored.name = directory_link->name;
  }
  // The mirror cannot store a directory's number of entries, from which the next run counts.
  if (!stored.id || (stored.IsDirectory() && entry_count > 1)) {
    return MakeError(ErrorCode::kCorruption,
                     "inode {} has {} entries, and should have {}; run `hivefs fsck --repair`", id,
                     entry_count, GetEntryCount(stored));
  }
  if (!stored.IsDirectory()) stored.attributes.link_count = static_cast<uint32_t>(entry_count);
  return ExpectedInode{id, std::move(stored)};
}

const SnapshotLink* FindLink(const absl::flat_hash_map<InodeId, SnapshotLink>& links, InodeId id) {
  const auto link = links.find(id);
  return link == links.end() ? nullptr : &link->second;
}

}  // namespace

void LinkChanges::AddChanges(const ChangedRows& rows) {
  for (const SnapshotLink& link : rows.removed_links) ++counts_[link.inode].removed_count;
  for (const SnapshotLink& link : rows.added_links) {
    ++counts_[link.inode].added_count;
    if (S_ISDIR(link.type)) added_directories_[link.inode] = link;
  }
  for (const InodeId inode : rows.inodes) counts_.try_emplace(inode);
}

Task<Status> LinkChanges::CompareInodes(const TreeDifference& difference) {
  return difference.VisitImports(ListInodeIds(counts_), std::bind_front(&LinkChanges::ResolveInodes,
                                                                        this, difference.expected));
}

Task<Result<std::vector<ExpectedInode>>> LinkChanges::ResolveInodes(PoolTree tree,
                                                                    std::vector<InodeId> ids) {
  std::vector<Task<Result<std::vector<Inode>>>> reads;
  reads.push_back(tree.ReadInodes(ids));
  reads.push_back(base_.ReadInodes(ids));
  auto replies = HIVEFS_CO_TRY(CollectValues(co_await AwaitAll(std::move(reads))));
  std::vector<ExpectedInode> inodes;
  for (size_t index = 0; index < ids.size(); ++index) {
    const InodeId id = ids[index];
    Inode &stored = replies[0][index], &base = replies[1][index];
    const SnapshotLink base_link{base.parent, base.name, id};
    const SnapshotLink* directory_link = FindLink(added_directories_, id);
    if (directory_link == nullptr && base.IsDirectory()) directory_link = &base_link;
    const Counts counts = counts_.at(id);
    const int64_t kept_count = GetEntryCount(base) - counts.removed_count;
    const int64_t count = kept_count + counts.added_count;
    const bool is_omitted_root = stored.id ? IsOmittedProjectRoot(stored) && count == 0
                                           : directory_link != nullptr && count == 1;
    const bool has_hidden_entries = lacks_hosts_ && count < GetEntryCount(stored);
    if (kept_count < 0 ||
        (count != GetEntryCount(stored) && !is_omitted_root && !has_hidden_entries)) {
      co_return MakeError(ErrorCode::kConflict, "inode {} has {} counted entries, and not {}", id,
                          count, GetEntryCount(stored));
    }
    inodes.push_back(
        HIVEFS_CO_TRY(MakeExpectedInode(id, std::move(stored), count, directory_link)));
  }
  co_return inodes;
}

Task<Status> LinkCounter::AddLinks(std::vector<SnapshotLink> links) {
  for (SnapshotLink& link : links) pending_links_[link.inode].push_back(std::move(link));
  if (pending_links_.size() < kMaxPendingInodeCount) co_return status_;
  const Semaphore::Permit permit = co_await comparison_mutex_.Acquire();
  if (status_.ok() && pending_links_.size() >= kMaxPendingInodeCount)
    status_ = co_await ComparePendingLinks();
  co_return status_;
}

Task<Status> LinkCounter::Finish(std::function<void(InodeId)> before_deferred) {
  HIVEFS_CO_TRY(co_await ComparePendingLinks());
  DeferInode(kRootInode);
  std::vector<InodeId> ids = ListInodeIds(deferred_counts_);
  if (before_deferred) std::ranges::for_each(ids, before_deferred);
  co_return co_await difference_.VisitImports(
      std::move(ids), std::bind_front(&LinkCounter::ResolveDeferredInodes, this));
}

Task<Status> LinkCounter::ComparePendingLinks() {
  const LinksByInode links = std::exchange(pending_links_, {});
  co_return co_await difference_.VisitImports(
      ListInodeIds(links), std::bind_front(&LinkCounter::ResolveLinks, this, std::cref(links)));
}

Task<Result<std::vector<ExpectedInode>>> LinkCounter::ResolveLinks(const LinksByInode& links,
                                                                   std::vector<InodeId> ids) {
  std::vector<Inode> stored = HIVEFS_CO_TRY(co_await difference_.expected.ReadInodes(ids));
  std::vector<ExpectedInode> inodes;
  for (size_t index = 0; index < ids.size(); ++index) {
    const InodeId id = ids[index];
    Inode& inode = stored[index];
    for (const SnapshotLink& link : links.at(id)) {
      if (GetEntryCount(inode) == 1 && link.directory == inode.parent && link.name == inode.name)
        continue;
      ++deferred_counts_[id];
      if (S_ISDIR(link.type)) deferred_directories_[id] = link;
    }
    if (!deferred_counts_.contains(id)) inodes.push_back({id, std::move(inode)});
  }
  co_return inodes;
}

Task<Result<std::vector<ExpectedInode>>> LinkCounter::ResolveDeferredInodes(
    std::vector<InodeId> ids) {
  std::vector<Inode> stored = HIVEFS_CO_TRY(co_await difference_.expected.ReadInodes(ids));
  std::vector<SnapshotLink> named_links;
  for (const Inode& inode : stored) {
    if (GetEntryCount(inode) == 1) named_links.push_back({inode.parent, inode.name, inode.id});
  }
  for (const SnapshotLink& link :
       HIVEFS_CO_TRY(co_await difference_.expected.TakePresentLinks(named_links))) {
    ++deferred_counts_.at(link.inode);
  }
  std::vector<ExpectedInode> inodes;
  for (size_t index = 0; index < ids.size(); ++index) {
    const InodeId id = ids[index];
    inodes.push_back(
        HIVEFS_CO_TRY(MakeExpectedInode(id, std::move(stored[index]), deferred_counts_.at(id),
                                        FindLink(deferred_directories_, id))));
  }
  co_return inodes;
}

}  // namespace hivefs
