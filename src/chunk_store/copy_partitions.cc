#include "chunk_store/copy_partitions.h"

#include "base/codec.h"

namespace hivefs {

Task<Status> CopyPartitions::AddCopies(std::span<const Copy> copies) {
  constexpr size_t kCopiesPerBlock = 8192;
  for (const Copy& copy : copies) {
    const size_t next_index = partition_indexes_.size() % partitions_.size();
    Partition& partition =
        partitions_[partition_indexes_.try_emplace(copy.second.container, next_index)
                        .first->second];
    partition.copies.push_back(copy);
    if (partitions_.size() == 1 || partition.copies.size() < kCopiesPerBlock) continue;
    const BufferList contents(1, EncodeToBuffer(partition.copies));
    const std::vector<SpillBlock> blocks = HIVEFS_CO_TRY(co_await file_.AppendBlocks(contents));
    partition.blocks.push_back(blocks.front());
    partition.copies.clear();
  }
  co_return Status();
}

Task<Result<std::vector<CopyPartitions::Copy>>> CopyPartitions::TakePartition() {
  Partition partition = std::move(partitions_.back());
  partitions_.pop_back();
  for (const SpillBlock& block : partition.blocks) {
    const BufferList contents = HIVEFS_CO_TRY(co_await file_.ReadBlocks({block}));
    const auto copies = *Decode<std::vector<Copy>>(contents.front());
    partition.copies.insert(partition.copies.end(), copies.begin(), copies.end());
  }
  co_return std::move(partition.copies);
}

}  // namespace hivefs
