#pragma once

// Requests to a node (ShardId 0) about its data directories. Each is idempotent, and fails if the
// receiver is not `node`.

#include <string>
#include <vector>

#include "base/ids.h"
#include "protocol/method.h"

namespace hivefs {

enum class DiskState : uint8_t {
  kActive,
  // Its chunks move to the other disks. The first disk stays in this state, and keeps the metadata.
  kDraining,
  kRemoved,  // The node no longer uses it.
  kFailed,   // Until it is replaced or removed, or the node restarts.
};

struct DiskReport {
  std::string path;
  DiskState state = DiskState::kActive;
  // Of its filesystem; 0 for a failed disk.
  uint64_t total_bytes = 0;
  uint64_t free_bytes = 0;
  uint64_t container_count = 0;
  uint64_t container_bytes = 0;
  uint64_t live_bytes = 0;  // What a drain has to move.
};

struct ListDisksReply {
  std::vector<DiskReport> disks;  // Without the removed ones. The first has the metadata.
};

struct ListDisksRequest {
  static constexpr Method kMethod{
      .name = "node.ListDisks", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = ListDisksReply;

  NodeId node;
};

struct AddDiskReply {
  bool needs_restart = false;  // The directory has containers, which only a start recovers.
};

// Makes the node use the existing directory `path`, also after restarts. It may be the path of a
// failed or removed disk.
struct AddDiskRequest {
  static constexpr Method kMethod{
      .name = "node.AddDisk", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = AddDiskReply;

  NodeId node;
  std::string path;
};

// Starts or cancels a drain, which continues after restarts. It removes a failed disk at once.
struct DrainDiskRequest {
  static constexpr Method kMethod{
      .name = "node.DrainDisk", .allowed_roles = kAdminRoles, .min_level = kLevel1};
  using Reply = EmptyReply;

  NodeId node;
  std::string path;
  bool cancels = false;
};

}  // namespace hivefs
