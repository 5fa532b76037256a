#include "fuse/files/position_guard.h"

namespace hivefs {
namespace {

bool IsRingUse(PositionUse use) {
  return use == PositionUse::kNotAdvanced || use == PositionUse::kUnknown;
}

void RemoveFormerPositions(std::set<uint64_t>& positions, const PositionHint& hint) {
  if (hint.possible_positions.empty()) return;
  std::erase_if(positions,
                [&hint](uint64_t position) { return !hint.possible_positions.contains(position); });
}

}  // namespace

Task<Result<bool>> PositionGuard::AdmitRequest(FileHandleId handle, DirectCall call) {
  if (guards_only_direct_flag_ && !call.has_direct_flag) co_return false;
  if (call.thread_id == 0) co_return false;  // HandleWrite refuses it.
  if (!handles_.contains(handle)) handles_[handle] = std::make_shared<HandleState>();
  const std::shared_ptr<HandleState> state = handles_[handle];
  const Semaphore::Permit permit = co_await state->mutex.Acquire();
  const uint64_t end = call.offset + call.size;
  const auto refused = state->refused_ranges.extract(call.thread_id);
  PositionHint hint;
  if (refused && refused.mapped().end == call.offset) {
    DirectCall refused_call = call;
    refused_call.offset = refused.mapped().begin;
    refused_call.size = end - refused_call.offset;
    hint = co_await inspector_.GetPositionUse(refused_call);
    if (refused_call.size > hint.max_call_size) hint = {};  // The request starts another call.
    if (IsRingUse(hint.use)) call = refused_call;
  }
  if (!IsRingUse(hint.use)) hint = co_await inspector_.GetPositionUse(call);
  if (hint.use == PositionUse::kNone) co_return false;
  if (state->outdated_positions.contains(call.offset)) {
    state->refused_ranges[call.thread_id] = {call.offset, end};
    co_return Status::FromErrno(ESPIPE, "io_uring may not have advanced the file position");
  }
  if (hint.use == PositionUse::kAdvanced) {
    RemoveFormerPositions(state->outdated_positions, hint);
    co_return false;
  }
  const bool may_continue_call =
      !state->outdated_positions.empty() && state->next_offset == call.offset;
  state->next_offset = call.size >= kMinContinuedRequestBytes ? std::optional(end) : std::nullopt;
  if (may_continue_call && hint.use == PositionUse::kUnknown) co_return false;
  RemoveFormerPositions(state->outdated_positions, hint);
  state->outdated_positions.insert(call.offset);
  co_return true;
}

void PositionGuard::RevertRequest(FileHandleId handle, uint64_t offset) {
  const auto found = handles_.find(handle);
  if (found != handles_.end()) found->second->outdated_positions.erase(offset);
}

}  // namespace hivefs
