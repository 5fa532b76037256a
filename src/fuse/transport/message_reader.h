#pragma once

#include <span>

#include "fuse/transport/kernel_request.h"

namespace hivefs {

inline constexpr size_t kMaxFuseWriteBytes = kMiB;

// Reads messages from the FUSE device.
//
// The size of a message is unknown until it has been read. Bytes after the header of a WRITE go to
// a separate buffer, sized like recent writes, so that steady writes are not copied again and a
// retained write does not keep a much larger allocation alive.
class FuseMessageReader {
 public:
  struct Message {
    uint32_t opcode = 0;
    uint64_t request_id = 0;
    pid_t thread_id = 0;
    KernelNodeId node;
    std::span<char> bytes;  // Valid until the next read. A WRITE's data is in `extras` instead.
    FuseRequestExtras extras;
  };

  FuseMessageReader();

  // Returns nullopt and sets errno if `device` has no message.
  std::optional<Message> ReadMessage(FuseDevice& device);
  // Takes some of the next write's cache misses in advance. Returns true if more remain.
  bool WarmWriteBuffer();

 private:
  Buffer TakeWriteData(size_t size);

  MutableBuffer message_;
  MutableBuffer write_data_;
  size_t warm_bytes_ = 0;
  size_t small_write_count_ = 0;  // Consecutive writes that used under half of write_data_.
};

}  // namespace hivefs
