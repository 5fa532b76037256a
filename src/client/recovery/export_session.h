#pragma once

#include <set>

#include "client/push/push_components.h"

namespace hivefs {

// An export numbers its records in mount epoch 0, before all that the journal will hold.
inline constexpr Sequence kLastExportSequence{0, UINT64_MAX};

// Creates files in the hive without appending to the journal, from which it only reads chunks. The
// next mount of the same journal id releases its ownerships.
class ExportSession {
 public:
  // The mount of `push` is registered, and sends nothing else.
  explicit ExportSession(PushComponents& push) : push_(push) {}

  ShardRouter& GetRouter() { return push_.router; }
  Timestamp GetWallTime() const { return push_.environment.GetWallTime(); }

  // Returns the directory at the absolute `path`. Missing ones are created, private to root.
  Task<Result<InodeId>> CreateDirectories(std::string path);
  Task<Result<InodeId>> CreateInode(CreateOperation create);
  // Commits the writes and attribute changes of `records` to `inode`, which CreateInode returned.
  // Returns false if a lost chunk has left a hole.
  Task<Result<bool>> ApplyRecords(InodeId inode, std::vector<const PendingRecord*> records);
  Task<Status> RenameEntry(InodeId directory, std::string name, std::string new_name);

 private:
  struct ShardState {
    uint64_t last_prepare_id = 0;
    Sequence last_sequence;
    Semaphore commit_mutex{1};
  };

  ShardId GetShardId(InodeId inode) const;
  Task<Result<ExecuteReply>> ExecuteOperation(InodeId directory, Operation operation);
  Task<Result<uint64_t>> StoreChunks(ShardId shard, const PendingChunkList& chunks);

  PushComponents& push_;
  std::map<ShardId, ShardState> shards_;
  std::map<std::string, InodeId> directories_ = {{"", kRootInode}};
  uint64_t last_request_id_ = 0;
  std::set<uint64_t> unanswered_ids_;
};

}  // namespace hivefs
