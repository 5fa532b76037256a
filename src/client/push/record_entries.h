#pragma once

// The directory entries that an operation changes.

#include <map>
#include <string>
#include <vector>

#include "client/push/record_payload.h"

namespace hivefs {

using EntryKey = std::pair<InodeId, std::string>;  // A directory and a name.
using EntryTargets = std::map<EntryKey, InodeId>;  // 0 is an absent name.

struct EntryChange {
  InodeId directory;
  std::string name;
  InodeId inode;  // 0 removes the name.

  EntryKey GetKey() const { return {directory, name}; }
};

// `target` and `replaced` are as in ExecuteReply.
std::vector<EntryChange> ListEntryChanges(const Operation& operation, InodeId target,
                                          InodeId replaced);
std::vector<EntryChange> ListEntryChanges(const RecordPayload& payload);
// The same names, with the inodes that they had on the host before the record.
std::vector<EntryChange> ListPreviousEntries(const RecordPayload& payload);

}  // namespace hivefs
