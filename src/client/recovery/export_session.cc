#include "client/recovery/export_session.h"

#include "async/wait.h"
#include "client/push/registration.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxUploadBytes = 21 * kMiB;
constexpr Duration kUnregisterTimeout = 1s;

std::string MakeAlternativeName(const std::string& name, int attempt_index) {
  return attempt_index == 0 ? name : AppendNameSuffix(name, fmt::format("~{}", attempt_index));
}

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

std::string AppendNameSuffix(const std::string& name, const std::string& suffix) {
  return name.substr(0, kMaxNameLength - suffix.size()) + suffix;
}

ExportSession::ExportSession(Environment& environment, ShardRouter& router, Journal& journal,
                             MountId exported)
    : environment_(environment),
      router_(router),
      journal_(journal),
      exported_journal_(exported.journal),
      mount_{GenerateJournalId(), exported.epoch},
      monitor_(router, [this] { pusher_.EnqueueDeferredChunks(); }),
      pusher_(environment, router, journal, monitor_, kMaxUploadBytes, [](uint64_t /*size*/) {}) {}

Task<Status> ExportSession::Register() {
  const RegisterRequest request{.mount = mount_, .exported_journal = exported_journal_};
  co_return (co_await RegisterWithShards(router_, request)).status();
}

Task<> ExportSession::Close() {
  for (const auto& [id, shard] : shards_) {
    const std::set<uint64_t>& prepare_ids = shard.unreleased_prepare_ids;
    CommitRequest release{.mount = mount_,
                          .released_prepare_ids = {prepare_ids.begin(), prepare_ids.end()}};
    for (const InodeId inode : shard.owned_inodes) release.released_inodes.push_back({inode, 1});
    if (prepare_ids.empty() && shard.owned_inodes.empty()) continue;
    std::ignore = co_await router_.Call(id, release);
  }
  // A shard that misses this request notices the departure by a timeout.
  co_await CallShards(router_, router_.GetShardMap()->metadata_shards, UnregisterRequest{mount_},
                      GetTime() + kUnregisterTimeout);
}

Task<> ExportSession::RecordLostChanges(std::set<InodeId> reverted_inodes) {
  journal_.RecordLostChanges(reverted_inodes);
  // A failed journal keeps all its records, and must not prevent their export.
  std::ignore = co_await journal_.Checkpoint();
}

Task<Result<std::string>> ExportSession::CreateOutputDirectory(std::string name) {
  // Any host may have created /lost+found, and then failed while it owned the directory.
  std::string path = "/lost+found/" + name;
  if ((co_await CreateDirectories(path)).ok()) co_return path;
  path = "/lost+found-" + name;
  HIVEFS_CO_TRY(co_await CreateDirectories(path));
  co_return path;
}

Task<Result<InodeId>> ExportSession::CreateDirectories(std::string path) {
  if (directories_.contains(path)) co_return directories_[path];
  const size_t separator = path.rfind('/');
  const InodeId parent = HIVEFS_CO_TRY(co_await CreateDirectories(path.substr(0, separator)));
  for (int attempt_index = 0;; ++attempt_index) {
    const CreateOperation create{
        .parent = parent,
        .name = MakeAlternativeName(path.substr(separator + 1), attempt_index),
        .mode = S_IFDIR | S_IRWXU,
        .time = GetWallTime(),
        .acquire = false};
    const Result<ExecuteReply> created = co_await ExecuteOperation(parent, create);
    if (created.ok()) co_return directories_[path] = created->target;
    if (created.status().ToErrno() != EEXIST) co_return created.status().WithContext(path);
    const LookupRequest lookup{.directory = parent, .name = create.name};
    const LookupReply reply = HIVEFS_CO_TRY(co_await router_.Call(GetShardId(parent), lookup));
    if (reply.entry && S_ISDIR(reply.entry->type))
      co_return directories_[path] = reply.entry->inode;
  }
}

Task<Result<InodeId>> ExportSession::CreateInode(CreateOperation& create) {
  const std::string name = create.name;
  for (int attempt_index = 0;; ++attempt_index) {
    create.name = MakeAlternativeName(name, attempt_index);
    const Result<ExecuteReply> reply = co_await ExecuteOperation(create.parent, create);
    if (reply.ok()) {
      if (create.acquire) shards_[GetShardId(reply->target)].owned_inodes.insert(reply->target);
      co_return reply->target;
    }
    if (reply.status().ToErrno() != EEXIST) co_return reply.status();
  }
}

Task<Status> ExportSession::ReleaseInode(InodeId inode) {
  const CommitRequest release{.mount = mount_, .released_inodes = {{inode, 1}}};
  HIVEFS_CO_TRY(co_await router_.Call(GetShardId(inode), release));
  shards_[GetShardId(inode)].owned_inodes.erase(inode);
  co_return Status();
}

Task<Status> ExportSession::RenameEntry(InodeId directory, std::string name, std::string new_name) {
  const RenameOperation rename{
      directory,           std::move(name),        directory,
      std::move(new_name), RenameMode::kNoReplace, environment_.GetWallTime()};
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
  CommitRequest commit{.mount = mount_, .released_prepare_ids = {prepare_id}};
  for (const PendingRecord* record : records) {
    Sequence& sequence = shards_[shard].last_sequence;
    const Sequence predecessor{0, sequence.counter++};
    commit.records.push_back({sequence, predecessor, RedirectOperation(*record, inode), 1});
  }
  for (bool is_complete = FindUnstoredChunk(chunks) == nullptr;; is_complete = false) {
    const Status status = (co_await router_.Call(shard, commit)).status();
    if (status.ok()) {
      shards_[shard].unreleased_prepare_ids.erase(prepare_id);
      co_return is_complete;
    }
    // The hive may refuse the copy of a record for the same reason as the original.
    const CommitRequest query{mount_};
    const Sequence watermark = HIVEFS_CO_TRY(co_await router_.Call(shard, query)).watermark;
    const auto refused = std::ranges::find(commit.records, watermark, &Record::predecessor);
    if (refused == commit.records.end() || refused->operation.index() == 0) co_return status;
    refused->operation = {};
  }
}

ShardId ExportSession::GetShardId(InodeId inode) const {
  return router_.GetShardMap()->GetMetadataShard(inode).id;
}

Task<Result<ExecuteReply>> ExportSession::ExecuteOperation(InodeId directory, Operation operation) {
  const uint64_t request_id = *unanswered_ids_.insert(++last_request_id_).first;
  const ExecuteRequest request{mount_, request_id, *unanswered_ids_.begin(), std::move(operation)};
  Result<ExecuteReply> reply = co_await router_.Call(GetShardId(directory), request);
  unanswered_ids_.erase(request_id);
  co_return reply;
}

Task<Result<uint64_t>> ExportSession::StoreChunks(ShardId shard, const PendingChunkList& chunks) {
  PrepareRequest prepare{mount_, ++shards_[shard].last_prepare_id};
  for (const auto& chunk : chunks) prepare.hashes.push_back(chunk->descriptor.hash);
  const PrepareReply reply = HIVEFS_CO_TRY(co_await router_.Call(shard, prepare));
  shards_[shard].unreleased_prepare_ids.insert(prepare.prepare_id);
  pusher_.uploader().RecordPrepareEpoch(reply.gc_epoch);
  pusher_.EnqueueChunks(chunks);
  co_await WaitUntilSettled(chunks);
  co_return prepare.prepare_id;
}

}  // namespace hivefs
