#pragma once

// What /proc shows of a caller's descriptors. The main loop must not call these functions.

#include <sys/types.h>

#include <cstdint>
#include <set>

#include "protocol/inode.h"

namespace hivefs {

// The offset -1 of preadv2, pwritev2 and io_uring.
inline constexpr uint64_t kFilePositionOffset = UINT64_MAX;

// It may include another filesystem's file with the same inode number.
struct FileOffsets {
  std::set<uint64_t> positions;  // Of the file's descriptors.
  // Of the reads and writes in the submission queues of io_uring that may name the file. A
  // submitted entry stays there until the process reuses it.
  std::set<uint64_t> ring_offsets;
};

FileOffsets ReadFileOffsets(pid_t thread_id, InodeId inode);
bool IsDescriptorOf(pid_t thread_id, int descriptor, InodeId inode);

}  // namespace hivefs
