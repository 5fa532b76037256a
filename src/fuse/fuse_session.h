#pragma once

#include <memory>
#include <string>

#include "fuse/coherence/kernel_notifier.h"
#include "fuse/fuse_dispatcher.h"
#include "fuse/message_reader.h"

namespace hivefs {

struct FuseSessionOptions {
  std::string mount_point;  // From PrepareMountPoint.
  bool prefetches_pages = true;
  uint64_t max_unanswered_write_bytes = 0;
};

// Serves a Filesystem over a FuseDevice. Requests are read, handled and answered on the main loop.
class FuseSession {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseSession(Environment& environment, Filesystem& filesystem, FuseDevice& device,
              FuseSessionOptions options);

  // Precedes Start. This object owns the result, which is nullptr if `mount_options` are invalid.
  fuse_session* CreateLibfuseSession(const std::string& mount_options);
  // Returns true once the kernel can send requests, and false if it disconnects first. libfuse
  // owns `descriptor`, but does no I/O on it.
  Task<bool> Start(int descriptor);
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected();
  // Fails the unanswered and all later requests, and starts no more notifications.
  void RefuseRequests();
  // True if no other thread uses the libfuse session.
  bool IsIdle();
  void StopReading() { tasks_.CancelAll(); }

 private:
  Task<> ReceiveRequests();
  // Returns false if no message was available.
  bool ProcessMessage();

  const FuseSessionOptions options_;
  FuseDevice& device_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  MountAccess access_{options_.mount_point};
  KernelNotifier notifier_{access_};
  StaleRetryHandler stale_retries_;
  WriteIntake write_intake_{options_.max_unanswered_write_bytes};
  PagePrefetcher page_prefetcher_{device_.GetNodeAccess(), options_.prefetches_pages};
  FileCoherence files_;
  FuseDispatcher dispatcher_;
  FuseMessageReader reader_;
  bool is_initialized_ = false;
  bool is_disconnected_ = false;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
