#include "transfer/coding/record_collector.h"

#include <algorithm>

#include "protocol/chunk_layout.h"

namespace hivefs {

std::map<NodeId, ReadChunksRequest> PlanRecordReads(ErasureCode code, const ShardInfo& shard,
                                                    const std::vector<ChunkHash>& hashes,
                                                    absl::FunctionRef<int(NodeId)> get_penalty) {
  std::map<NodeId, ReadChunksRequest> requests;
  if (!shard.positions) return requests;
  const std::vector<NodeId>& nodes = *shard.positions;
  std::vector<std::pair<int, uint32_t>> penalties;
  for (uint32_t position = 0; position < nodes.size(); ++position) {
    if (const int penalty = get_penalty(nodes[position])) penalties.emplace_back(penalty, position);
  }
  std::ranges::sort(penalties, std::greater());
  penalties.resize(std::min<size_t>(penalties.size(), code.parity_count));
  uint32_t avoided_positions = 0;
  for (const auto& [penalty, position] : penalties) avoided_positions |= 1U << position;

  for (const ChunkHash& hash : hashes) {
    const uint32_t positions = SelectReadPositions(code, hash, avoided_positions);
    for (uint32_t position = 0; position < nodes.size(); ++position) {
      if (!HasPosition(positions, position)) continue;
      ReadChunksRequest& request = requests[nodes[position]];
      request.hashes.push_back(hash);
      request.avoided_positions = avoided_positions;
    }
  }
  return requests;
}

std::vector<FetchedChunk> DecodingJob::DecodeChunks(ErasureCode code) const {
  std::vector<FetchedChunk> decoded;
  for (const auto& [records, fragment] : chunks) {
    if (auto chunk = fragment ? RebuildFragment(code, records, *fragment) : DecodeRecords(records))
      decoded.push_back(*std::move(chunk));
  }
  return decoded;
}

DecodingJob RecordCollector::AddRecords(NodeId source, std::vector<EncodedChunk> records) {
  DecodingJob job;
  for (EncodedChunk& record : records) {
    const ChunkDescriptor descriptor = record.descriptor;
    ChunkRecords& chunk = chunks_[descriptor.hash];
    chunk.sources.push_back(source);
    const auto is_equal = [&](const EncodedChunk& other) {
      return other.fragment == record.fragment && other.compression == record.compression &&
             other.descriptor.size == descriptor.size && other.bytes == record.bytes;
    };
    if (std::ranges::any_of(chunk.records, is_equal)) continue;
    if (chunk.records.empty() && record.fragment)
      chunk.records.reserve(record.fragment->data_count);
    chunk.records.push_back(std::move(record));
    Extension<FragmentId> required_fragment;
    if (RequiresFragments() && fragments_->contains(descriptor.hash))
      required_fragment = fragments_->at(descriptor.hash);
    if (!HasEnoughRecords(chunk.records, required_fragment)) continue;
    job.chunks.push_back({chunk.records, required_fragment});
    job.byte_count += descriptor.size;
  }
  return job;
}

bool RecordCollector::HasRecordFrom(const ChunkHash& hash, NodeId source) const {
  const auto chunk = chunks_.find(hash);
  return chunk != chunks_.end() && std::ranges::count(chunk->second.sources, source) != 0;
}

}  // namespace hivefs
