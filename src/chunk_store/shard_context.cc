#include "chunk_store/shard_context.h"

#include "chunk_store/stored_rows.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

// An equal part of the node's budget for each replica that a node has on average.
IndexMemory GetShardIndexMemory(ChunkNodeContext& node) {
  const std::shared_ptr<const ShardMap> map = node.router.GetShardMap();
  const uint64_t replica_count = map->chunk_shards.size() * map->chunk_shards.front().nodes.size();
  return DivideIndexMemory(node.options.index_memory_bytes /
                           std::max<uint64_t>(replica_count / map->nodes.size(), 1));
}

}  // namespace

ChunkShardContext::ChunkShardContext(ChunkNodeContext& node_context, Replica& raft_replica,
                                     std::shared_ptr<const ShardMap> map, ContainerUsageMap& usage)
    : node(node_context),
      replica(raft_replica),
      id(replica.GetShardId()),
      is_coded(node.router.GetShardMap()->erasure_code.has_value()),
      table(node.environment, node.runs, replica.GetLocalStore(), id, GetShardIndexMemory(node),
            *FindPrefixRange(*map, id)),
      index(replica.GetStore(), table, GetShardIndexMemory(node).entry_cache_bytes),
      copies(replica.GetLocalStore(), table, node.containers, usage),
      map_(std::move(map)) {}

std::shared_ptr<const ShardMap> ChunkShardContext::GetShardMap() {
  RefreshPlacement();
  return map_;
}

const ShardInfo& ChunkShardContext::GetShardInfo() {
  RefreshPlacement();
  return *info_;
}

bool ChunkShardContext::IsHolder() {
  RefreshPlacement();
  return std::ranges::find(holders_, node.options.node) != holders_.end();
}

bool ChunkShardContext::IsLeaving() {
  return std::ranges::count(GetShardInfo().leaving_nodes, node.options.node) != 0;
}

Status ChunkShardContext::CheckHashes(const std::vector<ChunkHash>& hashes) {
  if (hashes.size() > kMaxRequestChunkCount) {
    return MakeError(ErrorCode::kInvalidArgument, "the request has {} chunks; the limit is {}",
                     hashes.size(), kMaxRequestChunkCount);
  }
  RefreshPlacement();
  for (const ChunkHash& hash : hashes) {
    if (!table.GetRange().Contains(hash)) {
      return MakeError(ErrorCode::kInvalidArgument, "chunk {} does not belong to shard {}",
                       hash.ToHex(), id);
    }
  }
  return {};
}

void ChunkShardContext::HandleAbsentChunk(const ChunkHash& hash) {
  if (!table.GetRange().Contains(hash)) return;
  if (IsHolder()) {
    copies.EnqueueRepair(hash);
  } else {
    copies.MarkSparse();
  }
}

Status ChunkShardContext::CheckMapHasCode() {
  RefreshPlacement();
  if (is_coded || !index.GetSummary().coding) return {};
  return MakeError(ErrorCode::kUnavailable,
                   "shard {} is erasure-coded, but shard map version {} has no erasure code", id,
                   map_->version);
}

Extension<ChunkLayout> ChunkShardContext::GetLayout(const ChunkIndexEntry& entry) {
  if (info_ == nullptr) RefreshPlacement();
  return GetChunkLayout(*map_, entry);
}

std::optional<RecordAssignment> ChunkShardContext::FindAssignment(const ChunkHash& hash,
                                                                  const ChunkLayout& layout) {
  if (info_ == nullptr) RefreshPlacement();
  if (!position_) return std::nullopt;
  return GetRecordAssignment(GetErasureCode(*map_), hash, layout, *position_);
}

RecordAssignment ChunkShardContext::GetAssignment(const ChunkHash& hash) {
  if (!is_coded) return {.has_record = true};
  const Extension<ChunkLayout> layout = FindLayout(hash);
  if (!layout) return {};
  if (const auto assignment = FindAssignment(hash, *layout)) return *assignment;
  const std::optional<ChunkLocation> location = copies.FindLocation(hash);
  if (!location || !IsRecordOfLayout(*layout, location->fragment)) return {};
  return {.has_record = true, .fragment = location->fragment};
}

bool ChunkShardContext::HoldsRecord(const ChunkHash& hash,
                                    const RecordAssignment& assignment) const {
  const std::optional<ChunkLocation> location = copies.FindLocation(hash);
  return location && assignment.Matches(location->fragment) &&
         node.containers.ContainsCopy(*location) && !copies.NeedsRepair(hash);
}

Task<std::vector<bool>> ChunkShardContext::ConfirmHolderCopies(std::vector<ChunkHash> hashes,
                                                               bool needs_all_holders,
                                                               bool verifies_copies,
                                                               bool is_background) {
  RefreshPlacement();
  std::vector<bool> is_confirmed(hashes.size());
  const ConfirmCopiesRequest request{
      .hashes = std::move(hashes),
      .map_version = map_->version,
      .applied_index = replica.GetAppliedIndex(),
      .verifies_copies = verifies_copies,
      .is_background = is_background ? Extension<bool>(true) : std::nullopt};
  std::vector<Task<Result<ConfirmCopiesReply>>> calls;
  calls.reserve(holders_.size());
  for (const NodeId holder : holders_) {
    const NodeInfo& info = *map_->FindNode(holder);
    if (!needs_all_holders && (info.is_slow || info.is_stopping)) continue;
    calls.push_back(CallHolder(info, request));
  }
  const std::vector<Result<ConfirmCopiesReply>> replies = co_await AwaitAll(std::move(calls));
  RefreshPlacement();
  if (node.router.GetShardMap()->version != request.map_version) co_return is_confirmed;
  for (size_t hash_index = 0; hash_index < is_confirmed.size(); ++hash_index) {
    const auto copy_count = std::ranges::count_if(replies, [&](const auto& reply) {
      return reply.ok() && hash_index < reply->is_held.size() && reply->is_held[hash_index] != 0;
    });
    is_confirmed[hash_index] = copy_count >= (needs_all_holders ? std::ssize(replies) : 1);
  }
  co_return is_confirmed;
}

Task<Result<ConfirmCopiesReply>> ChunkShardContext::CallHolder(NodeInfo holder,
                                                               ConfirmCopiesRequest request) {
  // The holder waits until it has applied `request.applied_index`.
  replica.AnnounceCommits(holder.id);
  ConfirmCopiesReply reply =
      HIVEFS_CO_TRY(co_await node.router.GetEndpoint().Call(holder.address, id, request));
  HIVEFS_CO_TRY(CheckAnsweringNode(holder, reply.node));
  co_return reply;
}

Task<Status> ChunkShardContext::ProposeCommand(ChunkCommand command, BufferList attachment) {
  co_return (co_await replica.Propose(EncodeToBuffer(command), std::move(attachment))).status();
}

void ChunkShardContext::RefreshPlacement() {
  if (info_ != nullptr && node.router.IsCurrentMap(map_.get())) return;
  std::shared_ptr<const ShardMap> map = node.router.GetShardMap();
  if (map != map_ && map->FindShard(id) == nullptr) map = map_;
  if (map == map_ && info_ != nullptr) return;
  map_ = std::move(map);
  info_ = map_->FindShard(id);
  holders_ = GetHolderNodes(*map_, *info_);
  std::vector<NodeId> sources = info_->ListReplicaNodes();
  std::erase_if(sources,
                [this](NodeId source) { return map_->HasNodeFlag(source, &NodeInfo::is_lost); });
  std::ranges::sort(sources);
  if (!std::ranges::includes(source_nodes_, sources)) copies.ResetVerdicts();
  source_nodes_ = std::move(sources);
  is_coded = map_->erasure_code.has_value();
  RefreshPosition();
}

void ChunkShardContext::RefreshPosition() {
  constexpr std::string_view kPositionKey = "p";
  position_ = FindPosition(*info_, node.options.node);
  ShardStore& store = replica.GetLocalStore();
  if (FindStoredValue<uint32_t>(store, kPositionKey) == position_) return;
  // A coded replica without a position accepts every record that it has, and ends its repair. So it
  // reconciles when it gets a position, even its former one.
  if (position_ || !is_coded) copies.RequestReconciliation();
  if (position_) {
    store.Put(kPositionKey, EncodeToString(*position_));
  } else {
    store.Delete(kPositionKey);
  }
}

}  // namespace hivefs
