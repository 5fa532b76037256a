#include "chunk_store/coding/batch_plan.h"

#include <bit>

#include "base/checksum.h"
#include "transfer/coding/fragment_codec.h"

namespace hivefs {
namespace {

// Among equal positions it prefers those from `first_position` on, which spreads the copies.
uint32_t SelectCopyPositions(const ShardMap& map, std::span<const NodeId> nodes,
                             MemberStates states, uint32_t first_position) {
  uint32_t selected = 0;
  std::vector<std::string_view> racks;
  while (racks.size() < GetCopyCount(GetErasureCode(map))) {
    std::vector<std::tuple<bool, int64_t, size_t, uint32_t>> costs;
    for (size_t distance = 0; distance < nodes.size(); ++distance) {
      const auto position = static_cast<uint32_t>((first_position + distance) % nodes.size());
      if (!HasPosition(states.responsive_positions & ~selected, position)) continue;
      const std::string_view rack = map.FindNode(nodes[position])->rack;
      costs.emplace_back(!HasPosition(states.usable_positions, position),
                         rack.empty() ? 0 : std::ranges::count(racks, rack), distance, position);
    }
    const uint32_t position = std::get<uint32_t>(std::ranges::min(costs));
    selected |= 1U << position;
    racks.emplace_back(map.FindNode(nodes[position])->rack);
  }
  return selected;
}

}  // namespace

void AssignLayouts(const ShardMap& map, ShardId shard, MemberStates states,
                   StoreChunksCommand& command) {
  const std::span<const NodeId> nodes = GetPositions(map, shard);
  const bool are_all_usable = std::popcount(states.usable_positions) == std::ssize(nodes);
  std::array<uint32_t, kMaxFragmentCount> copy_positions{};  // By the first position.
  for (StoredChunkHeader& chunk : command.chunks) {
    ChunkLayout& layout = chunk.layout.emplace(chunk.layout.value_or(ChunkLayout()));
    layout.copy_positions = 0;
    if (are_all_usable && layout.encoding.stored_size >= kMinCodedChunkSize) continue;
    const uint32_t first = GetFragmentPosition(GetErasureCode(map), chunk.descriptor.hash, 0);
    if (copy_positions[first] == 0)
      copy_positions[first] = SelectCopyPositions(map, nodes, states, first);
    layout.copy_positions = copy_positions[first];
  }
}

Result<std::vector<std::vector<ChecksummedRecord>>> MakePositionRecords(
    ErasureCode code, const StoreChunksCommand& command, const BufferList& chunk_bytes) {
  std::vector<std::vector<ChecksummedRecord>> records(code.GetFragmentCount());
  for (auto bytes = chunk_bytes.begin(); const StoredChunkHeader& chunk : command.chunks) {
    const EncodedChunk copy{chunk.descriptor, chunk.compression, *bytes++};
    const ChunkLayout layout = chunk.layout.value_or(ChunkLayout());
    if (layout.copy_positions != 0) {
      for (uint32_t position = 0; position < records.size(); ++position) {
        if (HasPosition(layout.copy_positions, position))
          records[position].push_back({copy, chunk.checksum});
      }
      continue;
    }
    std::vector<EncodedChunk> fragments = EncodeFragments(code, copy, layout.encoding);
    HIVEFS_TRY(CheckParity(fragments));
    for (uint32_t index = 0; index < fragments.size(); ++index) {
      const uint32_t checksum = ComputeCrc32c(fragments[index].bytes.view());
      records[GetFragmentPosition(code, chunk.descriptor.hash, index)].push_back(
          {std::move(fragments[index]), checksum});
    }
  }
  return records;
}

}  // namespace hivefs
