#pragma once

#include "audit/tally_join.h"

namespace hivefs::audit {

// How the intact records of one chunk of an erasure-coded shard compare with its layout.
struct RecordCount {
  uint32_t expected_count = 0;
  // The distinct fragments of the layout's encoding, or the whole copies, on the shard's replicas.
  uint32_t distinct_count = 0;
  uint32_t unassigned_count = 0;  // On a replica that will replace or drop them.
  uint32_t foreign_count = 0;     // On nodes that have no replica of the shard.
  bool is_readable = false;
};

// `tally` has a layout.
RecordCount CountRecords(ErasureCode code, const ShardInfo& shard, const ChunkHash& hash,
                         const Tally& tally);

// True if `node` has a position to which the layout of `tally` assigns a record.
bool HasAssignedRecord(const ShardInfo& shard, NodeId node, const Tally& tally);

}  // namespace hivefs::audit
