#pragma once

#include "client/content/file_reader.h"
#include "client/snapshots/snapshot_prefetcher.h"
#include "protocol/snapshot_catalog.h"

namespace hivefs {

// Reads snapshots for one host. What it reads never changes, so it uses no journal, no lease and no
// open file. It belongs to the main loop.
//
// After the removal of a snapshot, a read that needs the hive fails with ESTALE.
class SnapshotReader {
 public:
  using InodePointer = SnapshotCache::InodePointer;

  // The names are valid until `expiry`.
  struct NameList {
    std::vector<NamedSnapshot> snapshots;
    TimePoint expiry;
  };

  // `cache_bytes` bounds the cached inodes, directory pages and file maps.
  SnapshotReader(ShardRouter& router, HostChunkCache& chunks, ReaderRegistry& registry,
                 uint64_t cache_bytes);

  // False until the pool's levels permit snapshots.
  bool IsSupported() const { return CheckSnapshotLevels(*router_.GetShardMap()).ok(); }
  Task<Result<NameList>> ListSnapshots(ProjectId project);

  Task<Result<InodePointer>> GetInode(SnapshotId snapshot, InodeId inode) {
    return metadata_.GetInode({snapshot, inode});
  }
  // Returns nullptr if the name is absent.
  Task<Result<InodePointer>> Lookup(SnapshotId snapshot, InodeId directory, std::string name);
  // Lists up to `max_count` entries after `cookie`, without the dot names. An empty result is the
  // end.
  Task<Result<std::vector<SnapshotEntry>>> ReadDirectory(SnapshotId snapshot, InodeId directory,
                                                         uint64_t cookie, size_t max_count);
  // As in FileContent. `inode` is a regular file.
  Task<Result<BufferList>> Read(SnapshotId snapshot, InodeId inode, uint64_t offset, size_t length);
  Task<Result<uint64_t>> Seek(SnapshotId snapshot, InodeId inode, uint64_t offset, int whence);

 private:
  // The cached file map and the readahead of a file.
  struct OpenFile {
    OpenFile(SnapshotReader& owner, SnapshotId snapshot, const Inode& inode)
        : view(inode, owner.extent_budget_),
          reader(owner.router_, nullptr, owner.chunks_, owner.registry_, view, snapshot) {}

    FileView view;
    FileReader reader;
  };

  Result<std::shared_ptr<OpenFile>> GetFile(SnapshotId snapshot, const Inode& inode);
  Task<> CloseIdleFiles();

  ShardRouter& router_;
  HostChunkCache& chunks_;
  ReaderRegistry& registry_;
  SnapshotMetadata metadata_;
  SnapshotPrefetcher prefetcher_{metadata_, chunks_};
  ExtentBudget extent_budget_;
  RecentInodeMap<OpenFile> files_;
  TaskScope tasks_;
};

}  // namespace hivefs
