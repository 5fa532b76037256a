#pragma once

#include "chunking/chunker.h"
#include "client/push/pending_chunk.h"
#include "client/push/tentative_exposure.h"
#include "protocol/operations.h"

namespace hivefs {

struct BufferedWrite {
  uint64_t serial = 0;
  uint64_t offset = 0;
  Buffer data;
  Timestamp time;
  Extension<uint64_t> max_visible_size;  // For the record that ends with this write.

  uint64_t GetEnd() const { return offset + data.size(); }
  // Its share of the WriteThrottle's backlog, which includes the memory that describes it.
  uint64_t GetBacklogBytes() const { return std::max<uint64_t>(data.size(), 256); }
};

enum class StreamCut : uint8_t {
  kNone,    // Writes that end after the last content-defined boundary wait for the next batch.
  kForced,  // The bytes after that boundary become provisional chunks, and the stream continues.
  kFinal,   // The bytes after that boundary become one chunk, and the stream ends.
};

// Consecutive write calls of one file.
struct FileWriteBatch {
  std::vector<BufferedWrite> writes;
  bool starts_stream = false;   // It does not continue the preceding batch.
  bool is_scattered = false;    // The writes are not sequential. It starts and ends a stream.
  bool precedes_flush = false;  // A flush will probably wait for its record.
  StreamCut cut = StreamCut::kNone;
  uint64_t serial = 0;     // Of the file's last change, when the batch was sealed.
  uint64_t file_size = 0;  // At that time.
};

// The record of a file's changes up to `serial`, before it is journaled.
struct StagedRecord {
  Operation operation;      // std::monostate if there is nothing to journal.
  PendingChunkList chunks;  // One for each extent.
  uint64_t serial = 0;
  uint64_t backlog_bytes = 0;
  bool is_partial = false;  // The next record has the rest of the changes.
  TimePoint stage_time;
  std::shared_ptr<TentativeExposure> exposure;
};

struct ChunkedBatch {
  PendingChunkList new_chunks;  // To push. Some belong only to a later record.
  std::optional<StagedRecord> record;
};

// Turns the write batches of one file into records, one batch at a time.
//
// A record includes only whole write calls. So it may end inside a chunk, which the next record
// maps again in full. The chunks of sequential writes do not depend on batches or forced cuts.
class WriteChunker {
 public:
  WriteChunker(Environment& environment, InodeId inode, ChunkingParameters parameters)
      : environment_(environment), inode_(inode), parameters_(parameters) {}

  Task<ChunkedBatch> ChunkBatch(FileWriteBatch batch);
  // The memory needed to continue the stream.
  uint64_t GetTailBytes() const { return GetTotalSize(stream_.tail); }

 private:
  // A whole chunk, or a hole.
  struct Piece {
    uint64_t begin = 0;
    uint64_t end = 0;
    std::shared_ptr<PendingChunk> chunk;
  };
  struct Stream {
    uint64_t boundary = 0;  // The last content-defined one.
    bool follows_hole = false;
    BufferList tail;  // The bytes after `boundary`.
    bool is_tail_divided = false;
    uint64_t recorded_end = 0;
    std::vector<Piece> pieces;          // Those that no record has mapped in full.
    std::vector<BufferedWrite> writes;  // Those that no record includes.
    bool needs_rechunk = false;
    Extension<uint64_t> max_visible_size;  // Of the last record.
  };

  Task<ChunkedBatch> ChunkScatteredWrites(FileWriteBatch batch);
  Task<ChunkedBatch> ChunkSequentialWrites(FileWriteBatch batch);
  Task<> AdvanceBoundary(uint64_t new_bytes, SplitOptions options, PendingChunkList& new_chunks);
  // Splits `input`, which starts at the file offset `offset`, and adds its chunks to `new_chunks`.
  Task<std::vector<Piece>> SplitRange(uint64_t offset, BufferList input, SplitOptions options,
                                      bool is_small, PendingChunkList& new_chunks);
  std::optional<StagedRecord> MakeStreamRecord(bool needs_rechunk);
  static void MapPieces(const std::vector<Piece>& pieces, uint64_t end, StagedRecord& record);

  Environment& environment_;
  const InodeId inode_;
  const ChunkingParameters parameters_;
  Stream stream_;
};

}  // namespace hivefs
