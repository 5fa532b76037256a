#pragma once

#include <linux/fuse.h>

#include <cstring>
#include <deque>
#include <map>
#include <set>

#include "simulation/kernel/thread.h"

namespace hivefs::kernel_model {

template <typename Struct>
std::string EncodeStruct(const Struct& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

template <typename Struct>
Struct DecodeStruct(std::string_view bytes, size_t offset = 0) {
  HIVEFS_CHECK(offset + sizeof(Struct) <= bytes.size(), "the mount sent a truncated message");
  Struct value;
  std::memcpy(&value, bytes.data() + offset, sizeof(value));
  return value;
}

struct Message {
  fuse_opcode opcode;
  uint64_t node_id = 0;
  std::string arguments;
};

// True if `status` is the mount's reply to a request with `opcode`.
bool IsErrorOfRequest(const Status& status, fuse_opcode opcode);

// The kernel's queues of FUSE requests.
class Connection {
 public:
  using Reply = Result<std::string>;
  using ReplyCallback = std::function<void(const Reply&)>;

  Connection(ThreadScheduler& scheduler, std::string host_name)
      : scheduler_(scheduler), host_name_(std::move(host_name)) {}

  // Returns some time after the reply has arrived. A signal sends INTERRUPT. A fatal one also
  // withdraws the request, unless that is a FLUSH or the mount has read it.
  Task<Reply> SendRequest(const Thread& thread, Message message);
  // `on_reply` runs inside the mount's write of the reply.
  void SendBackgroundRequest(const Thread& thread, Message message, ReplyCallback on_reply);
  void SendForget(uint64_t node_id, uint64_t lookup_count);
  // True if a SendRequest of that thread sleeps.
  bool AwaitsReply(pid_t thread_id) const { return waiting_thread_ids_.contains(thread_id); }

  // The mount's side. INTERRUPT and FORGET overtake other requests.
  std::optional<std::string> TakeMessage();
  bool HasMessage() const {
    return !interrupts_.empty() || !forgets_.empty() || !unread_requests_.empty();
  }
  Future<> WaitForMessage() { return has_message_.Wait(); }
  // Returns false if no request awaits the reply.
  bool ReceiveReply(const fuse_out_header& header, std::string body);

 private:
  struct Request {
    fuse_in_header header;
    std::string arguments;
    ReplyCallback on_reply;  // Null for INTERRUPT and FORGET.
    bool is_interrupted = false;
  };
  using Queue = std::deque<std::shared_ptr<Request>>;

  std::shared_ptr<Request> QueueRequest(Queue& queue, const Thread& thread, Message message,
                                        ReplyCallback on_reply = {});
  void QueueInterrupt(const Request& request);

  ThreadScheduler& scheduler_;
  const std::string host_name_;
  uint64_t last_request_id_ = 0;
  Queue interrupts_;
  Queue forgets_;
  Queue unread_requests_;
  std::map<uint64_t, std::shared_ptr<Request>> unanswered_requests_;
  std::set<pid_t> waiting_thread_ids_;
  Notifier has_message_;
};

}  // namespace hivefs::kernel_model
