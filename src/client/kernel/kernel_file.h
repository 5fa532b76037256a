#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "async/event_loop.h"

namespace hivefs {

// Which changes of a regular file the kernel may lack. A generation counts the changes that the
// kernel did not make itself; it has those up to the applied generation.
struct KernelFile {
  uint64_t page_generation = 1;
  uint64_t applied_page_generation = 0;
  uint64_t size_generation = 0;
  uint64_t applied_size_generation = 0;
  uint64_t growth_generation = 0;  // The last size generation that raised the size.
  uint64_t max_old_size = 0;       // The kernel's size is at most this or the true size.
  uint64_t min_recent_size = 0;    // Since the start of the last update.
  TimePoint misplaced_write_time;  // Of the last cached append whose offset the host corrected.
  // Until then, the kernel may not cache attributes, so that each read of the end sends a request.
  TimePoint reader_tracking_deadline;
  TimePoint read_resume_time;  // Reads of pages wait until then for a write's ownership.
  std::optional<uint64_t> truncation_size;  // Of this host's last truncation.
  std::optional<uint64_t> lowered_size;     // Set while an update lowers the size to this value.
  // The begin and end of each read that keeps its pages locked until the size is lowered.
  std::vector<std::pair<uint64_t, uint64_t>> delayed_reads;
  uint32_t shrink_count = 0;
  // Set while the kernel may not have applied the size of a direct write: how many more replies it
  // is made to discard before an update settles the size.
  uint8_t discard_count = 0;
  bool was_read = false;          // Since the misplaced append.
  bool is_size_too_high = false;  // The kernel has refused a lower size.
  // False while the kernel's size may be from before the host cached the inode.
  bool is_size_tracked = false;
  bool is_update_queued = false;
  bool is_updating = false;
  bool is_raising_size = false;

  void RecordShrink(uint64_t old_size) {
    ++shrink_count;
    max_old_size = std::max(max_old_size, old_size);
  }
  void RecordSizeChange(uint64_t old_size, uint64_t new_size) {
    ++size_generation;
    if (new_size > old_size) growth_generation = size_generation;
    if (new_size < old_size) RecordShrink(old_size);
    min_recent_size = std::min(min_recent_size, new_size);
  }
  bool Includes(uint64_t pages, uint64_t size) const {
    return applied_page_generation >= pages && applied_size_generation >= size;
  }
  bool MayHaveLowSize() const { return applied_size_generation < growth_generation; }
  bool HasCurrentSize() const { return applied_size_generation == size_generation; }
};

}  // namespace hivefs
