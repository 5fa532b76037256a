#pragma once

#include "client/snapshots/snapshot_reader.h"
#include "client/space_reporter.h"
#include "protocol/control_host_status.h"

namespace hivefs {

// A host that reads one snapshot and nothing else. It has no journal, and the hive keeps no state
// about it. It belongs to the main loop.
class SnapshotHost {
 public:
  // Uses the addresses, the timeout and the caches of `options`. `subdirectory` is a path in the
  // snapshot `name`, without symlinks.
  static Task<Result<std::unique_ptr<SnapshotHost>>> Start(Environment& environment,
                                                           FilesystemOptions options,
                                                           std::string name,
                                                           std::string subdirectory);
  SnapshotHost(Environment& environment, const FilesystemOptions& options,
               std::unique_ptr<RpcEndpoint> endpoint, std::unique_ptr<ShardRouter> router);

  SnapshotId snapshot() const { return snapshot_; }
  InodeId root() const { return root_; }
  SnapshotReader& reader() { return reader_; }
  Task<Result<FilesystemSpace>> GetSpace() { return space_.GetSpace(); }
  HostStatus GetHostStatus() const;

  uint64_t operation_count = 0;

 private:
  Task<Status> SelectRoot(std::string name, std::string subdirectory);

  const std::unique_ptr<RpcEndpoint> endpoint_;
  const std::unique_ptr<ShardRouter> router_;
  HostChunkCache chunks_;
  ReaderRegistry registry_;
  SnapshotReader reader_;
  SpaceReporter space_{*router_};
  SnapshotId snapshot_;
  InodeId root_ = kRootInode;
};

}  // namespace hivefs
