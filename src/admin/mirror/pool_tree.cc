#include "admin/mirror/pool_tree.h"

#include <absl/container/flat_hash_map.h>

#include "async/wait.h"
#include "protocol/metadata_admin.h"
#include "protocol/snapshot_reads.h"

namespace hivefs {
namespace {

// An error on one shard ends the listings of the others.
Task<Status> VisitRows(ShardRouter& router, ListChangedRowsRequest first_request,
                       PoolTree::RowVisitor visitor) {
  Status status;
  const auto visit_shard = [&](ShardId shard) -> Task<> {
    ListChangedRowsRequest request = first_request;
    do {
      Result<ChangedRows> rows = co_await CallForMirror(router, shard, request);
      Status page_status = rows.status();
      if (rows.ok() && status.ok()) {
        request.cursor = rows->next_cursor;
        page_status = co_await visitor(*std::move(rows));
      }
      if (status.ok()) status = page_status;
    } while (status.ok() && !request.cursor.empty());
  };
  std::vector<Task<>> visits;
  for (const auto map = router.GetShardMap(); const ShardInfo& shard : map->metadata_shards)
    visits.push_back(visit_shard(shard.id));
  co_await AwaitAll(std::move(visits));
  co_return status;
}

// `links` are of `shard`, and of distinct inodes. Returns the inodes of those that `tree` has.
Task<Result<std::vector<InodeId>>> VerifyLinks(PoolTree tree, ShardId shard,
                                               const std::vector<SnapshotLink>& links) {
  if (tree.number != kLiveTree) {
    VerifySnapshotLinksRequest request{{kRootProject, tree.number}};
    std::vector<InodeId> ids;
    ids.reserve(links.size());
    for (const SnapshotLink& link : links) ids.push_back(link.directory);
    std::ranges::sort(ids);
    ids.erase(std::ranges::unique(ids).begin(), ids.end());
    const std::vector<Inode> directories = HIVEFS_CO_TRY(co_await tree.ReadInodes(ids));
    std::ranges::copy_if(links, std::back_inserter(request.links), [&](const SnapshotLink& link) {
      const Inode& directory =
          directories[std::ranges::lower_bound(ids, link.directory) - ids.begin()];
      return directory.id && !IsOmittedProjectRoot(directory);
    });
    co_return co_await CallForMirror(tree.router, shard, request);
  }
  InspectEntriesRequest request;
  for (const SnapshotLink& link : links) request.names.emplace_back(link.directory, link.name);
  const auto entries = HIVEFS_CO_TRY(co_await CallForMirror(tree.router, shard, request));
  std::vector<InodeId> inodes;
  for (size_t index = 0; index < std::min(entries.size(), links.size()); ++index) {
    if (entries[index] == links[index].inode) inodes.push_back(entries[index]);
  }
  co_return inodes;
}

}  // namespace

Task<Status> PoolTree::VisitChanges(SnapshotNumber earlier, RowVisitor visitor) const {
  if (earlier == number) co_return Status();
  co_return co_await VisitRows(router, {earlier, number}, std::move(visitor));
}

Task<Status> PoolTree::VisitLiveInodes(RowVisitor visitor) const {
  return VisitRows(router, {kLiveTree, kLiveTree, "", /*lists_all_inodes=*/true},
                   std::move(visitor));
}

Task<Result<std::vector<SnapshotLink>>> PoolTree::TakePresentLinks(
    std::vector<SnapshotLink>& links) const {
  static_assert(kMaxLocatedInodeCount <= kMaxReplyEntryCount);
  // A reply names links by their inodes, so the links of one inode go into separate requests.
  const auto map = router.GetShardMap();
  std::map<std::pair<ShardId, size_t>, std::vector<std::vector<SnapshotLink>>> requests;
  absl::flat_hash_map<InodeId, size_t> link_counts;
  for (SnapshotLink& link : std::exchange(links, {})) {
    auto& pages = requests[{map->GetMetadataShard(link.directory).id, link_counts[link.inode]++}];
    if (pages.empty() || pages.back().size() == kMaxLocatedInodeCount) pages.emplace_back();
    pages.back().push_back(std::move(link));
  }
  std::vector<SnapshotLink> present_links;
  const auto verify_page = [&](ShardId shard, std::vector<SnapshotLink>& page) -> Task<Status> {
    std::vector<InodeId> inodes = HIVEFS_CO_TRY(co_await VerifyLinks(*this, shard, page));
    std::ranges::sort(inodes);
    for (SnapshotLink& link : page)
      (std::ranges::binary_search(inodes, link.inode) ? present_links : links).push_back(link);
    co_return Status();
  };
  std::vector<Task<Status>> calls;
  for (auto& [key, pages] : requests) {
    for (std::vector<SnapshotLink>& page : pages) calls.push_back(verify_page(key.first, page));
  }
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(calls)));
  co_return present_links;
}

Task<Result<std::vector<Inode>>> PoolTree::ReadInodes(std::vector<InodeId> ids) const {
  std::vector<Inode> inodes(ids.size());
  if (number == kEmptyTree) co_return inodes;
  const auto map = router.GetShardMap();
  std::map<ShardId, std::vector<size_t>> shard_indexes;
  for (size_t index = 0; index < ids.size(); ++index)
    shard_indexes[map->GetMetadataShard(ids[index]).id].push_back(index);
  const auto read_shard = [&](ShardId shard, std::span<const size_t> indexes) -> Task<Status> {
    while (!indexes.empty()) {
      ReadTreeInodesRequest request{number};
      for (const size_t index : indexes) request.inodes.push_back(ids[index]);
      std::vector<Inode> reply = HIVEFS_CO_TRY(co_await CallForMirror(router, shard, request));
      if (reply.empty() || reply.size() > indexes.size()) {
        co_return MakeError(ErrorCode::kCorruption, "shard {} returned {} of {} inodes", shard,
                            reply.size(), indexes.size());
      }
      for (size_t index = 0; index < reply.size(); ++index)
        inodes[indexes[index]] = std::move(reply[index]);
      indexes = indexes.subspan(reply.size());
    }
    co_return Status();
  };
  std::vector<Task<Status>> reads;
  reads.reserve(shard_indexes.size());
  for (const auto& [shard, indexes] : shard_indexes) reads.push_back(read_shard(shard, indexes));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(reads)));
  co_return inodes;
}

Task<Result<GetExtentsReply>> PoolTree::ReadExtents(const Inode& inode, uint64_t offset) const {
  if (!inode.has_extent_pages) {
    GetExtentsReply reply{.extents = inode.inline_extents, .end_offset = kMaxFileSize};
    std::erase_if(reply.extents, [&](const Extent& extent) { return extent.GetEnd() <= offset; });
    co_return reply;
  }
  const ShardId shard = router.GetShardMap()->GetMetadataShard(inode.id).id;
  const GetExtentsRequest request{inode.id, offset, kMaxReplyExtentCount};
  if (number == kLiveTree) co_return co_await CallForMirror(router, shard, request);
  co_return co_await CallForMirror(router, shard,
                                   GetSnapshotExtentsRequest{{kRootProject, number}, request});
}

}  // namespace hivefs
