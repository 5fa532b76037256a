#pragma once

#include <string>

#include "fuse/fuse_session.h"
#include "fuse/linux_fuse_device.h"
#include "fuse/mount_options.h"

namespace hivefs {

struct FuseMountOptions : FuseSessionOptions {
  KernelMountOptions kernel_options;
  bool allows_polling = true;
};

// Detaches a mount at `path` whose process has died, and returns the absolute path. Fails if `path`
// is no directory, or is the mount point of a running hivefs.
Result<std::string> PrepareMountPoint(const std::string& path);

// Mounts a FuseSession on /dev/fuse.
class FuseMount {
 public:
  // `filesystem` is destroyed right after this object, which cancels its remaining operations.
  FuseMount(Environment& environment, Filesystem& filesystem, FuseMountOptions options);

  // Returns once the kernel can send requests.
  Task<Status> Mount();
  // Completes when another process unmounts the filesystem or aborts the connection.
  Task<> WaitUntilDisconnected() { return session_.WaitUntilDisconnected(); }
  // Fails the unanswered requests and detaches the mount. Required after a successful Mount.
  Task<> Unmount();

 private:
  const FuseMountOptions options_;
  LinuxFuseDevice device_;
  FuseSession session_;
  fuse_session* libfuse_session_ = nullptr;
};

}  // namespace hivefs
