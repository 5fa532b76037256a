#include "chunk_store/container_verifier.h"

#include <spdlog/spdlog.h>

#include "chunk_store/chunk_shard.h"
#include "protocol/control.h"
#include "raft/types.h"

namespace hivefs {
namespace {

using Evidence = ContainerVerifier::Evidence;
using Records = std::vector<ScannedRecord>;

constexpr size_t kBatchRecordCount = 512;
constexpr Duration kEvidenceTimeout = 10s;
constexpr Duration kUploadTimeout = 10s;
constexpr Duration kPollInterval = 20ms;
constexpr Duration kStatusRetryInterval = 1s;
constexpr Duration kEpochRequestInterval = 30s;

std::vector<ChunkHash> GetRecordHashes(const Records& records) {
  std::vector<ChunkHash> hashes(records.size());
  std::ranges::transform(records, hashes.begin(), &ScannedRecord::hash);
  return hashes;
}

bool LacksIndexedChunk(ChunkShardContext& shard, const ChunkHash& hash) {
  return !shard.copies.HoldsIndexedChunk(hash) && shard.index.ReadEntry(hash).size != 0;
}

// True if the index has been lost with all of its replicas, and a file still uses the chunk.
bool IsReferencedButNotStored(ChunkShardContext& shard, const ChunkHash& hash) {
  const ChunkIndexEntry entry = shard.index.ReadEntry(hash);
  return entry.size == 0 && entry.reference_count != 0;
}

// A leaving replica may never receive a current index, so it offers all of its records to the move.
bool MayBeNeededByMove(ChunkShardContext& shard, const ChunkHash& hash, Evidence evidence) {
  return evidence != Evidence::kGarbage && shard.IsLeaving() && !shard.copies.FindLocation(hash);
}

Task<Records> SelectNeededRecords(ChunkShardContext& shard, Records records, Evidence evidence) {
  co_await shard.index.PrefetchEntries(GetRecordHashes(records));
  Records needed;
  Records surplus;
  for (const ScannedRecord& record : records) {
    if (MayBeNeededByMove(shard, record.hash, evidence)) {
      needed.push_back(record);
      continue;
    }
    if (LacksIndexedChunk(shard, record.hash)) {
      if (shard.copies.FindLocation(record.hash) == record.location) continue;  // Damaged.
      (shard.IsHolder() ? needed : surplus).push_back(record);
    } else if (evidence == Evidence::kGarbage && IsReferencedButNotStored(shard, record.hash)) {
      needed.push_back(record);
    }
  }
  if (surplus.empty() || evidence != Evidence::kGarbage) co_return needed;
  const std::vector<bool> is_confirmed =
      co_await shard.ConfirmHolderCopies(GetRecordHashes(surplus), /*needs_all_holders=*/false);
  for (size_t index = 0; index < surplus.size(); ++index) {
    if (!is_confirmed[index]) needed.push_back(surplus[index]);
  }
  co_return needed;
}

// Returns the number of adopted records.
Task<Result<uint64_t>> AdoptBatch(ChunkShardContext& shard, Records records, Evidence evidence) {
  co_await shard.table.WaitForMemtableSpace();
  records = co_await SelectNeededRecords(shard, std::move(records), evidence);
  uint64_t adopted_count = 0;
  for (const ScannedRecord& record : records) {
    const ChunkLocation& location = record.location;
    const Result<Buffer> bytes = co_await shard.node.containers.ReadCopy(location);
    if (bytes.status().code() == ErrorCode::kCorruption) continue;
    HIVEFS_CO_TRY(bytes.status());
    if (LacksIndexedChunk(shard, record.hash)) {
      shard.copies.PutLocation(record.hash, location);
      ++adopted_count;
    } else if (MayBeNeededByMove(shard, record.hash, evidence)) {
      shard.copies.RequestReconciliation();  // Drops unindexed copies if the move is reversed.
      shard.copies.PutLocation(record.hash, location);
      ++adopted_count;
    } else if (IsReferencedButNotStored(shard, record.hash)) {
      UploadRequest upload;
      upload.chunks.push_back({{record.hash, location.size}, location.compression, *bytes});
      HIVEFS_CO_TRY(co_await shard.node.router.Call(shard.id, upload, GetTime() + kUploadTimeout));
      ++adopted_count;
    }
  }
  co_return adopted_count;
}

Task<Result<uint64_t>> AdoptShardRecords(ChunkShard& shard, Records records, Evidence evidence) {
  uint64_t adopted_count = 0;
  for (std::span remaining(records); !remaining.empty();) {
    const std::span batch = remaining.first(std::min(remaining.size(), kBatchRecordCount));
    remaining = remaining.subspan(batch.size());
    const uint64_t count = HIVEFS_CO_TRY(
        co_await AdoptBatch(shard.GetContext(), Records(batch.begin(), batch.end()), evidence));
    adopted_count += count;
    co_await YieldToLoop();
  }
  co_return adopted_count;
}

}  // namespace

void ContainerVerifier::AddRecoveredContainers() {
  for (const ContainerSummary& container : node_.containers.ListContainers()) {
    unverified_[container.id] = Evidence::kNone;
  }
}

Task<> ContainerVerifier::FetchRequiredEpoch() {
  while (true) {
    const auto status = co_await node_.router.Call(kControlShard, GetControlStatusRequest{});
    if (status.ok()) {
      required_epoch_ = std::min(required_epoch_, status->gc.started_epoch + 1);
      co_return;
    }
    co_await SleepFor(kStatusRetryInterval);
  }
}

// A replica that has swept required_epoch_ has applied every entry that committed before this
// process started, and has counted every reference of that time.
Task<Evidence> ContainerVerifier::GetEvidence() {
  bool is_current = is_placement_confirmed_;
  bool lacks_copies = false;
  const auto shards = co_await registry_.RunOnAllShards(
      [](ChunkShard& shard) -> Task<ChunkShardStatistics> { co_return shard.GetStatistics(); });
  const std::shared_ptr<const ShardMap> map = node_.router.GetShardMap();
  for (const std::optional<ChunkShardStatistics>& shard : shards) {
    if (!shard) co_return Evidence::kNone;
    const bool is_leaving =
        std::ranges::count(map->FindShard(shard->shard)->leaving_nodes, node_.options.node) != 0;
    if (!is_leaving && shard->applied_index <= kRaftBootstrapPosition.index)
      co_return Evidence::kNone;
    is_current = is_current && shard->swept_epoch >= required_epoch_;
    lacks_copies = lacks_copies || is_leaving || shard->repair_count > 0;
  }
  if (is_current) co_return Evidence::kGarbage;
  co_return lacks_copies ? Evidence::kNeededChunks : Evidence::kNone;
}

Task<Evidence> ContainerVerifier::RequestEvidence() {
  const Evidence evidence = co_await GetEvidence();
  if (evidence != Evidence::kGarbage && required_epoch_ != UINT64_MAX &&
      GetTime() >= next_request_time_) {
    next_request_time_ = GetTime() + kEpochRequestInterval;
    std::ignore = co_await node_.router.Call(kControlShard, StartGcRequest{.is_deferred = true},
                                             GetTime() + kEvidenceTimeout);
  }
  co_return evidence;
}

Task<Evidence> ContainerVerifier::WaitForEvidence() {
  Evidence evidence = co_await GetEvidence();
  const auto run_epoch = [&]() -> Task<> {
    co_await FetchRequiredEpoch();
    std::ignore = co_await node_.router.Call(kControlShard, StartGcRequest{});
    while (evidence != Evidence::kGarbage) {
      co_await SleepFor(kPollInterval);
      evidence = co_await GetEvidence();
    }
  };
  if (evidence != Evidence::kGarbage) co_await AwaitFor(kEvidenceTimeout, run_epoch());
  co_return evidence;
}

Task<Status> ContainerVerifier::VerifyContainer(ContainerId container, Evidence evidence) {
  if (evidence <= unverified_.at(container)) co_return Status();
  const Status status = co_await AdoptRecords(container, evidence);
  if (!IsAbsenceError(status)) HIVEFS_CO_TRY(status);
  unverified_[container] = evidence;
  if (evidence == Evidence::kGarbage) unverified_.erase(container);
  co_return Status();
}

Task<Status> ContainerVerifier::AdoptRecords(ContainerId container, Evidence evidence) {
  const auto file = HIVEFS_CO_TRY(co_await node_.containers.OpenContainer(container));
  const ContainerContents contents = HIVEFS_CO_TRY(co_await ScanContainer(file, container));
  std::map<ShardId, Records> shard_records;
  for (const ScannedRecord& record : contents.records)
    shard_records[record.shard].push_back(record);
  std::map<ShardId, Future<std::optional<Result<uint64_t>>>> adoptions;
  for (auto& [id, records] : shard_records) {
    adoptions.emplace(
        id, registry_.RunOnShard(id, [evidence, records = std::move(records)](ChunkShard& shard) {
          return AdoptShardRecords(shard, records, evidence);
        }));
  }
  Status status;
  uint64_t adopted_count = 0;
  for (const auto& [id, adoption] : adoptions) {
    const std::optional<Result<uint64_t>> count = co_await adoption;
    if (!count) {
      // A shard that has moved to other nodes is no longer listed.
      if (std::ranges::binary_search(registry_.ListShards(), id))
        status = MakeError(ErrorCode::kUnavailable, "the replica of shard {} has closed", id);
    } else if (count->ok()) {
      adopted_count += **count;
    } else {
      status = count->status();
    }
  }
  if (adopted_count > 0) {
    spdlog::info("adopted {} chunks from container {}", adopted_count,
                 GetContainerFileName(container));
  }
  co_return status;
}

}  // namespace hivefs
