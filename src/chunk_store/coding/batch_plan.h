#pragma once

#include <vector>

#include "chunk_store/chunk_commands.h"
#include "chunk_store/coding/member_monitor.h"

namespace hivefs {

// Completes the layouts of `command.chunks`, which have their encodings. A chunk gets fragments if
// all positions are usable and it has at least kMinCodedChunkSize stored bytes. Otherwise it gets
// whole copies on responsive positions, of which `states` must have GetCopyCount: usable ones
// first, then in distinct racks.
void AssignLayouts(const ShardMap& map, ShardId shard, MemberStates states,
                   StoreChunksCommand& command);

// Returns the records for each position. `chunk_bytes` has one segment for each chunk of `command`,
// which has layouts. CPU-bound.
Result<std::vector<std::vector<ChecksummedRecord>>> MakePositionRecords(
    ErasureCode code, const StoreChunksCommand& command, const BufferList& chunk_bytes);

}  // namespace hivefs
