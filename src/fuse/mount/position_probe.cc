#include "fuse/mount/position_probe.h"

#include <fcntl.h>
#include <linux/fuse.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <functional>

#include "fuse/mount/mount_options.h"

namespace hivefs {
namespace {

constexpr unsigned kTimeoutSeconds = 30;
constexpr uint32_t kFileSize = 4096;

void SendReply(int device, const fuse_in_header& request, auto arguments, int error_number = 0) {
  const uint32_t size = error_number == 0 ? sizeof(arguments) : 0;
  fuse_out_header header{size + uint32_t{sizeof(header)}, -error_number, request.unique};
  const std::array<iovec, 2> segments{{{&header, sizeof(header)}, {&arguments, size}}};
  std::ignore = writev(device, segments.data(), segments.size());
}

// Serves one file, for transfers of one byte, until the last reference to the mount is closed.
void ServeProbeFile(int device, uint32_t init_flags) {
  constexpr fuse_attr kAttributes{.ino = 2, .size = kFileSize, .mode = S_IFREG | 0600, .nlink = 1};
  constexpr fuse_attr kRootAttributes{.ino = FUSE_ROOT_ID, .mode = S_IFDIR | 0700, .nlink = 2};
  std::array<fuse_in_header, FUSE_MIN_READ_BUFFER / sizeof(fuse_in_header) + 1> buffer{};
  while (read(device, buffer.data(), sizeof(buffer)) > 0) {
    const fuse_in_header& request = buffer.front();
    switch (request.opcode) {
      case FUSE_INIT:
        SendReply(device, request,
                  fuse_init_out{FUSE_KERNEL_VERSION, FUSE_KERNEL_MINOR_VERSION, 0, init_flags});
        break;
      case FUSE_GETATTR:
        SendReply(
            device, request,
            fuse_attr_out{.attr = request.nodeid == FUSE_ROOT_ID ? kRootAttributes : kAttributes});
        break;
      case FUSE_LOOKUP:
        SendReply(device, request, fuse_entry_out{.nodeid = kAttributes.ino, .attr = kAttributes});
        break;
      case FUSE_OPEN:
        SendReply(device, request, fuse_open_out{.open_flags = FOPEN_DIRECT_IO});
        break;
      case FUSE_READ:
        SendReply(device, request, char{});
        break;
      case FUSE_WRITE:
        SendReply(device, request, fuse_write_out{.size = 1});
        break;
      default:
        SendReply(device, request, char{}, ENOSYS);
    }
  }
}

// Transfers one byte at the position of `file`. Returns true if that advances the position.
bool AdvancesPosition(const FileDescriptor& file, uint8_t opcode) {
  io_uring_params parameters{};
  const FileDescriptor ring(static_cast<int>(syscall(SYS_io_uring_setup, 1, &parameters)));
  const auto map_region = [&ring](off_t offset) {
    return mmap(nullptr, getpagesize(), PROT_READ | PROT_WRITE, MAP_SHARED, ring.get(), offset);
  };
  void* queue = map_region(IORING_OFF_SQ_RING);
  void* entries = map_region(IORING_OFF_SQES);
  if (queue == MAP_FAILED || entries == MAP_FAILED) return false;
  static char data = 0;
  auto& entry = *static_cast<io_uring_sqe*>(entries);
  entry.opcode = opcode;
  entry.fd = file.get();
  entry.off = UINT64_MAX;
  entry.addr = reinterpret_cast<uintptr_t>(&data);
  entry.len = 1;
  static_cast<uint32_t*>(queue)[parameters.sq_off.tail / sizeof(uint32_t)] = 1;
  const off_t position = lseek(file.get(), 0, SEEK_CUR);
  syscall(SYS_io_uring_enter, ring.get(), 1, 1, IORING_ENTER_GETEVENTS, nullptr, 0);
  return lseek(file.get(), 0, SEEK_CUR) == position + 1;
}

bool AdvancesEachPosition(const FileDescriptor& root, int open_flags) {
  const FileDescriptor file(openat(root.get(), "file", O_RDWR | open_flags));
  return AdvancesPosition(file, IORING_OP_READ) && AdvancesPosition(file, IORING_OP_WRITE);
}

bool WaitForSuccess(pid_t child_id) {
  int status = -1;
  return child_id > 0 && TEMP_FAILURE_RETRY(waitpid(child_id, &status, 0)) > 0 && status == 0;
}

// Only the server has the device, so its exit fails each pending call of the client.
bool RunProbeServer(uint32_t init_flags, std::initializer_list<int> open_flags) {
  closefrom(STDERR_FILENO + 1);
  alarm(kTimeoutSeconds);
  const int device = open("/dev/fuse", O_RDWR);
  pid_t client_id = -1;
  {
    const Result<FileDescriptor> root = KernelMountOptions().MountDevice(device);
    if (!root.ok()) return false;
    client_id = fork();
    if (client_id == 0) {
      close(device);
      _exit(std::ranges::all_of(open_flags, std::bind_front(AdvancesEachPosition, std::cref(*root)))
                ? 0
                : 1);
    }
  }
  ServeProbeFile(device, init_flags);
  close(device);
  return WaitForSuccess(client_id);
}

// True if a mount with `init_flags` advances the position of a descriptor with each of
// `open_flags`.
bool RunProbe(uint32_t init_flags, std::initializer_list<int> open_flags) {
  const pid_t server_id = fork();
  if (server_id == 0) _exit(RunProbeServer(init_flags, open_flags) ? 0 : 1);
  return WaitForSuccess(server_id);
}

}  // namespace

PositionAdvance ProbePositionAdvance() {
  if (RunProbe(/*init_flags=*/0, {0, O_DIRECT})) return PositionAdvance::kIfSynchronous;
  return RunProbe(FUSE_ASYNC_DIO, {0}) ? PositionAdvance::kWithoutDirectFlag
                                       : PositionAdvance::kNever;
}

}  // namespace hivefs
