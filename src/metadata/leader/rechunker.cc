#include "metadata/leader/rechunker.h"

#include <spdlog/spdlog.h>

#include "metadata/state/file_map.h"
#include "protocol/control.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kInterval = 30s;
constexpr Duration kSharingScanInterval = 600s;
constexpr Duration kTransferTimeout = 30s;
constexpr Duration kBackgroundDelayPerByte = 20ns;
constexpr Duration kBackgroundDelayPerExtent = 200us;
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
  scope_.Spawn(RunPeriodically(kRechunkTag, kInterval));
  scope_.Spawn(RunPeriodically(kSharingTag, kSharingScanInterval));
}

Task<Result<RechunkFilesReply>> Rechunker::Handle(RechunkFilesRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  ++request_count_;
  const absl::Cleanup end_request = [this] { --request_count_; };
  if (request.only_recalls) {
    HIVEFS_CO_TRY(co_await scope_.Submit([this] { return RecallFiles(); }));
  } else {
    // A rewritten file waits for the next epoch, so the pass that does both jobs comes first.
    for (const char tag : {kSharingTag, kRechunkTag}) {
      HIVEFS_CO_TRY(co_await scope_.Submit([this, tag] { return RechunkFiles(tag, UINT64_MAX); }));
    }
  }
  co_return RechunkFilesReply{FindNextFile(kRechunkTag) || FindNextFile(kSharingTag)};
}

Task<> Rechunker::RunPeriodically(char tag, Duration interval) {
  while (true) {
    const uint64_t idle_version = context_.tables.GetVersion();
    co_await SleepFor(interval);
    if (const Status status = co_await RechunkFiles(tag, idle_version); !status.ok()) {
      spdlog::debug("shard {}: re-chunking failed: {}", mount_.journal, status.message());
    }
  }
}

InodeId Rechunker::FindNextFile(char tag, InodeId after) {
  const std::vector<InodeId> next = context_.tables.ListInodes(MakeKey(tag), after, 1);
  return next.empty() ? InodeId{} : next.front();
}

Rechunker::Checkpoint Rechunker::MakeCheckpoint() {
  // With no unsealed delta, the open epoch may never run.
  const MetadataStatistics& statistics = context_.tables.statistics();
  return {context_.tables.GetVersion(),
          statistics.sealed_epoch + (statistics.unsealed_delta_count == 0 ? 0 : 1)};
}

Task<Status> Rechunker::UpdateCountedVersion() {
  const ControlStatus control = HIVEFS_CO_TRY(co_await context_.router.Call(
      kControlShard, GetControlStatusRequest{}, GetTime() + kTransferTimeout));
  // The checkpoint waits for its epoch, or a busy shard would always be one epoch ahead.
  const Checkpoint latest = MakeCheckpoint();
  if (latest.epoch <= std::max(checkpoint_.epoch, control.gc.finished_epoch)) checkpoint_ = latest;
  if (checkpoint_.epoch <= control.gc.finished_epoch) {
    counted_version_ = std::exchange(checkpoint_, latest).version;
  }
  co_return Status();
}

Task<Status> Rechunker::RecallFiles() {
  // An owner would release a closed file only after its idle timeout.
  for (const char tag : {kSharingTag, kRechunkTag}) {
    for (InodeId id = FindNextFile(tag); id; id = FindNextFile(tag, id)) {
      std::ignore = co_await hosts_.RecallForRead(id, {});
      co_await YieldToLoop();
    }
  }
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  checkpoint_ = MakeCheckpoint();
  co_return co_await ReleasePrepares();
}

Task<Status> Rechunker::RechunkFiles(char tag, uint64_t max_content_version) {
  if (FindNextFile(tag)) HIVEFS_CO_TRY(co_await UpdateCountedVersion());
  std::optional<Semaphore::Permit> permit = co_await mutex_.Acquire();
  for (InodeId id = FindNextFile(tag); id; id = FindNextFile(tag, id)) {
    co_await YieldToLoop();
    // A scan can take hours, so a whole pass over the flagged files may run between two files.
    if (tag == kSharingTag) {
      permit.reset();
      permit.emplace(co_await mutex_.Acquire());
    }
    Inode inode = context_.tables.FindInode(id).value_or(Inode{id});
    if (inode.content_version > max_content_version || inode.owner.journal) continue;
    const Status status = co_await RechunkFile(std::move(inode), tag == kSharingTag);
    if (!status.ok() && status.code() != ErrorCode::kConflict) {
      spdlog::warn("inode {} was not re-chunked: {}", id, status.message());
    }
  }
  co_return co_await ReleasePrepares();
}

// A failure or an earlier leader may have left a Prepare.
Task<Status> Rechunker::ReleasePrepares() {
  if (context_.tables.ListInodes(MakeKey(kPrepareTag, mount_.journal), {}, 1).empty()) {
    co_return Status();
  }
  co_return co_await Register();
}

Task<Status> Rechunker::RechunkFile(Inode inode, bool scans_remainders) {
  if (inode.content_version > counted_version_) {
    if (!inode.rechunk_ranges.empty()) co_return Status();
    co_return co_await AdvanceSharingMark(inode, /*adds_chunks=*/false);
  }
  RemainderScan scan{.has_remainders = true};
  if (scans_remainders) scan = HIVEFS_CO_TRY(co_await ScanRemainders(inode));
  // SharedChunks needs ascending offsets.
  std::vector<FileRange> ranges;
  std::ranges::merge(inode.rechunk_ranges, scan.unshared_ranges, std::back_inserter(ranges));
  SharedChunks shared_chunks(context_, inode.id);
  for (const FileRange& range : ranges) {
    if (uploader_.IsPoolFull()) co_return Status();
    Stream stream{inode.id, inode.content_version, range.second};
    HIVEFS_CO_TRY(co_await RechunkRange(inode, range.first, stream, &shared_chunks));
    if (std::erase(inode.rechunk_ranges, range) == 0) continue;
    HIVEFS_CO_TRY(co_await context_.Propose(RechunkCommand{inode.id, inode.content_version}));
  }
  co_return co_await AdvanceSharingMark(inode, /*adds_chunks=*/!scan.has_remainders);
}

Task<Status> Rechunker::AdvanceSharingMark(Inode& inode, bool adds_chunks) {
  const std::optional<uint64_t> offset = context_.tables.FindSharingOffset(inode.id);
  if (!offset || uploader_.IsPoolFull()) co_return Status();
  Stream stream{inode.id, inode.content_version, kMaxFileSize};
  stream.adds_chunks = adds_chunks;
  const Status status = co_await RechunkRange(inode, *offset, stream, nullptr);
  if (!stream.stop_offset) {
    HIVEFS_CO_TRY(status);
  } else if (stream.stop_offset <= offset) {
    co_return Status();
  }
  co_return (co_await context_.Propose(MarkSharingCommand{inode.id, stream.stop_offset})).status();
}

Task<Result<Rechunker::RemainderScan>> Rechunker::ScanRemainders(const Inode& inode) {
  SharedChunks shared_chunks(context_, inode.id);
  RemainderScan scan;
  std::vector<FileRange>& ranges = scan.unshared_ranges;
  for (uint64_t offset = 0;;) {
    std::vector<Extent> extents =
        HIVEFS_CO_TRY(ListExtents({inode.id, inode.content_version}, offset, kBatchExtentCount));
    if (extents.empty()) co_return scan;
    offset = extents.back().GetEnd();
    co_await PauseBackgroundWork(extents.size() * kBackgroundDelayPerExtent);
    std::erase_if(extents, std::not_fn(IsRemainder));
    HIVEFS_CO_TRY(co_await shared_chunks.ClassifyExtents(extents));
    for (const Extent& extent : extents) {
      scan.has_remainders = true;
      if (shared_chunks.IsShared(extent)) continue;
      if (ranges.empty() || extent.file_offset > ranges.back().second + kMaxChunkSize) {
        ranges.emplace_back(extent.file_offset, extent.GetEnd());
      } else {
        ranges.back().second = extent.GetEnd();
      }
    }
  }
}

Task<Status> Rechunker::RechunkRange(Inode& inode, uint64_t flagged_begin, Stream& stream,
                                     SharedChunks* shared_chunks) {
  // A change cannot move a boundary that is this far before it.
  const uint64_t margin = uint64_t{2} * parameters_.min_hole_size;
  stream.offset = std::max(std::min(flagged_begin, inode.attributes.size), margin) - margin;
  std::vector<Extent> extents = HIVEFS_CO_TRY(ListExtents(stream, stream.offset, 4));
  const bool starts_in_hole = extents.empty() || extents.front().file_offset > stream.offset;
  stream.follows_hole = starts_in_hole && stream.offset > 0;
  if (!starts_in_hole) stream.offset = extents.front().file_offset;

  while (!extents.empty() && !stream.is_converged) {
    if (shared_chunks != nullptr) {
      HIVEFS_CO_TRY(co_await FindKeptExtents(stream, extents, *shared_chunks));
    }
    HIVEFS_CO_TRY(co_await AppendExtents(stream, extents, shared_chunks));
    extents = HIVEFS_CO_TRY(
        ListExtents(stream, stream.GetEnd(), std::min(2 * extents.size(), kBatchExtentCount)));
  }
  if (!stream.is_converged) {
    HIVEFS_CO_TRY(co_await AppendHole(stream, inode.attributes.size));
    HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/true));
  }
  inode.content_version = stream.content_version;
  co_return Status();
}

Task<Status> Rechunker::FindKeptExtents(const Stream& stream, const std::vector<Extent>& extents,
                                        SharedChunks& shared_chunks) {
  // Whole shared chunks do not mark a file: two files that received equal blocks in different
  // orders have those too, and both must end with the chunks of a sequential write.
  const std::optional<uint64_t> offset = context_.tables.FindSharingOffset(stream.inode);
  if (!offset) {
    std::vector<Extent> remainders;
    std::ranges::copy_if(extents, std::back_inserter(remainders), IsRemainder);
    HIVEFS_CO_TRY(co_await shared_chunks.ClassifyExtents(remainders));
    if (std::ranges::none_of(
            remainders, [&](const Extent& extent) { return shared_chunks.IsShared(extent); })) {
      co_return Status();
    }
  }
  if (!offset || stream.offset < *offset) {
    HIVEFS_CO_TRY(co_await context_.Propose(MarkSharingCommand{stream.inode, stream.offset}));
  }
  co_return co_await shared_chunks.ClassifyExtents(extents);
}

Task<Status> Rechunker::AppendExtents(Stream& stream, const std::vector<Extent>& extents,
                                      const SharedChunks* shared_chunks) {
  const auto is_kept = [&](const Extent& extent) {
    return shared_chunks != nullptr && shared_chunks->IsShared(extent);
  };
  std::vector<Extent> unshared = extents;
  std::erase_if(unshared, is_kept);
  const BufferList contents = HIVEFS_CO_TRY(co_await FetchExtents(unshared));
  auto content = contents.begin();
  for (const Extent& extent : extents) {
    if (!is_kept(extent)) {
      HIVEFS_CO_TRY(co_await AppendHole(stream, extent.file_offset));
      stream.bytes.push_back(*content++);
      continue;
    }
    // Both ends of a kept extent are boundaries.
    HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/true));
    stream.offset = extent.GetEnd();
    stream.follows_hole = false;
    stream.is_converged = stream.offset > stream.flagged_end;
    if (stream.is_converged) break;
  }
  stream.bytes = {JoinBuffers(stream.bytes)};
  if (!stream.adds_chunks || stream.GetEnd() > stream.flagged_end ||
      GetTotalSize(stream.bytes) >= kMinFlushSize) {
    HIVEFS_CO_TRY(co_await FlushStream(stream, /*is_final=*/false));
  }
  co_await PauseBackgroundWork(std::max(GetTotalSize(contents) * kBackgroundDelayPerByte,
                                        extents.size() * kBackgroundDelayPerExtent));
  co_return Status();
}

Task<> Rechunker::PauseBackgroundWork(Duration delay) const {
  if (request_count_ == 0) co_await SleepFor(delay);
  co_await YieldToLoop();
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
  if (!stream.adds_chunks) {
    const ChunkCounts counts =
        HIVEFS_CO_TRY(co_await FetchReferenceCounts(context_.router, range.extents));
    if (std::ranges::any_of(counts, [](const auto& entry) { return entry.second <= 0; })) {
      stream.stop_offset = range.offset;
      co_return MakeError(ErrorCode::kConflict, "inode {} needs new chunks at offset {}",
                          stream.inode, range.offset);
    }
  } else if (uploader_.IsPoolFull()) {
    co_return Status(ErrorCode::kConflict, "the pool's reserve is for journaled data");
  }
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
  stream.content_version = HIVEFS_CO_TRY(co_await context_.Propose(RechunkCommand{
      stream.inode, stream.content_version, std::move(range), /*keeps_bytes_version=*/true}));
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
