#pragma once

// A FUSE connection is orphaned if its process is killed, but a thread that is blocked in the
// kernel keeps a clone of the device open. Unread requests then wait, and that thread may wait for
// them.

#include <string>

#include "io/posix_file.h"

namespace hivefs {

// Returns another open /dev/fuse for the connection of `descriptor`, on which no request is read.
// Marks both for AbortOrphanedConnection.
Result<FileDescriptor> CloneFuseDevice(int descriptor, const std::string& mount_point);

// Aborts the connection at `mount_point` if it is orphaned, and returns whether it did. The mount
// stays, and gives ENOTCONN like any other dead one. It sends no request.
bool AbortOrphanedConnection(const std::string& mount_point);

}  // namespace hivefs
