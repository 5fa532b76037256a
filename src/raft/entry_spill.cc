#include "raft/entry_spill.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

constexpr size_t kMaxUnwrittenBlockCount = 64;
// The disk also holds the log and the store, which must not run out of space for a mere copy.
constexpr uint64_t kMinFreePercent = 10;

}  // namespace

bool RaftEntrySpill::AppendEntries(const RaftEntryLog& log, uint64_t previous_index,
                                   uint64_t last_index) {
  if (has_failed_ || previous_index < log.base().index ||
      unwritten_blocks_.size() > kMaxUnwrittenBlockCount) {
    return false;
  }
  for (uint64_t index = previous_index + 1; index <= last_index; ++index) {
    if (open_batch_.entries.empty()) open_batch_.previous = log.GetPosition(index - 1);
    const RaftEntry& entry = open_batch_.entries.emplace_back(log.GetEntry(index));
    open_batch_bytes_ += sizeof(entry) + entry.command.size();
    if (open_batch_bytes_ < batch_bytes_) continue;
    open_batch_bytes_ = 0;
    blocks_.push_back(std::make_shared<Block>(EncodeToBuffer(std::exchange(open_batch_, {}))));
    unwritten_blocks_.push_back(blocks_.back());
    if (unwritten_blocks_.size() == 1) scope_.Spawn(WriteBlocks());
  }
  return true;
}

Task<> RaftEntrySpill::WriteBlocks() {
  for (; !unwritten_blocks_.empty(); unwritten_blocks_.pop_front()) {
    const Status status = co_await WriteBlock(*unwritten_blocks_.front());
    if (status.ok()) continue;
    spdlog::warn("cannot keep the entries that follow a snapshot: {}", status.message());
    has_failed_ = true;
    co_return;
  }
}

Task<Status> RaftEntrySpill::WriteBlock(Block& block) {
  const DiskSpace space = HIVEFS_CO_TRY(co_await disk_.GetSpace(directory_));
  if (space.available_bytes < space.total_bytes / 100 * kMinFreePercent) {
    co_return Status::FromErrno(
        ENOSPC, fmt::format("{} has under {}% free space", directory_, kMinFreePercent));
  }
  BufferList contents{block.bytes};
  block.location = HIVEFS_CO_TRY(co_await file_.AppendBlocks(std::move(contents))).front();
  block.bytes = {};
  co_return Status();
}

Task<Result<RaftEntryBatch>> RaftEntrySpill::TakeBatch() {
  if (blocks_.empty()) {
    if (open_batch_.entries.empty()) co_return Status(ErrorCode::kNotFound, "no entry is spilled");
    open_batch_bytes_ = 0;
    co_return std::exchange(open_batch_, {});
  }
  const Block block = *blocks_.front();
  blocks_.pop_front();
  if (!block.location) co_return Decode<RaftEntryBatch>(block.bytes);
  std::vector<SpillBlock> locations{*block.location};
  const BufferList contents = HIVEFS_CO_TRY(co_await file_.ReadBlocks(std::move(locations)));
  co_return Decode<RaftEntryBatch>(contents.front());
}

}  // namespace hivefs
