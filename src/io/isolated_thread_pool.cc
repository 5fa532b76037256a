#include "io/isolated_thread_pool.h"

#include <absl/base/config.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "io/linux_event_loop.h"

namespace hivefs {
namespace {

// ThreadSanitizer assumes one descriptor table, and all sanitizers need stderr.
#if defined(ABSL_HAVE_THREAD_SANITIZER) || defined(ABSL_HAVE_ADDRESS_SANITIZER)
constexpr bool kHasSanitizer = true;
#else
constexpr bool kHasSanitizer = false;
#endif

}  // namespace

void IsolatedThreadPool::Attach(int descriptor) {
  kept_descriptors_ = {descriptor, LinuxEventLoop::GetCurrent().GetWakeupDescriptor()};
}

void IsolatedThreadPool::IsolateCurrentThread() const {
  thread_local bool has_run = false;
  if (kHasSanitizer || std::exchange(has_run, true)) return;
  const int last_descriptor = std::ranges::max(kept_descriptors_);
  // If a seccomp filter refuses the call, the table stays shared.
  if (close_range(last_descriptor + 1, ~0U, CLOSE_RANGE_UNSHARE) != 0) return;
  for (int descriptor = 0; descriptor < last_descriptor; ++descriptor) {
    if (std::ranges::count(kept_descriptors_, descriptor) > 0) continue;
    close(descriptor);
    // No file of a job may get the number of a standard stream.
    if (descriptor <= STDERR_FILENO) open("/", O_PATH | O_CLOEXEC);
  }
}

}  // namespace hivefs
