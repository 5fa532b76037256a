#include "client/content/content_store.h"

#include "client/content/file_writer.h"

namespace hivefs {

ContentStore::ContentStore(RecordPipeline& pipeline, uint64_t cache_bytes,
                           std::optional<ChunkingParameters> chunking)
    : components_(std::make_unique<ContentComponents>(pipeline.GetComponents(), cache_bytes)) {
  if (chunking) components_->chunking = *chunking;
}

ContentStore::~ContentStore() = default;

std::unique_ptr<FileContent> ContentStore::OpenContent(const Inode& inode) {
  return std::make_unique<FileContent>(*components_, inode);
}

void ContentStore::PrefetchExtents(const std::vector<Extent>& extents) {
  components_->chunk_cache.PrefetchChunks(extents);
}

Task<Status> ContentStore::FlushAll() {
  // A flush may remove its writer from the map.
  const std::map<InodeId, FileWriter*> writers = components_->dirty_writers;
  std::vector<Future<Status>> flushes;
  flushes.reserve(writers.size());
  for (const auto& [inode, writer] : writers) flushes.push_back(writer->Flush());
  for (const Future<Status>& flush : flushes) HIVEFS_CO_TRY(co_await flush);
  co_return Status();
}

void ContentStore::FillStatus(HostStatus& status) const {
  status.written_bytes = components_->written_bytes;
  status.read_bytes = components_->read_bytes;
  status.downloaded_bytes = components_->chunk_cache.GetDownloadedBytes();
}

}  // namespace hivefs
