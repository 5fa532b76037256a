#pragma once

#include <memory>
#include <string>
#include <vector>

#include "fuse/coherence/kernel_notifier.h"
#include "fuse/fuse_dispatcher.h"
#include "fuse/message_reader.h"
#include "fuse/polling_policy.h"
#include "fuse/reply_relay.h"

namespace hivefs {

struct FuseMountOptions {
  std::string mount_point;                  // From PrepareMountPoint.
  std::vector<std::string> kernel_options;  // Such as "ro" and "noexec".
  bool allows_polling = true;
  bool prefetches_pages = true;
  uint64_t max_unanswered_write_bytes = 0;
};

// Detaches a mount at `path` whose process has died, and returns the absolute path. Fails if `path`
// is no directory, or is the mount point of a running hivefs.
Result<std::string> PrepareMountPoint(const std::string& path);

// Serves a Filesystem to the kernel. Requests are read, handled and answered on the main loop.
class FuseMount {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseMount(Environment& environment, Filesystem& filesystem, FuseMountOptions options);

  // Returns once the kernel can send requests.
  Task<Status> Mount();
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected();
  // Fails the unanswered requests and detaches the mount. Required after a successful Mount.
  Task<> Unmount();

 private:
  Status CreateSession();
  Task<> ReceiveRequests();
  // Returns false if no message was available.
  bool ProcessMessage();

  const FuseMountOptions options_;
  std::unique_ptr<fuse_session, void (*)(fuse_session*)> session_{nullptr, fuse_session_destroy};
  PollingPolicy polling_;
  ReplyRelay relay_;
  MountAccess access_{options_.mount_point};
  KernelNotifier notifier_{access_};
  StaleRetryHandler stale_retries_;
  WriteIntake write_intake_{options_.max_unanswered_write_bytes};
  PagePrefetcher page_prefetcher_{access_, options_.prefetches_pages};
  FuseDispatcher dispatcher_;
  FuseMessageReader reader_;
  bool is_initialized_ = false;
  bool is_disconnected_ = false;
  Notifier state_changed_;
  TaskScope tasks_;
};

}  // namespace hivefs
