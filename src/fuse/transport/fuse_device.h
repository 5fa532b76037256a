#pragma once

#include <sys/types.h>
#include <sys/uio.h>

#include <functional>
#include <span>
#include <vector>

#include "async/future.h"
#include "fuse/caller/caller_inspector.h"
#include "fuse/own_calls/node_access.h"
#include "fuse/transport/fuse_notification.h"

namespace hivefs {

// A FuseSession's only access to the kernel: /dev/fuse, or the simulator's model of the kernel.
// Unless stated otherwise, methods are called on the main loop, and do not block it.
class FuseDevice {
 public:
  static constexpr size_t kMaxReadThreadCount = 4;

  virtual ~FuseDevice() = default;

  // Like readv(2) of a non-blocking /dev/fuse. Thread-safe.
  virtual ssize_t ReadMessage(std::span<const iovec> segments) = 0;
  // True if ReadMessage would not fail with EAGAIN.
  virtual bool IsReadable() { return false; }
  // Runs `read`, which calls ReadMessage, on another thread. It follows a true IsReadable.
  virtual Future<> RunOnReadThread(std::function<void()> /*read*/) {
    return MakeReadyFuture(Unit());
  }
  // Follows EAGAIN from ReadMessage. It may complete spuriously.
  virtual Future<> WaitUntilReadable() = 0;
  // Like writev(2), for a reply or for a notification that takes no kernel lock. Thread-safe.
  virtual ssize_t WriteMessage(std::span<const iovec> segments) = 0;
  // Sends `notifications` in order, from another thread, and returns the errno of the last, or 0.
  // Calls are not ordered, and one that waits for a kernel lock does not block the others.
  virtual Future<int> SendNotifications(std::vector<FuseNotification> notifications) = 0;
  // False if the thread of each earlier SendNotifications call has finished, or sleeps in the
  // kernel.
  virtual Future<bool> HasRunnableNotification() { return MakeReadyFuture(false); }
  virtual NodeAccess& GetNodeAccess() {
    static NodeAccess unreachable;
    return unreachable;
  }
  virtual CallerInspector& GetCallerInspector() {
    static CallerInspector inspector;
    return inspector;
  }
  // Expires the attributes and ACLs of a node, and makes the kernel discard those in the replies to
  // its earlier requests. Returns false if the kernel lacks the node.
  bool InvalidateAttributes(uint64_t node_id) {
    std::string bytes = EncodeAttributeInvalidation(node_id).bytes;
    const iovec segment{bytes.data(), bytes.size()};
    return WriteMessage({&segment, 1}) >= 0;
  }

  // Hints for lower latency. RecordRequest precedes each request whose caller awaits the reply.
  virtual void RecordRequest(uint64_t /*request_id*/, pid_t /*thread_id*/, size_t /*size*/) {}
  // Follows the RecordRequest of a FLUSH.
  virtual void RecordFlush() {}
  virtual void RecordReply() {}
};

}  // namespace hivefs
