#include "admin/mirror/mirror.h"

#include "admin/mirror/mirror_losses.h"
#include "chunking/hash.h"

namespace hivefs {
namespace {

Task<Result<LastCopy>> FindPromotableCopy(ShardRouter& mirror, MirrorState state) {
  const auto snapshots =
      HIVEFS_CO_TRY(co_await MirrorSnapshots::List(mirror, mirror.GetShardMap()->pool));
  if (state.is_promoting) co_return LastCopy{state.base, snapshots.FindByName(state.base.name)};
  co_return co_await FindLastCopy(mirror, snapshots, state, /*accepts_live_tree=*/true);
}

Status CheckPromotion(const MirrorStatus& status, bool allows_empty) {
  if (status.last_copy.copy.source_number != kEmptyTree || allows_empty ||
      status.state.is_promoting)
    return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "no copy has completed, or a loss of log entries has damaged all of them, so "
                   "the promoted pool would be empty or lack files; finish `hivefs mirror run`, or "
                   "pass --allow-empty");
}

}  // namespace

Task<Result<MirrorState>> GetMirrorState(ShardRouter& mirror) {
  const ShardId shard = mirror.GetShardMap()->GetMetadataShard(kRootInode).id;
  auto reply = HIVEFS_CO_TRY(co_await CallForMirror(mirror, shard, GetMirrorStateRequest{}));
  if (reply.state) co_return *std::move(reply.state);
  co_return MakeError(ErrorCode::kFailedPrecondition,
                      "the pool of --config is not a mirror, or has been promoted");
}

Task<Result<MirrorStatus>> GetMirrorStatus(ShardRouter& mirror) {
  MirrorState state = HIVEFS_CO_TRY(co_await GetMirrorState(mirror));
  LastCopy last_copy = HIVEFS_CO_TRY(co_await FindPromotableCopy(mirror, state));
  co_return MirrorStatus{std::move(state), std::move(last_copy)};
}

Status CheckMirrorSource(const MirrorState& state, ShardRouter& source) {
  if (state.is_promoting) {
    return MakeError(ErrorCode::kFailedPrecondition,
                     "the mirror's promotion has begun; finish it with `hivefs mirror promote`");
  }
  if (state.source_pool == source.GetShardMap()->pool) return {};
  return MakeError(ErrorCode::kInvalidArgument,
                   "this is a mirror of pool {:016x}, but --source is pool {:016x}",
                   state.source_pool, source.GetShardMap()->pool);
}

Task<Result<MirrorVerification>> VerifyMirror(Environment& environment, ShardRouter& mirror,
                                              ShardRouter& source) {
  const MirrorState state = HIVEFS_CO_TRY(co_await GetMirrorState(mirror));
  HIVEFS_CO_TRY(CheckMirrorSource(state, source));
  const PoolId pool = mirror.GetShardMap()->pool;
  const auto original =
      HIVEFS_CO_TRY(co_await MirrorSnapshots::List(source, pool)).FindOriginal(state.base);
  const auto copy =
      HIVEFS_CO_TRY(co_await MirrorSnapshots::List(mirror, pool)).FindByName(state.base.name);
  if (!original || !copy) {
    co_return MakeError(
        ErrorCode::kFailedPrecondition,
        "the pools have no common snapshot that is intact; run `hivefs mirror run`");
  }
  const PoolTree expected{source, original->id.number};
  const PoolTree actual{mirror, copy->id.number};
  MirrorVerification result{state.base};
  ChunkUploader uploader(environment, mirror);
  const auto check_imports = [&](InodeImports imports) -> Task<Status> {
    for (const ImportedInode& inode : imports.inodes) result.differing_inodes.insert(inode.id);
    std::vector<ChunkDescriptor> chunks;
    std::ranges::transform(imports.chunks, std::back_inserter(chunks), &FileChunk::descriptor);
    const std::vector<OfferAnswer> answers = HIVEFS_CO_TRY(
        co_await uploader.OfferChunks(std::move(chunks), GetTime() + kMirrorCallTimeout));
    for (size_t index = 0; index < answers.size(); ++index) {
      if (answers[index] != OfferAnswer::kStored)
        result.inodes_with_missing_chunks.insert(imports.chunks[index].inode);
    }
    co_return Status();
  };
  LinkCounter counter({expected, actual, check_imports, /*lists_equal_chunks=*/true});
  // No link is listed twice, so equal sets cancel out.
  std::array<uint64_t, 4> checksum{};
  const auto add_links = [&](bool is_source, ChangedRows rows) -> Task<Status> {
    for (const SnapshotLink& link : rows.added_links) {
      const auto words = std::bit_cast<decltype(checksum)>(ComputeChunkHash(EncodeToString(link)));
      std::ranges::transform(checksum, words, checksum.begin(), std::bit_xor());
    }
    if (!is_source) co_return Status();
    result.link_count += rows.added_links.size();
    co_return co_await counter.AddLinks(std::move(rows.added_links));
  };
  HIVEFS_CO_TRY(co_await expected.VisitChanges(kEmptyTree, std::bind_front(add_links, true)));
  HIVEFS_CO_TRY(co_await actual.VisitChanges(kEmptyTree, std::bind_front(add_links, false)));
  result.have_equal_links = checksum == decltype(checksum){};
  HIVEFS_CO_TRY(co_await counter.Finish([&](InodeId id) { result.differing_inodes.erase(id); }));
  co_return result;
}

// It takes no snapshot, which a full pool would refuse.
Task<Result<LastCopy>> PromoteMirror(Environment& environment, ShardRouter& mirror,
                                     bool allows_empty) {
  // A refused promotion must not fence a running copy.
  HIVEFS_CO_TRY(CheckPromotion(HIVEFS_CO_TRY(co_await GetMirrorStatus(mirror)), allows_empty));
  MirrorProgress progress;
  MirrorWriter writer(environment, mirror, progress);
  HIVEFS_CO_TRY(co_await writer.Begin());
  const MirrorStatus status = HIVEFS_CO_TRY(co_await GetMirrorStatus(mirror));
  HIVEFS_CO_TRY(CheckPromotion(status, allows_empty));
  const auto& [state, last_copy] = status;
  if (last_copy.snapshot && !state.is_promoting) {
    if (last_copy.copy.name != state.base.name)
      HIVEFS_CO_TRY(co_await writer.SetState({state.source_pool, last_copy.copy, state.base}));
    // After a loss on the root's shard, the other shards can have a partial copy without a target.
    const uint64_t digest = ComputeLossDigest(co_await CollectNodeReports(mirror));
    const bool may_have_lost_entries =
        digest != kNoLossDigest && digest != last_copy.snapshot->request_id;
    HIVEFS_CO_TRY(co_await writer.RevertTree(last_copy.snapshot->id.number, may_have_lost_entries));
  }
  HIVEFS_CO_TRY(co_await writer.SetState(
      {.source_pool = state.source_pool, .base = last_copy.copy, .is_promoting = true}));
  HIVEFS_CO_TRY(co_await writer.SetShardStates(std::nullopt));
  co_return last_copy;
}

}  // namespace hivefs
