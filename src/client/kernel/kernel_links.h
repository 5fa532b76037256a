#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "client/kernel/kernel_grants.h"

namespace hivefs {

// The nodes whose link count the kernel may be about to decrement (docs/kernel.md). This class does
// no I/O.
class KernelLinks {
 public:
  using EntryKey = KernelGrants::EntryKey;

  // An UNLINK request, or a RENAME request that replaces a name.
  struct Removal {
    std::shared_ptr<const SentReply> reply;  // Null until it is answered.
  };
  enum class RemovalState : uint8_t { kNone, kAnswered, kRunning };

  // For each entry of a reply.
  void AddEntry(const EntryKey& key, KernelNodeId node);
  // The lookup of `thread` has found `node`, or 0, so that thread has no other node for `key`.
  // Thread 0 stands for several callers, and is ignored.
  void RecordLookup(pid_t thread, const EntryKey& key, KernelNodeId node);
  // Returns each node that the kernel's entry may have, for `thread` if that is set. A request to
  // remove it names none.
  std::vector<KernelNodeId> ListNodes(const EntryKey& key,
                                      std::optional<pid_t> thread = std::nullopt) const;
  void RemoveEntry(const EntryKey& key);
  void RemoveEntry(const EntryKey& key, KernelNodeId node);
  void MoveEntry(const EntryKey& source, const EntryKey& target, bool is_exchange);
  // For FORGET. Unless it `is_last`, an earlier reply can create the node again.
  void ForgetNode(KernelNodeId node, bool is_last);

  // For a removal of an entry of `node`. It has no effect unless that is the only one.
  void SetLastEntryRemoved(KernelNodeId node, bool is_removed);
  void RecordPrune(KernelNodeId node) { nameless_nodes_.insert(node); }
  // True if this host has removed or pruned the node's last entry, so that no cached name keeps it.
  bool IsNameless(KernelNodeId node) const { return nameless_nodes_.contains(node); }

  void AddRemoval(KernelNodeId node, std::shared_ptr<const Removal> removal);
  // Returns kNone once the reply to each removal of `node` is applied.
  RemovalState GetRemovalState(KernelNodeId node);

  // kAssigning is a reply that the kernel applies under the node's lock, and never discards.
  enum class ReplyKind : uint8_t { kCreating, kAssigning, kOther };
  void RecordLinkCount(KernelNodeId node, uint32_t link_count, ReplyKind kind);
  void RecordDecrement(KernelNodeId node);
  // True if the replies alone prove a link count of at least 2 in the kernel.
  bool HasSecondLink(KernelNodeId node) const { return count_bounds_.contains(node); }

 private:
  struct CountBound {
    uint32_t min_count = 0;
    bool is_assigned = false;  // It omits the replies before a kAssigning one.
  };

  void LowerCountBound(KernelNodeId node, uint32_t link_count);

  absl::flat_hash_map<KernelNodeId, CountBound> count_bounds_;  // Only those of at least 2.
  // Each entry is in both, with the hash of its key.
  absl::btree_set<std::pair<size_t, KernelNodeId>> entries_by_key_;
  absl::btree_set<std::pair<KernelNodeId, size_t>> entries_by_node_;
  // The last threads that have found an element of `entries_by_node_` outdated.
  absl::flat_hash_map<std::pair<KernelNodeId, size_t>, std::vector<pid_t>> excluded_threads_;
  absl::flat_hash_map<KernelNodeId, std::vector<std::shared_ptr<const Removal>>> removals_;
  absl::flat_hash_set<KernelNodeId> nameless_nodes_;
};

}  // namespace hivefs
