#pragma once

#include <cstdint>
#include <string>

namespace hivefs {

// Where a journal file is, as checksums of values that a copy does not share with the original and
// that a reboot does not change. 0 is unknown, and matches any value.
struct JournalOrigin {
  uint64_t file = 0;     // The inode number and the birth time.
  uint64_t machine = 0;  // The firmware's UUID.

  bool DiffersFrom(const JournalOrigin& other) const;
};

// Makes blocking system calls.
JournalOrigin ReadJournalOrigin(const std::string& path);

}  // namespace hivefs
