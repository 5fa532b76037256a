#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <memory>
#include <span>

#include "async/task_scope.h"
#include "base/units.h"

namespace hivefs {

// Sends the replies to one busy caller from a thread on that caller's processor. Waking a thread
// on another processor takes longer than most requests (journal/decisions/145-reply-relay.md).
//
// The relay thread has idle priority, so it may stop at any time. The main loop, which owns this
// object, then writes the reply itself. The kernel rejects the second of two equal replies.
class ReplyRelay {
 public:
  // Copying more takes longer than the wakeup.
  static constexpr size_t kMaxMessageBytes = 64 * kKiB + 4096;

  ReplyRelay() = default;
  ~ReplyRelay() { Stop(); }

  // Precedes each request whose caller waits. Only the latest one's reply can be relayed.
  void RecordRequest(uint64_t request_id, pid_t thread_id, bool may_relay);
  // Returns false if the caller must write `segments` to `descriptor` itself.
  bool RelayReply(int descriptor, uint64_t request_id, std::span<const iovec> segments);
  // Delivers the last reply, and ends the thread.
  void Stop();

 private:
  struct Channel;

  void WakeThread(int descriptor);
  void RepeatDelayedReply();
  Task<> MonitorDeliveries();

  std::shared_ptr<Channel> channel_;
  uint64_t request_id_ = 0;
  pid_t thread_id_ = 0;
  uint64_t run_length_ = 0;     // The consecutive requests of that thread.
  bool is_repeatable_ = false;  // The main loop has not written the channel's reply.
  TaskScope monitor_;
};

}  // namespace hivefs
