#pragma once

#include <absl/container/btree_map.h>

#include <list>
#include <optional>

#include "async/future.h"
#include "async/task.h"
#include "base/mutex.h"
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
  void WakeWriter();
  void CancelCall(uint64_t call_id);
  std::optional<ReplyPromise> RemoveCall(uint64_t call_id);

  mutable Mutex mutex_;
  FrameList requests_ ABSL_GUARDED_BY(mutex_);
  FrameList replies_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<uint64_t, PendingCall> calls_ ABSL_GUARDED_BY(mutex_);
  uint64_t last_call_id_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t one_way_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  size_t reply_byte_count_ ABSL_GUARDED_BY(mutex_) = 0;
  Status refusal_ ABSL_GUARDED_BY(mutex_);
  bool is_closed_ ABSL_GUARDED_BY(mutex_) = false;
  std::optional<Promise<>> writer_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
