#include "fuse/coherence/position_guard.h"

namespace hivefs {
namespace {

// Each request of a call with one buffer is at least this large, except for its last.
constexpr uint64_t kMinContinuedRequestBytes = 64 * kKiB;

bool IsRingUse(PositionUse use) {
  return use == PositionUse::kNotAdvanced || use == PositionUse::kUnknown;
}

}  // namespace

Task<Result<bool>> PositionGuard::AdmitRequest(FileHandleId handle, DirectCall call,
                                               uint64_t size) {
  std::shared_ptr<HandleState>& slot = handles_[handle];
  if (!slot) slot = std::make_shared<HandleState>();
  const std::shared_ptr<HandleState> state = slot;
  const Semaphore::Permit permit = co_await state->mutex.Acquire();
  const uint64_t end = call.offset + size;
  const auto refused = state->refused_ranges.extract(call.thread_id);
  PositionUse use = PositionUse::kNone;
  if (refused && refused.mapped().end == call.offset) {
    const DirectCall refused_call{call.thread_id, call.inode, refused.mapped().begin};
    use = co_await access_.GetPositionUse(refused_call);
    if (IsRingUse(use)) call = refused_call;
  }
  if (!IsRingUse(use)) use = co_await access_.GetPositionUse(call);
  if (use == PositionUse::kNone) co_return false;
  if (state->outdated_position == call.offset) {
    state->refused_ranges[call.thread_id] = {call.offset, end};
    co_return Status::FromErrno(ESPIPE, "io_uring may not have advanced the file position");
  }
  if (use == PositionUse::kAdvanced) {
    state->outdated_position.reset();
    co_return false;
  }
  const bool may_continue_call = state->outdated_position && state->next_offset == call.offset;
  state->next_offset = size >= kMinContinuedRequestBytes ? std::optional(end) : std::nullopt;
  if (may_continue_call && use == PositionUse::kUnknown) co_return false;
  state->outdated_position = call.offset;
  co_return true;
}

void PositionGuard::RevertRequest(FileHandleId handle, uint64_t offset) {
  const auto found = handles_.find(handle);
  if (found != handles_.end() && found->second->outdated_position == offset) {
    found->second->outdated_position.reset();
  }
}

}  // namespace hivefs
