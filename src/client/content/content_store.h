#pragma once

#include <memory>

#include "client/content/file_content.h"
#include "client/content/reader_registry.h"
#include "client/content/writer_registry.h"
#include "client/push/record_pipeline.h"

namespace hivefs {

class DiskChunkCache;
class HostChunkCache;
class ReserveGuard;
struct ExtentBudget;

// The state that a host's FileContents share. It belongs to the main loop. It outlives them, and
// `pipeline` outlives it.
class ContentStore {
 public:
  // `cache_bytes` bounds cached chunks, readahead and file maps.
  ContentStore(Environment& environment, ShardRouter& router, RecordPipeline& pipeline,
               uint64_t cache_bytes, std::optional<ChunkingParameters> chunking = {},
               std::shared_ptr<DiskChunkCache> disk_cache = nullptr);
  ~ContentStore();

  // `inode` comes from the hive or from MakeInode, and this host has not changed its content since.
  std::unique_ptr<FileContent> OpenContent(const Inode& inode);
  // `inode` is a regular file of `snapshot`. The result must only be read or cloned from.
  std::unique_ptr<FileContent> OpenSnapshotContent(SnapshotId snapshot, const Inode& inode);
  // Starts to download the chunks of `extents`, unless many downloads are running.
  void PrefetchExtents(const std::vector<Extent>& extents);

  // What the readers of snapshots share with those of live files.
  HostChunkCache& chunk_cache() { return *chunk_cache_; }
  ReaderRegistry& readers() { return readers_; }

  // FileContent::Flush for all files. Call it before RecordPipeline::WaitUntilAllCommitted.
  Task<Status> FlushAll();
  // Sets written_bytes, read_bytes and downloaded_bytes.
  void FillStatus(HostStatus& status) const;

 private:
  Environment& environment_;
  ShardRouter& router_;
  RecordPipeline& pipeline_;
  const ChunkingParameters chunking_;
  const std::unique_ptr<HostChunkCache> chunk_cache_;
  const std::unique_ptr<ExtentBudget> extent_budget_;
  const std::unique_ptr<ReserveGuard> reserve_guard_;
  ReaderRegistry readers_;
  WriterRegistry writers_;
};

}  // namespace hivefs
