#include "client/content/chunk_cache.h"

namespace hivefs {
namespace {

// Bounds how long an unreachable shard delays the other chunks of a download.
constexpr Duration kDownloadTimeout = 20s;

uint64_t GetMemoryBytes(const ChunkDescriptor& chunk) { return uint64_t{chunk.size} + 256; }

}  // namespace

HostChunkCache::EntryList HostChunkCache::RequestChunks(std::span<const Extent> extents) {
  EntryList entries;
  EntryList absent_entries;
  entries.reserve(extents.size());
  for (const Extent& extent : extents) {
    std::shared_ptr<Entry>& entry = entries_[extent.hash];
    if (!entry) {
      entry = absent_entries.emplace_back(std::make_shared<Entry>());
      entry->descriptor = {extent.hash, extent.chunk_size};
      in_flight_bytes_ += GetMemoryBytes(entry->descriptor);
    }
    entries.push_back(entry);
  }
  for (; !eviction_queue_.empty() && cached_bytes_ + in_flight_bytes_ > capacity_bytes_;
       eviction_queue_.pop_front()) {
    cached_bytes_ -= GetMemoryBytes(eviction_queue_.front());
    entries_.erase(eviction_queue_.front().hash);
  }
  if (!absent_entries.empty()) scope_.Spawn(DownloadChunks(std::move(absent_entries)));
  return entries;
}

void HostChunkCache::PrefetchChunks(std::span<const Extent> extents) {
  if (in_flight_bytes_ < capacity_bytes_ / 2) RequestChunks(extents);
}

bool HostChunkCache::HasChunk(const ChunkHash& hash) const {
  const auto found = entries_.find(hash);
  return found != entries_.end() && found->second->bytes;
}

Task<> HostChunkCache::DownloadChunks(EntryList entries) {
  std::vector<ChunkHash> hashes;
  hashes.reserve(entries.size());
  for (const auto& entry : entries) hashes.push_back(entry->descriptor.hash);
  auto results = co_await fetcher_.ReadChunks(std::move(hashes), GetTime() + kDownloadTimeout);
  for (size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = *entries[index];
    in_flight_bytes_ -= GetMemoryBytes(entry.descriptor);
    if (results[index].ok()) {
      cached_bytes_ += GetMemoryBytes(entry.descriptor);
      downloaded_bytes_ += entry.descriptor.size;
      recent_download_bytes_.AddTerm(entry.descriptor.size, GetTime());
      eviction_queue_.push_back(entry.descriptor);
    } else {
      entries_.erase(entry.descriptor.hash);
    }
    entry.bytes = std::move(results[index]);
    entry.loaded.NotifyAll();
  }
}

}  // namespace hivefs
