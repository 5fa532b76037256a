#include "metadata/leader/rechunker.h"

#include <spdlog/spdlog.h>

#include "metadata/state/file_map.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kInterval = 30s;
constexpr Duration kTransferTimeout = 30s;
constexpr Duration kBackgroundDelayPerByte = 20ns;
constexpr size_t kBatchExtentCount = 128;
constexpr size_t kMinFlushSize = 4 * kMiB;

}  // namespace

Rechunker::Rechunker(const ShardContext& context, HostCaller& hosts)
    : context_(context),
      hosts_(hosts),
      parameters_(context.router.GetShardMap()->chunking),
      fetcher_(context.environment, context.router),
      uploader_(context.environment, context.router),
      mount_{.journal = {context.replica.GetShardId().value}} {
  scope_.Spawn(RunPeriodically());
}

Task<Result<EmptyReply>> Rechunker::Handle(RechunkFilesRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  ++request_count_;
  const absl::Cleanup end_request = [this] { --request_count_; };
  HIVEFS_CO_TRY(co_await scope_.Submit([this] { return RechunkFiles(UINT64_MAX); }));
  co_return EmptyReply{};
}

Task<> Rechunker::RunPeriodically() {
  while (true) {
    const uint64_t idle_version = context_.tables.log_index();
    co_await SleepFor(kInterval);
    if (const Status status = co_await RechunkFiles(idle_version); !status.ok()) {
      spdlog::debug("shard {}: re-chunking failed: {}", mount_.journal, status.message());
    }
  }
}

Task<Status> Rechunker::RechunkFiles(uint64_t max_content_version) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  for (InodeId id;;) {
    const std::vector<InodeId> next = context_.tables.ListInodes(MakeKey(kRechunkTag), id, 1);
    if (next.empty()) break;
    id = next.front();
    co_await YieldToLoop();
    if (context_.tables.FindInode(id).value_or(Inode{}).content_version > max_content_version) {
      continue;
    }
    const Status status = co_await RechunkFile(id);
    if (!status.ok() && status.code() != ErrorCode::kConflict) {
      spdlog::warn("inode {} was not re-chunked: {}", id, status.message());
    }
  }
  // A failure or an earlier leader may have left a Prepare.
  if (!context_.tables.ListInodes(MakeKey(kPrepareTag, mount_.journal), {}, 1).empty()) {
    HIVEFS_CO_TRY(co_await Register());
  }
  co_return Status();
}

Task<Status> Rechunker::RechunkFile(InodeId id) {
  // An owner would release a closed file only after its idle timeout.
  if (request_count_ > 0) std::ignore = co_await hosts_.RecallForRead(id, {});
  while (true) {
    const Inode inode = context_.tables.FindInode(id).value_or(Inode{});
    if (inode.rechunk_ranges.empty() || inode.owner.journal || uploader_.IsPoolFull()) break;
    HIVEFS_CO_TRY(co_await RechunkFirstRange(inode));
  }
  co_return Status();
}

Task<Status> Rechunker::RechunkFirstRange(const Inode& inode) {
  const auto [flagged_begin, flagged_end] = inode.rechunk_ranges.front();
  Stream stream{inode.id, inode.content_version, flagged_end};
  // A change cannot move a boundary that is this far before it.
  const uint64_t margin = uint64_t{2} * parameters_.min_hole_size;
  stream.offset = std::max(std::min(flagged_begin, inode.attributes.size), margin) - margin;
  std::vector<Extent> extents = HIVEFS_CO_TRY(ListExtents(stream, stream.offset, 4));
  const bool starts_in_hole = extents.empty() || extents.front().file_offset > stream.offset;
  stream.follows_hole = starts_in_hole && stream.offset > 0;
  if (!starts_in_hole) stream.offset = extents.front().file_offset;

  while (!extents.empty() && !stream.is_converged) {
    const BufferList contents = HIVEFS_CO_TRY(co_await FetchExtents(extents));
    for (size_t index = 0; index < extents.size(); ++index) {
      HIVEFS_CO_TRY(co_await AppendHole(stream, extents[index].file_offset));
      stream.bytes.push_back(contents[index]);
    }
    stream.bytes = {JoinBuffers(stream.bytes)};
    if (stream.GetEnd() > flagged_end || GetTotalSize(stream.bytes) >= kMinFlushSize) {
      HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/false));
    }
    if (request_count_ == 0) co_await SleepFor(GetTotalSize(contents) * kBackgroundDelayPerByte);
    extents = HIVEFS_CO_TRY(
        ListExtents(stream, stream.GetEnd(), std::min(2 * extents.size(), kBatchExtentCount)));
  }
  if (!stream.is_converged) {
    HIVEFS_CO_TRY(co_await AppendHole(stream, inode.attributes.size));
    HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/true));
  }
  co_return (co_await context_.Propose(RechunkCommand{inode.id, stream.content_version})).status();
}

Task<Result<BufferList>> Rechunker::FetchExtents(const std::vector<Extent>& extents) {
  std::vector<ChunkHash> hashes;
  for (const Extent& extent : extents) {
    if (std::ranges::count(hashes, extent.hash) == 0) hashes.push_back(extent.hash);
  }
  const auto chunks = co_await fetcher_.ReadChunks(hashes, GetTime() + kTransferTimeout);
  BufferList contents;
  for (const Extent& extent : extents) {
    const Buffer chunk =
        HIVEFS_CO_TRY(chunks[std::ranges::find(hashes, extent.hash) - hashes.begin()]);
    if (chunk.size() != extent.chunk_size) {
      co_return MakeError(ErrorCode::kCorruption, "chunk {} has {} bytes; its extent expects {}",
                          extent.hash.ToHex(), chunk.size(), extent.chunk_size);
    }
    contents.push_back(chunk.Slice(extent.chunk_offset, extent.length));
  }
  co_return contents;
}

Task<Status> Rechunker::AppendHole(Stream& stream, uint64_t offset) {
  const uint64_t length = offset - stream.GetEnd();
  if (length == 0) co_return Status();
  stream.bytes.push_back(
      Buffer::FromString(std::string(std::min<uint64_t>(length, parameters_.max_size), '\0')));
  if (length <= parameters_.max_size) co_return Status();
  HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/true));
  stream.offset = offset;
  co_return Status();
}

Task<Status> Rechunker::FlushStream(Stream& stream, bool is_final) {
  const Buffer bytes = JoinBuffers(stream.bytes);
  const std::vector<StreamPiece> pieces = co_await SplitStreamOnWorkers(
      context_.environment, {bytes}, {parameters_, stream.follows_hole, is_final});
  if (pieces.empty()) co_return Status();
  RangeUpdate range{stream.offset, pieces.back().GetEnd()};
  std::vector<Buffer> chunks;
  for (const StreamPiece& piece : pieces) {
    if (piece.IsHole()) continue;
    const auto size = static_cast<uint32_t>(piece.length);
    range.extents.push_back({stream.offset + piece.offset, size, piece.hash, 0, size});
    chunks.push_back(bytes.Slice(piece.offset, size));
  }
  stream.offset += range.length;
  stream.bytes = {bytes.Slice(range.length)};
  stream.follows_hole = pieces.back().IsHole();

  std::vector<Extent> old_extents =
      HIVEFS_CO_TRY(ListExtents(stream, range.offset, range.extents.size() + 1));
  std::erase_if(old_extents, [&](const Extent& old) { return old.file_offset >= stream.offset; });
  if (!range.extents.empty() && range.extents.back().file_offset > stream.flagged_end) {
    const Extent& last = range.extents.back();
    stream.is_converged =
        HIVEFS_CO_TRY(ListExtents(stream, last.file_offset, 1)) == std::vector{last};
  }
  if (old_extents == range.extents) co_return Status();
  const Status status = co_await PushRange(stream, std::move(range), std::move(chunks));
  // A new mount epoch releases the Prepare and restarts the ids, whatever has committed.
  if (!status.ok()) mount_.epoch = 0;
  co_return status;
}

Task<Status> Rechunker::PushRange(Stream& stream, RangeUpdate range, std::vector<Buffer> chunks) {
  if (mount_.epoch == 0) HIVEFS_CO_TRY(co_await Register());
  PrepareRequest prepare{mount_, ++last_prepare_id_};
  ChunkUploadBatch batch;
  for (const Extent& extent : range.extents) {
    prepare.hashes.push_back(extent.hash);
    batch.chunks.push_back({extent.hash, extent.chunk_size});
  }
  batch.load_chunks = [&](std::vector<size_t> indexes) -> Task<Result<std::vector<Buffer>>> {
    std::vector<Buffer> selected;
    selected.reserve(indexes.size());
    for (const size_t index : indexes) selected.push_back(chunks[index]);
    co_return selected;
  };
  HIVEFS_CO_TRY(co_await context_.Propose(prepare));
  HIVEFS_CO_TRY(co_await uploader_.StoreChunks(std::move(batch), GetTime() + kTransferTimeout));
  stream.content_version = HIVEFS_CO_TRY(co_await context_.Propose(
      RechunkCommand{stream.inode, stream.content_version, std::move(range)}));
  const CommitRequest release{.mount = mount_, .released_prepare_ids = {prepare.prepare_id}};
  co_return (co_await context_.Propose(release)).status();
}

Task<Status> Rechunker::Register() {
  const MountId mount{mount_.journal, context_.tables.GetJournal(mount_.journal).epoch + 1};
  HIVEFS_CO_TRY(co_await context_.Propose(RegisterCommand{{mount}, {Role::kNode, "rechunker"}}));
  HIVEFS_CO_TRY(
      co_await context_.Propose(CommitRequest{.mount = mount, .release_earlier_prepares = true}));
  mount_ = mount;
  last_prepare_id_ = 0;
  co_return Status();
}

Result<std::vector<Extent>> Rechunker::ListExtents(const Stream& stream, uint64_t offset,
                                                   size_t max_count) {
  const Inode inode = context_.tables.FindInode(stream.inode).value_or(Inode{});
  if (inode.content_version != stream.content_version) {
    return MakeError(ErrorCode::kConflict, "inode {} has changed", stream.inode);
  }
  return ReadExtents(context_.tables, inode, offset, max_count).extents;
}

}  // namespace hivefs::metadata
