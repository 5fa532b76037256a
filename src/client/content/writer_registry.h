#pragma once

#include <map>

#include "base/ids.h"

namespace hivefs {

class FileWriter;

// The totals of one host's FileWriters.
struct WriterRegistry {
  // The bytes that write streams keep after their last chunk boundaries.
  const uint64_t max_tail_bytes;
  uint64_t tail_bytes = 0;
  // The files with changes that are not journaled yet.
  std::map<InodeId, FileWriter*> dirty_writers;
  uint64_t written_bytes = 0;
  // The size of the last large flush if it had to journal most of its bytes, and otherwise 0. The
  // next files will probably be flushed as soon.
  uint64_t expected_flush_bytes = 0;
};

}  // namespace hivefs
