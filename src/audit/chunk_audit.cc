#include "audit/chunk_audit.h"

#include <ranges>

#include "async/wait.h"
#include "audit/tally_join.h"
#include "protocol/chunk_admin.h"

namespace hivefs::audit {
namespace {

constexpr uint32_t kPageCount = kMaxListedChunkCount;
constexpr uint32_t kMinRecountPageCount = 1024;
// Long enough to replace a connection that a power loss has left half-open.
constexpr Duration kHolderTimeout = 7s;
constexpr Duration kRetryDelay = 200ms;

Task<Result<TallyPage>> ListIndex(ShardRouter& router, AuditShardRequest request,
                                  std::optional<ChunkHash> after_hash) {
  const ListChunkIndexReply reply = HIVEFS_CO_TRY(
      co_await router.Call(request.shard, ListChunkIndexRequest{after_hash, kPageCount}));
  if (reply.delivered_epoch != request.audit.epoch || reply.is_delivery_partial) {
    co_return MakeError(ErrorCode::kFailedPrecondition, "shard {} has left epoch {}", request.shard,
                        request.audit.epoch);
  }
  TallyPage page{.is_end = reply.is_end};
  for (const auto& [hash, entry] : reply.entries) {
    page.tallies.emplace_back(
        hash, Tally{.indexed_count = entry.reference_count, .is_stored = entry.size != 0});
  }
  co_return page;
}

// A node that stays unreachable, or has no replica of the shard, holds nothing for a reader.
Task<Result<TallyPage>> ListCopies(ShardRouter& router, AuditShardRequest request, NodeInfo node,
                                   bool is_holder, ListReplicaRecordsRequest listing,
                                   std::optional<ChunkHash> after_hash) {
  listing.after_hash = after_hash;
  auto reply = co_await router.GetEndpoint().Call(node.address, request.shard, listing);
  for (const TimePoint deadline = GetTime() + kHolderTimeout;
       is_holder && !reply.ok() && GetTime() < deadline;) {
    co_await SleepFor(kRetryDelay);
    reply = co_await router.GetEndpoint().Call(node.address, request.shard, listing);
  }
  if (!reply.ok()) co_return TallyPage{.is_end = true};
  TallyPage page{.is_end = reply->is_end};
  for (const ReplicaRecord& record : reply->records) {
    Tally& tally = page.tallies.emplace_back(record.hash, Tally()).second;
    if (record.is_corrupt) {
      ++tally.corrupt_count;
    } else {
      ++(is_holder ? tally.intact_count : tally.surplus_count);
    }
  }
  co_return page;
}

std::vector<TallySource> MakeCopySources(ShardRouter& router, const ShardInfo& shard,
                                         const AuditShardRequest& request, uint32_t page_count) {
  const auto map = router.GetShardMap();
  std::vector<TallySource> sources;
  for (const NodeInfo& node : map->nodes) {
    const bool is_holder = std::ranges::count(GetHolderNodes(*map, shard), node.id) > 0;
    const ListReplicaRecordsRequest listing{{}, page_count, request.is_deep, GenerateRandom()};
    sources.emplace_back(
        std::bind_front(ListCopies, std::ref(router), request, node, is_holder, listing));
  }
  return sources;
}

// A chunk that only a Prepare references may have been uploaded after its copies were listed.
Task<Status> ListCopiesAgain(std::vector<TallySource> sources, ChunkHash hash, Tally& tally) {
  ChunkHash previous_hash = hash;
  for (uint8_t& byte : std::views::reverse(previous_hash.bytes)) {
    if (byte-- != 0) break;
  }
  const TallyPage page = HIVEFS_CO_TRY(co_await TallyJoin(sources, previous_hash).ReadPage());
  if (page.tallies.empty() || page.tallies.front().first != hash) co_return Status();
  tally.intact_count = page.tallies.front().second.intact_count;
  tally.surplus_count = page.tallies.front().second.surplus_count;
  co_return Status();
}

// A chunk with no reference at the seal is garbage or still being written, so only damage counts.
void CheckChunk(const ChunkHash& hash, const Tally& tally, uint32_t replica_count,
                AuditFindings& findings) {
  const auto report = [&](uint64_t& counter, std::string description, bool is_data_lost = false) {
    ++counter;
    findings.AddChunkProblem({hash, std::move(description), is_data_lost});
  };
  if (tally.recount != tally.indexed_count) {
    report(
        findings.reference_count_mismatches,
        fmt::format("{} references, but the index counts {}", tally.recount, tally.indexed_count));
  }
  for (uint32_t index = 0; index < tally.corrupt_count; ++index) {
    report(findings.corrupt_replicas, "a replica is corrupt");
  }
  if (!tally.is_stored) return;
  ++findings.chunk_count;
  if (tally.recount <= 0) return;
  const uint32_t copy_count = tally.intact_count + tally.surplus_count;
  if (copy_count == 0) {
    report(findings.missing_chunks, "no intact replica", /*is_data_lost=*/true);
  } else if (tally.intact_count < replica_count) {
    report(findings.under_replicated_chunks,
           fmt::format("{} of {} replicas", tally.intact_count, replica_count));
  } else if (copy_count > replica_count) {
    report(findings.over_replicated_chunks,
           fmt::format("{} replicas, expected {}", copy_count, replica_count));
  }
}

// Copies that the index page lacked are surplus, unless they were uploaded after it was read.
Task<Status> CheckUnindexedCopies(ShardRouter& router, ShardId shard, std::vector<ChunkHash> hashes,
                                  AuditFindings& findings) {
  for (const ChunkHash& hash : hashes) {
    const LookupChunksReply reply =
        HIVEFS_CO_TRY(co_await router.Call(shard, LookupChunksRequest{{hash}}));
    if (reply.entries.at(0).size != 0) continue;
    ++findings.over_replicated_chunks;
    findings.AddChunkProblem({hash, "a replica holds it, but it is not in the index"});
  }
  co_return Status();
}

}  // namespace

Task<Result<AuditFindings>> AuditChunkShard(ShardRouter& router, ShardInfo shard,
                                            AuditShardRequest request) {
  const auto map = router.GetShardMap();
  const PullDeltasRequest range{
      request.audit.epoch, shard.range_begin, shard.range_end, std::nullopt,
      std::max<uint32_t>(kMinRecountPageCount,
                         2 * kPageCount / static_cast<uint32_t>(map->metadata_shards.size()))};
  std::vector<TallySource> sources =
      MakeRecountSources(router, {request.audit.number, RecountKind::kReferences, range});
  std::ranges::move(
      MakeRecountSources(router, {request.audit.number, RecountKind::kExtents, range}),
      std::back_inserter(sources));
  // The scans must precede the index pages: a chunk is stored before an extent names it.
  HIVEFS_CO_TRY(co_await TallyJoin(sources).ReadPage());
  sources.emplace_back(std::bind_front(ListIndex, std::ref(router), request));
  std::ranges::move(MakeCopySources(router, shard, request, kPageCount),
                    std::back_inserter(sources));

  AuditFindings findings;
  TallyJoin join(sources);
  for (TallyPage page; !page.is_end;) {
    page = HIVEFS_CO_TRY(co_await join.ReadPage());
    std::vector<ChunkHash> unindexed_hashes;
    for (auto& [hash, tally] : page.tallies) {
      if (tally.is_stored && tally.recount > 0 && tally.extent_count == 0 &&
          tally.intact_count < map->replica_count && findings.IsClean()) {
        HIVEFS_CO_TRY(
            co_await ListCopiesAgain(MakeCopySources(router, shard, request, 1), hash, tally));
      }
      CheckChunk(hash, tally, map->replica_count, findings);
      if (tally.is_stored) continue;
      if (tally.extent_count > 0) {
        ++findings.missing_chunks;
        findings.AddChunkProblem({hash, "a file uses it, but it is not stored", true});
      } else if (tally.intact_count + tally.surplus_count > 0) {
        unindexed_hashes.push_back(hash);
      }
    }
    HIVEFS_CO_TRY(
        co_await CheckUnindexedCopies(router, shard.id, std::move(unindexed_hashes), findings));
  }
  co_return findings;
}

}  // namespace hivefs::audit
