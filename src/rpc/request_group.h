#pragma once

// Request groups (docs/development/formats/wire.md#request-groups). A transfer calls many shards of
// one node. Sending those requests together, and then their replies, costs the node one socket
// read, one socket write and one wakeup of each thread, instead of one for each shard.

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/mutex.h"
#include "rpc/send_queue.h"

namespace hivefs {

inline constexpr size_t kMaxGroupRequestCount = 256;

// Turns each run of calls to one Method::is_grouped method in `batch` into a group.
void MarkRequestGroups(std::span<OutgoingRpcFrame> batch);

// Holds the replies to one group until all are ready. So that a slow handler does not delay the
// others, a timer sends those that are ready earlier. Thread-safe.
class RpcReplyGroup : public std::enable_shared_from_this<RpcReplyGroup> {
 public:
  // Call on the connection's loop.
  static std::shared_ptr<RpcReplyGroup> Create(std::shared_ptr<RpcSendQueue> queue,
                                               size_t request_count);
  RpcReplyGroup(std::shared_ptr<RpcSendQueue> queue, size_t request_count)
      : queue_(std::move(queue)), missing_count_(request_count) {}

  void AddReply(OutgoingRpcFrame reply);

 private:
  void StartTimer();
  void SendHeldReplies();

  const std::shared_ptr<RpcSendQueue> queue_;
  EventLoop& loop_ = EventLoop::GetCurrent();
  const TimePoint arrival_time_ = loop_.GetTime();
  EventLoop::TimerId timer_;  // Only loop_ accesses it.

  Mutex mutex_;
  size_t missing_count_ ABSL_GUARDED_BY(mutex_);
  bool has_timer_ ABSL_GUARDED_BY(mutex_) = true;
  std::vector<OutgoingRpcFrame> held_replies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace hivefs
