#include "fuse/caller/caller_descriptors.h"

#include <absl/strings/numbers.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <span>

#include "fuse/caller/caller_state.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

// IORING_OP_READV_FIXED and IORING_OP_WRITEV_FIXED of Linux 6.15 are 60 and 61.
constexpr std::array<int, 4> kReadOpcodes{IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED,
                                          60};
constexpr std::array<int, 4> kWriteOpcodes{IORING_OP_WRITE, IORING_OP_WRITEV, IORING_OP_WRITE_FIXED,
                                           61};
constexpr std::array<int, 4> kVectorOpcodes{IORING_OP_READV, IORING_OP_WRITEV, 60, 61};

using PositionsByDescriptor = std::map<int, uint64_t>;

// Returns proc_pid_fdinfo(5), with a newline before each field.
std::string ReadDescriptorInfo(pid_t thread_id, int descriptor) {
  const Result<std::string> text =
      ReadFileContents(fmt::format("/proc/{}/fdinfo/{}", thread_id, descriptor));
  return text.ok() ? "\n" + *text : "";
}

std::optional<uint64_t> ParseField(const std::string& info, std::string_view name) {
  const std::string prefix = fmt::format("\n{}:", name);
  const size_t index = info.find(prefix);
  if (index == std::string::npos) return std::nullopt;
  return std::strtoull(&info[index + prefix.size()], nullptr, 0);
}

bool IsRing(const std::filesystem::path& descriptor_link) {
  std::error_code error;
  return std::filesystem::read_symlink(descriptor_link, error) == "anon_inode:[io_uring]";
}

// A system call gets EFAULT where a load would raise SIGBUS.
bool IsReadable(const char* address) {
  const FileDescriptor file(memfd_create("probe", MFD_CLOEXEC));
  return write(file.get(), address, 1) == 1;
}

// The result is absent unless `entry` reads or writes a registered file or one in `descriptors`.
std::optional<RingEntry> ParseRingEntry(const io_uring_sqe& entry,
                                        const PositionsByDescriptor& descriptors) {
  RingEntry result;
  result.is_write = std::ranges::count(kWriteOpcodes, entry.opcode) > 0;
  if (!result.is_write && std::ranges::count(kReadOpcodes, entry.opcode) == 0) return std::nullopt;
  if ((entry.flags & IOSQE_FIXED_FILE) == 0) {
    const auto found = descriptors.find(entry.fd);
    if (found == descriptors.end()) return std::nullopt;
    result.position = found->second;
  }
  result.offset = entry.off;
  if (std::ranges::count(kVectorOpcodes, entry.opcode) == 0 &&
      (entry.flags & IOSQE_BUFFER_SELECT) == 0) {
    result.size = entry.len;
  }
  return result;
}

// The fdinfo of a ring has the queue's size, but needs a lock that a waiting submitter holds. A
// mapping of more than that size fails, or has absent pages.
void AddRingEntries(const FileDescriptor& ring, const PositionsByDescriptor& descriptors,
                    std::set<RingEntry>& entries) {
  constexpr size_t kMaxQueueBytes = size_t{32768} * 2 * sizeof(io_uring_sqe);
  bool is_mapped = true;
  for (size_t size = getpagesize(); is_mapped && size <= kMaxQueueBytes; size *= 2) {
    void* queue = mmap(nullptr, size, PROT_READ, MAP_SHARED, ring.get(), IORING_OFF_SQES);
    if (queue == MAP_FAILED) continue;  // Some kernels map only the whole queue.
    is_mapped = IsReadable(static_cast<char*>(queue) + size - 1);
    const size_t entry_count = is_mapped ? size / sizeof(io_uring_sqe) : 0;
    for (const io_uring_sqe& entry : std::span(static_cast<io_uring_sqe*>(queue), entry_count)) {
      if (const auto parsed = ParseRingEntry(entry, descriptors)) entries.insert(*parsed);
    }
    munmap(queue, size);
  }
}

}  // namespace

FileOffsets ReadFileOffsets(pid_t thread_id, InodeId inode) {
  FileOffsets offsets;
  PositionsByDescriptor descriptors;
  std::vector<int> ring_descriptors;
  std::error_code error;
  std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", thread_id), error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    int descriptor = 0;
    if (!absl::SimpleAtoi(entry->path().filename().string(), &descriptor)) continue;
    if (IsRing(entry->path())) {
      ring_descriptors.push_back(descriptor);
    } else if (const std::string info = ReadDescriptorInfo(thread_id, descriptor);
               ParseField(info, "ino") == inode.value) {
      descriptors[descriptor] = ParseField(info, "pos").value_or(0);
      offsets.positions.insert(descriptors[descriptor]);
    }
  }
  if (ring_descriptors.empty()) return offsets;
  const FileDescriptor process(
      static_cast<int>(syscall(SYS_pidfd_open, ReadProcessId(thread_id), 0)));
  for (const int descriptor : ring_descriptors) {
    const FileDescriptor ring(
        static_cast<int>(syscall(SYS_pidfd_getfd, process.get(), descriptor, 0)));
    // The process may have reused the number.
    if (IsRing(fmt::format("/proc/thread-self/fd/{}", ring.get()))) {
      AddRingEntries(ring, descriptors, offsets.ring_entries);
    }
  }
  return offsets;
}

std::optional<DescriptorState> ReadDescriptorState(pid_t thread_id, int descriptor, InodeId inode) {
  const std::string info = ReadDescriptorInfo(thread_id, descriptor);
  const std::optional<uint64_t> position = ParseField(info, "pos");
  const std::optional<uint64_t> flags = ParseField(info, "flags");
  if (ParseField(info, "ino") != inode.value || !position || !flags) return std::nullopt;
  return DescriptorState{*position, *flags};
}

bool IsDescriptorOf(pid_t thread_id, int descriptor, InodeId inode) {
  return ParseField(ReadDescriptorInfo(thread_id, descriptor), "ino") == inode.value;
}

bool IsDescriptorOfOtherFile(pid_t thread_id, int descriptor, InodeId inode) {
  const std::optional<uint64_t> number =
      ParseField(ReadDescriptorInfo(thread_id, descriptor), "ino");
  return number && *number != inode.value;
}

}  // namespace hivefs
