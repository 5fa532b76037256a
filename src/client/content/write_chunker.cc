#include "client/content/write_chunker.h"

#include "async/wait.h"
#include "base/buffer_slices.h"
#include "client/content/range_map.h"

namespace hivefs {
namespace {

// Hashing this much takes less time than a round trip to a worker.
constexpr uint64_t kMaxInlineBytes = 128 * kKiB;

// Copies the bytes, so that an idle stream does not keep the buffers of large writes alive.
BufferList CompactBuffers(const BufferList& buffers) {
  if (buffers.empty()) return {};
  return {buffers.size() == 1 ? Buffer::CopyFrom(buffers.front().view()) : JoinBuffers(buffers)};
}

}  // namespace

Task<ChunkedBatch> WriteChunker::ChunkBatch(FileWriteBatch batch) {
  if (batch.starts_stream) {
    const uint64_t offset = batch.writes.front().offset;
    stream_ = {.boundary = offset, .recorded_end = offset, .needs_rechunk = offset != 0};
  }
  return batch.is_scattered ? ChunkScatteredWrites(std::move(batch))
                            : ChunkSequentialWrites(std::move(batch));
}

Task<ChunkedBatch> WriteChunker::ChunkScatteredWrites(FileWriteBatch batch) {
  StagedRecord record{
      .operation = WriteOperation{.inode = inode_,
                                  .time = batch.writes.back().time,
                                  .needs_rechunk = true,
                                  .max_visible_size = batch.writes.back().max_visible_size},
      .serial = batch.serial};
  RangeMap<const BufferedWrite*> latest_writes;
  for (const BufferedWrite& write : batch.writes) {
    latest_writes.AssignRange(write.offset, write.GetEnd(), &write);
    record.backlog_bytes += write.GetBacklogBytes();
  }

  PendingChunkList new_chunks;
  std::vector<Task<std::vector<Piece>>> splits;
  BufferList run;
  latest_writes.VisitRange(0, UINT64_MAX, [&](uint64_t begin, uint64_t end, const auto* write) {
    if (write != nullptr) {
      run.push_back((*write)->data.Slice(begin - (*write)->offset, end - begin));
    } else if (const uint64_t size = GetTotalSize(run); size > 0) {
      splits.push_back(SplitRange(begin - size, std::exchange(run, {}),
                                  {.parameters = parameters_, .is_final = true},
                                  record.backlog_bytes <= kMaxInlineBytes, new_chunks));
    }
    return true;
  });
  for (const std::vector<Piece>& pieces : co_await AwaitAll(std::move(splits))) {
    MapPieces(pieces, pieces.back().end, record);
  }
  co_return ChunkedBatch{std::move(new_chunks), std::move(record)};
}

Task<ChunkedBatch> WriteChunker::ChunkSequentialWrites(FileWriteBatch batch) {
  uint64_t new_bytes = 0;
  for (BufferedWrite& write : batch.writes) {
    new_bytes += write.data.size();
    stream_.tail.push_back(write.data);
    stream_.writes.push_back(std::move(write));
  }
  const uint64_t end = stream_.boundary + GetTotalSize(stream_.tail);
  if (batch.cut != StreamCut::kNone && end < batch.file_size) stream_.needs_rechunk = true;
  // Joining the tail is pointless if the hive re-chunks it.
  const bool is_final = batch.cut == StreamCut::kFinal && !stream_.needs_rechunk;

  ChunkedBatch result;
  if (is_final ? end > stream_.recorded_end || stream_.is_tail_divided
               : new_bytes > 0 && end - stream_.boundary >= parameters_.min_size) {
    co_await AdvanceBoundary(new_bytes,
                             {parameters_, stream_.follows_hole, is_final, batch.precedes_flush},
                             result.new_chunks);
  }
  bool divides_tail = false;
  if (batch.cut != StreamCut::kNone && end > std::max(stream_.boundary, stream_.recorded_end)) {
    const uint64_t begin = std::max(stream_.boundary, stream_.recorded_end);
    divides_tail = stream_.is_tail_divided = begin > stream_.boundary;
    const std::vector<Piece> pieces = co_await SplitRange(
        begin, GetSuffixSlices(stream_.tail, begin - stream_.boundary),
        {parameters_, stream_.follows_hole && !stream_.is_tail_divided, /*is_final=*/true},
        /*is_small=*/true, result.new_chunks);
    stream_.pieces.insert(stream_.pieces.end(), pieces.begin(), pieces.end());
    stream_.tail = CompactBuffers(stream_.tail);
  }
  // A later record joins the tail, unless the host fails first. The hive must then join it.
  result.record = MakeStreamRecord(stream_.needs_rechunk || divides_tail);
  if (batch.cut != StreamCut::kNone) {
    if (!result.record) result.record.emplace();
    result.record->serial = batch.serial;
  }
  if (batch.cut == StreamCut::kFinal) stream_ = {};
  co_return result;
}

Task<> WriteChunker::AdvanceBoundary(uint64_t new_bytes, SplitOptions options,
                                     PendingChunkList& new_chunks) {
  const std::vector<Piece> pieces = co_await SplitRange(stream_.boundary, stream_.tail, options,
                                                        new_bytes <= kMaxInlineBytes, new_chunks);
  if (pieces.empty()) co_return;
  stream_.tail = GetSuffixSlices(stream_.tail, pieces.back().end - stream_.boundary);
  stream_.boundary = pieces.back().end;
  stream_.follows_hole = !pieces.back().chunk;
  stream_.pieces.insert(stream_.pieces.end(), pieces.begin(), pieces.end());
}

Task<std::vector<WriteChunker::Piece>> WriteChunker::SplitRange(uint64_t offset, BufferList input,
                                                                SplitOptions options, bool is_small,
                                                                PendingChunkList& new_chunks) {
  std::vector<StreamPiece> stream_pieces;
  if (is_small) {
    stream_pieces = SplitStream(input, options);
  } else {
    stream_pieces = co_await SplitStreamOnWorkers(environment_, std::move(input), options);
  }
  std::vector<Piece> pieces;
  pieces.reserve(stream_pieces.size());
  for (StreamPiece& piece : stream_pieces) {
    pieces.push_back({offset + piece.offset, offset + piece.GetEnd()});
    if (piece.IsHole()) continue;
    pieces.back().chunk = new_chunks.emplace_back(
        MakePendingChunk({piece.hash, static_cast<uint32_t>(piece.length)}, std::move(piece.data)));
    pieces.back().chunk->file_offset = offset + piece.offset;
  }
  co_return pieces;
}

std::optional<StagedRecord> WriteChunker::MakeStreamRecord(bool needs_rechunk) {
  if (stream_.pieces.empty()) return std::nullopt;
  WriteOperation operation{.inode = inode_, .needs_rechunk = needs_rechunk};
  StagedRecord record;
  auto write = stream_.writes.begin();
  for (; write != stream_.writes.end() && write->GetEnd() <= stream_.pieces.back().end; ++write) {
    operation.time = write->time;
    record.serial = write->serial;
    record.backlog_bytes += write->GetBacklogBytes();
    stream_.recorded_end = write->GetEnd();
    stream_.max_visible_size = write->max_visible_size;
  }
  // With no pending write at all, the record only joins a divided tail.
  if (write == stream_.writes.begin() && !stream_.writes.empty()) return std::nullopt;
  stream_.writes.erase(stream_.writes.begin(), write);
  operation.max_visible_size = stream_.max_visible_size;
  record.operation = std::move(operation);
  MapPieces(stream_.pieces, stream_.recorded_end, record);
  std::erase_if(stream_.pieces,
                [&](const Piece& piece) { return piece.end <= stream_.recorded_end; });
  return record;
}

// Maps the sorted `pieces` up to the file offset `end`. A gap between pieces keeps its extents.
void WriteChunker::MapPieces(const std::vector<Piece>& pieces, uint64_t end, StagedRecord& record) {
  auto& write = std::get<WriteOperation>(record.operation);
  for (const Piece& piece : pieces) {
    if (piece.begin >= end) break;
    if (write.ranges.empty() || write.min_size != piece.begin)
      write.ranges.push_back({piece.begin});
    write.min_size = std::min(piece.end, end);
    const uint64_t length = write.min_size - piece.begin;
    write.ranges.back().length += length;
    if (!piece.chunk) continue;
    const ChunkDescriptor& chunk = piece.chunk->descriptor;
    write.ranges.back().extents.push_back(
        {piece.begin, static_cast<uint32_t>(length), chunk.hash, 0, chunk.size});
    record.chunks.push_back(piece.chunk);
  }
}

}  // namespace hivefs
