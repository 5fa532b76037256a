#pragma once

// The effect of namespace operations on a host's cached inodes.

#include <string>
#include <vector>

#include "client/inodes/host_inode.h"

namespace hivefs {

struct EntryChange {
  InodeId directory;
  std::string name;
  InodeId inode;  // 0 removes the name.
};

// `target` and `replaced` are as in ExecuteReply.
std::vector<EntryChange> ListEntryChanges(const Operation& operation, InodeId target,
                                          InodeId replaced);

// The parts of a journaled operation, on owned inodes. A null `target` removes the name.
void SetOwnedEntry(HostInode& parent, const std::string& name, HostInode* target, Timestamp time);
void RemoveOwnedLink(HostInode& inode, Timestamp time);

// True if the host knows that removing a name of `inode` succeeds.
bool IsKnownRemovable(const HostInode& inode, bool expects_directory);

}  // namespace hivefs
