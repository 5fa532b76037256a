#include "audit/chunk_audit.h"

#include <ranges>

#include "async/wait.h"
#include "audit/record_count.h"
#include "protocol/chunk_admin.h"
#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "protocol/shard_split.h"
#include "rpc/fan_out.h"
#include "transfer/coding/parity_check.h"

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
    page.tallies.emplace_back(hash, Tally{.indexed_count = entry.reference_count,
                                          .is_stored = entry.size != 0,
                                          .layout = entry.layout});
  }
  co_return page;
}

// What the listings of one shard's copies have in common.
struct CopyListings {
  ShardRouter& router;
  std::shared_ptr<const ShardMap> map;
  ShardInfo shard;
  bool is_deep = false;
  std::map<NodeId, std::string> errors;  // Of the shard's replicas whose listing has failed.

  bool IsHolder(NodeId node) const {
    return std::ranges::count(GetHolderNodes(*map, shard), node) > 0;
  }
  bool HasSilentHolder() const {
    return std::ranges::any_of(errors, [this](const auto& error) { return IsHolder(error.first); });
  }
  // A replica that is no holder receives copies while a holder is silent, stopping, recovering or
  // slow, and keeps them during a move. It drops them once all holders have their own.
  bool MayHaveTemporaryCopies(NodeId node) const {
    const auto current_map = router.GetShardMap();
    const ShardInfo* current_shard = current_map->FindShard(shard.id);
    return !IsHolder(node) && (shard.HasReplicaOn(node) ||
                               (current_shard != nullptr && current_shard->HasReplicaOn(node)));
  }
};

Task<Result<TallyPage>> ListCopies(CopyListings& listings, NodeInfo node,
                                   ListReplicaRecordsRequest listing,
                                   std::optional<ChunkHash> after_hash) {
  const bool is_holder = listings.IsHolder(node.id);
  listing.after_hash = after_hash;
  auto reply =
      co_await listings.router.GetEndpoint().Call(node.address, listings.shard.id, listing);
  for (const TimePoint deadline = GetTime() + kHolderTimeout;
       is_holder && !reply.ok() && GetTime() < deadline;) {
    if (IsShardSplit(*listings.router.GetShardMap(), listings.shard.id)) break;
    co_await SleepFor(kRetryDelay);
    reply = co_await listings.router.GetEndpoint().Call(node.address, listings.shard.id, listing);
  }
  if (reply.ok() && reply->node != node.id) {
    reply = Status(ErrorCode::kUnavailable, DescribeOtherNode(*listings.map, node, reply->node));
  }
  if (!reply.ok()) {
    if (listings.shard.HasReplicaOn(node.id)) listings.errors[node.id] = reply.status().message();
    co_return TallyPage{.is_end = true};
  }
  const bool is_temporary = listings.MayHaveTemporaryCopies(node.id);
  TallyPage page{.is_end = reply->is_end};
  for (const ReplicaRecord& record : reply->records) {
    Tally& tally = page.tallies.emplace_back(record.hash, Tally()).second;
    if (record.is_corrupt) {
      ++tally.corrupt_count;
    } else {
      ++(is_holder ? tally.intact_count : tally.surplus_count);
      tally.temporary_count = is_temporary ? 1 : 0;
      if (listings.shard.positions)
        tally.records.push_back({node.id, record.fragment, is_holder || is_temporary});
    }
  }
  co_return page;
}

std::vector<TallySource> MakeCopySources(CopyListings& listings, uint32_t page_count) {
  std::vector<TallySource> sources;
  for (const NodeInfo& node : listings.map->nodes) {
    if (listings.errors.contains(node.id)) continue;
    const ListReplicaRecordsRequest listing{{}, page_count, listings.is_deep, GenerateRandom()};
    sources.emplace_back(std::bind_front(ListCopies, std::ref(listings), node, listing));
  }
  return sources;
}

// A chunk that only a Prepare references may have been uploaded after its copies were listed, and
// a holder may have replaced a temporary copy between their listings.
Task<Status> ListCopiesAgain(std::vector<TallySource> sources, ChunkHash hash, Tally& tally) {
  ChunkHash previous_hash = hash;
  for (uint8_t& byte : std::views::reverse(previous_hash.bytes)) {
    if (byte-- != 0) break;
  }
  const TallyPage page = HIVEFS_CO_TRY(co_await TallyJoin(sources, previous_hash).ReadPage());
  if (page.tallies.empty() || page.tallies.front().first != hash) co_return Status();
  tally.intact_count = page.tallies.front().second.intact_count;
  tally.surplus_count = page.tallies.front().second.surplus_count;
  tally.temporary_count = page.tallies.front().second.temporary_count;
  tally.records = page.tallies.front().second.records;
  co_return Status();
}

// Also a conversion, an upload or a move may have replaced the records during the listings.
Task<Status> ListRecordsAgain(CopyListings& listings, ChunkHash hash, Tally& tally) {
  const ErasureCode code = GetErasureCode(*listings.map);
  for (bool is_first = true; tally.layout; is_first = false) {
    const RecordCount count = CountRecords(code, listings.shard, hash, tally);
    if (count.distinct_count >= count.expected_count) break;
    const LookupChunksReply reply = HIVEFS_CO_TRY(
        co_await listings.router.Call(listings.shard.id, LookupChunksRequest{{hash}}));
    const Extension<ChunkLayout>& layout = reply.entries.at(0).layout;
    if (!layout || (!is_first && layout == tally.layout)) break;
    tally.layout = layout;
    HIVEFS_CO_TRY(co_await ListCopiesAgain(MakeCopySources(listings, 1), hash, tally));
  }
  co_return Status();
}

// Returns true if the nodes that did not answer may have the copies that `tally` lacks.
bool ReportUncheckedCopies(const ChunkHash& hash, const Tally& tally, bool has_copy,
                           uint32_t lacking_count, const CopyListings& listings,
                           AuditFindings& findings) {
  std::vector<UncheckedNode> nodes;
  for (const auto& [node, error] : listings.errors) {
    const bool is_holder =
        tally.layout ? HasAssignedRecord(listings.shard, node, tally) : listings.IsHolder(node);
    if (!has_copy || is_holder) nodes.push_back({node, error});
  }
  if (nodes.empty() || (has_copy && nodes.size() < lacking_count)) {
    return false;
  }
  ++findings.unchecked_chunks;
  for (const UncheckedNode& node : nodes) findings.AddUncheckedNode(node);
  if (!has_copy) findings.unreachable_hashes.push_back(hash);
  return true;
}

void ReportMissingChunk(const ChunkHash& hash, std::string description, AuditFindings& findings) {
  ++findings.missing_chunks;
  findings.missing_hashes.push_back(hash);
  findings.AddChunkProblem({hash, std::move(description), /*is_data_lost=*/true});
}

void CheckCodedChunk(const ChunkHash& hash, const Tally& tally, const CopyListings& listings,
                     AuditFindings& findings) {
  const ChunkLayout layout = tally.layout.value_or(ChunkLayout());
  const RecordCount count =
      CountRecords(GetErasureCode(*listings.map), listings.shard, hash, tally);
  if (count.unassigned_count > 0 || NeedsConversion(layout)) ++findings.unsettled_chunks;
  const std::string description =
      fmt::format("{} of {} {}", count.distinct_count, count.expected_count,
                  layout.copy_positions != 0 ? "replicas" : "fragments");
  if (count.distinct_count >= count.expected_count) {
    if (count.foreign_count == 0) return;
    ++findings.over_replicated_chunks;
    findings.AddChunkProblem({hash, "a node outside its shard has a record of it"});
  } else if (ReportUncheckedCopies(hash, tally, count.is_readable,
                                   count.expected_count - count.distinct_count, listings,
                                   findings)) {
    return;
  } else if (count.is_readable) {
    ++findings.under_replicated_chunks;
    findings.AddChunkProblem({hash, description});
  } else {
    ReportMissingChunk(hash, "only " + description + " are intact", findings);
  }
}

// A member verifies only the checksum of a fragment.
Task<> CheckParityOfPage(Environment& environment, const CopyListings& listings,
                         const TallyPage& page, AuditFindings& findings) {
  for (auto row = page.tallies.begin(); row != page.tallies.end();) {
    std::vector<CodedChunk> chunks;
    for (; row != page.tallies.end() && chunks.size() < kMaxGatheredChunkCount; ++row) {
      const auto& [hash, tally] = *row;
      if (tally.layout && tally.layout->copy_positions == 0 &&
          !(findings.last_hash && hash > findings.last_hash))
        chunks.push_back({hash, tally.layout->encoding});
    }
    for (const ParityProblem& problem : co_await FindParityProblems(
             environment, listings.router, listings.shard.id, std::move(chunks))) {
      for (uint32_t index = 0; index < problem.wrong_count; ++index) {
        ++findings.corrupt_replicas;
        findings.AddChunkProblem(
            {problem.hash, "a fragment is wrong; `hivefs gc --wait --scrub` replaces it"});
      }
      if (!problem.copy && std::ranges::count(findings.missing_hashes, problem.hash) == 0)
        ReportMissingChunk(problem.hash, "its fragments do not decode", findings);
    }
  }
}

// A chunk with no reference at the seal is garbage or still being written, so only damage counts.
void CheckChunk(const ChunkHash& hash, Tally tally, const CopyListings& listings,
                AuditFindings& findings) {
  const uint32_t replica_count = listings.map->replica_count;
  const auto report = [&](uint64_t& counter, std::string description) {
    ++counter;
    findings.AddChunkProblem({hash, std::move(description)});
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
  if (tally.layout) {
    CheckCodedChunk(hash, tally, listings, findings);
    return;
  }
  if (tally.temporary_count > 0 && !listings.HasSilentHolder()) {
    ++findings.unsettled_chunks;
    tally.intact_count = std::min(replica_count, tally.intact_count + tally.temporary_count);
    tally.surplus_count -= tally.temporary_count;
  }
  const uint32_t copy_count = tally.intact_count + tally.surplus_count;
  if (tally.intact_count < replica_count &&
      ReportUncheckedCopies(hash, tally, copy_count > 0, replica_count - tally.intact_count,
                            listings, findings)) {
    return;
  }
  if (copy_count == 0) {
    ReportMissingChunk(hash, "no intact replica", findings);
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

Task<Result<AuditFindings>> AuditChunkShard(Environment& environment, ShardRouter& router,
                                            ShardInfo shard, AuditShardRequest request) {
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
  HIVEFS_CO_TRY(co_await TallyJoin(sources, request.after_hash).ReadPage());
  sources.emplace_back(std::bind_front(ListIndex, std::ref(router), request));
  CopyListings listings{router, map, shard, request.is_deep};
  std::ranges::move(MakeCopySources(listings, kPageCount), std::back_inserter(sources));

  AuditFindings findings;
  const bool has_other_replicas = shard.ListReplicaNodes().size() > map->replica_count;
  TallyJoin join(sources, request.after_hash);
  for (TallyPage page; !page.is_end && !findings.last_hash;) {
    page = HIVEFS_CO_TRY(co_await join.ReadPage());
    std::vector<ChunkHash> unindexed_hashes;
    for (auto& [hash, tally] : page.tallies) {
      const uint32_t usable_count = tally.intact_count + tally.temporary_count;
      // The caller repeats the request, and this node then has the map with the positions.
      if (!shard.positions && (tally.layout || router.GetShardMap()->erasure_code)) {
        co_return MakeError(ErrorCode::kUnavailable, "shard {} has become erasure-coded", shard.id);
      }
      // A conversion between the listings must not make a chunk look lost.
      if (tally.layout && tally.recount > 0 &&
          (findings.IsClean() ||
           !CountRecords(GetErasureCode(*map), shard, hash, tally).is_readable)) {
        HIVEFS_CO_TRY(co_await ListRecordsAgain(listings, hash, tally));
      } else if (tally.is_stored && tally.recount > 0 &&
                 (tally.extent_count == 0 || has_other_replicas) &&
                 usable_count < map->replica_count && findings.IsClean()) {
        HIVEFS_CO_TRY(co_await ListCopiesAgain(MakeCopySources(listings, 1), hash, tally));
      }
      CheckChunk(hash, tally, listings, findings);
      if (!tally.is_stored && tally.extent_count > 0) {
        ReportMissingChunk(hash, "a file uses it, but it is not stored", findings);
      } else if (!tally.is_stored && tally.intact_count + tally.surplus_count > 0) {
        unindexed_hashes.push_back(hash);
      }
      if (findings.missing_hashes.size() + findings.unreachable_hashes.size() >=
          request.max_hash_count) {
        findings.last_hash = hash;
        break;
      }
    }
    if (request.is_deep && shard.positions)
      co_await CheckParityOfPage(environment, listings, page, findings);
    HIVEFS_CO_TRY(
        co_await CheckUnindexedCopies(router, shard.id, std::move(unindexed_hashes), findings));
  }
  co_return findings;
}

}  // namespace hivefs::audit
