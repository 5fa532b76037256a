#include "fuse/mount/fuse_mount.h"

#include <fcntl.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <fstream>

#include "async/wait.h"
#include "fuse/mount/sync_mode_monitor.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr uint64_t kReadaheadBytes = 4 * kMiB;

// INIT can only lower the kernel's readahead of 128 KiB.
void RaiseReadahead(dev_t device) {
  const std::string path =
      fmt::format("/sys/class/bdi/{}:{}/read_ahead_kb", major(device), minor(device));
  if (!(std::ofstream(path) << kReadaheadBytes / kKiB << std::flush)) {
    spdlog::info("cannot write {}; sequential reads use the kernel's default readahead", path);
  }
}

// The kernel reports an error on the device of an unmounted or aborted connection.
bool IsConnected(int descriptor) {
  pollfd state{.fd = descriptor};
  return poll(&state, 1, 0) == 0;
}

}  // namespace

FuseMount::FuseMount(FuseMountOptions options, SessionFactory make_session)
    : options_(std::move(options)),
      device_(options_.allows_polling),
      session_(make_session(device_)) {}

Task<Status> FuseMount::Mount(const ExitWatchdog& watchdog) {
  descriptor_ = HIVEFS_CO_TRY(CreateKernelMount());
  own_device_ = FindDevice(options_.mount_point);
  if (own_device_) watchdog.SetConnection(*own_device_);
  Status status = device_.Attach(options_.mount_point, descriptor_.get());
  if (status.ok()) status = co_await session_->Start();
  if (status.ok() && own_device_) RaiseReadahead(*own_device_);
  if (!status.ok()) co_await EndConnection();
  co_return status;
}

std::function<SyncMode()> FuseMount::MonitorSyncMode() const {
  const auto monitor = std::make_shared<SyncModeMonitor>(own_device_.value_or(0),
                                                         options_.kernel_options.GetSyncMode());
  return [monitor] { return monitor->GetMode(); };
}

Result<FileDescriptor> FuseMount::CreateKernelMount() {
  FileDescriptor device = HIVEFS_TRY(OpenDescriptor("/dev/fuse", O_RDWR));
  const FileDescriptor root = HIVEFS_TRY(options_.kernel_options.MountDevice(device.get()));
  if (options_.dead_device) {
    const bool is_replaced = HIVEFS_TRY(
        ReplaceDeadMount(root, options_.kernel_options.GetRestrictions(), options_.mount_point));
    if (!is_replaced) covered_device_ = options_.dead_device;
  } else if (!AttachMount(root, options_.mount_point)) {
    return Status::FromErrno(errno, "cannot mount at " + options_.mount_point);
  }
  return device;
}

Task<> FuseMount::Unmount() {
  co_await EndConnection();
  if (covered_device_) DetachDeadMount(options_.mount_point, *covered_device_);
}

Task<> FuseMount::EndConnection() {
  session_->RefuseRequests();
  // An invalidation may wait for a request that has not been read yet, so reading continues.
  while (!session_->IsIdle() || !device_.IsIdle()) co_await SleepFor(1ms);
  session_->StopReading();
  device_.Detach();
  // The kernel reuses the device number of a connection that has ended.
  if (FindDevice(options_.mount_point) == own_device_ && IsConnected(descriptor_.get())) {
    umount2(options_.mount_point.c_str(), MNT_DETACH);
  }
  descriptor_ = {};  // This ends the connection.
}

}  // namespace hivefs
