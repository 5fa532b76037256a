#pragma once

// The effect of namespace operations on a host's cached inodes.

#include <string>

#include "client/inodes/host_inode.h"
#include "client/push/record_entries.h"

namespace hivefs {

// The parts of a journaled operation, on owned inodes. A null `target` removes the name.
void SetOwnedEntry(HostInode& parent, const std::string& name, HostInode* target, Timestamp time);
void RemoveOwnedLink(HostInode& inode, Timestamp time);

// True if the host knows that removing a name of `inode` succeeds.
bool IsKnownRemovable(const HostInode& inode, bool expects_directory);

}  // namespace hivefs
