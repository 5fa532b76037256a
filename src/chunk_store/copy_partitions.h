#pragma once

#include <absl/container/flat_hash_map.h>

#include "chunk_store/container_format.h"
#include "io/spill_file.h"

namespace hivefs {

// Divides more copies than fit in memory into partitions that share no container. A single
// partition stays in memory.
class CopyPartitions {
 public:
  using Copy = std::pair<ChunkHash, ChunkLocation>;

  CopyPartitions(const std::shared_ptr<TemporarySpace>& space, std::string spill_directory,
                 size_t partition_count)
      : file_(space->GetDisk(), std::move(spill_directory), space), partitions_(partition_count) {}

  // All calls precede the first TakePartition.
  Task<Status> AddCopies(std::span<const Copy> copies);
  Task<Result<std::vector<Copy>>> TakePartition();
  bool IsEmpty() const { return partitions_.empty(); }

 private:
  struct Partition {
    std::vector<Copy> copies;
    std::vector<SpillBlock> blocks;
  };

  SpillFile file_;
  std::vector<Partition> partitions_;
  absl::flat_hash_map<ContainerId, size_t> partition_indexes_;
};

}  // namespace hivefs
