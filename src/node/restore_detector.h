#pragma once

#include "async/semaphore.h"
#include "node/node.h"
#include "node/node_files.h"
#include "raft/raft_host.h"

namespace hivefs {

// Recognizes a restored first disk by its DiskGeneration, which is then behind that of the state
// directory. It cannot recognize a restore of both, so no rule may trust a disk because of it.
class RestoreDetector {
 public:
  // The arguments outlive this object.
  RestoreDetector(Disk& disk, const NodeOptions& options) : disk_(disk), options_(options) {}

  // Call once, before a replica is opened.
  Task<> CompareGenerations();
  // Durable on return, unless the state directory is unwritable.
  Task<> RecordLastNodeId(NodeId last_node_id);
  // Call once the node's replicas are open. `raft` outlives the task.
  Task<> AdvanceGenerations(RaftHost& raft);

  // True, also after a restart, until all replicas have recovered.
  bool is_restored() const { return is_restored_; }
  // See RaftHostOptions::last_node_id.
  NodeId last_node_id() const { return generation_.last_node_id; }

 private:
  std::string GetFileName() const;
  Task<DiskGeneration> LoadGeneration(std::string directory) const;
  Task<> SaveGeneration();

  Disk& disk_;
  const NodeOptions& options_;
  DiskGeneration generation_;
  NodeId map_last_node_id_;
  bool is_restored_ = false;
  bool has_logged_error_ = false;
  Semaphore save_mutex_{1};
};

}  // namespace hivefs
