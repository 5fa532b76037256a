#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <vector>

#include "client/kernel/kernel_grants.h"

namespace hivefs {

// The nodes whose link count the kernel may be about to decrement (docs/kernel.md). This class does
// no I/O, and has no directories.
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
  // Returns each node that the kernel's entry may have. A request to remove it names none.
  std::vector<KernelNodeId> ListNodes(const EntryKey& key) const;
  void RemoveEntry(const EntryKey& key);
  void MoveEntry(const EntryKey& source, const EntryKey& target, bool is_exchange);
  void RemoveNode(KernelNodeId node);

  void AddRemoval(KernelNodeId node, std::shared_ptr<const Removal> removal);
  // Returns kNone once the reply to each removal of `node` is applied.
  RemovalState GetRemovalState(KernelNodeId node);

 private:
  // Each entry is in both, with the hash of its key.
  absl::btree_set<std::pair<size_t, KernelNodeId>> entries_by_key_;
  absl::btree_set<std::pair<KernelNodeId, size_t>> entries_by_node_;
  absl::flat_hash_map<KernelNodeId, std::vector<std::shared_ptr<const Removal>>> removals_;
};

}  // namespace hivefs
