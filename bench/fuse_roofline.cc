// The limit that the kernel's FUSE client sets for the main job. Each stream writes files of 256
// MiB to a mount of its own, whose server reads each request and discards the data. It prints one
// JSON object for cached descriptors, and one for direct ones. It needs root.

#include <fcntl.h>
#include <linux/fuse.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <deque>
#include <iostream>
#include <thread>

#include "base/buffer.h"
#include "fuse/mount/mount_options.h"
#include "measurement.h"

namespace hivefs {
namespace {

constexpr uint32_t kPageSize = 4096;
constexpr uint32_t kWriteBytes = kMiB;
constexpr size_t kWritesPerFile = 256;
// A mount keeps the data of a request until the hive has it, so its buffers are in no cache either.
constexpr size_t kRequestBufferCount = 64;
constexpr size_t kRequestBufferBytes = kWriteBytes + kPageSize;
constexpr size_t kSourceBlockCount = 512;
constexpr uint64_t kTimeoutSeconds = 3600;  // Of names and attributes.

MutableBuffer AllocateResidentBuffer(size_t size) {
  MutableBuffer buffer(size, 2 * kMiB);
  madvise(buffer.data(), size, MADV_HUGEPAGE);
  std::fill_n(buffer.data(), size, 1);
  return buffer;
}

void SendReply(int device, const fuse_in_header& request, auto arguments, int error_number = 0) {
  const uint32_t size = error_number == 0 ? sizeof(arguments) : 0;
  fuse_out_header header{size + uint32_t{sizeof(header)}, -error_number, request.unique};
  const std::array<iovec, 2> segments{{{&header, sizeof(header)}, {&arguments, size}}};
  std::ignore = writev(device, segments.data(), segments.size());
}

fuse_attr MakeAttributes(uint64_t node) {
  const uint32_t type = node == FUSE_ROOT_ID ? S_IFDIR : S_IFREG;
  return {.ino = node, .mode = type | S_IRWXU, .nlink = 1};
}

// Each LOOKUP finds a new, empty file. Returns when the last reference to the mount is closed.
void ServeRequests(int device, const MutableBuffer& buffers, uint32_t open_flags) {
  uint64_t last_node = FUSE_ROOT_ID;
  for (size_t index = 0;; ++index) {
    // The data of a WRITE starts at a page.
    char* message = buffers.data() + ((index % kRequestBufferCount) * 2 * kRequestBufferBytes) +
                    kPageSize - sizeof(fuse_in_header) - sizeof(fuse_write_in);
    while (read(device, message, kRequestBufferBytes) < 0) {
      if (errno != EAGAIN) return;
    }
    const auto& request = *reinterpret_cast<const fuse_in_header*>(message);
    switch (request.opcode) {
      case FUSE_INIT:
        SendReply(device, request,
                  fuse_init_out{.major = FUSE_KERNEL_VERSION,
                                .minor = FUSE_KERNEL_MINOR_VERSION,
                                .flags = FUSE_BIG_WRITES | FUSE_MAX_PAGES | FUSE_HANDLE_KILLPRIV_V2,
                                .max_write = kWriteBytes,
                                .max_pages = kWriteBytes / kPageSize});
        break;
      case FUSE_GETATTR:
        SendReply(
            device, request,
            fuse_attr_out{.attr_valid = kTimeoutSeconds, .attr = MakeAttributes(request.nodeid)});
        break;
      case FUSE_LOOKUP:
        ++last_node;
        SendReply(device, request,
                  fuse_entry_out{.nodeid = last_node,
                                 .entry_valid = kTimeoutSeconds,
                                 .attr_valid = kTimeoutSeconds,
                                 .attr = MakeAttributes(last_node)});
        break;
      case FUSE_OPEN:
        SendReply(device, request, fuse_open_out{.open_flags = open_flags});
        break;
      case FUSE_WRITE:
        SendReply(device, request,
                  fuse_write_out{request.len - uint32_t{sizeof(request) + sizeof(fuse_write_in)}});
        break;
      default:
        SendReply(device, request, char{}, ENOSYS);
    }
  }
}

// A detached mount, which ends with this object.
class NullMount {
 public:
  NullMount(uint32_t open_flags, bool polls)
      : device_(open("/dev/fuse", O_RDWR | O_CLOEXEC | (polls ? O_NONBLOCK : 0))) {
    Result<FileDescriptor> root = KernelMountOptions().MountDevice(device_.get());
    HIVEFS_CHECK(root.ok(), "cannot mount; this program needs root: {}", root.status().message());
    root_ = *std::move(root);
    server_ = std::jthread(ServeRequests, device_.get(), std::cref(buffers_), open_flags);
  }

  void WriteFiles(const MutableBuffer& source, size_t first_block, size_t file_count) const {
    for (size_t index = 0, block = first_block; index < file_count; ++index) {
      const FileDescriptor file(openat(root_.get(), std::to_string(index).c_str(), O_WRONLY));
      for (size_t count = 0; count < kWritesPerFile; ++count) {
        const char* data = source.data() + ((block++ % kSourceBlockCount) * kWriteBytes);
        HIVEFS_CHECK(write(file.get(), data, kWriteBytes) == kWriteBytes, "errno is {}", errno);
      }
    }
  }

 private:
  const MutableBuffer buffers_ =
      AllocateResidentBuffer(2 * kRequestBufferCount * kRequestBufferBytes);
  FileDescriptor device_;
  std::jthread server_;
  FileDescriptor root_;  // Its close ends `server_`.
};

int RunRoofline(int argument_count, char** arguments) {
  size_t stream_count = 4;
  size_t file_count = 12;
  bool sleeps = false;
  CLI::App program("Measures sequential writes to FUSE servers that discard the data");
  program.option_defaults()->always_capture_default();
  program.add_option("--streams", stream_count, "Mounts, with one writer each")
      ->check(CLI::Range(1, 64));
  program.add_option("--files", file_count, "Files of 256 MiB for each stream")
      ->check(CLI::PositiveNumber);
  program.add_flag("--no-polling", sleeps, "The servers sleep until the next request");
  CLI11_PARSE(program, argument_count, arguments);

  const MutableBuffer source = AllocateResidentBuffer(kSourceBlockCount * kWriteBytes);
  for (const bool is_direct : {false, true}) {
    std::deque<NullMount> mounts;
    while (mounts.size() < stream_count)
      mounts.emplace_back(is_direct ? FOPEN_DIRECT_IO : 0, !sleeps);
    const Stopwatch stopwatch;
    std::vector<std::jthread> writers;
    writers.reserve(stream_count);
    for (const NullMount& mount : mounts) {
      writers.emplace_back(&NullMount::WriteFiles, &mount, std::cref(source),
                           writers.size() * kSourceBlockCount / stream_count, file_count);
    }
    writers.clear();
    const double gigabytes = ToGigabytes(stream_count * file_count * kWritesPerFile * kWriteBytes);
    const BenchmarkReport report = {
        {"row", is_direct ? "direct" : "cached"},
        {"stream_count", stream_count},
        {"gb_per_second", RoundFigure(gigabytes / stopwatch.GetElapsedSeconds())}};
    std::cout << report << '\n';
  }
  return EXIT_SUCCESS;
}

}  // namespace
}  // namespace hivefs

int main(int argument_count, char** arguments) {
  return hivefs::RunRoofline(argument_count, arguments);
}
