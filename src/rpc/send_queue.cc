#include "rpc/send_queue.h"

#include <absl/cleanup/cleanup.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr size_t kMaxOneWayByteCount = 128 * kMiB;
constexpr size_t kBatchByteCount = kMiB;

}  // namespace

Task<Result<Buffer>> RpcSendQueue::Call(OutgoingRpcFrame frame) {
  const ReplyPromise promise;
  const bool is_grouped = frame.is_grouped;
  const uint64_t call_id = HIVEFS_CO_TRY(PushCall(std::move(frame), promise));
  absl::Cleanup cancel_call = [&] { CancelCall(call_id); };
  // The other calls of a group are queued before the writer starts.
  if (is_grouped) co_await YieldToLoop();
  WakeWriter();
  Result<Buffer> reply = co_await promise.GetFuture();
  std::move(cancel_call).Cancel();
  co_return reply;
}

Result<uint64_t> RpcSendQueue::PushCall(OutgoingRpcFrame frame, const ReplyPromise& reply) {
  const MutexLock lock(mutex_);
  if (!refusal_.ok()) return refusal_;
  const uint64_t call_id = ++last_call_id_;
  frame.header.call_id = call_id;
  calls_.emplace_hint(calls_.end(), call_id,
                      PendingCall{reply, requests_.insert(requests_.end(), std::move(frame))});
  return call_id;
}

void RpcSendQueue::WakeWriter() {
  MutexLock lock(mutex_);
  if (requests_.empty()) return;
  const auto writer = std::exchange(writer_, std::nullopt);
  lock.Unlock();
  if (writer) writer->SetValue();
}

void RpcSendQueue::PushOneWayRequest(OutgoingRpcFrame frame) {
  const size_t size = frame.GetWireSize();
  MutexLock lock(mutex_);
  if (!refusal_.ok() || one_way_byte_count_ + size > kMaxOneWayByteCount) return;
  one_way_byte_count_ += size;
  requests_.push_back(std::move(frame));
  const auto writer = std::exchange(writer_, std::nullopt);
  lock.Unlock();
  if (writer) writer->SetValue();
}

void RpcSendQueue::PushReply(OutgoingRpcFrame frame) {
  MutexLock lock(mutex_);
  if (is_closed_) return;
  reply_byte_count_ += frame.GetWireSize();
  replies_.push_back(std::move(frame));
  const auto writer = std::exchange(writer_, std::nullopt);
  lock.Unlock();
  if (writer) writer->SetValue();
}

void RpcSendQueue::CompleteCall(uint64_t call_id, Result<Buffer> reply) {
  if (const auto promise = RemoveCall(call_id)) promise->SetValue(std::move(reply));
}

void RpcSendQueue::CancelCall(uint64_t call_id) { RemoveCall(call_id); }

void RpcSendQueue::SuspendRequests(const Status& reason) {
  MutexLock lock(mutex_);
  refusal_ = reason;
  const auto calls = std::exchange(calls_, {});
  const FrameList requests = std::exchange(requests_, {});
  one_way_byte_count_ = 0;
  lock.Unlock();
  for (const auto& [call_id, call] : calls) {
    call.reply.SetValue(call.unsent_frame ? reason
                                          : Status(ErrorCode::kOutcomeUnknown, reason.message()));
  }
}

void RpcSendQueue::ResumeRequests() {
  const MutexLock lock(mutex_);
  if (!is_closed_) refusal_ = {};
}

void RpcSendQueue::Close(const Status& reason) {
  {
    const MutexLock lock(mutex_);
    is_closed_ = true;
    replies_.clear();
    reply_byte_count_ = 0;
  }
  SuspendRequests(reason);
}

Future<> RpcSendQueue::WaitForFrames() {
  const MutexLock lock(mutex_);
  if (!requests_.empty() || !replies_.empty()) return MakeReadyFuture(Unit{});
  return writer_.emplace().GetFuture();
}

std::vector<OutgoingRpcFrame> RpcSendQueue::TakeBatch() {
  std::vector<OutgoingRpcFrame> batch;
  const MutexLock lock(mutex_);
  size_t byte_count = 0;
  for (; !replies_.empty() && byte_count < kBatchByteCount; replies_.pop_front()) {
    byte_count += batch.emplace_back(std::move(replies_.front())).GetWireSize();
  }
  reply_byte_count_ -= byte_count;
  for (byte_count = 0; !requests_.empty() && byte_count < kBatchByteCount; requests_.pop_front()) {
    const OutgoingRpcFrame& frame = batch.emplace_back(std::move(requests_.front()));
    const size_t size = frame.GetWireSize();
    byte_count += size;
    if (frame.header.call_id == 0) {
      one_way_byte_count_ -= size;
    } else {
      calls_.at(frame.header.call_id).unsent_frame.reset();
    }
  }
  return batch;
}

bool RpcSendQueue::HasCalls() const {
  const MutexLock lock(mutex_);
  return !calls_.empty();
}

size_t RpcSendQueue::GetReplyByteCount() const {
  const MutexLock lock(mutex_);
  return reply_byte_count_;
}

std::optional<RpcSendQueue::ReplyPromise> RpcSendQueue::RemoveCall(uint64_t call_id) {
  const MutexLock lock(mutex_);
  auto entry = calls_.extract(call_id);
  if (entry.empty()) return std::nullopt;
  PendingCall& call = entry.mapped();
  if (call.unsent_frame) requests_.erase(*call.unsent_frame);
  return std::move(call.reply);
}

}  // namespace hivefs
