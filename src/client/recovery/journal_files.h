#pragma once

// What a journal alone says about the files that its records change.

#include <map>
#include <string>
#include <vector>

#include "client/content/range_map.h"
#include "client/journal/journal_types.h"
#include "client/push/record_payload.h"

namespace hivefs {

struct JournaledFile {
  // Absolute, or relative to "inode-N" if the journal does not name all ancestors.
  std::string path;
  uint64_t record_count = 0;
  bool is_regular_file = false;
  bool has_damaged_record = false;
  uint64_t generation = 0;  // Of the ownership that `size` and `content` describe.
  uint64_t size = 0;        // A lower bound, unless the file was created or truncated.
  // nullopt is a hole. An unassigned range has its committed content, which is only in the hive.
  RangeMap<std::optional<Extent>> content;
};

Result<std::map<InodeId, JournaledFile>> ListJournaledFiles(const JournalRecovery& recovery);

}  // namespace hivefs
