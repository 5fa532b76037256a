#pragma once

#include <absl/functional/function_ref.h>

#include <string>

#include "fuse/fuse_session.h"
#include "fuse/mount/exit_watchdog.h"
#include "fuse/mount/mount_options.h"
#include "fuse/mount/mount_point.h"
#include "fuse/transport/linux_fuse_device.h"

namespace hivefs {

struct FuseMountOptions : FuseSessionOptions {
  KernelMountOptions kernel_options;
  bool allows_polling = true;
  std::optional<dev_t> dead_device;  // See MountPoint.
};

// Mounts a KernelSession on /dev/fuse.
class FuseMount {
 public:
  using SessionFactory = absl::FunctionRef<std::unique_ptr<KernelSession>(FuseDevice& device)>;

  FuseMount(FuseMountOptions options, SessionFactory make_session);

  // Returns once the kernel can send requests.
  Task<Status> Mount(const ExitWatchdog& watchdog);
  // Follows Mount. Returns a function that reports the current mode, which a remount can change.
  std::function<SyncMode()> MonitorSyncMode() const;
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected() { return session_->WaitUntilDisconnected(); }
  // See KernelSession.
  Task<Status> WriteBackStores() { return session_->WriteBackStores(); }
  // Fails the unanswered requests and detaches the mount. Required after a successful Mount.
  Task<> Unmount();

 private:
  // Returns the open /dev/fuse of the new mount.
  Result<FileDescriptor> CreateKernelMount();
  // Detaches only this mount, whatever else is at its path by now.
  Task<> EndConnection();

  const FuseMountOptions options_;
  FileDescriptor descriptor_;
  LinuxFuseDevice device_;
  const std::unique_ptr<KernelSession> session_;
  std::optional<dev_t> own_device_;
  std::optional<dev_t> covered_device_;  // Of a dead mount beneath this one.
};

}  // namespace hivefs
