#include "transfer/coding/parity_check.h"

#include <map>

#include "async/wait.h"
#include "protocol/chunk_layout.h"
#include "protocol/chunk_records.h"
#include "transfer/coding/fragment_codec.h"
#include "transfer/coding/record_decoder.h"

namespace hivefs {
namespace {

constexpr Duration kParityReadTimeout = 20s;

ParityProblem CompareFragments(ErasureCode code, const CodedChunk& chunk,
                               std::vector<EncodedChunk> fragments) {
  std::erase_if(fragments, [&](const EncodedChunk& record) {
    return !record.fragment || record.fragment->encoding != chunk.encoding ||
           record.fragment->index >= code.GetFragmentCount();
  });
  if (!HasEnoughRecords(fragments)) return {};
  const std::optional<FetchedChunk> decoded = DecodeRecords(fragments);
  if (!decoded) return {.hash = chunk.hash, .wrong_count = 1};
  const std::vector<EncodedChunk> expected =
      EncodeFragments(code, decoded->encoded, chunk.encoding);
  const auto wrong_count = std::ranges::count_if(fragments, [&](const EncodedChunk& record) {
    return record.bytes != expected[record.fragment.value_or(FragmentId()).index].bytes;
  });
  return {chunk.hash, static_cast<uint32_t>(wrong_count), decoded->encoded};
}

}  // namespace

Task<std::vector<ParityProblem>> FindParityProblems(Environment& environment, ShardRouter& router,
                                                    ShardId shard, std::vector<CodedChunk> chunks) {
  if (chunks.empty()) co_return std::vector<ParityProblem>();
  const std::shared_ptr<const ShardMap> map = router.GetShardMap();
  GatherRecordsRequest request;
  for (const CodedChunk& chunk : chunks) request.hashes.push_back(chunk.hash);
  std::vector<Task<std::optional<Result<ReadChunksReply>>>> calls;
  for (const NodeId node : GetPositions(*map, shard)) {
    calls.push_back(
        AwaitFor(kParityReadTimeout,
                 router.GetEndpoint().Call(map->FindNode(node)->address, shard, request)));
  }
  std::map<ChunkHash, std::vector<EncodedChunk>> records;
  for (auto& reply : co_await AwaitAll(std::move(calls))) {
    if (!reply || !reply->ok()) continue;
    for (EncodedChunk& record : (*reply)->chunks)
      records[record.descriptor.hash].push_back(std::move(record));
  }
  auto compare_chunks = [code = GetErasureCode(*map), chunks = std::move(chunks),
                         records = std::move(records)]() mutable {
    std::vector<ParityProblem> problems;
    for (const CodedChunk& chunk : chunks) {
      ParityProblem problem = CompareFragments(code, chunk, std::move(records[chunk.hash]));
      if (problem.wrong_count > 0) problems.push_back(std::move(problem));
    }
    return problems;
  };
  co_return co_await environment.RunOnWorker(std::move(compare_chunks));
}

}  // namespace hivefs
