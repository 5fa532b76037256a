#pragma once

// The unit in which the shared log is written and synced (docs/development/formats/raft-log.md).

#include <span>
#include <vector>

#include "base/buffer.h"

namespace hivefs {

struct RaftLogFrame {
  uint64_t sequence = 0;
  std::vector<Buffer> records;
};

// The result is aligned to kDiskBlockSize in address and size.
Buffer EncodeRaftLogFrame(uint64_t salt, uint64_t sequence, std::span<const BufferList> records);

// Returns every intact frame of `segment` that has `salt`, also those after a damaged one.
std::vector<RaftLogFrame> ParseRaftLogSegment(const Buffer& segment, uint64_t salt);

}  // namespace hivefs
