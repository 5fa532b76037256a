#include "fuse/mount/sync_mode_monitor.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/sysmacros.h>

#include <fstream>
#include <set>

namespace hivefs {
namespace {

constexpr const char* kMountTablePath = "/proc/self/mountinfo";

}  // namespace

SyncModeMonitor::SyncModeMonitor(dev_t device, SyncMode mode)
    : device_(device), mount_table_(open(kMountTablePath, O_RDONLY | O_CLOEXEC)), mode_(mode) {
  ReadMode();
}

SyncMode SyncModeMonitor::GetMode() {
  pollfd change{.fd = mount_table_.get(), .events = POLLPRI};
  if (poll(&change, 1, 0) > 0) ReadMode();
  return mode_;
}

void SyncModeMonitor::ReadMode() {
  const std::string device = fmt::format("{}:{}", major(device_), minor(device_));
  std::ifstream table(kMountTablePath);
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    if (fields.at(2) != device) continue;
    const std::set<std::string> flags = absl::StrSplit(fields.back(), ',');
    mode_ = flags.contains("dirsync") ? SyncMode::kDirectories : SyncMode::kNone;
    if (flags.contains("sync")) mode_ = SyncMode::kAll;
    return;
  }
}

}  // namespace hivefs
