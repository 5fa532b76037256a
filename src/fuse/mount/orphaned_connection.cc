#include "fuse/mount/orphaned_connection.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include "fuse/mount/mount_table.h"

namespace hivefs {
namespace {

// Each open device has a shared lock on one byte of /dev/fuse, whose offset follows from its role
// and the filesystem's minor number. The kernel ends that lock exactly when it closes the device.
enum class DeviceRole : uint8_t { kReader, kClone };

struct flock DescribeLock(const struct statx& root, DeviceRole role, int16_t type) {
  const off_t offset = (2 * off_t{root.stx_dev_minor}) + static_cast<off_t>(role);
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

bool MarkDevice(int descriptor, const struct statx& root, DeviceRole role) {
  struct flock lock = DescribeLock(root, role, F_RDLCK);
  return fcntl(descriptor, F_OFD_SETLK, &lock) == 0;
}

bool IsDeviceOpen(const FileDescriptor& probe, const struct statx& root, DeviceRole role) {
  struct flock lock = DescribeLock(root, role, F_WRLCK);
  return fcntl(probe.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

FileDescriptor OpenDevice() { return FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)); }

// Sends no request to the filesystem. All fields are zero after an error.
struct statx GetMountIds(const FileDescriptor& directory) {
  struct statx attributes{};
  statx(directory.get(), "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_MNT_ID, &attributes);
  return attributes;
}

bool AbortConnection(const FileDescriptor& directory) {
  if (!ReadOwnMountTable()[GetMountIds(directory).stx_mnt_id].is_hivefs) return false;
  // `directory` keeps the mount busy, so the forced unmount fails after the abort.
  const std::string path = fmt::format("/proc/self/fd/{}", directory.get());
  return umount2(path.c_str(), MNT_FORCE) == 0 || errno == EBUSY;
}

}  // namespace

Result<FileDescriptor> CloneFuseDevice(int descriptor, const std::string& mount_point) {
  FileDescriptor clone = OpenDevice();
  if (!clone.IsOpen() || ioctl(clone.get(), FUSE_DEV_IOC_CLONE, &descriptor) != 0)
    return Status::FromErrno(errno, "cannot clone /dev/fuse");
  const auto root = GetMountIds(FileDescriptor(open(mount_point.c_str(), O_PATH | O_CLOEXEC)));
  // A connection without marks never counts as orphaned.
  if (MarkDevice(descriptor, root, DeviceRole::kReader))
    MarkDevice(clone.get(), root, DeviceRole::kClone);
  return clone;
}

bool AbortOrphanedConnection(const std::string& mount_point) {
  const FileDescriptor directory(open(mount_point.c_str(), O_PATH | O_CLOEXEC));
  const struct statx root = GetMountIds(directory);
  const FileDescriptor probe = OpenDevice();
  return IsDeviceOpen(probe, root, DeviceRole::kClone) &&
         !IsDeviceOpen(probe, root, DeviceRole::kReader) && AbortConnection(directory);
}

}  // namespace hivefs
