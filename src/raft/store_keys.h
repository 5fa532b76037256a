#pragma once

// Raft's keys and values in the node's key-value store (docs/development/formats/raft-log.md).

#include <string>

#include "base/key.h"
#include "raft/types.h"

namespace hivefs {

inline constexpr uint32_t kRaftFormatVersion = 1;

enum class RaftKeyType : char {
  kLogAnchor = 'n',
  kCheckpoint = 'c',
  kApplied = 'a',
  kTombstone = 't',
  kData = 'd',
};

// The key spaces of one replica. A snapshot is received into the replicated space that is not in
// use.
enum class RaftKeySpace : uint8_t { kReplicatedEven, kReplicatedOdd, kLocal };

inline std::string MakeRaftKey(RaftKeyType type) { return MakeKey('R', static_cast<char>(type)); }
inline std::string MakeRaftKey(RaftKeyType type, ShardId shard) {
  return MakeKey(MakeRaftKey(type), shard);
}
inline std::string MakeRaftDataPrefix(ShardId shard, RaftKeySpace space) {
  return MakeKey(MakeRaftKey(RaftKeyType::kData, shard), static_cast<uint8_t>(space));
}

// Identifies the frames of the shared log that the checkpoints do not cover.
struct RaftLogAnchor {
  uint64_t salt = 0;  // Random for each start, so that no older frame validates.
  uint64_t first_sequence = 0;
};

struct RaftAppliedRecord {
  RaftAppliedState state;
  RaftKeySpace replicated_space = RaftKeySpace::kReplicatedEven;
  // If set, no later entry up to the applied position has changed the rows or the membership.
  Extension<uint64_t> last_change_index;
};

}  // namespace hivefs
