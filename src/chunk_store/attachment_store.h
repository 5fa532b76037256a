#pragma once

#include <map>
#include <vector>

#include "chunk_store/shard_context.h"

namespace hivefs {

// Durable bytes of a log entry that has not been applied.
struct StagedCopy {
  ChunkHash hash;
  ChunkLocation location;
  ContainerPin pin;
  bool is_unreadable = false;  // Also recorded in the local store.
};

// By log index. One index may have copies from several entries that replaced each other. The keys
// with kBatchIdFlag belong to RecordStage.
using StagedCopyMap = std::map<uint64_t, std::vector<StagedCopy>>;

// Writes the attachments of StoreChunksCommand entries to containers, and turns them into locations
// when the entries are applied.
class ChunkAttachmentStore {
 public:
  // `staged` outlives the replica, and starts with the records that a restart has recovered.
  ChunkAttachmentStore(ChunkShardContext& shard, StagedCopyMap& staged);

  Task<Status> PersistAttachment(uint64_t log_index, Buffer command, BufferList attachment);
  // A chunk with no readable copy gets an empty segment. It then joins the repair queue of each
  // replica that lacks it, so that an Offer asks for its bytes again.
  Task<Result<BufferList>> LoadAttachment(uint64_t log_index, Buffer command);
  // Returns the staged locations of `hashes`. It visits every staged copy.
  std::map<ChunkHash, ChunkLocation> FindStagedCopies(const std::vector<ChunkHash>& hashes) const;
  void ApplyCommand(uint64_t log_index, const StoreChunksCommand& command);

  // Ends the staging of copies that no entry will use: those at applied indexes, and those past the
  // end of the log. One whose chunk is indexed and absent is installed; the others become garbage.
  Task<> ReleaseAppliedCopies();
  void ReleaseTruncatedCopies();

 private:
  void MarkUnreadable(uint64_t log_index, const ChunkLocation& location);
  void DeleteUnreadableMark(uint64_t log_index, const StagedCopy& copy);
  void InstallIfAbsent(const StagedCopy& copy);
  void ReleaseCopies(uint64_t log_index);

  ChunkShardContext& shard_;
  StagedCopyMap& staged_;
};

}  // namespace hivefs
