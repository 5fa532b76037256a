#pragma once

#include <memory>

#include "fuse/transport/fuse_dispatcher.h"
#include "fuse/transport/message_reader.h"

namespace hivefs {

// A connection to the kernel over a FuseDevice. Requests are handled and answered on the main loop.
class KernelSession {
 public:
  virtual ~KernelSession() = default;

  // Returns once the kernel can send requests. Fails if it is too old or disconnects first.
  virtual Task<Status> Start() = 0;
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected();
  // Precedes RefuseRequests. Applies the earlier stores to mappings, and fails if some may be lost.
  virtual Task<Status> WriteBackStores() { co_return Status(); }
  // Fails the unanswered and all later requests, and starts no more notifications.
  virtual void RefuseRequests() = 0;
  // True if no other thread uses the libfuse session.
  bool IsIdle() { return dispatcher_ == nullptr || dispatcher_->context().worker_reply_count == 0; }
  virtual void StopReading() = 0;

 protected:
  Status CreateLibfuseSession(const fuse_lowlevel_ops& operations, FuseDispatcher& dispatcher);
  Task<Status> WaitForInit();
  // For an error of FuseDevice::ReadMessage other than EAGAIN. Returns true if the read can be
  // repeated, and otherwise ends the connection.
  bool HandleReadError(int error_number);
  // Passes `message` to the callbacks.
  void ProcessWithLibfuse(FuseMessageReader::Message message);
  void ProcessInit(std::span<char> message);
  bool is_disconnected() const { return is_disconnected_; }

 private:
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  FuseDispatcher* dispatcher_ = nullptr;
  std::optional<Status> init_status_;
  bool is_disconnected_ = false;
  Notifier state_changed_;
};

// False for the requests that the kernel sends in the background.
bool HasWaitingCaller(uint32_t opcode);

}  // namespace hivefs
