#include "audit/record_count.h"

#include <bit>

#include "protocol/chunk_layout.h"

namespace hivefs::audit {

RecordCount CountRecords(ErasureCode code, const ShardInfo& shard, const ChunkHash& hash,
                         const Tally& tally) {
  const ChunkLayout layout = tally.layout.value_or(ChunkLayout());
  RecordCount count{.expected_count = CountAssignedRecords(code, layout)};
  uint32_t fragment_indexes = 0;
  uint32_t copy_count = 0;
  for (const auto& [node, fragment, is_on_replica] : tally.records) {
    if (!is_on_replica) {
      ++count.foreign_count;
      continue;
    }
    const std::optional<uint32_t> position = FindPosition(shard, node);
    if (!position || !GetRecordAssignment(code, hash, layout, *position).Matches(fragment))
      ++count.unassigned_count;
    if (!fragment) {
      ++copy_count;
    } else if (fragment->encoding == layout.encoding && fragment->index < kMaxFragmentCount) {
      fragment_indexes |= 1U << fragment->index;
    }
  }
  const auto fragment_count = static_cast<uint32_t>(std::popcount(fragment_indexes));
  count.distinct_count = layout.copy_positions != 0 ? copy_count : fragment_count;
  count.is_readable = copy_count > 0 || fragment_count >= code.data_count;
  return count;
}

bool HasAssignedRecord(const ShardInfo& shard, NodeId node, const Tally& tally) {
  const std::optional<uint32_t> position = FindPosition(shard, node);
  return position && tally.layout &&
         (tally.layout->copy_positions == 0 ||
          HasPosition(tally.layout->copy_positions, *position));
}

}  // namespace hivefs::audit
