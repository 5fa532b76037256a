#pragma once

#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

// Tracks whether the first disks of a shard's nodes have space for more metadata. A node whose disk
// is full cannot even delete. It refreshes their statuses in the background, and only while its
// answer is used.
class MetadataSpace {
 public:
  explicit MetadataSpace(const ShardContext& context) : context_(context) {}

  bool IsExhausted();

 private:
  Task<> RefreshWhileUsed();
  Task<> RefreshNode(NodeId node);
  void UpdateExhaustion();

  const ShardContext& context_;
  bool is_used_ = false;
  bool is_exhausted_ = false;
  TaskScope scope_;
};

}  // namespace hivefs::metadata
