#include "protocol/chunk_layout.h"

#include <absl/strings/numbers.h>

#include <algorithm>
#include <bit>
#include <map>

namespace hivefs {
namespace {

Status CheckFragmentCounts(ErasureCode code) {
  if (code.parity_count == 0 || code.parity_count > kMaxParityCount ||
      code.data_count <= code.parity_count ||
      code.data_count > kMaxFragmentCount - code.parity_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code is {}; M must be from 1 to {}, K greater than M, and K+M at "
                     "most {}",
                     FormatErasureCode(code), kMaxParityCount, kMaxFragmentCount);
  }
  return {};
}

}  // namespace

Result<ErasureCode> ParseErasureCode(std::string_view text) {
  const size_t separator = text.find('+');
  const auto parse_count = [](std::string_view digits, uint32_t& count) {
    return digits.find('+') == std::string_view::npos &&
           absl::SimpleAtoi(std::string(digits), &count);
  };
  ErasureCode code;
  if (separator == std::string_view::npos ||
      !parse_count(text.substr(0, separator), code.data_count) ||
      !parse_count(text.substr(separator + 1), code.parity_count)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code is {:?}; expected K+M, the counts of data and parity "
                     "fragments, such as 4+2",
                     text);
  }
  HIVEFS_TRY(CheckFragmentCounts(code));
  return code;
}

std::string FormatErasureCode(ErasureCode code) {
  return fmt::format("{}+{}", code.data_count, code.parity_count);
}

Status CheckErasureCode(ErasureCode code, std::span<const NodeInfo> nodes) {
  HIVEFS_TRY(CheckFragmentCounts(code));
  const uint32_t fragment_count = code.GetFragmentCount();
  if (nodes.size() < fragment_count) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "the erasure code {} needs at least {} nodes, but the pool has {}; add nodes, "
                     "or choose a smaller code",
                     FormatErasureCode(code), fragment_count, nodes.size());
  }
  // The loss of a rack must cost no more than the parity. A node with no rack is a rack of its own.
  std::map<std::string, uint32_t> rack_sizes;
  uint32_t placeable_count = 0;
  for (const NodeInfo& node : nodes) {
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
  return {};
}

std::span<const NodeId> GetPositions(const ShardMap& map, ShardId shard) {
  const ShardInfo* info = map.FindShard(shard);
  if (info == nullptr || !info->positions) return {};
  return *info->positions;
}

std::optional<uint32_t> FindPosition(const ShardInfo& shard, NodeId node) {
  if (!shard.positions) return std::nullopt;
  const auto member = std::ranges::find(*shard.positions, node);
  if (member == shard.positions->end()) return std::nullopt;
  return static_cast<uint32_t>(member - shard.positions->begin());
}

Extension<ChunkLayout> GetChunkLayout(const ShardMap& map, const ChunkIndexEntry& entry) {
  if (entry.layout || entry.size == 0 || !map.erasure_code) return entry.layout;
  const uint32_t copy_count = std::min(map.replica_count, map.erasure_code->GetFragmentCount());
  return ChunkLayout{.copy_positions = (1U << copy_count) - 1,
                     .encoding = {.stored_size = entry.size}};
}

uint32_t GetFragmentIndex(ErasureCode code, const ChunkHash& hash, uint32_t position) {
  return (position + hash.bytes.back()) % code.GetFragmentCount();
}

uint32_t GetFragmentPosition(ErasureCode code, const ChunkHash& hash, uint32_t fragment_index) {
  const uint32_t count = code.GetFragmentCount();
  return (fragment_index + count - GetFragmentIndex(code, hash, 0)) % count;
}

RecordAssignment GetRecordAssignment(ErasureCode code, const ChunkHash& hash,
                                     const ChunkLayout& layout, uint32_t position) {
  if (layout.copy_positions != 0)
    return {.has_record = HasPosition(layout.copy_positions, position)};
  return {.has_record = true,
          .fragment =
              FragmentId{.encoding = layout.encoding,
                         .data_count = static_cast<uint8_t>(code.data_count),
                         .index = static_cast<uint8_t>(GetFragmentIndex(code, hash, position))}};
}

bool IsRecordOfLayout(const ChunkLayout& layout, const Extension<FragmentId>& record) {
  return layout.copy_positions != 0 ? !record : record && record->encoding == layout.encoding;
}

uint32_t CountAssignedRecords(ErasureCode code, const ChunkLayout& layout) {
  return layout.copy_positions != 0 ? std::popcount(layout.copy_positions)
                                    : code.GetFragmentCount();
}

uint32_t CountRequiredRecords(ErasureCode code, const ChunkLayout& layout) {
  return layout.copy_positions != 0 ? 1 : code.data_count;
}

uint32_t SelectReadPositions(ErasureCode code, const ChunkHash& hash, uint32_t avoided_positions) {
  uint32_t positions = 0;
  for (uint32_t index = 0, count = 0; index < code.GetFragmentCount() && count < code.data_count;
       ++index) {
    const uint32_t position = GetFragmentPosition(code, hash, index);
    if (HasPosition(avoided_positions, position)) continue;
    positions |= 1U << position;
    ++count;
  }
  return positions;
}

bool HasEarlierCopy(ErasureCode code, const ChunkHash& hash, const ChunkLayout& layout,
                    uint32_t avoided_positions, uint32_t position) {
  for (uint32_t index = 0; index < GetFragmentIndex(code, hash, position); ++index) {
    const uint32_t earlier_position = GetFragmentPosition(code, hash, index);
    if (HasPosition(layout.copy_positions & ~avoided_positions, earlier_position)) return true;
  }
  return false;
}

}  // namespace hivefs
