#pragma once

#include "client/content/content_store.h"
#include "client/inodes/inode_cache.h"

namespace hivefs {

// Call when `opened` is opened for reading. Once several files of its directory have been opened
// for the first time, this starts to download further small files from the cached listing.
void PrefetchSiblingFiles(InodeCache& inodes, ContentStore& contents, InodeId opened);
// Starts to download about `max_bytes` of the next unopened small files of `directory`.
void PrefetchSmallFiles(InodeCache& inodes, ContentStore& contents, HostDirectory& directory,
                        uint64_t max_bytes);

}  // namespace hivefs
