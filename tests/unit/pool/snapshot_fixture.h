#pragma once

#include <filesystem>

#include "client/snapshots/snapshot_reader.h"
#include "simulation/cluster/simulated_cluster.h"

namespace hivefs {

inline Task<Result<SnapshotInfo>> RequestSnapshot(ShardRouter& router, std::string name) {
  return router.Call(kControlShard,
                     CreateSnapshotRequest{kRootProject, std::move(name), GenerateRandom()});
}

inline Task<Result<std::string>> ReadSnapshotInode(SimulatedMount& mount, SnapshotId snapshot,
                                                   InodeId inode) {
  const BufferList bytes =
      HIVEFS_CO_TRY(co_await mount.filesystem().GetSnapshotReader().Read(snapshot, inode, 0, kGiB));
  co_return std::string(JoinBuffers(bytes).view());
}

// `path` is absolute. Fails with ENOENT if it is absent.
inline Task<Result<std::string>> ReadSnapshotFile(SimulatedMount& mount, SnapshotId snapshot,
                                                  std::filesystem::path path) {
  SnapshotReader& reader = mount.filesystem().GetSnapshotReader();
  InodeId inode = kRootInode;
  for (const std::filesystem::path& name : path.relative_path()) {
    const auto child = HIVEFS_CO_TRY(co_await reader.Lookup(snapshot, inode, name));
    if (!child) co_return Status::FromErrno(ENOENT, path.native());
    inode = child->id;
  }
  co_return co_await ReadSnapshotInode(mount, snapshot, inode);
}

}  // namespace hivefs
