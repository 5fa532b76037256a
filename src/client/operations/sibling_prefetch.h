#pragma once

#include "client/inodes/host_context.h"

namespace hivefs {

// Call when `opened` is opened for reading. Once several files of its directory have been opened
// for the first time, this starts to download further small files from the cached listing.
void PrefetchSiblingFiles(HostContext& host, InodeId opened);
// Starts to download about `max_bytes` of the next unopened small files of `directory`.
void PrefetchSmallFiles(HostContext& host, HostDirectory& directory, uint64_t max_bytes);

}  // namespace hivefs
