#include "fuse/coherence/mount_access.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <set>

#include "fuse/thread_state.h"
#include "io/posix_file.h"
#include "protocol/metadata.h"

namespace hivefs {

bool MountAccess::IsOwnThread(pid_t thread_id) { return tgkill(getpid(), thread_id, 0) == 0; }

Future<int> MountAccess::ResolvePath(std::vector<std::string> names) {
  return threads_.Submit([this, names = std::move(names)] {
    constexpr int kFlags = O_PATH | O_DIRECTORY | O_CLOEXEC;
    FileDescriptor directory(open(mount_point_.c_str(), kFlags));
    for (const std::string& name : names) {
      const int child = openat(directory.get(), name.c_str(), kFlags | O_NOFOLLOW);
      if (child < 0) return errno;
      directory = FileDescriptor(child);
    }
    return 0;
  });
}

Future<int> MountAccess::ResolvePath(PathArgument path) {
  return threads_.Submit([path] {
    const FileDescriptor file(open(path.ReadPath().c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
    return file.IsOpen() ? 0 : errno;
  });
}

}  // namespace hivefs
