#pragma once

#include "async/semaphore.h"
#include "chunking/chunker.h"
#include "metadata/leader/host_caller.h"
#include "metadata/leader/shard_context.h"
#include "transfer/chunk_fetcher.h"
#include "transfer/chunk_uploader.h"

namespace hivefs::metadata {

// Rewrites the flagged ranges of unowned files as the chunks that a sequential write would give. It
// pushes like a host, under a journal id equal to the shard id, but takes no ownership.
class Rechunker {
 public:
  Rechunker(const ShardContext& context, HostCaller& hosts);

  Task<Result<EmptyReply>> Handle(RechunkFilesRequest request);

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

    uint64_t GetEnd() const { return offset + GetTotalSize(bytes); }
  };

  Task<> RunPeriodically();
  // Skips files that changed after `max_content_version`.
  Task<Status> RechunkFiles(uint64_t max_content_version);
  Task<Status> RechunkFile(InodeId id);
  Task<Status> RechunkFirstRange(const Inode& inode);
  Task<Result<BufferList>> FetchExtents(const std::vector<Extent>& extents);
  // Advances the stream over the hole that ends at `offset`.
  Task<Status> AppendHole(Stream& stream, uint64_t offset);
  Task<Status> FlushStream(Stream& stream, bool is_final);
  Task<Status> PushRange(Stream& stream, RangeUpdate range, std::vector<Buffer> chunks);
  Task<Status> Register();
  Result<std::vector<Extent>> ListExtents(const Stream& stream, uint64_t offset, size_t max_count);

  const ShardContext& context_;
  HostCaller& hosts_;
  const ChunkingParameters parameters_;
  ChunkFetcher fetcher_;
  ChunkUploader uploader_;
  MountId mount_;
  uint64_t last_prepare_id_ = 0;
  size_t request_count_ = 0;  // While it is 0, the work is rate-limited.
  Semaphore mutex_{1};
  TaskScope scope_;
};

}  // namespace hivefs::metadata
