#include "client/content/chunk_cache.h"

#include "client/content/disk_chunk_cache.h"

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
  if (disk_cache_) entries = co_await ReadFromDisk(std::move(entries));
  if (entries.empty()) co_return;
  std::vector<ChunkHash> hashes;
  hashes.reserve(entries.size());
  for (const auto& entry : entries) hashes.push_back(entry->descriptor.hash);
  auto results = co_await fetcher_.ReadChunks(std::move(hashes), GetTime() + kDownloadTimeout);
  for (size_t index = 0; index < entries.size(); ++index) {
    Entry& entry = *entries[index];
    if (results[index].ok()) {
      downloaded_bytes_ += entry.descriptor.size;
      if (disk_cache_) disk_cache_->StoreChunk(entry.descriptor.hash, *results[index]);
    }
    CompleteEntry(entry, std::move(results[index]));
  }
}

Task<HostChunkCache::EntryList> HostChunkCache::ReadFromDisk(EntryList entries) {
  std::vector<ChunkDescriptor> chunks;
  chunks.reserve(entries.size());
  for (const auto& entry : entries) chunks.push_back(entry->descriptor);
  BufferList results = co_await disk_cache_->ReadChunks(std::move(chunks));
  EntryList absent_entries;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (results[index].empty()) {
      absent_entries.push_back(std::move(entries[index]));
    } else {
      CompleteEntry(*entries[index], std::move(results[index]));
    }
  }
  co_return absent_entries;
}

void HostChunkCache::CompleteEntry(Entry& entry, Result<Buffer> bytes) {
  in_flight_bytes_ -= GetMemoryBytes(entry.descriptor);
  if (bytes.ok()) {
    cached_bytes_ += GetMemoryBytes(entry.descriptor);
    recent_download_bytes_.AddTerm(entry.descriptor.size, GetTime());
    eviction_queue_.push_back(entry.descriptor);
  } else {
    entries_.erase(entry.descriptor.hash);
  }
  entry.bytes = std::move(bytes);
  entry.loaded.NotifyAll();
}

}  // namespace hivefs
