#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "chunk_store/copy_partitions.h"
#include "chunk_store/copy_reader.h"

namespace hivefs {

// Lists and verifies the copies of one replica for fsck. The listing is in hash order, which is
// random on disk, so copies are verified ahead of it, a large window at a time, in disk order.
class CopyAuditor {
 public:
  CopyAuditor(ChunkShardContext& shard, CopyReader& reader) : shard_(shard), reader_(reader) {}

  Task<Result<ListReplicaRecordsReply>> HandleListRecords(ListReplicaRecordsRequest request);

 private:
  using Copy = CopyPartitions::Copy;

  // The hashes (after_hash, last_hash]; nullopt is unbounded.
  struct Window {
    std::optional<ChunkHash> after_hash;
    std::optional<ChunkHash> last_hash;
    absl::flat_hash_set<ChunkHash> suspects;  // The copies that failed the verification.
  };

  Task<std::shared_ptr<const Window>> GetWindow(const ListReplicaRecordsRequest& request);
  uint64_t GetPartitionCopyCount() const;
  // Fails only if `max_copy_count` exceeds GetPartitionCopyCount, and the spill file fails.
  Task<Result<std::shared_ptr<Window>>> VerifyWindow(const ListReplicaRecordsRequest& request,
                                                     uint64_t max_copy_count);
  Task<> VerifyPartition(std::vector<Copy> copies, bool is_deep, Window& window);
  // `copies` are near each other in one container. Returns the suspects.
  Task<Result<std::vector<ChunkHash>>> VerifyCopies(std::vector<Copy> copies, bool is_deep);

  ChunkShardContext& shard_;
  CopyReader& reader_;
  std::map<uint64_t, std::shared_ptr<const Window>> windows_;  // By listing_id.
};

}  // namespace hivefs
