#pragma once

#include <optional>
#include <vector>

#include "chunk_store/copy_reader.h"
#include "transfer/chunk_fetcher.h"

namespace hivefs {

// Makes one replica's copies equal to what it should hold: it reconciles them with the index,
// fetches the chunks in the repair queue, and drops surplus copies.
class ChunkRepairer {
 public:
  ChunkRepairer(ChunkShardContext& shard, CopyReader& reader);
  ChunkRepairer(const ChunkRepairer&) = delete;
  ChunkRepairer& operator=(const ChunkRepairer&) = delete;
  ~ChunkRepairer() { shard_.node.repair_space.EndPass(shard_.id, 0); }

  // Attempts all pending work once. Passes run one at a time. Returns why work other than
  // unrepairable chunks is left: kTimeout for a peer that is unreachable or behind, kNoSpace, or
  // the error of a write.
  Task<Status> RunPass();
  // Runs passes with no rate limit, and retries those that fail with kTimeout until some seconds
  // have passed without progress.
  Task<Status> RunUrgentPasses();
  // Makes the locations of all repaired copies durable. A restart does not recover them.
  Task<> FlushRepairs();
  Task<Result<ConfirmCopiesReply>> HandleConfirmCopies(ConfirmCopiesRequest request);

  uint64_t GetUnrepairableCount();
  bool IsComplete();

 private:
  Task<> Reconcile();
  Task<> CancelUnindexedRepairs();
  // Returns the last hash that it compared, or nullopt at the end.
  std::optional<ChunkHash> ReconcilePage(const std::optional<ChunkHash>& after_hash);
  Task<> DrainRepairQueue();
  Task<Result<TransferCredit>> AcquireCredit(uint64_t byte_count);
  Task<> TrackSourceCount();
  Task<> RepairChunks(std::vector<ChunkHash> hashes);
  // Dequeues and omits the chunks that need no bytes from a peer. Intact copies on a failed disk
  // are added to `records`.
  Task<std::vector<ChunkHash>> SelectChunksToFetch(std::vector<ChunkHash> hashes,
                                                   std::vector<ContainerRecord>& records);
  // Appends the chunks that a peer has intact to `records`.
  Task<> FetchChunks(std::vector<ChunkHash> hashes, std::vector<ContainerRecord>& records);
  Task<> DropDamagedCopies(std::vector<ChunkHash> hashes);
  // Returns the size of the installed chunks.
  Task<uint64_t> InstallRecords(std::vector<ContainerRecord> records);
  Task<> DropSurplusCopies();
  // Returns the last hash of the first page of which it could drop no copy, or nullopt at the end.
  Task<std::optional<ChunkHash>> DropSurplusCopiesAfter(std::optional<ChunkHash> cursor);

  ChunkShardContext& shard_;
  CopyReader& reader_;
  ChunkFetcher fetcher_;
  Semaphore mutex_{1};
  int urgent_pass_count_ = 0;
  // Of the running pass.
  // The peers with all chunks. Absent if the queue is too short to delay another or to wait for
  // one.
  RepairOrder::CopyCount source_count_;
  bool is_waiting_for_peer_ = false;
  uint64_t refused_bytes_ = 0;  // For lack of space.
  Status write_status_;
  uint64_t flushed_batch_count_ = 0;
  std::optional<ChunkHash> surplus_cursor_;
};

}  // namespace hivefs
