#pragma once

#include <map>
#include <optional>

#include "control/copy_debts.h"

namespace hivefs {

// The nodes that give up chunk replicas: those that stay behind the uploads, and those that stay
// marked as slow. Only a load shows whether such a node has recovered. So it regains its share
// after a period without a mark or a debt, which is longer after each relapse.
class LongSlowNodes {
 public:
  explicit LongSlowNodes(Duration dead_node_timeout) : dead_node_timeout_(dead_node_timeout) {}

  // Returns true if nodes() has changed.
  bool UpdateNodes(const ShardMap& map, const CopyDebts& debts, TimePoint now);
  const PrefixLimits& nodes() const { return nodes_; }

 private:
  struct NodeHistory {
    std::optional<TimePoint> mark_time;  // When this leader first saw the present mark.
    TimePoint fault_time;                // When it last had a mark or a debt.
    TimePoint limit_time;                // When its limit was last lowered or removed.
    int recovery_factor = 0;             // In units of dead_node_timeout.
  };

  // Returns the number of hash prefixes that `node` should keep, or nullopt for no change.
  std::optional<uint32_t> SelectPrefixLimit(const ShardMap& map, NodeId node, uint32_t prefix_count,
                                            const CopyDebts& debts, TimePoint now) const;
  void SetPrefixLimit(NodeId node, uint32_t prefix_count, TimePoint now);

  const Duration dead_node_timeout_;
  std::map<NodeId, NodeHistory> histories_;
  PrefixLimits nodes_;
};

}  // namespace hivefs
