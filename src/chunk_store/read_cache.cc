#include "chunk_store/read_cache.h"

#include "base/key.h"

namespace hivefs {
namespace {

constexpr uint64_t kReadPaddingBytes = 8 * kKiB;  // A direct read covers whole blocks.

uint64_t GetMemorySize(const EncodedChunk& chunk) {
  return chunk.bytes.size() + (3 * sizeof(chunk));
}

}  // namespace

NodeReadCache::NodeReadCache(uint64_t capacity_bytes)
    : new_capacity_bytes_(capacity_bytes / 4),
      capacity_bytes_(capacity_bytes - new_capacity_bytes_),
      recent_reads_((capacity_bytes / (16 * kKiB)) + 1) {}

std::optional<EncodedChunk> NodeReadCache::FindChunk(const ChunkHash& hash) {
  const MutexLock lock(mutex_);
  const auto position = positions_.find(hash);
  if (position == positions_.end()) {
    const auto found = new_chunks_.find(hash);
    return found == new_chunks_.end() ? std::nullopt : std::optional(found->second);
  }
  chunks_.splice(chunks_.begin(), chunks_, position->second);
  return chunks_.front();
}

void NodeReadCache::RecordRead(const EncodedChunk& chunk) {
  const ChunkHash& hash = chunk.descriptor.hash;
  const size_t slot = ParseKeyPart<uint32_t>(hash.view(), 4) % recent_reads_.size();
  const auto fingerprint = ParseKeyPart<uint32_t>(hash.view(), 8);
  if (recent_reads_[slot].exchange(fingerprint, std::memory_order_relaxed) == fingerprint) {
    AdmitChunk(chunk);
    return;
  }
  const MutexLock lock(mutex_);
  if (!new_chunks_.emplace(hash, chunk).second) return;
  new_hashes_.push_back(hash);
  for (new_bytes_ += GetMemorySize(chunk) + kReadPaddingBytes; new_bytes_ > new_capacity_bytes_;
       new_hashes_.pop_front()) {
    new_bytes_ -=
        GetMemorySize(new_chunks_.extract(new_hashes_.front()).mapped()) + kReadPaddingBytes;
  }
}

void NodeReadCache::EraseChunk(const ChunkHash& hash) {
  const MutexLock lock(mutex_);
  if (const auto position = positions_.extract(hash)) {
    used_bytes_ -= GetMemorySize(*position.mapped());
    chunks_.erase(position.mapped());
  }
  if (const auto found = new_chunks_.find(hash); found != new_chunks_.end())
    new_bytes_ -= std::exchange(found->second.bytes, {}).size();
}

void NodeReadCache::AdmitChunk(const EncodedChunk& chunk) {
  const ChunkHash& hash = chunk.descriptor.hash;
  EncodedChunk copy = chunk;
  copy.bytes = Buffer::CopyFrom(chunk.bytes.view());  // The original is a slice of a larger read.
  const MutexLock lock(mutex_);
  if (positions_.contains(hash)) return;
  positions_[hash] = chunks_.insert(chunks_.begin(), std::move(copy));
  used_bytes_ += GetMemorySize(chunk);
  while (used_bytes_ > capacity_bytes_) {
    used_bytes_ -= GetMemorySize(chunks_.back());
    positions_.erase(chunks_.back().descriptor.hash);
    chunks_.pop_back();
  }
}

}  // namespace hivefs
