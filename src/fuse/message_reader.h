#pragma once

#include <span>

#include "fuse/fuse_request.h"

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
    std::span<char> bytes;  // Valid until the next read. A WRITE's data is in `extras` instead.
    FuseRequestExtras extras;
  };

  FuseMessageReader();

  // Returns nullopt and sets errno if read(2) fails.
  std::optional<Message> ReadMessage(int descriptor, bool warms);

 private:
  Buffer TakeWriteData(size_t size);

  MutableBuffer message_;
  MutableBuffer write_data_;
  bool is_write_data_cold_ = false;
  size_t small_write_count_ = 0;  // Consecutive writes that used under half of write_data_.
};

}  // namespace hivefs
