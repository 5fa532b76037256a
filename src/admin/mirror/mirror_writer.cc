#include "admin/mirror/mirror_writer.h"

#include "admin/mirror/tree_difference.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// A batch of chunks crosses a slow link in this time.
constexpr Duration kMirrorTransferTimeout = 30min;

}  // namespace

Task<Result<std::optional<MirrorState>>> MirrorWriter::Begin() {
  const ShardId root_shard = GetShardOf(kRootInode);
  epoch_ =
      HIVEFS_CO_TRY(co_await CallForMirror(router_, root_shard, GetMirrorStateRequest{})).epoch + 1;
  // The root's shard decides between two writers with one epoch.
  const BeginImportRequest request{epoch_, GenerateRandom()};
  HIVEFS_CO_TRY(co_await CallForMirror(router_, root_shard, request));
  const auto map = router_.GetShardMap();
  HIVEFS_CO_TRY(CollectValues(
      co_await CallShards(router_, map->metadata_shards, request, GetTime() + kMirrorCallTimeout)));
  co_return HIVEFS_CO_TRY(co_await CallForMirror(router_, root_shard, GetMirrorStateRequest{}))
      .state;
}

Task<Status> MirrorWriter::SetState(MirrorState state) {
  const SetMirrorStateRequest request{epoch_, ++last_request_id_, std::move(state)};
  co_return (co_await CallForMirror(router_, GetShardOf(kRootInode), request)).status();
}

Task<Status> MirrorWriter::SetShardStates(std::optional<MirrorState> state) {
  const ShardId root_shard = GetShardOf(kRootInode);
  std::vector<ShardInfo> shards = router_.GetShardMap()->metadata_shards;
  std::erase_if(shards, [&](const ShardInfo& shard) { return shard.id == root_shard; });
  const SetMirrorStateRequest request{epoch_, ++last_request_id_, std::move(state)};
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(router_, shards, request, GetTime() + kMirrorCallTimeout)));
  if (request.state) co_return Status();
  co_return (co_await CallForMirror(router_, root_shard, request)).status();
}

// Only its entry leads RevertTree to a new inode, so an inode is added after its entry, and is
// reverted before it.
Task<Status> MirrorWriter::CopyTree(SnapshotNumber base, SnapshotNumber source_base,
                                    PoolTree target) {
  const PoolTree base_tree{router_, base};
  TreeDifference difference(target, {router_, kLiveTree}, base_tree);
  const auto import_links = [&](ChangedRows rows) {
    difference.AddChanges(rows);
    return ImportLinks(std::move(rows));
  };
  if (source_base == kEmptyTree) {
    difference.AddInode(kRootInode);
    HIVEFS_CO_TRY(co_await base_tree.VisitChanges(kEmptyTree, [&](ChangedRows rows) {
      return import_links({.removed_links = std::move(rows.added_links)});
    }));
  }
  HIVEFS_CO_TRY(co_await target.VisitChanges(source_base, import_links));
  ChunkFetcher fetcher(environment_, target.router);
  co_return co_await difference.VisitImports(
      std::bind_front(&MirrorWriter::ImportInodes, this, std::ref(fetcher)));
}

Task<Status> MirrorWriter::RevertTree(SnapshotNumber base) {
  const PoolTree base_tree{router_, base};
  const PoolTree live_tree{router_, kLiveTree};
  TreeDifference difference(base_tree, live_tree, base_tree);
  HIVEFS_CO_TRY(co_await live_tree.VisitChanges(base, [&](ChangedRows rows) -> Task<Status> {
    for (const SnapshotLink& link : rows.added_links) difference.AddInode(link.inode);
    for (const InodeId inode : rows.inodes) difference.AddInode(inode);
    co_return Status();
  }));
  ChunkFetcher fetcher(environment_, router_);
  HIVEFS_CO_TRY(co_await difference.VisitImports(
      std::bind_front(&MirrorWriter::ImportInodes, this, std::ref(fetcher))));
  co_return co_await live_tree.VisitChanges(base, [&](ChangedRows rows) {
    std::swap(rows.removed_links, rows.added_links);
    return ImportLinks(std::move(rows));
  });
}

Task<Status> MirrorWriter::ImportLinks(ChangedRows rows) {
  progress_.link_count += rows.removed_links.size() + rows.added_links.size();
  std::map<ShardId, ImportRowsRequest> requests;
  for (SnapshotLink& link : rows.removed_links)
    requests[GetShardOf(link.directory)].removed_links.push_back(std::move(link));
  for (SnapshotLink& link : rows.added_links)
    requests[GetShardOf(link.directory)].added_links.push_back(std::move(link));
  std::vector<Task<Status>> imports;
  imports.reserve(requests.size());
  for (auto& [shard, request] : requests) imports.push_back(SendImport(shard, std::move(request)));
  return AwaitAllOk(std::move(imports));
}

Task<Status> MirrorWriter::ImportInodes(ChunkFetcher& fetcher, std::vector<ImportedInode> inodes) {
  const ShardId shard = GetShardOf(inodes.front().id);
  PrepareImportRequest prepare{epoch_};
  ChunkUploadBatch batch;
  std::vector<InodeId> chunk_inodes;
  for (const ImportedInode& inode : inodes) {
    for (const RangeUpdate& range : inode.ranges) {
      for (const Extent& extent : range.extents) {
        prepare.hashes.push_back(extent.hash);
        batch.chunks.push_back({extent.hash, extent.chunk_size});
        chunk_inodes.push_back(inode.id);
      }
    }
  }
  batch.load_chunks = [&](std::vector<size_t> indexes) -> Task<Result<std::vector<Buffer>>> {
    std::vector<ChunkHash> hashes;
    hashes.reserve(indexes.size());
    for (const size_t index : indexes) hashes.push_back(prepare.hashes[index]);
    auto chunks = co_await fetcher.ReadChunks(std::move(hashes), GetTime() + kMirrorCallTimeout);
    std::vector<Buffer> contents;
    for (Result<Buffer>& chunk : chunks) {
      if (!chunk.ok()) {
        co_return chunk.status().WithContext(
            fmt::format("cannot read inode {}", chunk_inodes[indexes[contents.size()]]));
      }
      progress_.copied_bytes += contents.emplace_back(*std::move(chunk)).size();
    }
    co_return contents;
  };
  if (!prepare.hashes.empty()) {
    prepare.prepare_id = ++shards_[shard].last_prepare_id;
    const PrepareReply reply = HIVEFS_CO_TRY(co_await CallForMirror(router_, shard, prepare));
    uploader_.RecordPrepareEpoch(reply.gc_epoch);
    HIVEFS_CO_TRY(
        co_await uploader_.StoreChunks(std::move(batch), GetTime() + kMirrorTransferTimeout));
  }
  co_return co_await SendImport(
      shard, {.inodes = std::move(inodes), .released_prepare_id = prepare.prepare_id});
}

Task<Status> MirrorWriter::SendImport(ShardId shard, ImportRowsRequest request) {
  const Semaphore::Permit permit = co_await shards_[shard].import_mutex.Acquire();
  request.epoch = epoch_;
  request.request_id = ++last_request_id_;
  co_return (co_await CallForMirror(router_, shard, request)).status();
}

}  // namespace hivefs
