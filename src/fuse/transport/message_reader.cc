#include "fuse/transport/message_reader.h"

#include <linux/fuse.h>
#include <sys/uio.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace hivefs {
namespace {

constexpr size_t kWriteHeaderSize = sizeof(fuse_in_header) + sizeof(fuse_write_in);
constexpr size_t kPageSize = 4096;
constexpr size_t kWarmingStepBytes = 128 * kKiB;
constexpr size_t kMaxSmallWriteCount = 8;

template <typename Arguments>
Arguments LoadArguments(const char* message) {
  Arguments arguments;
  std::memcpy(&arguments, message + sizeof(fuse_in_header), sizeof(arguments));
  return arguments;
}

bool HasKillSetIdFlag(uint32_t opcode, const char* message) {
  switch (opcode) {
    case FUSE_WRITE:
      return (LoadArguments<fuse_write_in>(message).write_flags & FUSE_WRITE_KILL_SUIDGID) != 0;
    case FUSE_OPEN:
      return (LoadArguments<fuse_open_in>(message).open_flags & FUSE_OPEN_KILL_SUIDGID) != 0;
    case FUSE_SETATTR: {
      // For fallocate, copy_file_range and chown(-1, -1), the kernel sends an empty change instead.
      const uint32_t fields = LoadArguments<fuse_setattr_in>(message).valid;
      return (fields & FATTR_KILL_SUIDGID) != 0 || fields == 0;
    }
    case FUSE_SETXATTR:
      return (LoadArguments<fuse_setxattr_in>(message).setxattr_flags &
              FUSE_SETXATTR_ACL_KILL_SGID) != 0;
    default:
      return false;
  }
}

// Only a direct write has a lock owner.
bool IsDirectWrite(const fuse_write_in& write) {
  return write.lock_owner != 0 && (write.write_flags & FUSE_WRITE_CACHE) == 0;
}

// libfuse parses a SETXATTR `message` without the fields that FUSE_SETXATTR_EXT adds.
std::span<char> RemoveSetXattrExtension(fuse_in_header header, std::span<char> message) {
  constexpr size_t kExtensionSize = sizeof(fuse_setxattr_in) - FUSE_COMPAT_SETXATTR_IN_SIZE;
  const std::span<char> shortened = message.subspan(kExtensionSize);
  std::memmove(shortened.data(), message.data(), sizeof(header) + FUSE_COMPAT_SETXATTR_IN_SIZE);
  header.len = shortened.size();
  std::memcpy(shortened.data(), &header, sizeof(header));
  return shortened;
}

}  // namespace

FuseMessageReader::FuseMessageReader()
    : message_(kMaxFuseWriteBytes + kPageSize), write_data_(kPageSize) {}

bool FuseMessageReader::WarmWriteBuffer() {
  const size_t size = std::min(kWarmingStepBytes, write_data_.size() - warm_bytes_);
  std::memset(write_data_.data() + warm_bytes_, 0, size);
  warm_bytes_ += size;
  return warm_bytes_ < write_data_.size();
}

std::optional<FuseMessageReader::Message> FuseMessageReader::ReadMessage(FuseDevice& device) {
  const size_t overflow_offset = kWriteHeaderSize + write_data_.size();
  const std::array<iovec, 3> segments{
      {{message_.data(), kWriteHeaderSize},
       {write_data_.data(), write_data_.size()},
       {message_.data() + overflow_offset, message_.size() - overflow_offset}}};
  if (device.ReadMessage(segments) < 0) return std::nullopt;

  fuse_in_header header{};
  std::memcpy(&header, message_.data(), sizeof(header));
  Message message{.opcode = header.opcode,
                  .request_id = header.unique,
                  .thread_id = static_cast<pid_t>(header.pid),
                  .node = {header.nodeid},
                  .bytes = {message_.data(), header.len},
                  .extras = {.opcode = header.opcode}};
  if (header.opcode == FUSE_WRITE) {
    message.extras.write_data = TakeWriteData(header.len - kWriteHeaderSize);
    const auto write = LoadArguments<fuse_write_in>(message_.data());
    message.extras.is_direct_write = IsDirectWrite(write);
    message.extras.lock_owner = write.lock_owner;
  } else if (header.opcode == FUSE_FLUSH) {
    message.extras.lock_owner = LoadArguments<fuse_flush_in>(message_.data()).lock_owner;
  } else if (header.len > kWriteHeaderSize) {
    std::memcpy(message_.data() + kWriteHeaderSize, write_data_.data(),
                std::min(header.len - kWriteHeaderSize, write_data_.size()));
  }
  message.extras.is_direct_read =
      header.opcode == FUSE_READ && LoadArguments<fuse_read_in>(message_.data()).lock_owner != 0;
  message.extras.clears_set_id_bits = HasKillSetIdFlag(header.opcode, message_.data());
  if (header.opcode == FUSE_SETXATTR) {
    message.bytes = RemoveSetXattrExtension(header, message.bytes);
  }
  message.extras.reads_root_attributes =
      (header.opcode == FUSE_GETATTR || header.opcode == FUSE_STATFS) &&
      header.nodeid == FUSE_ROOT_ID;
  message.extras.is_close = header.opcode == FUSE_FLUSH || header.opcode == FUSE_RELEASE;
  return message;
}

Buffer FuseMessageReader::TakeWriteData(size_t size) {
  const size_t capacity = write_data_.size();
  Buffer data = write_data_.Share(0, size);
  if (size > capacity) {
    const Buffer overflow = message_.Share(kWriteHeaderSize + capacity, size - capacity);
    data = JoinBuffers({data, overflow});
  } else if (size <= capacity / 2) {
    data = Buffer::CopyFrom(data.view());
    if (++small_write_count_ < kMaxSmallWriteCount) return data;
  }
  small_write_count_ = 0;
  warm_bytes_ = 0;
  // The kernel copies each page in two parts unless the buffer is aligned.
  write_data_ = MutableBuffer((size + kPageSize - 1) / kPageSize * kPageSize, kPageSize);
  return data;
}

}  // namespace hivefs
