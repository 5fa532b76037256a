#pragma once

#include "async/semaphore.h"
#include "node/reconciler.h"
#include "protocol/disk_admin.h"

namespace hivefs {

// Serves protocol/disk_admin.h on the main loop, and removes each disk that a drain has emptied.
// The compactor moves the chunks. A disk has the same index in DataDirectories and ContainerTable.
class DiskService {
 public:
  explicit DiskService(NodeComponents& components);

  bool HasRecentChange() const { return GetTime() < change_expiry_time_; }

 private:
  template <typename Request>
  void ServeRequest();
  Task<Result<ListDisksReply>> HandleRequest(ListDisksRequest request);
  Task<Result<AddDiskReply>> HandleRequest(AddDiskRequest request);
  Task<Result<EmptyReply>> HandleRequest(DrainDiskRequest request);
  Status CheckChangeIsAllowed() const;
  // Returns the index of the disk at `path`, unless it is removed.
  std::optional<size_t> FindDisk(const std::string& path) const;
  Status CheckRemainingSpace(size_t index) const;
  Task<Status> RemoveFailedDisk(size_t index);
  Task<> RemoveDrainedDisks();

  NodeComponents& components_;
  DataDirectories& directories_ = components_.directories;
  ContainerTable& table_ = components_.chunk_store->GetContainerTable();
  Semaphore mutex_{1};
  size_t added_count_ = 0;
  TimePoint change_expiry_time_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
  TaskScope tasks_;
};

}  // namespace hivefs
