#include "unit/chunk_store/chunk_pool_fixture.h"

#include <ranges>
#include <set>

#include "base/request_metrics.h"
#include "chunking/hash.h"
#include "control/node_requests.h"
#include "control/pool_layout.h"
#include "protocol/control.h"
#include "protocol/references.h"
#include "protocol/shard_admin.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

constexpr MountId kMount{JournalId{7}, 1};

}  // namespace

void ChunkPoolTest::StartPool(const ChunkPoolOptions& options) {
  options_ = options;
  PoolLayout layout{.pool = {1},
                    .replica_count = options.replica_count,
                    .metadata_shard_count = 2,
                    .chunk_shard_count = options.chunk_shard_count};
  layout.erasure_code = options.erasure_code;
  for (uint32_t index = 0; index < options.node_count; ++index) {
    const std::string name = fmt::format("node-{}", index);
    layout.nodes.push_back({.id = {index + 1}, .name = name, .address = name + ":7400"});
    nodes_.push_back(&simulator_.AddProcess(name, {.loop_count = 2}));
  }
  map_ = seed_map_ = TakeValue(CreateInitialShardMap(layout));
  for (size_t index = 0; index < nodes_.size(); ++index) StartNode(index);
  if (options.replica_count == 1) {
    ASSERT_OK(CollectValues(Await(CallNodes(*endpoint_, map_.nodes, BootstrapRequest{}))).status());
  }
  router_ = ShardRouter::Create(*endpoint_, map_);
  uploader_ = std::make_unique<ChunkUploader>(environment_, *router_);
  fetcher_ = std::make_unique<ChunkFetcher>(environment_, *router_);
  for (const ShardInfo& shard : map_.metadata_shards) {
    ASSERT_OK(Await(router_->Call(shard.id, RegisterRequest{.mount = kMount, .nonce = 1})));
  }
}

void ChunkPoolTest::StartNode(size_t index) {
  NodeOptions options{.id = map_.nodes[index].id, .seed_map = seed_map_};
  options.memory_bytes = options_.memory_bytes;
  options.index_memory_bytes = 32 * kKiB;
  options.capacity_bytes = options_.capacity_bytes;
  options.repair_bytes_per_second = options_.repair_bytes_per_second;
  options.control = {.gc_interval = 1000h,
                     .dead_node_timeout = options_.dead_node_timeout,
                     .shard_split_bytes = 0};
  for (uint32_t disk = 0; disk < options_.disk_count; ++disk) {
    options.data_directories.push_back(fmt::format("/disk-{}", disk));
  }
  SimulatedProcess& process = *nodes_[index];
  ASSERT_OK(Await(process.Submit([&]() -> Task<Status> {
    process.Own(HIVEFS_CO_TRY(co_await Node::Start(process, options)));
    co_return Status();
  })));
}

void ChunkPoolTest::RestartAllNodesAfterPowerCut() {
  for (SimulatedProcess* node : nodes_) node->CutPower();
  for (size_t index = 0; index < nodes_.size(); ++index) StartNode(index);
  simulator_.RunFor(3s);
}

size_t ChunkPoolTest::FindLeader() {
  for (size_t index = 0;; index = (index + 1) % nodes_.size()) {
    if (CallNode(index, GetShard(), GetChunkShardStatisticsRequest{}).ok()) return index;
    simulator_.RunFor(10ms);
  }
}

void ChunkPoolTest::MoveLeader(size_t index) {
  for (size_t leader = FindLeader(); leader != index; leader = FindLeader()) {
    std::ignore = CallNode(leader, {}, MoveLeaderRequest{GetShard(), map_.nodes[index].id});
  }
}

void ChunkPoolTest::SplitShard(ShardId shard) {
  const ShardMap map = TakeValue(Await(router_->Call(kControlShard, SplitShardRequest{shard})));
  map_.chunk_shards = map.chunk_shards;
  router_->UpdateShardMap(map);
}

void ChunkPoolTest::WaitForSplits() {
  const auto is_finished = [this](size_t index) {
    std::set<ShardId> expected_shards;
    for (const ShardInfo& shard : map_.chunk_shards) {
      if (shard.HasReplicaOn(map_.nodes[index].id)) expected_shards.insert(shard.id);
    }
    for (const ChunkShardStatistics& shard : GetNodeStatistics(index).shards) {
      if (shard.is_estimate || expected_shards.erase(shard.shard) == 0) return false;
    }
    return expected_shards.empty();
  };
  for (const TimePoint deadline = GetTime() + 2min;; simulator_.RunFor(100ms)) {
    ASSERT_LT(GetTime(), deadline);
    const auto placement = TakeValue(Await(router_->Call(kControlShard, CheckPlacementRequest{})));
    map_.chunk_shards = placement.map.chunk_shards;
    if (placement.is_settled &&
        std::ranges::all_of(std::views::iota(size_t{0}, nodes_.size()), is_finished)) {
      return;
    }
  }
}

TestChunks ChunkPoolTest::MakeChunks(size_t count, size_t size) {
  TestChunks chunks;
  while (chunks.size() < count) chunks.push_back(MakeChunk(random_.GenerateBytes(size)));
  return chunks;
}

EncodedChunk ChunkPoolTest::MakeChunk(std::string bytes) {
  const ChunkDescriptor descriptor{ComputeChunkHash(bytes), static_cast<uint32_t>(bytes.size())};
  return {.descriptor = descriptor, .bytes = Buffer::FromString(std::move(bytes))};
}

std::vector<ChunkHash> ChunkPoolTest::GetHashes(const TestChunks& chunks) {
  std::vector<ChunkHash> hashes;
  for (const EncodedChunk& chunk : chunks) hashes.push_back(chunk.descriptor.hash);
  return hashes;
}

std::vector<ChunkDescriptor> ChunkPoolTest::GetDescriptors(const TestChunks& chunks) {
  std::vector<ChunkDescriptor> descriptors;
  for (const EncodedChunk& chunk : chunks) descriptors.push_back(chunk.descriptor);
  return descriptors;
}

ChunkUploadBatch ChunkPoolTest::MakeBatch(const TestChunks& chunks) {
  const auto load_chunks = [chunks](std::vector<size_t> indexes) -> Task<Result<BufferList>> {
    BufferList buffers;
    for (const size_t index : indexes) buffers.push_back(chunks[index].bytes);
    co_return buffers;
  };
  return {.chunks = GetDescriptors(chunks), .load_chunks = load_chunks};
}

// Consecutive prepare ids alternate between the two metadata shards.
uint64_t ChunkPoolTest::ReferenceChunks(const TestChunks& chunks) {
  const uint64_t id = prepare_count_++;
  const PrepareRequest request{
      .mount = kMount, .prepare_id = (id / 2) + 1, .hashes = GetHashes(chunks)};
  last_prepare_epoch_ = Await(router_->Call(map_.metadata_shards[id % 2].id, request))->gc_epoch;
  return id;
}

void ChunkPoolTest::ReleaseReferences(uint64_t prepare_id) {
  const CommitRequest request{.mount = kMount, .released_prepare_ids = {(prepare_id / 2) + 1}};
  EXPECT_OK(Await(router_->Call(map_.metadata_shards[prepare_id % 2].id, request)));
}

Status ChunkPoolTest::StoreChunks(const TestChunks& chunks) {
  return Await(uploader_->StoreChunks(MakeBatch(chunks)));
}

uint64_t ChunkPoolTest::ReferenceAndStore(const TestChunks& chunks) {
  const uint64_t prepare_id = ReferenceChunks(chunks);
  EXPECT_OK(StoreChunks(chunks));
  return prepare_id;
}

std::vector<OfferAnswer> ChunkPoolTest::OfferChunks(const TestChunks& chunks) {
  return TakeValue(Await(uploader_->OfferChunks(GetDescriptors(chunks))));
}

ErrorCode ChunkPoolTest::GetReadError(const EncodedChunk& chunk) {
  return Await(fetcher_->ReadChunk(chunk.descriptor.hash, GetTime() + 10s)).status().code();
}

void ChunkPoolTest::ExpectReadable(const TestChunks& chunks) {
  const auto results = Await(fetcher_->ReadChunks(GetHashes(chunks), GetTime() + 30s));
  for (size_t index = 0; index < chunks.size(); ++index) {
    ASSERT_OK(results[index]) << "chunk " << index;
    ASSERT_TRUE(*results[index] == chunks[index].bytes) << "chunk " << index;
  }
}

uint64_t ChunkPoolTest::CountRequests(Method method) {
  uint64_t request_count = 0;
  for (const auto& count : RegisterRequestMetrics(RequestProtocol::kRpc, method.name).bucket_counts)
    request_count += count;
  return request_count;
}

void ChunkPoolTest::SealEpoch() {
  ++epoch_;
  for (const ShardInfo& shard : map_.metadata_shards) {
    ASSERT_OK(Await(router_->Call(shard.id, SealRequest{epoch_})));
  }
}

Task<Status> ChunkPoolTest::CollectSealedEpoch() {
  for (const ShardInfo& shard : map_.chunk_shards) {
    HIVEFS_CO_TRY(co_await router_->Call(shard.id, CollectChunksRequest{epoch_}));
  }
  co_return Status();
}

void ChunkPoolTest::RunEpochs(int count) {
  for (; count > 0; --count) {
    SealEpoch();
    ASSERT_OK(Await(CollectSealedEpoch()));
  }
}

ChunkIndexEntry ChunkPoolTest::LookUpEntry(const EncodedChunk& chunk) {
  const ChunkHash& hash = chunk.descriptor.hash;
  return Await(router_->Call(map_.GetChunkShard(hash).id, LookupChunksRequest{{hash}}))
      ->entries.at(0);
}

ChunkNodeStatistics ChunkPoolTest::GetNodeStatistics(size_t index) {
  return TakeValue(CallNode(index, {}, GetChunkNodeStatisticsRequest{}));
}

void ChunkPoolTest::SettleNodes(bool scrubs) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    ASSERT_OK(CallNode(index, {}, SettleChunksRequest{scrubs}));
  }
}

std::optional<ChunkCopy> ChunkPoolTest::LocateCopy(size_t index, const EncodedChunk& chunk) {
  const ChunkHash& hash = chunk.descriptor.hash;
  return CallNode(index, map_.GetChunkShard(hash).id, LocateChunksRequest{{hash}})->copies.at(0);
}

void ChunkPoolTest::DamageCopy(size_t index, const EncodedChunk& chunk) {
  simulator_.RunFor(100ms);  // A follower applies an entry after the leader has replied.
  FlipBitOfCopy(index, chunk);
}

void ChunkPoolTest::FlipBitOfCopy(size_t index, const EncodedChunk& chunk) {
  const ChunkCopy copy = LocateCopy(index, chunk).value_or(ChunkCopy());
  ASSERT_GT(copy.stored_size, 0);
  nodes_[index]->disk().FlipBit(copy.path, copy.offset + random_.GenerateBelow(copy.stored_size));
}

std::map<ChunkHash, ReplicaRecord> ChunkPoolTest::ListNodeRecords(size_t index) {
  std::map<ChunkHash, ReplicaRecord> records;
  uint64_t held_count = 0;
  for (const ChunkShardStatistics& shard : GetNodeStatistics(index).shards) {
    EXPECT_EQ(shard.repair_count, 0);
    held_count += shard.held_count;
    ListReplicaRecordsRequest request{.max_count = 100, .is_deep = true};
    for (bool is_end = false; !is_end;) {
      const ListReplicaRecordsReply reply = TakeValue(CallNode(index, shard.shard, request));
      is_end = reply.is_end;
      for (const ReplicaRecord& record : reply.records) {
        EXPECT_FALSE(record.is_corrupt);
        records[record.hash] = record;
        request.after_hash = record.hash;
      }
    }
  }
  EXPECT_EQ(held_count, records.size());
  return records;
}

void ChunkPoolTest::ExpectExactReplicas(const TestChunks& chunks) {
  SettleNodes();
  router_->UpdateShardMap(TakeValue(CallNode(0, {}, GetShardMapRequest{})));
  const std::shared_ptr<const ShardMap> map = router_->GetShardMap();
  std::map<NodeId, std::set<ChunkHash>> expected;
  for (const ChunkHash& hash : GetHashes(chunks)) {
    for (const NodeId node : GetHolderNodes(*map, map->GetChunkShard(hash)))
      expected[node].insert(hash);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    SCOPED_TRACE(map_.nodes[index].name);
    std::set<ChunkHash> actual;
    for (const auto& [hash, record] : ListNodeRecords(index)) actual.insert(hash);
    EXPECT_EQ(actual.size(), expected[map_.nodes[index].id].size());
    EXPECT_TRUE(actual == expected[map_.nodes[index].id]);
  }
  ExpectReadable(chunks);
}

}  // namespace hivefs
