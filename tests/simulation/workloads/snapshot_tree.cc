#include "simulation/workloads/snapshot_tree.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// Small, so that listings have several pages.
constexpr size_t kSnapshotPageEntryCount = 50;

class SnapshotWalk {
 public:
  SnapshotWalk(SnapshotReader& reader, SnapshotId snapshot)
      : reader_(reader), snapshot_(snapshot) {}

  Task<Result<SnapshotTree>> Run() {
    HIVEFS_CO_TRY(co_await VisitInode("", {.inode = kRootInode, .type = S_IFDIR}, kRootInode));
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
    if ((inode->attributes.mode & S_IFMT) != entry.type ||
        (inode->IsDirectory() && inode->parent != parent)) {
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
  const SnapshotId snapshot_;
  SnapshotTree tree_;
  std::map<InodeId, int64_t> link_differences_;
};

}  // namespace

Task<Result<SnapshotTree>> ReadSnapshotTree(SnapshotReader& reader, SnapshotId snapshot) {
  SnapshotWalk walk(reader, snapshot);
  co_return co_await walk.Run();
}

}  // namespace hivefs
