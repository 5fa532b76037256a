#include "metadata/leader/delta_sorter.h"

#include "metadata/state/tables.h"

namespace hivefs::metadata {
namespace {

constexpr ptrdiff_t kDeltasPerBlock = 256;

std::vector<ReferenceDelta> DecodeBlocks(const BufferList& contents) {
  std::vector<ReferenceDelta> deltas;
  deltas.reserve(contents.size() * kDeltasPerBlock);
  for (const Buffer& content : contents) {
    const auto block = *Decode<std::vector<ReferenceDelta>>(content);
    deltas.insert(deltas.end(), block.begin(), block.end());
  }
  return deltas;
}

}  // namespace

Task<Status> DeltaSorter::AddDeltas(Deltas deltas) {
  deltas_.insert(deltas_.end(), deltas.begin(), deltas.end());
  co_await budget_.ChargeWork(kStoredRowCost + (std::ssize(deltas) * kDeltaCost));
  if (deltas_.size() < max_memory_count_) co_return Status();
  co_return co_await SpillMemory();
}

Task<Status> DeltaSorter::FinishSorting() {
  if (file_) {
    HIVEFS_CO_TRY(co_await SpillMemory());
    co_return co_await MergeRuns();
  }
  const size_t byte_count = std::span(deltas_).size_bytes();
  auto net_deltas = [deltas = std::move(deltas_)]() mutable {
    NetDeltas(deltas);
    deltas.shrink_to_fit();
    return std::move(deltas);
  };
  deltas_ = co_await environment_.RunOnWorkerIfLarge(byte_count, std::move(net_deltas));
  co_return Status();
}

Task<Status> DeltaSorter::SpillMemory() {
  return SpillRun([deltas = std::exchange(deltas_, {})]() mutable { return std::move(deltas); });
}

Task<Status> DeltaSorter::SpillRun(absl::AnyInvocable<Deltas()> make_deltas) {
  auto encode_run = [make_deltas = std::move(make_deltas)]() mutable {
    Deltas deltas = make_deltas();
    NetDeltas(deltas);
    std::pair<std::vector<DeltaBlock>, BufferList> run;
    for (auto end = deltas.begin(); end != deltas.end();) {
      const auto begin = std::exchange(end, end + std::min(kDeltasPerBlock, deltas.end() - end));
      run.first.push_back({begin->hash, std::prev(end)->hash});
      run.second.push_back(EncodeToBuffer(Deltas(begin, end)));
    }
    return run;
  };
  auto [blocks, contents] = co_await environment_.RunOnWorker(std::move(encode_run));
  if (!file_) file_ = std::make_unique<SpillFile>(environment_.GetDisk(), spill_directory_, space_);
  const auto locations = HIVEFS_CO_TRY(co_await file_->AppendBlocks(std::move(contents)));
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks_.emplace_back(blocks[index]).location = locations[index];
  }
  co_return Status();
}

// Each step sorts one range of hashes, from all blocks that overlap it.
Task<Status> DeltaSorter::MergeRuns() {
  const std::unique_ptr<SpillFile> input_file = std::move(file_);
  auto sort_blocks = [blocks = std::exchange(blocks_, {})]() mutable {
    std::ranges::sort(blocks, {}, &DeltaBlock::first_hash);
    return std::move(blocks);
  };
  const std::vector<DeltaBlock> inputs = co_await environment_.RunOnWorker(std::move(sort_blocks));
  std::vector<DeltaBlock> overlapping;
  for (auto next = inputs.begin(); next != inputs.end();) {
    const ChunkHash begin_hash = next->first_hash;
    std::erase_if(overlapping,
                  [&](const DeltaBlock& block) { return block.last_hash < begin_hash; });
    // At most one block of each run is read again, and those are at most half of a step.
    const auto new_count = std::max<ptrdiff_t>(
        static_cast<ptrdiff_t>(max_memory_count_) / kDeltasPerBlock, std::ssize(overlapping) + 1);
    const auto first = std::exchange(next, next + std::min(new_count, inputs.end() - next));
    overlapping.insert(overlapping.end(), first, next);
    const auto end_hash = next == inputs.end() ? std::nullopt : std::optional(next->first_hash);

    std::vector<SpillBlock> locations(overlapping.size());
    std::ranges::transform(overlapping, locations.begin(), &DeltaBlock::location);
    std::ranges::sort(locations, {}, &SpillBlock::offset);
    BufferList contents = HIVEFS_CO_TRY(co_await input_file->ReadBlocks(std::move(locations)));
    auto select_range = [contents = std::move(contents), begin_hash, end_hash] {
      Deltas deltas = DecodeBlocks(contents);
      std::erase_if(deltas, [&](const ReferenceDelta& delta) {
        return delta.hash < begin_hash || (end_hash && delta.hash >= *end_hash);
      });
      return deltas;
    };
    HIVEFS_CO_TRY(co_await SpillRun(std::move(select_range)));
  }
  co_return Status();
}

Task<Result<PullDeltasReply>> DeltaSorter::ReadPage(PullDeltasRequest request) const {
  const size_t max_count = std::clamp(request.max_count, 1U, kMaxReplyDeltaCount);
  const auto precedes_page = [&](const ChunkHash& hash) {
    return hash.GetPrefix() < request.prefix_begin || hash <= request.after_hash;
  };
  const auto follows_range = [&](const ChunkHash& hash) {
    return hash.GetPrefix() >= request.prefix_end;
  };
  PullDeltasReply reply{.is_end = true};
  const auto add_deltas = [&](const Deltas& deltas) {
    for (auto delta = std::ranges::partition_point(deltas, precedes_page, &ReferenceDelta::hash);
         reply.is_end && delta != deltas.end() && !follows_range(delta->hash); ++delta) {
      reply.is_end = reply.deltas.size() < max_count;
      if (reply.is_end) reply.deltas.push_back(*delta);
    }
  };
  add_deltas(deltas_);
  auto block = std::ranges::partition_point(blocks_, precedes_page, &DeltaBlock::last_hash);
  while (reply.is_end) {
    const size_t block_count = ((max_count - reply.deltas.size()) / kDeltasPerBlock) + 2;
    std::vector<SpillBlock> locations;
    for (; locations.size() < block_count && block != blocks_.end() &&
           !follows_range(block->first_hash);
         ++block) {
      locations.push_back(block->location);
    }
    if (locations.empty()) break;
    const BufferList contents = HIVEFS_CO_TRY(co_await file_->ReadBlocks(std::move(locations)));
    add_deltas(DecodeBlocks(contents));
  }
  co_return reply;
}

Task<Result<PullDeltasReply>> ReadPageOrDiscard(std::shared_ptr<const DeltaSorter>& sorter,
                                                PullDeltasRequest request) {
  const std::shared_ptr<const DeltaSorter> retained = sorter;
  Result<PullDeltasReply> reply = co_await retained->ReadPage(request);
  if (!reply.ok() && sorter == retained) sorter.reset();
  co_return reply;
}

}  // namespace hivefs::metadata
