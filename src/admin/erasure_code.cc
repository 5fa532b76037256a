#include "admin/erasure_code.h"

#include <map>

#include "protocol/chunk_layout.h"

namespace hivefs {

Status SelectErasureCode(std::string_view text, PoolLayout& layout) {
  const ErasureCode code = HIVEFS_TRY(ParseErasureCode(text));
  const uint32_t fragment_count = code.GetFragmentCount();
  if (layout.nodes.size() < fragment_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code {} needs at least {} nodes, but the pool has {}; add nodes, "
                     "or choose a smaller code or --replicas",
                     FormatErasureCode(code), fragment_count, layout.nodes.size());
  }
  // The loss of a rack must cost no more than the parity. A node with no rack is a rack of its own.
  std::map<std::string, uint32_t> rack_sizes;
  uint32_t placeable_count = 0;
  for (const NodeInfo& node : layout.nodes) {
    if (node.rack.empty() || ++rack_sizes[node.rack] <= code.parity_count) ++placeable_count;
  }
  if (placeable_count < fragment_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code {} needs {} nodes in at least {} racks, with at most {} of "
                     "them in one rack, but the pool's {} racks offer {}; add racks, or name no "
                     "racks if the pool need not survive the loss of one",
                     FormatErasureCode(code), fragment_count,
                     (fragment_count + code.parity_count - 1) / code.parity_count,
                     code.parity_count, rack_sizes.size(), placeable_count);
  }
  layout.erasure_code = code;
  layout.replica_count = GetCopyCount(code);
  return {};
}

std::string DescribeRedundancy(const ShardMap& map) {
  return map.erasure_code ? "erasure code " + FormatErasureCode(*map.erasure_code)
                          : fmt::format("{} replicas", map.replica_count);
}

}  // namespace hivefs
