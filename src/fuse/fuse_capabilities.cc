#include "fuse/fuse_capabilities.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cstring>

#include "fuse/fuse_operations.h"
#include "fuse/transport/message_reader.h"

namespace hivefs {
namespace {

// Absent on purpose: the writeback cache ignores sizes that other hosts set, and automatic data
// invalidation misses changes that keep the size and the modify time. With atomic O_TRUNC, the
// kernel would drop the pages without the inode lock, and with them the stores of other threads.
constexpr unsigned kCapabilities = FUSE_CAP_ASYNC_READ | FUSE_CAP_ASYNC_DIO | FUSE_CAP_POSIX_LOCKS |
                                   FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_POSIX_ACL | FUSE_CAP_DONT_MASK |
                                   FUSE_CAP_READDIRPLUS | FUSE_CAP_READDIRPLUS_AUTO |
                                   FUSE_CAP_CACHE_SYMLINKS;
constexpr uint32_t kAddedFlags = FUSE_PARALLEL_DIROPS | FUSE_HANDLE_KILLPRIV_V2 | FUSE_SETXATTR_EXT;
constexpr unsigned kCongestionThreshold = 48;  // Limits speculative readahead and writeback.

// Non-zero only while this thread processes an INIT message.
thread_local uint32_t pending_init_flags = 0;

ssize_t WriteReply(int /*descriptor*/, iovec* segments, int count, void* dispatcher) {
  if (pending_init_flags != 0 && count == 2) {
    static_cast<fuse_init_out*>(segments[1].iov_base)->flags |= pending_init_flags;
  }
  FuseDevice& device = static_cast<FuseDispatcher*>(dispatcher)->context().device;
  return device.WriteMessage({segments, static_cast<size_t>(count)});
}

ssize_t ReadRequest(int descriptor, void* buffer, size_t size, void*) {
  return read(descriptor, buffer, size);
}

// The message of an old kernel ends before `flags2`.
uint64_t GetOfferedFlags(std::span<const char> message) {
  const std::span<const char> bytes = message.subspan(sizeof(fuse_in_header));
  fuse_init_in arguments{};
  std::memcpy(&arguments, bytes.data(), std::min(bytes.size(), sizeof(arguments)));
  return arguments.flags | (uint64_t{arguments.flags2} << 32);
}

}  // namespace

// Without FUSE_HAS_EXPIRE_ONLY, expiring a name would unmount what is below it, and break getcwd.
Status CheckKernelFeatures(std::span<const char> message) {
  const uint64_t missing_flags = (FUSE_HAS_EXPIRE_ONLY | kAddedFlags) & ~GetOfferedFlags(message);
  if (missing_flags == 0) return {};
  return MakeError(ErrorCode::kFailedPrecondition,
                   "the kernel lacks the FUSE flags {:#x}; a mount needs Linux 6.5 or later, or a "
                   "kernel with FUSE_HAS_EXPIRE_ONLY backported, such as an updated Linux 6.1",
                   missing_flags);
}

void NegotiateFuseCapabilities(void* user_data, fuse_conn_info* connection) {
  DirectIoMode& direct_io =
      GetLiveContext(*static_cast<FuseDispatcher*>(user_data)).files.direct_io_mode();
  direct_io.kernel_minor_version = connection->proto_minor;
  connection->want = connection->capable & kCapabilities;
  // On other kernels, io_uring would continue a short direct transfer at its first offset.
  if (direct_io.is_synchronous) connection->want &= ~FUSE_CAP_ASYNC_DIO;
  connection->max_write = kMaxFuseWriteBytes;
  // Readahead and RELEASE share these slots with writebacks, which can wait for another host.
  connection->max_background = UINT16_MAX;
  connection->congestion_threshold = kCongestionThreshold;
}

// The kernel keeps locks by itself. Each listing has attributes, since they never expire.
void NegotiateSnapshotCapabilities(void* /*user_data*/, fuse_conn_info* connection) {
  connection->want = connection->capable & kCapabilities &
                     ~(FUSE_CAP_POSIX_LOCKS | FUSE_CAP_FLOCK_LOCKS | FUSE_CAP_READDIRPLUS_AUTO);
  connection->max_write = kMaxFuseWriteBytes;  // It also limits the size of a read.
  connection->max_background = UINT16_MAX;
  connection->congestion_threshold = kCongestionThreshold;
}

void RouteRepliesToDevice(fuse_session* session, int descriptor) {
  const fuse_custom_io io{.writev = WriteReply, .read = ReadRequest};
  HIVEFS_CHECK(fuse_session_custom_io(session, &io, descriptor) == 0);
}

void ProcessFuseInit(fuse_session* session, std::span<char> message) {
  pending_init_flags = kAddedFlags;
  const fuse_buf buffer{.size = message.size(), .mem = message.data()};
  fuse_session_process_buf(session, &buffer);
  pending_init_flags = 0;
}

}  // namespace hivefs
