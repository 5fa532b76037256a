#pragma once

#include <cstdint>
#include <optional>

#include "async/event_loop.h"

namespace hivefs {

// Which changes of a regular file the kernel may lack. A generation counts the changes that the
// kernel did not make itself; it has those up to the applied generation.
struct KernelFile {
  uint64_t page_generation = 1;
  uint64_t applied_page_generation = 0;
  uint64_t size_generation = 0;
  uint64_t raised_size_generation = 0;  // Applied, except that the size may still be too high.
  uint64_t applied_size_generation = 0;
  TimePoint misplaced_write_time;  // Of the last cached append whose offset the host corrected.
  bool was_read = false;           // Since that append.
  bool has_shrunk = false;
  uint64_t growth_generation = 0;  // The last size generation that raised the size.
  // The size that this host's last truncation sets, until the kernel is known to have applied it.
  std::optional<uint64_t> truncation_size;
  uint32_t size_probe_count = 0;  // Reads that hold page locks and wait for that.
  bool is_size_too_high = false;  // The kernel refuses a lower size, and pads reads with zeros.
  // False while the kernel's size may be from before the host cached the inode.
  bool is_size_tracked = false;
  bool is_updating = false;

  void RecordSizeChange(uint64_t old_size, uint64_t new_size) {
    ++size_generation;
    if (new_size > old_size) growth_generation = size_generation;
    has_shrunk = has_shrunk || new_size < old_size;
  }
  bool Includes(uint64_t pages, uint64_t size) const {
    return applied_page_generation >= pages && applied_size_generation >= size;
  }
  bool MayHaveLowSize() const { return raised_size_generation < growth_generation; }
  bool HasCurrentSize() const { return applied_size_generation == size_generation; }
  // False if a reply could raise the size over outdated pages.
  bool MayApplyReplies() const { return raised_size_generation == size_generation; }
};

}  // namespace hivefs
