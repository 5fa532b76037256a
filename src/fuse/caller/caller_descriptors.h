#pragma once

// What /proc shows of a caller's descriptors. The main loop must not call these functions.

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <set>

#include "protocol/inode.h"

namespace hivefs {

// The offset -1 of preadv2, pwritev2 and io_uring.
inline constexpr uint64_t kFilePositionOffset = UINT64_MAX;

// A read or a write in a submission queue of io_uring.
struct RingEntry {
  bool is_write = false;
  uint64_t offset = 0;
  std::optional<uint64_t> size;      // Absent for a vector, or a buffer that the kernel selects.
  std::optional<uint64_t> position;  // Of its descriptor. Absent for a registered file.

  bool UsesPosition() const { return offset == kFilePositionOffset; }
  auto operator<=>(const RingEntry&) const = default;
};

// It may include another filesystem's file with the same inode number.
struct FileOffsets {
  std::set<uint64_t> positions;  // Of the file's descriptors.
  // Those that may name the file. A submitted entry stays in its queue until the process reuses it.
  std::set<RingEntry> ring_entries;
};

struct DescriptorState {
  uint64_t position = 0;
  uint64_t flags = 0;
};

// The result is absent unless `descriptor` names `inode`.
std::optional<DescriptorState> ReadDescriptorState(pid_t thread_id, int descriptor, InodeId inode);
FileOffsets ReadFileOffsets(pid_t thread_id, InodeId inode);
bool IsDescriptorOf(pid_t thread_id, int descriptor, InodeId inode);
// False also if `descriptor` is closed.
bool IsDescriptorOfOtherFile(pid_t thread_id, int descriptor, InodeId inode);

}  // namespace hivefs
