#include "admin/snapshot_diff.h"

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <deque>

#include "async/wait.h"
#include "transfer/snapshot_calls.h"

namespace hivefs {
namespace {

struct ChangedLinks {
  std::vector<SnapshotLink> removed;
  std::vector<SnapshotLink> added;
  std::vector<ModifiedInode> modified;
};

template <typename Item>
void AppendMovedItems(std::vector<Item>& items, std::vector<Item>& destination) {
  std::ranges::move(items, std::back_inserter(destination));
}

Task<Status> ListShardChanges(ShardRouter& router, ShardId shard,
                              ListSnapshotChangesRequest request, ChangedLinks& links) {
  do {
    Result<ListSnapshotChangesReply> reply = co_await router.Call(shard, request);
    if (reply.status().code() == ErrorCode::kNotFound) {
      for (const SnapshotNumber number : {request.snapshot.number, request.later_number})
        HIVEFS_CO_TRY(co_await FindSnapshotName(router, {request.snapshot.project, number}));
    }
    HIVEFS_CO_TRY(reply.status());
    AppendMovedItems(reply->removed_links, links.removed);
    AppendMovedItems(reply->added_links, links.added);
    AppendMovedItems(reply->modified_inodes, links.modified);
    request.cursor = std::move(reply->next_cursor);
  } while (!request.cursor.empty());
  co_return Status();
}

// Sends `items` in batches to the shards of their directories, and joins the replies.
template <typename Request, typename Item, typename GetDirectory>
Task<Result<typename Request::Reply>> CallInBatches(ShardRouter& router, SnapshotId snapshot,
                                                    std::vector<Item> items,
                                                    GetDirectory get_directory) {
  const auto map = router.GetShardMap();
  std::map<ShardId, std::vector<std::vector<Item>>> shard_batches;
  for (Item& item : items) {
    auto& batches = shard_batches[map->GetMetadataShard(get_directory(item)).id];
    if (batches.empty() || batches.back().size() == kMaxLocatedInodeCount) batches.emplace_back();
    batches.back().push_back(std::move(item));
  }
  typename Request::Reply replies;
  const auto call_shard = [&](std::vector<std::vector<Item>> batches) -> Task<Status> {
    for (std::vector<Item>& batch : batches) {
      const InodeId directory = get_directory(batch.front());
      auto reply = HIVEFS_CO_TRY(
          co_await ReadFromSnapshot(router, directory, Request{snapshot, std::move(batch)}));
      AppendMovedItems(reply, replies);
    }
    co_return Status();
  };
  std::vector<Task<Status>> calls;
  calls.reserve(shard_batches.size());
  for (auto& [shard, batches] : shard_batches) calls.push_back(call_shard(std::move(batches)));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(calls)));
  co_return replies;
}

// The paths of some directories of one snapshot.
class SnapshotPaths {
 public:
  SnapshotPaths(SnapshotId snapshot, InodeId root) : snapshot_(snapshot), root_(root) {
    directories_[root].path = "";
  }

  void RequireDirectory(InodeId directory) {
    if (directories_.try_emplace(directory).second) unread_.push_back(directory);
  }

  // Reads the required directories and their ancestors, a level at a time.
  Task<Status> ReadDirectories(ShardRouter& router) {
    while (!unread_.empty()) {
      auto links = HIVEFS_CO_TRY(co_await CallInBatches<LocateSnapshotDirectoriesRequest>(
          router, snapshot_, std::exchange(unread_, {}), std::identity()));
      for (SnapshotLink& link : links) {
        RequireDirectory(link.directory);
        directories_[link.inode] = {link.directory, std::move(link.name)};
      }
    }
    co_return Status();
  }

  // The directory of `link` has been read, unless its inode is the root.
  Result<std::string> GetPath(const SnapshotLink& link) {
    if (link.inode == root_) return std::string("/");
    Directory& directory = directories_.at(link.directory);
    if (!directory.path) {
      std::deque<std::string_view> names;
      const Directory* ancestor = &directory;
      for (; !ancestor->path; ancestor = &directories_.at(ancestor->parent)) {
        names.push_front(ancestor->name);
        if (names.size() > directories_.size()) {
          return MakeError(ErrorCode::kCorruption, "directory {} of snapshot {} is in a cycle",
                           link.directory, snapshot_.number);
        }
      }
      directory.path = fmt::format("{}/{}", *ancestor->path, fmt::join(names, "/"));
    }
    return *directory.path + '/' + link.name;
  }

 private:
  struct Directory {
    InodeId parent;
    std::string name;
    std::optional<std::string> path;
  };

  const SnapshotId snapshot_;
  const InodeId root_;
  absl::node_hash_map<InodeId, Directory> directories_;
  std::vector<InodeId> unread_;
};

// A file's newest link can be in a directory of another shard.
Task<Status> VerifyRemoteLinks(ShardRouter& router, SnapshotId snapshot,
                               std::vector<ModifiedInode>& inodes) {
  std::vector<SnapshotLink> links;
  for (const ModifiedInode& inode : inodes) {
    if (!inode.is_link_verified) links.push_back(inode.link);
  }
  const std::vector<InodeId> reply =
      HIVEFS_CO_TRY(co_await CallInBatches<VerifySnapshotLinksRequest>(
          router, snapshot, std::move(links), std::mem_fn(&SnapshotLink::directory)));
  const absl::flat_hash_set<InodeId> verified(reply.begin(), reply.end());
  for (ModifiedInode& inode : inodes) inode.is_link_verified |= verified.contains(inode.link.inode);
  co_return Status();
}

// Joins a removed and an added link of one inode. `changes` has only those two kinds.
void PairRenames(std::vector<SnapshotChange>& changes) {
  using Kind = SnapshotChange::Kind;
  std::ranges::sort(changes, {}, [](const SnapshotChange& change) {
    return std::tie(change.inode, change.kind, change.path);
  });
  size_t removed_index = 0;  // Of the inode's first removed link that has no added one yet.
  for (size_t index = 0; index < changes.size(); ++index) {
    SnapshotChange& change = changes[index];
    if (index > 0 && change.inode != changes[index - 1].inode) removed_index = index;
    if (change.kind != Kind::kAdded || changes[removed_index].kind != Kind::kRemoved) continue;
    change.kind = Kind::kRenamed;
    change.old_path = std::exchange(changes[removed_index++].path, {});
  }
  std::erase_if(changes, [](const SnapshotChange& change) { return change.path.empty(); });
}

}  // namespace

Task<Result<std::vector<SnapshotChange>>> DiffSnapshots(ShardRouter& router, SnapshotId earlier,
                                                        SnapshotId later) {
  using Kind = SnapshotChange::Kind;
  const InodeId root = GetProjectRoot(earlier.project);
  HIVEFS_CHECK(earlier.project == later.project && earlier.number <= later.number);
  ChangedLinks links;
  std::vector<Task<Status>> listings;
  for (const auto map = router.GetShardMap(); const ShardInfo& shard : map->metadata_shards)
    listings.push_back(ListShardChanges(router, shard.id, {earlier, later.number}, links));
  HIVEFS_CO_TRY(co_await AwaitAllOk(std::move(listings)));
  HIVEFS_CO_TRY(co_await VerifyRemoteLinks(router, later, links.modified));

  SnapshotPaths earlier_paths(earlier, root);
  SnapshotPaths later_paths(later, root);
  for (const SnapshotLink& link : links.removed) earlier_paths.RequireDirectory(link.directory);
  for (const SnapshotLink& link : links.added) later_paths.RequireDirectory(link.directory);
  for (const ModifiedInode& inode : links.modified) {
    if (inode.is_link_verified && inode.link.inode != root)
      later_paths.RequireDirectory(inode.link.directory);
  }
  HIVEFS_CO_TRY(co_await earlier_paths.ReadDirectories(router));
  HIVEFS_CO_TRY(co_await later_paths.ReadDirectories(router));

  std::vector<SnapshotChange> changes;
  changes.reserve(links.removed.size() + links.added.size() + links.modified.size());
  for (const SnapshotLink& link : std::exchange(links.removed, {})) {
    changes.push_back({.kind = Kind::kRemoved, .type = link.type, .inode = link.inode});
    changes.back().path = HIVEFS_CO_TRY(earlier_paths.GetPath(link));
  }
  for (const SnapshotLink& link : std::exchange(links.added, {})) {
    changes.push_back({.kind = Kind::kAdded, .type = link.type, .inode = link.inode});
    changes.back().path = HIVEFS_CO_TRY(later_paths.GetPath(link));
  }
  PairRenames(changes);
  for (const auto& [link, differences, link_count, is_link_verified] : links.modified) {
    changes.push_back({Kind::kModified, differences, link.type, link_count, link.inode});
    if (is_link_verified) changes.back().path = HIVEFS_CO_TRY(later_paths.GetPath(link));
  }
  std::ranges::sort(changes, {}, [](const SnapshotChange& change) {
    return std::tie(change.path, change.kind, change.inode);
  });
  co_return changes;
}

}  // namespace hivefs
