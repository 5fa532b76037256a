#pragma once

#include "async/semaphore.h"
#include "chunking/chunker.h"
#include "metadata/leader/host_caller.h"
#include "metadata/leader/shard_context.h"
#include "metadata/leader/shared_chunks.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs::metadata {

// Rewrites the flagged ranges of unowned files as the chunks that a sequential write would give. It
// pushes like a host, under a journal id equal to the shard id, but takes no ownership.
//
// Rewriting the remainder of a shared chunk would store its bytes twice. A file with such a
// remainder is marked as sharing. It keeps all its extents of shared chunks, and is scanned
// periodically for remainders whose other references have gone. Once another file holds the chunks
// of a sequential write, it takes those.
class Rechunker {
 public:
  Rechunker(const ShardContext& context, HostCaller& hosts);

  Task<Result<RechunkFilesReply>> Handle(RechunkFilesRequest request);

 private:
  // The bytes of a file from the last final boundary on.
  struct Stream {
    InodeId inode;
    uint64_t content_version = 0;
    uint64_t flagged_end = 0;
    uint64_t offset = 0;
    BufferList bytes;
    bool follows_hole = false;
    bool is_converged = false;  // Past flagged_end, a new chunk has equalled the old one.
    bool adds_chunks = true;    // Otherwise the stream stops before a chunk that has no reference.
    std::optional<uint64_t> stop_offset;  // Where it has done so.

    uint64_t GetEnd() const { return offset + GetTotalSize(bytes); }
  };

  // Once `epoch` has finished, the index's counts include all changes up to `version`.
  struct Checkpoint {
    uint64_t version = 0;
    uint64_t epoch = 0;
  };
  using FileRange = std::pair<uint64_t, uint64_t>;
  struct RemainderScan {
    bool has_remainders = false;
    std::vector<FileRange> unshared_ranges;  // They cover the remainders of unshared chunks.
  };

  // `tag` selects the files: kRechunkTag or kSharingTag.
  Task<> RunPeriodically(char tag, Duration interval);
  // Returns id 0 after the last file.
  InodeId FindNextFile(char tag, InodeId after = {});
  Checkpoint MakeCheckpoint();
  Task<Status> UpdateCountedVersion();
  Task<Status> RecallFiles();
  // Skips files that changed after `max_content_version`.
  Task<Status> RechunkFiles(char tag, uint64_t max_content_version);
  Task<Status> RechunkFile(Inode inode, bool scans_remainders);
  // Re-chunks a sharing file from its mark on, shared chunks too, and advances or removes the mark.
  Task<Status> AdvanceSharingMark(Inode& inode, bool adds_chunks);
  Task<Result<RemainderScan>> ScanRemainders(const Inode& inode);
  // Updates inode.content_version. Without `shared_chunks` it keeps no extent.
  Task<Status> RechunkRange(Inode& inode, uint64_t flagged_begin, Stream& stream,
                            SharedChunks* shared_chunks);
  // Afterwards `shared_chunks` reports those of `extents` as shared that the file keeps.
  Task<Status> FindKeptExtents(const Stream& stream, const std::vector<Extent>& extents,
                               SharedChunks& shared_chunks);
  Task<Status> AppendExtents(Stream& stream, const std::vector<Extent>& extents,
                             const SharedChunks* shared_chunks);
  Task<Result<BufferList>> FetchExtents(const std::vector<Extent>& extents);
  // Advances the stream over the hole that ends at `offset`.
  Task<Status> AppendHole(Stream& stream, uint64_t offset);
  Task<Status> FlushStream(Stream& stream, bool is_final);
  Task<Status> PushRange(Stream& stream, RangeUpdate range, std::vector<Buffer> chunks);
  Task<Status> Register();
  Task<Status> ReleasePrepares();
  Task<> PauseBackgroundWork(Duration delay) const;
  Result<std::vector<Extent>> ListExtents(const Stream& stream, uint64_t offset, size_t max_count);

  const ShardContext& context_;
  HostCaller& hosts_;
  const ChunkingParameters parameters_;
  ChunkFetcher fetcher_;
  ChunkUploader uploader_;
  MountId mount_;
  uint64_t last_prepare_id_ = 0;
  size_t request_count_ = 0;      // While it is 0, the work is rate-limited.
  uint64_t counted_version_ = 0;  // The index's counts include all changes up to this version.
  Checkpoint checkpoint_;         // The next value of counted_version_.
  Semaphore mutex_{1};
  TaskScope scope_;
};

}  // namespace hivefs::metadata
