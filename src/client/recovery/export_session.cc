#include "client/recovery/export_session.h"

namespace hivefs {
namespace {

// Returns the operation of `record` for `inode`, without the extents of lost chunks.
Operation RedirectOperation(const PendingRecord& record, InodeId inode) {
  Operation operation = record.payload.record.operation;
  if (auto* change = std::get_if<SetAttributesOperation>(&operation)) {
    change->inode = inode;
    for (XattrChange& xattr : change->xattrs) xattr.condition = XattrCondition::kNone;
    return operation;
  }
  auto& write = std::get<WriteOperation>(operation);
  write.inode = inode;
  size_t chunk_index = 0;
  for (RangeUpdate& range : write.ranges) {
    for (const Extent& extent : std::exchange(range.extents, {})) {
      if (record.chunks[chunk_index++]->state == PendingChunkState::kStored) {
        range.extents.push_back(extent);
      }
    }
  }
  return operation;
}

}  // namespace

Task<Result<InodeId>> ExportSession::CreateDirectories(std::string path) {
  if (directories_.contains(path)) co_return directories_[path];
  const size_t separator = path.rfind('/');
  const InodeId parent = HIVEFS_CO_TRY(co_await CreateDirectories(path.substr(0, separator)));
  const CreateOperation create{.parent = parent,
                               .name = path.substr(separator + 1),
                               .mode = S_IFDIR | S_IRWXU,
                               .time = push_.environment.GetWallTime(),
                               .acquire = false};
  const Status status = (co_await CreateInode(create)).status();
  if (!status.ok() && status.ToErrno() != EEXIST) co_return status.WithContext(path);
  const LookupRequest lookup{.directory = parent, .name = create.name};
  const LookupReply reply = HIVEFS_CO_TRY(co_await push_.router.Call(GetShardId(parent), lookup));
  if (!reply.entry || !S_ISDIR(reply.entry->type)) co_return Status::FromErrno(ENOTDIR, path);
  co_return directories_[path] = reply.entry->inode;
}

Task<Result<InodeId>> ExportSession::CreateInode(CreateOperation create) {
  const ExecuteReply reply = HIVEFS_CO_TRY(co_await ExecuteOperation(create.parent, create));
  co_return reply.target;
}

Task<Status> ExportSession::RenameEntry(InodeId directory, std::string name, std::string new_name) {
  const RenameOperation rename{
      directory,           std::move(name),        directory,
      std::move(new_name), RenameMode::kNoReplace, push_.environment.GetWallTime()};
  co_return (co_await ExecuteOperation(directory, rename)).status();
}

Task<Result<bool>> ExportSession::ApplyRecords(InodeId inode,
                                               std::vector<const PendingRecord*> records) {
  const ShardId shard = GetShardId(inode);
  PendingChunkList chunks;
  for (const PendingRecord* record : records) {
    chunks.insert(chunks.end(), record->chunks.begin(), record->chunks.end());
  }
  const uint64_t prepare_id = HIVEFS_CO_TRY(co_await StoreChunks(shard, chunks));

  const Semaphore::Permit lock = co_await shards_[shard].commit_mutex.Acquire();
  CommitRequest commit{.mount = push_.mount, .released_prepare_ids = {prepare_id}};
  for (const PendingRecord* record : records) {
    Sequence& sequence = shards_[shard].last_sequence;
    const Sequence predecessor{0, sequence.counter++};
    commit.records.push_back({sequence, predecessor, RedirectOperation(*record, inode), 1});
  }
  HIVEFS_CO_TRY(co_await push_.router.Call(shard, commit));
  co_return FindUnstoredChunk(chunks) == nullptr;
}

ShardId ExportSession::GetShardId(InodeId inode) const {
  return push_.router.GetShardMap()->GetMetadataShard(inode).id;
}

Task<Result<ExecuteReply>> ExportSession::ExecuteOperation(InodeId directory, Operation operation) {
  const uint64_t request_id = *unanswered_ids_.insert(++last_request_id_).first;
  const ExecuteRequest request{push_.mount, request_id, *unanswered_ids_.begin(),
                               std::move(operation)};
  Result<ExecuteReply> reply = co_await push_.router.Call(GetShardId(directory), request);
  unanswered_ids_.erase(request_id);
  co_return reply;
}

Task<Result<uint64_t>> ExportSession::StoreChunks(ShardId shard, const PendingChunkList& chunks) {
  PrepareRequest prepare{push_.mount, ++shards_[shard].last_prepare_id};
  for (const auto& chunk : chunks) prepare.hashes.push_back(chunk->descriptor.hash);
  const PrepareReply reply = HIVEFS_CO_TRY(co_await push_.router.Call(shard, prepare));
  push_.uploader.RecordPrepareEpoch(reply.gc_epoch);
  push_.pusher.EnqueueChunks(chunks);
  co_await WaitUntilSettled(chunks);
  co_return prepare.prepare_id;
}

}  // namespace hivefs
