#include "admin/mirror/mirror_writer.h"

#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// Returns those of `ids` that `tree` lacks.
Task<Result<std::vector<InodeId>>> ListAbsentInodes(PoolTree tree, std::vector<InodeId> ids) {
  const std::vector<Inode> inodes = HIVEFS_CO_TRY(co_await tree.ReadInodes(ids));
  std::vector<InodeId> absent_ids;
  for (size_t index = 0; index < ids.size(); ++index) {
    if (!inodes[index].id) absent_ids.push_back(ids[index]);
  }
  co_return absent_ids;
}

}  // namespace

Task<Result<std::optional<MirrorState>>> MirrorWriter::Begin(uint64_t min_epoch) {
  const ShardId root_shard = GetShardOf(kRootInode);
  const auto map = router_.GetShardMap();
  // A shard that has lost entries has a lower epoch than the others.
  for (const GetMirrorStateReply& reply : HIVEFS_CO_TRY(
           CollectValues(co_await CallShards(router_, map->metadata_shards, GetMirrorStateRequest{},
                                             GetTime() + kMirrorCallTimeout)))) {
    min_epoch = std::max(min_epoch, reply.epoch);
  }
  epoch_ = min_epoch + 1;
  // The root's shard decides between two writers with one epoch.
  const BeginImportRequest request{epoch_, GenerateRandom()};
  HIVEFS_CO_TRY(co_await CallForMirror(router_, root_shard, request));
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
// removed before it.
Task<Status> MirrorWriter::CopyChanges(SnapshotNumber base, SnapshotNumber source_base,
                                       PoolTree target, bool lacks_hosts) {
  ChunkTransfer transfer(environment_, target.router, router_, progress_.copied_bytes);
  LinkChanges changes({router_, base}, lacks_hosts);
  HIVEFS_CO_TRY(co_await target.VisitChanges(source_base, [&](ChangedRows rows) -> Task<Status> {
    if (!rows.added_links.empty()) HIVEFS_CO_TRY(co_await transfer.CheckSpace());
    changes.AddChanges(rows);
    co_return co_await ImportLinks(std::move(rows));
  }));
  const TreeDifference difference{
      target, GetLiveTree(),
      std::bind_front(&MirrorWriter::ImportInodes, this, std::ref(transfer))};
  co_return co_await changes.CompareInodes(difference);
}

// Removals come first, since they free the space that the additions may need.
Task<Status> MirrorWriter::CopyAllRows(SnapshotNumber base, PoolTree target) {
  const PoolTree live_tree = GetLiveTree();
  ChunkTransfer transfer(environment_, target.router, router_, progress_.copied_bytes);
  LinkCounter counter({target, live_tree,
                       std::bind_front(&MirrorWriter::ImportInodes, this, std::ref(transfer)),
                       /*lists_equal_chunks=*/true});
  const auto remove_surplus_links = [&](ChangedRows rows) {
    return RemoveSurplusLinks(target, counter, std::move(rows.added_links));
  };
  const PoolTree base_tree{router_, base};
  HIVEFS_CO_TRY(co_await live_tree.VisitChanges(base, remove_surplus_links));
  HIVEFS_CO_TRY(co_await base_tree.VisitChanges(kEmptyTree, remove_surplus_links));
  // A shard of the mirror may have lost the entry of an inode that the source has since removed.
  HIVEFS_CO_TRY(co_await live_tree.VisitLiveInodes([&](ChangedRows rows) -> Task<Status> {
    for (const InodeId id :
         HIVEFS_CO_TRY(co_await ListAbsentInodes(target, std::move(rows.inodes))))
      counter.DeferInode(id);
    co_return Status();
  }));
  HIVEFS_CO_TRY(co_await target.VisitChanges(kEmptyTree, [&](ChangedRows rows) -> Task<Status> {
    std::vector<SnapshotLink> links = rows.added_links;
    HIVEFS_CO_TRY(co_await live_tree.TakePresentLinks(rows.added_links));
    if (!rows.added_links.empty()) HIVEFS_CO_TRY(co_await transfer.CheckSpace());
    HIVEFS_CO_TRY(co_await ImportLinks(std::move(rows)));
    co_return co_await counter.AddLinks(std::move(links));
  }));
  co_return co_await counter.Finish();
}

Task<Status> MirrorWriter::RemoveSurplusLinks(PoolTree target, LinkCounter& counter,
                                              std::vector<SnapshotLink> links) {
  HIVEFS_CO_TRY(co_await target.TakePresentLinks(links));
  std::vector<InodeId> ids;
  std::ranges::transform(links, std::back_inserter(ids), &SnapshotLink::inode);
  const auto resolve_inodes =
      [&](std::vector<InodeId> batch) -> Task<Result<std::vector<ExpectedInode>>> {
    const std::vector<Inode> stored = HIVEFS_CO_TRY(co_await target.ReadInodes(batch));
    std::vector<ExpectedInode> removed_inodes;
    for (size_t index = 0; index < batch.size(); ++index) {
      if (stored[index].id) {
        counter.DeferInode(batch[index]);
      } else {
        removed_inodes.push_back({batch[index]});
      }
    }
    co_return removed_inodes;
  };
  const TreeDifference difference{target, GetLiveTree(),
                                  std::bind_front(&MirrorWriter::ImportRowsOnly, this)};
  HIVEFS_CO_TRY(co_await difference.VisitImports(std::move(ids), resolve_inodes));
  co_return co_await ImportLinks({.removed_links = std::move(links)});
}

Task<Status> MirrorWriter::RevertTree(SnapshotNumber base, bool may_have_lost_entries) {
  const PoolTree live_tree = GetLiveTree();
  if (may_have_lost_entries) {
    HIVEFS_CO_TRY(co_await live_tree.VisitLiveInodes([&](ChangedRows rows) -> Task<Status> {
      rows.inodes = HIVEFS_CO_TRY(co_await ListAbsentInodes({router_, base}, rows.inodes));
      co_return co_await RevertInodes(base, std::move(rows));
    }));
  }
  co_return co_await live_tree.VisitChanges(base, [&](ChangedRows rows) -> Task<Status> {
    HIVEFS_CO_TRY(co_await RevertInodes(base, rows));
    std::swap(rows.removed_links, rows.added_links);
    co_return co_await ImportLinks(std::move(rows));
  });
}

Task<Status> MirrorWriter::RevertOutdatedRows(SnapshotNumber base, SnapshotNumber earlier_target,
                                              PoolTree target) {
  const PoolTree base_tree{router_, base};
  co_return co_await target.VisitChanges(earlier_target, [&](ChangedRows rows) -> Task<Status> {
    for (const SnapshotLink& link : rows.removed_links) rows.inodes.push_back(link.inode);
    HIVEFS_CO_TRY(co_await RevertInodes(base, rows));
    HIVEFS_CO_TRY(co_await base_tree.TakePresentLinks(rows.removed_links));
    rows.added_links = HIVEFS_CO_TRY(co_await base_tree.TakePresentLinks(rows.added_links));
    co_return co_await ImportLinks(std::move(rows));
  });
}

// Concurrent calls can have the same inode. Both then import only values of `base`.
Task<Status> MirrorWriter::RevertInodes(SnapshotNumber base, ChangedRows rows) {
  for (const SnapshotLink& link : rows.added_links) rows.inodes.push_back(link.inode);
  const TreeDifference difference{
      {router_, base}, GetLiveTree(), std::bind_front(&MirrorWriter::ImportRowsOnly, this)};
  const auto resolve_inodes =
      [&](std::vector<InodeId> ids) -> Task<Result<std::vector<ExpectedInode>>> {
    std::vector<ExpectedInode> inodes;
    for (Inode& inode : HIVEFS_CO_TRY(co_await difference.expected.ReadInodes(ids)))
      inodes.push_back({ids[inodes.size()], std::move(inode)});
    co_return inodes;
  };
  co_return co_await difference.VisitImports(std::move(rows.inodes), resolve_inodes);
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

Task<Status> MirrorWriter::ImportInodes(ChunkTransfer& transfer, InodeImports imports) {
  HIVEFS_CO_TRY(co_await transfer.CheckSpace());
  if (imports.chunks.empty()) co_return co_await ImportRowsOnly(std::move(imports));
  const ShardId shard = GetShardOf(imports.chunks.front().inode);
  PrepareImportRequest prepare{epoch_, ++shards_[shard].last_prepare_id};
  for (const FileChunk& chunk : imports.chunks) prepare.hashes.push_back(chunk.descriptor.hash);
  const PrepareReply reply = HIVEFS_CO_TRY(co_await CallForMirror(router_, shard, prepare));
  HIVEFS_CO_TRY(co_await transfer.CopyChunks(imports.chunks, reply.gc_epoch));
  co_return co_await SendImport(
      shard, {.inodes = std::move(imports.inodes), .released_prepare_id = prepare.prepare_id});
}

Task<Status> MirrorWriter::ImportRowsOnly(InodeImports imports) {
  const ShardId shard = GetShardOf(imports.inodes.front().id);
  return SendImport(shard, {.inodes = std::move(imports.inodes)});
}

Task<Status> MirrorWriter::SendImport(ShardId shard, ImportRowsRequest request) {
  const Semaphore::Permit permit = co_await shards_[shard].import_mutex.Acquire();
  request.epoch = epoch_;
  request.request_id = ++last_request_id_;
  co_return (co_await CallForMirror(router_, shard, request)).status();
}

}  // namespace hivefs
