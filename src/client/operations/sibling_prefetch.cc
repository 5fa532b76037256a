#include "client/operations/sibling_prefetch.h"

namespace hivefs {
namespace {

constexpr uint32_t kMinOpenCount = 2;
constexpr uint64_t kMaxPrefetchedFileSize = 128 * kKiB;
// The order of the opens is unknown. These bound what each open can download in vain.
constexpr size_t kMaxFilesPerOpen = 128;
constexpr uint64_t kMaxBytesPerOpen = 1 * kMiB;

bool WasOpened(const HostInode& inode) { return inode.last_open_time != TimePoint{}; }

}  // namespace

void PrefetchSiblingFiles(InodeCache& inodes, ContentStore& contents, InodeId opened) {
  const HostInodePointer inode = inodes.Find(opened);
  if (!inode || WasOpened(*inode)) return;
  const HostInodePointer parent = inodes.Find(inode->state.parent);
  if (!parent || !parent->directory) return;
  HostDirectory& directory = *parent->directory;
  if (++directory.first_open_count >= kMinOpenCount)
    PrefetchSmallFiles(inodes, contents, directory, kMaxBytesPerOpen);
}

void PrefetchSmallFiles(InodeCache& inodes, ContentStore& contents, HostDirectory& directory,
                        uint64_t max_bytes) {
  const auto entries = directory.entries.List(directory.content_prefetch_cookie, kMaxFilesPerOpen);
  if (!entries) return;

  std::vector<Extent> extents;
  uint64_t byte_count = 0;
  for (const DirectoryEntry& entry : *entries) {
    if (byte_count >= max_bytes) break;
    directory.content_prefetch_cookie = entry.cookie;
    const HostInodePointer sibling = inodes.Find(entry.inode);
    if (!sibling || WasOpened(*sibling) ||
        sibling->state.attributes.size > kMaxPrefetchedFileSize) {
      continue;
    }
    for (const Extent& extent : sibling->state.inline_extents) {
      extents.push_back(extent);
      byte_count += extent.chunk_size;
    }
  }
  contents.PrefetchExtents(extents);
}

}  // namespace hivefs
