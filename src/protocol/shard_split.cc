#include "protocol/shard_split.h"

#include <algorithm>
#include <bit>

namespace hivefs {
namespace {

constexpr uint32_t kSplitIdBase = 1U << 31;
constexpr int kPathBits = 16;
constexpr int kMaxDepth = kPathBits - 1;

uint32_t GetPath(ShardId shard) {
  return shard.value < kSplitIdBase ? 1 : shard.value % (1U << kPathBits);
}

int GetDepth(ShardId shard) { return std::bit_width(GetPath(shard) | 1) - 1; }

ShardId MakeShardId(ShardId original, uint32_t path) {
  return path == 1 ? original : ShardId{kSplitIdBase + (original.value << kPathBits) + path};
}

// Each shard has an interval of keys, which its children halve. Original ids ascend with their
// ranges, so the chunk shards of a map are sorted by key.
uint64_t GetBeginKey(ShardId shard) {
  const uint32_t aligned_path = GetPath(shard) << (kMaxDepth - GetDepth(shard));
  return (uint64_t{GetOriginalShard(shard).value} << kMaxDepth) +
         (aligned_path % (1U << kMaxDepth));
}

uint64_t GetEndKey(ShardId shard) {
  return GetBeginKey(shard) + (1U << (kMaxDepth - GetDepth(shard)));
}

// Returns the descendant `id` of `shard`, or `shard` if it has that id.
std::optional<ShardInfo> MakeDescendant(ShardInfo shard, ShardId id) {
  while (shard.id != id) {
    if (!CanSplitShard(shard) || !IsAncestorShard(shard.id, id)) return std::nullopt;
    std::array<ShardInfo, 2> children = MakeChildShards(shard);
    shard = std::move(children[GetBeginKey(id) < GetEndKey(children[0].id) ? 0 : 1]);
  }
  return shard;
}

}  // namespace

ShardId GetOriginalShard(ShardId shard) {
  return shard.value < kSplitIdBase ? shard : ShardId{(shard.value - kSplitIdBase) >> kPathBits};
}

ShardId GetParentShard(ShardId shard) {
  const uint32_t path = GetPath(shard);
  return path <= 1 ? ShardId{} : MakeShardId(GetOriginalShard(shard), path / 2);
}

std::array<ShardId, 2> GetChildShards(ShardId shard) {
  const ShardId original = GetOriginalShard(shard);
  return {MakeShardId(original, 2 * GetPath(shard)),
          MakeShardId(original, (2 * GetPath(shard)) + 1)};
}

bool IsAncestorShard(ShardId ancestor, ShardId descendant) {
  while ((descendant = GetParentShard(descendant))) {
    if (descendant == ancestor) return true;
  }
  return false;
}

bool CanSplitShard(const ShardInfo& shard) {
  return shard.range_end - shard.range_begin >= 2 && GetDepth(shard.id) < kMaxDepth;
}

std::array<ShardInfo, 2> MakeChildShards(const ShardInfo& shard) {
  std::array<ShardInfo, 2> children = {shard, shard};
  const std::array<ShardId, 2> ids = GetChildShards(shard.id);
  children[0].id = ids[0];
  children[1].id = ids[1];
  children[0].range_end = children[1].range_begin = (shard.range_begin + shard.range_end) / 2;
  return children;
}

bool SplitUntilShardExists(ShardMap& map, ShardId shard) {
  for (bool has_split = false;; has_split = true) {
    const std::span<const ShardInfo> shards = FindOverlappingShards(map, shard);
    if (shards.empty() || !IsAncestorShard(shards[0].id, shard) ||
        !MakeDescendant(shards[0], shard))
      return has_split;
    const std::array<ShardInfo, 2> children = MakeChildShards(shards[0]);
    const auto parent = map.chunk_shards.begin() + (shards.data() - map.chunk_shards.data());
    *parent = children[1];
    map.chunk_shards.insert(parent, children[0]);
  }
}

bool AddMissingSplits(const ShardMap& source, ShardMap& map) {
  bool has_split = false;
  for (const ShardInfo& shard : source.chunk_shards)
    has_split |= SplitUntilShardExists(map, shard.id);
  return has_split;
}

uint64_t GetSplitDigest(const ShardMap& map) {
  constexpr uint64_t kMultiplier = 0x9e3779b97f4a7c15;
  uint64_t digest = 0;
  for (const ShardInfo& shard : map.chunk_shards) digest = (digest + shard.id.value) * kMultiplier;
  return digest;
}

std::span<const ShardInfo> FindOverlappingShards(const ShardMap& map, ShardId shard) {
  const auto get_begin_key = [](const ShardInfo& info) { return GetBeginKey(info.id); };
  const auto get_end_key = [](const ShardInfo& info) { return GetEndKey(info.id); };
  const auto first =
      std::ranges::upper_bound(map.chunk_shards, GetBeginKey(shard), {}, get_end_key);
  return {first, std::ranges::lower_bound(first, map.chunk_shards.end(), GetEndKey(shard), {},
                                          get_begin_key)};
}

bool IsShardSplit(const ShardMap& map, ShardId shard) {
  return FindOverlappingShards(map, shard).size() > 1;
}

std::optional<PrefixRange> FindPrefixRange(const ShardMap& map, ShardId shard) {
  const std::span<const ShardInfo> shards = FindOverlappingShards(map, shard);
  if (shards.empty()) return std::nullopt;
  if (shards.size() > 1) return PrefixRange{shards.front().range_begin, shards.back().range_end};
  const std::optional<ShardInfo> info = MakeDescendant(
      {.id = shards[0].id, .range_begin = shards[0].range_begin, .range_end = shards[0].range_end},
      shard);
  if (!info) return std::nullopt;
  return PrefixRange{info->range_begin, info->range_end};
}

bool HasSameOriginalChunkShards(const ShardMap& current, const ShardMap& next) {
  uint32_t range_end = 0;
  for (const ShardInfo& shard : next.chunk_shards) {
    // The round trip rejects ids with the paths 0 and 1.
    if (GetPath(shard.id) == 0 ||
        MakeShardId(GetOriginalShard(shard.id), GetPath(shard.id)) != shard.id ||
        FindPrefixRange(current, shard.id) != PrefixRange{range_end, shard.range_end} ||
        shard.range_begin != range_end) {
      return false;
    }
    range_end = shard.range_end;
  }
  return range_end == kHashPrefixCount;
}

}  // namespace hivefs
