#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "client/kernel/kernel_grants.h"

namespace hivefs {

// The nodes whose link count the kernel may be about to decrement (docs/development/kernel.md).
// This class does no I/O.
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
  void RecordLookup(pid_t thread, const EntryKey& key, KernelNodeId node);
  // Returns each node that the kernel's entry may have, for `thread` if that is set. A request to
  // remove it names none.
  std::vector<KernelNodeId> ListNodes(const EntryKey& key,
                                      std::optional<pid_t> thread = std::nullopt) const;
  // Returns up to `max_count` of the entries other than `key` that may have `node`.
  std::vector<EntryKey> ListOtherEntries(KernelNodeId node, const EntryKey& key,
                                         size_t max_count) const;
  bool HasOtherEntry(KernelNodeId node, const EntryKey& key) const {
    return !ListOtherEntries(node, key, 1).empty();
  }
  void RemoveEntry(const EntryKey& key);
  void RemoveEntry(const EntryKey& key, KernelNodeId node);
  void MoveEntry(const EntryKey& source, const EntryKey& target, bool is_exchange);
  void ForgetNode(KernelNodeId node);

  // For a removal of an entry of `node`. It has no effect unless that is the only one.
  void SetLastEntryRemoved(KernelNodeId node, bool is_removed);
  void RecordPrune(KernelNodeId node) { nameless_nodes_.insert(node); }
  // True if this host has removed or pruned the node's last entry, so that no cached name keeps it.
  bool IsNameless(KernelNodeId node) const { return nameless_nodes_.contains(node); }

  void AddRemoval(KernelNodeId node, std::shared_ptr<const Removal> removal);
  // Returns kNone once the reply to each removal of `node` is applied.
  RemovalState GetRemovalState(KernelNodeId node);

 private:
  // Each entry is in both, with the hash of its key.
  absl::btree_set<std::pair<size_t, KernelNodeId>> entries_by_key_;
  absl::btree_map<std::pair<KernelNodeId, size_t>, EntryKey> entries_by_node_;
  // The last threads that have found an element of `entries_by_node_` outdated.
  absl::flat_hash_map<std::pair<KernelNodeId, size_t>, std::vector<pid_t>> excluded_threads_;
  absl::flat_hash_map<KernelNodeId, std::vector<std::shared_ptr<const Removal>>> removals_;
  absl::flat_hash_set<KernelNodeId> nameless_nodes_;
};

}  // namespace hivefs
