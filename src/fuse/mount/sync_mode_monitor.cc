#include "fuse/mount/sync_mode_monitor.h"

#include <fcntl.h>
#include <poll.h>

#include "fuse/mount/mount_options.h"
#include "fuse/mount/mount_table.h"

namespace hivefs {

SyncModeMonitor::SyncModeMonitor(dev_t device, SyncMode mode)
    : device_(device),
      mount_table_(open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)),
      mode_(mode) {
  ReadMode();
}

SyncMode SyncModeMonitor::GetMode() {
  pollfd change{.fd = mount_table_.get(), .events = POLLPRI};
  if (poll(&change, 1, 0) > 0) ReadMode();
  return mode_;
}

void SyncModeMonitor::ReadMode() {
  for (const auto& [id, entry] : ReadOwnMountTable()) {
    if (entry.device == device_) mode_ = ConvertToSyncMode(entry.filesystem_flags);
  }
}

}  // namespace hivefs
