#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <mutex>
#include <optional>

#include "async/future.h"
#include "async/task.h"
#include "rpc/frame.h"

namespace hivefs {

// The unsent frames and unanswered calls of one connection. Thread-safe.
//
// A call stays queued only while its caller waits, one-way requests are dropped beyond a byte
// limit, and the connection limits replies by GetReplyByteCount.
class RpcSendQueue {
 public:
  Task<Result<Buffer>> Call(OutgoingRpcFrame frame);
  void PushOneWayRequest(OutgoingRpcFrame frame);
  // For every frame that is not a request. These overtake requests.
  void PushReply(OutgoingRpcFrame frame);

  // Ignores an unknown `call_id`.
  void CompleteCall(uint64_t call_id, Result<Buffer> reply);

  // Fails all calls, and refuses requests with `reason` until ResumeRequests. Calls that were sent
  // fail with kOutcomeUnknown.
  void SuspendRequests(const Status& reason);
  void ResumeRequests();
  // Suspends requests permanently, and discards replies.
  void Close(const Status& reason);

  Future<> WaitForFrames();
  // Removes the frames for one socket write; their calls now count as sent.
  std::vector<OutgoingRpcFrame> TakeBatch();

  bool HasCalls() const;
  size_t GetReplyByteCount() const;

 private:
  using FrameList = std::list<OutgoingRpcFrame>;
  using ReplyPromise = Promise<Result<Buffer>>;
  struct PendingCall {
    ReplyPromise reply;
    std::optional<FrameList::iterator> unsent_frame;
  };

  // Returns the call id.
  Result<uint64_t> PushCall(OutgoingRpcFrame frame, const ReplyPromise& reply);
  void CancelCall(uint64_t call_id);
  void WakeWriter(std::unique_lock<std::mutex>& lock);
  std::optional<ReplyPromise> RemoveCall(uint64_t call_id);

  mutable std::mutex mutex_;
  FrameList requests_;
  FrameList replies_;
  absl::btree_map<uint64_t, PendingCall> calls_;
  uint64_t last_call_id_ = 0;
  size_t one_way_byte_count_ = 0;
  size_t reply_byte_count_ = 0;
  Status refusal_;
  bool is_closed_ = false;
  std::optional<Promise<>> writer_;
};

}  // namespace hivefs
