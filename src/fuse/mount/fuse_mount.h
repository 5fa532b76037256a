#pragma once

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

// Mounts a FuseSession on /dev/fuse.
class FuseMount {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseMount(Environment& environment, Filesystem& filesystem, FuseMountOptions options);

  // Returns once the kernel can send requests.
  Task<Status> Mount(const ExitWatchdog& watchdog);
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected() { return session_.WaitUntilDisconnected(); }
  // Fails the unanswered requests and detaches the mount. Required after a successful Mount.
  Task<> Unmount();

 private:
  // Returns the open /dev/fuse of the new mount.
  Result<FileDescriptor> CreateKernelMount();
  // Detaches only this mount, whatever else is at its path by now.
  Task<> EndConnection();

  const FuseMountOptions options_;
  Filesystem& filesystem_;
  FileDescriptor descriptor_;
  LinuxFuseDevice device_;
  FuseSession session_;
  std::optional<dev_t> own_device_;
  std::optional<dev_t> covered_device_;  // Of a dead mount beneath this one.
};

}  // namespace hivefs
