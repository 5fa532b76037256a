#pragma once

#include <map>
#include <set>

#include "metadata/leader/shard_context.h"
#include "protocol/chunk_admin.h"

namespace hivefs::metadata {

// Tracks whether the first disks of a shard's nodes have space for more metadata. A node whose disk
// is full cannot even delete. It asks in the background, and only while its answer is used.
class MetadataSpace {
 public:
  explicit MetadataSpace(const ShardContext& context) : context_(context) {}

  bool IsExhausted();

 private:
  Task<> RefreshWhileUsed();
  Task<> RefreshNode(NodeInfo node);

  const ShardContext& context_;
  bool is_used_ = false;
  bool is_exhausted_ = false;
  std::map<NodeId, FirstDiskLevel> levels_;  // A node whose level is unknown has no entry.
  std::set<NodeId> queried_nodes_;           // Each has one request in `requests_`.
  TaskScope requests_;
  TaskScope scope_;
};

}  // namespace hivefs::metadata
