#pragma once

#include <set>

#include "client/push/chunk_pusher.h"
#include "client/push/pending_record.h"
#include "protocol/metadata.h"

namespace hivefs {

// An export numbers its records in mount epoch 0. Before release 0.3.0 the journal then took its
// id.
inline constexpr Sequence kLastExportSequence{0, UINT64_MAX};

// Returns `name` + `suffix`, with `name` shortened if the result would be too long.
std::string AppendNameSuffix(const std::string& name, const std::string& suffix);

// Creates files in the hive without appending to the journal, from which it reads chunks.
class ExportSession {
 public:
  // The session has a journal id of its own, because the hive sends a writer no invalidations for
  // its own changes. The next mount epoch of `exported` ends it, unless Close has.
  ExportSession(Environment& environment, ShardRouter& router, Journal& journal, MountId exported);

  Task<Status> Register();
  // Releases what a failed export holds, and unregisters.
  Task<> Close();

  ShardRouter& GetRouter() { return router_; }
  ChunkUploader& GetUploader() { return pusher_.uploader(); }
  Timestamp GetWallTime() const { return environment_.GetWallTime(); }

  // Journal::RecordLostChanges, durably. It precedes whatever discards or skips the records.
  Task<> RecordLostChanges(std::set<InodeId> reverted_inodes);
  // Creates /lost+found/`name`, or /lost+found-`name` if that is refused, and returns its path.
  Task<Result<std::string>> CreateOutputDirectory(std::string name);
  // Returns the directory at the absolute `path`. Missing ones are created, private to root, and
  // with a suffix if a file has their name.
  Task<Result<InodeId>> CreateDirectories(std::string path);
  // Adds a suffix to the name in `create` if that name exists.
  Task<Result<InodeId>> CreateInode(CreateOperation& create);
  // Commits the writes and attribute changes of `records` to `inode`, which CreateInode acquired.
  // Returns false if a lost chunk has left a hole, or if the hive has refused a change.
  Task<Result<bool>> ApplyRecords(InodeId inode, std::vector<const PendingRecord*> records);
  Task<Status> ReleaseInode(InodeId inode);
  Task<Status> RenameEntry(InodeId directory, std::string name, std::string new_name);

 private:
  struct ShardState {
    uint64_t last_prepare_id = 0;
    std::set<uint64_t> unreleased_prepare_ids;
    std::set<InodeId> owned_inodes;
    Sequence last_sequence;
    Semaphore commit_mutex{1};
  };

  ShardId GetShardId(InodeId inode) const;
  Task<Result<ExecuteReply>> ExecuteOperation(InodeId directory, Operation operation);
  Task<Result<uint64_t>> StoreChunks(ShardId shard, const PendingChunkList& chunks);

  Environment& environment_;
  ShardRouter& router_;
  Journal& journal_;
  const JournalId exported_journal_;
  const MountId mount_;
  ShardMonitor monitor_;
  ChunkPusher pusher_;
  std::map<ShardId, ShardState> shards_;
  std::map<std::string, InodeId> directories_ = {{"", kRootInode}};
  uint64_t last_request_id_ = 0;
  std::set<uint64_t> unanswered_ids_;
};

}  // namespace hivefs
