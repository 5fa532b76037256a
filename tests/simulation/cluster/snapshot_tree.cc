#include "simulation/cluster/snapshot_tree.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// Small, so that listings have several pages.
constexpr size_t kSnapshotPageEntryCount = 50;

class SnapshotWalk {
 public:
  SnapshotWalk(SnapshotReader& reader, SnapshotInfo info)
      : reader_(reader), info_(std::move(info)) {}

  Task<Result<SnapshotTree>> Run(std::string root_path) {
    const auto root =
        HIVEFS_CO_TRY(co_await reader_.GetInode(snapshot_, GetProjectRoot(snapshot_.project)));
    HIVEFS_CO_TRY(
        co_await VisitInode(root_path, {.inode = root->id, .type = S_IFDIR}, root->parent));
    for (const auto& [inode, difference] : link_differences_) {
      if (difference == 0) continue;
      co_return MakeError(ErrorCode::kCorruption, "inode {} has {} more links than entries", inode,
                          difference);
    }
    co_return std::move(tree_);
  }

 private:
  Task<Status> VisitInode(std::string path, SnapshotEntry entry, InodeId parent) {
    const auto inode = HIVEFS_CO_TRY(co_await reader_.GetInode(snapshot_, entry.inode));
    // The root of an omitted project is its own parent, and has no times.
    const bool is_omitted = inode->parent == inode->id &&
                            inode->attributes.change_time == Timestamp{} &&
                            !info_.CoversProject(ProjectId{inode->id.value});
    if ((inode->attributes.mode & S_IFMT) != entry.type ||
        (inode->IsDirectory() && inode->parent != parent && !is_omitted)) {
      co_return MakeError(ErrorCode::kCorruption, "the inode of {} has another type or parent",
                          path);
    }
    // A directory has an entry in its parent, its own "." and the ".." of each subdirectory.
    link_differences_.try_emplace(inode->id, inode->attributes.link_count).first->second -=
        inode->IsDirectory() ? 2 : 1;
    tree_[path] = inode->symlink_target;
    if (inode->IsDirectory()) co_return co_await VisitChildren(path, inode->id);
    if (!inode->IsRegularFile()) co_return Status();
    const BufferList bytes =
        HIVEFS_CO_TRY(co_await reader_.Read(snapshot_, inode->id, 0, inode->attributes.size + 1));
    tree_[path] = JoinBuffers(bytes).view();
    co_return Status();
  }

  Task<Status> VisitChildren(std::string path, InodeId directory) {
    std::vector<Task<Status>> visits;
    for (uint64_t cookie = 0;;) {
      const std::vector<SnapshotEntry> entries = HIVEFS_CO_TRY(
          co_await reader_.ReadDirectory(snapshot_, directory, cookie, kSnapshotPageEntryCount));
      if (entries.empty()) break;
      cookie = entries.back().cookie;
      for (const SnapshotEntry& entry : entries) {
        if (S_ISDIR(entry.type)) --link_differences_[directory];
        visits.push_back(VisitInode(path + "/" + entry.name, entry, directory));
      }
    }
    co_return co_await AwaitAllOk(std::move(visits));
  }

  SnapshotReader& reader_;
  const SnapshotInfo info_;
  const SnapshotId snapshot_ = info_.id;
  SnapshotTree tree_;
  std::map<InodeId, int64_t> link_differences_;
};

}  // namespace

Task<Result<SnapshotTree>> ReadSnapshotTree(SnapshotReader& reader, SnapshotInfo snapshot,
                                            std::string root_path) {
  SnapshotWalk walk(reader, std::move(snapshot));
  co_return co_await walk.Run(std::move(root_path));
}

Status CheckSnapshotChanges(const SnapshotTree& earlier, const SnapshotTree& later,
                            const std::vector<SnapshotChange>& changes) {
  using Kind = SnapshotChange::Kind;
  SnapshotTree kept = earlier;  // Without the paths that the changes explain.
  SnapshotTree expected = later;
  bool has_unnamed_change = false;
  // A renamed directory stands for all that is below it.
  const auto erase_path = [](SnapshotTree& tree, const std::string& path, bool is_rename) {
    tree.erase(path);
    if (is_rename) tree.erase(tree.lower_bound(path + '/'), tree.lower_bound(path + char{'/' + 1}));
  };
  for (const SnapshotChange& change : changes) {
    const bool is_rename = change.kind == Kind::kRenamed;
    if (change.kind == Kind::kModified) {
      if ((change.differences & kContentDiffers) == 0) continue;
      has_unnamed_change |= change.path.empty() || change.link_count > 1;
      if (kept.contains(change.path) && later.contains(change.path))
        kept[change.path] = later.at(change.path);
      continue;
    }
    const std::string& old_path = is_rename ? change.old_path : change.path;
    if ((change.kind != Kind::kAdded && !earlier.contains(old_path)) ||
        (change.kind != Kind::kRemoved && !later.contains(change.path))) {
      return MakeError(ErrorCode::kCorruption, "a tree lacks the changed path {}", change.path);
    }
    if (change.kind != Kind::kAdded) erase_path(kept, old_path, is_rename);
    if (change.kind != Kind::kRemoved) erase_path(expected, change.path, is_rename);
  }
  const auto [first, second] =
      std::ranges::mismatch(kept, expected, [&](const auto& left, const auto& right) {
        return has_unnamed_change ? left.first == right.first : left == right;
      });
  if (first == kept.end() && second == expected.end()) return {};
  return MakeError(ErrorCode::kCorruption, "no change explains the path {:?} or {:?}",
                   first == kept.end() ? "" : first->first,
                   second == expected.end() ? "" : second->first);
}

}  // namespace hivefs
