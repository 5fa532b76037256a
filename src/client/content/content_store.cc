#include "client/content/content_store.h"

#include "client/content/file_reader.h"
#include "client/content/file_writer.h"
#include "client/content/reserve_guard.h"

namespace hivefs {
namespace {

constexpr uint64_t kCachedExtentBytes = 128;

}  // namespace

ContentStore::ContentStore(Environment& environment, ShardRouter& router, RecordPipeline& pipeline,
                           uint64_t cache_bytes, std::optional<ChunkingParameters> chunking,
                           std::shared_ptr<DiskChunkCache> disk_cache)
    : environment_(environment),
      router_(router),
      pipeline_(pipeline),
      chunking_(chunking.value_or(router.GetShardMap()->chunking)),
      chunk_cache_(std::make_unique<HostChunkCache>(environment, router, cache_bytes / 4 * 3,
                                                    std::move(disk_cache))),
      extent_budget_(std::make_unique<ExtentBudget>(cache_bytes / 8 / kCachedExtentBytes)),
      reserve_guard_(std::make_unique<ReserveGuard>(router, pipeline)),
      writers_{.max_tail_bytes = cache_bytes / 8} {}

ContentStore::~ContentStore() = default;

std::unique_ptr<FileContent> ContentStore::OpenContent(const Inode& inode) {
  auto view = std::make_shared<FileView>(inode, *extent_budget_);
  auto reader =
      std::make_unique<FileReader>(router_, &pipeline_.journal(), *chunk_cache_, readers_, *view);
  const auto make_writer = [this, view](uint64_t generation) {
    return std::make_unique<FileWriter>(pipeline_.journal(), pipeline_.session(), writers_,
                                        WriteChunker(environment_, view->GetInode(), chunking_),
                                        view, generation);
  };
  return std::make_unique<FileContent>(pipeline_, *reserve_guard_, view, std::move(reader),
                                       make_writer);
}

std::unique_ptr<FileContent> ContentStore::OpenSnapshotContent(SnapshotId snapshot,
                                                               const Inode& inode) {
  auto view = std::make_shared<FileView>(inode, *extent_budget_);
  auto reader =
      std::make_unique<FileReader>(router_, nullptr, *chunk_cache_, readers_, *view, snapshot);
  return std::make_unique<FileContent>(pipeline_, *reserve_guard_, view, std::move(reader),
                                       nullptr);
}

void ContentStore::PrefetchExtents(const std::vector<Extent>& extents) {
  chunk_cache_->PrefetchChunks(extents);
}

Task<Status> ContentStore::FlushAll() {
  // A flush may remove its writer from the map.
  const std::map<InodeId, FileWriter*> writers = writers_.dirty_writers;
  std::vector<Future<Status>> flushes;
  flushes.reserve(writers.size());
  for (const auto& [inode, writer] : writers) flushes.push_back(writer->Flush());
  for (const Future<Status>& flush : flushes) HIVEFS_CO_TRY(co_await flush);
  co_return Status();
}

void ContentStore::FillStatus(HostStatus& status) const {
  status.written_bytes = writers_.written_bytes;
  status.read_bytes = readers_.read_bytes;
  status.downloaded_bytes = chunk_cache_->GetDownloadedBytes();
}

}  // namespace hivefs
