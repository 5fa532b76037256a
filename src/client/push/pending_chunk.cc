#include "client/push/pending_chunk.h"

namespace hivefs {

void PendingChunk::Settle(PendingChunkState final_state) {
  state = final_state;
  data.clear();
  memory_guard.reset();
  for (const Promise<>& waiter : std::exchange(waiters, {})) waiter.SetValue();
}

std::shared_ptr<PendingChunk> MakePendingChunk(ChunkDescriptor descriptor, BufferList data) {
  return std::make_shared<PendingChunk>(descriptor, PendingChunkState::kPushing, std::move(data));
}

std::vector<ChunkDescriptor> ListDescriptors(const PendingChunkList& chunks) {
  std::vector<ChunkDescriptor> descriptors;
  descriptors.reserve(chunks.size());
  for (const auto& chunk : chunks) descriptors.push_back(chunk->descriptor);
  return descriptors;
}

PendingChunk* FindUnstoredChunk(const PendingChunkList& chunks) {
  for (size_t index = chunks.size(); index-- > 0;) {
    if (chunks[index]->state != PendingChunkState::kStored) return chunks[index].get();
  }
  return nullptr;
}

Task<> WaitUntilSettled(const PendingChunkList& chunks) {
  for (const auto& chunk : chunks) {
    if (chunk->state != PendingChunkState::kPushing) continue;
    const Promise<> settled;
    chunk->AddWaiter(settled);
    co_await settled.GetFuture();
  }
}

}  // namespace hivefs
