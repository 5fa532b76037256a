#pragma once

#include <set>
#include <vector>

#include "chunk_store/coding/member_monitor.h"

namespace hivefs {

// The leader's side of the write path. It has every selected member sync its records, and only
// then proposes the entry that indexes them. The records cannot be Raft attachments, because a
// majority would commit them with no redundancy.
//
// The id of a batch is the leader's applied index when the batch opens. So ids never fall, also
// across leaders, and the lowest id that is still open is a fence for the members' staged records.
class BatchWriter {
 public:
  BatchWriter(ChunkShardContext& shard, MemberMonitor& members)
      : shard_(shard), members_(members) {}

  void StartLeading();
  // Makes verified chunks durable and indexes them. `chunk_bytes` has one segment for each. It
  // retries with other members while this replica leads. A conversion also uses the members that
  // are marked as slow, and fails with kUnavailable if one is not responsive.
  Task<Status> CommitBatch(StoreChunksCommand command, BufferList chunk_bytes, bool is_conversion);
  // Lets the members release the records of abandoned batches, or with `covers_all_batches` those
  // of all closed batches. It proposes nothing if the fence has passed them.
  Task<Status> AdvanceFence(bool covers_all_batches);

 private:
  using PositionRecords = std::vector<std::vector<ChecksummedRecord>>;

  // Returns false if the batch was abandoned before its entry was proposed.
  Task<Result<bool>> AttemptBatch(IndexRecordsCommand& command, const BufferList& chunk_bytes);
  // Returns true once all members have synced their records, and false if one fails or is late.
  Task<bool> DistributeRecords(const ShardMap& map, const IndexRecordsCommand& command,
                               PositionRecords records);
  // False if a member may have lost its position, and with it its staged records, since `map`.
  bool ArePositionsUnchanged(const ShardMap& map);
  uint64_t GetFence() const;

  ChunkShardContext& shard_;
  MemberMonitor& members_;
  std::multiset<uint64_t> open_batch_ids_;
  uint64_t leadership_count_ = 0;
  uint64_t last_batch_id_ = 0;
  uint64_t required_fence_ = 0;  // Exceeds the id of each abandoned batch.
  TaskScope scope_;
};

}  // namespace hivefs
