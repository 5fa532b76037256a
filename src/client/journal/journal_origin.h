#pragma once

#include <cstdint>
#include <string>

#include "base/ids.h"
#include "io/posix_file.h"

namespace hivefs {

// Where a journal file is, as checksums of values that a copy does not share with the original and
// that a reboot does not change. 0 is unknown, and matches any value.
struct JournalOrigin {
  uint64_t file = 0;     // The inode number and the birth time.
  uint64_t machine = 0;  // The firmware's UUID.
  // 1 if the file has a block allocated far past its end. A copy onto the file starts with a
  // truncation, which frees that block.
  uint64_t has_marker_block = 0;

  bool DiffersFrom(const JournalOrigin& earlier) const;
};

// These make blocking system calls.
JournalOrigin ReadJournalOrigin(const std::string& path);
// Returns whether the block is durable. Not every filesystem can allocate and report it.
bool AllocateMarkerBlock(const std::string& path);

}  // namespace hivefs
