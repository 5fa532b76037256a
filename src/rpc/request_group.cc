#include "rpc/request_group.h"

#include <algorithm>

namespace hivefs {
namespace {

// A ready reply is held for at most a quarter of the group's age, within these bounds.
constexpr Duration kMinReplyHoldTime = 2ms;
constexpr Duration kMaxReplyHoldTime = 20ms;

}  // namespace

void MarkRequestGroups(std::span<OutgoingRpcFrame> batch) {
  size_t request_count = 1;
  for (size_t index = 1; index < batch.size(); ++index) {
    OutgoingRpcFrame& previous = batch[index - 1];
    const bool continues_group = previous.is_grouped && batch[index].is_grouped &&
                                 previous.header.method_id == batch[index].header.method_id &&
                                 request_count < kMaxGroupRequestCount;
    if (continues_group) previous.header.type = RpcFrameType::kGroupedRequest;
    request_count = continues_group ? request_count + 1 : 1;
  }
}

std::shared_ptr<RpcReplyGroup> RpcReplyGroup::Create(std::shared_ptr<RpcSendQueue> queue,
                                                     size_t request_count) {
  auto group = std::make_shared<RpcReplyGroup>(std::move(queue), request_count);
  // The loop is awake now. Starting the timer with the first reply would cost a wakeup.
  group->StartTimer();
  return group;
}

void RpcReplyGroup::AddReply(OutgoingRpcFrame reply) {
  MutexLock lock(mutex_);
  held_replies_.push_back(std::move(reply));
  const bool is_complete = --missing_count_ == 0;
  const bool had_timer = std::exchange(has_timer_, true);
  lock.Unlock();
  if (is_complete) {
    loop_.Post([self = shared_from_this()] {
      self->loop_.CancelTimer(self->timer_);
      self->SendHeldReplies();
    });
  } else if (!had_timer) {
    loop_.Post([self = shared_from_this()] { self->StartTimer(); });
  }
}

void RpcReplyGroup::StartTimer() {
  const TimePoint now = loop_.GetTime();
  timer_ = loop_.AddTimer(
      now + std::clamp<Duration>((now - arrival_time_) / 4, kMinReplyHoldTime, kMaxReplyHoldTime),
      [self = shared_from_this()] { self->SendHeldReplies(); });
}

void RpcReplyGroup::SendHeldReplies() {
  MutexLock lock(mutex_);
  has_timer_ = false;
  std::vector<OutgoingRpcFrame> replies = std::exchange(held_replies_, {});
  lock.Unlock();
  for (OutgoingRpcFrame& reply : replies) queue_->PushReply(std::move(reply));
}

}  // namespace hivefs
