#include "client/operations/tree_prefetcher.h"

#include "async/wait.h"
#include "client/operations/sibling_prefetch.h"

namespace hivefs {
namespace {

constexpr size_t kMinRunLength = 3;
constexpr Duration kMaxRunGap = 200ms;
// These bound what one visit can read in vain. Each further level gets a quarter of the count.
constexpr size_t kChildCount = 8;
constexpr size_t kSiblingCount = 4;
constexpr size_t kMaxPrefetchCount = 16;
constexpr size_t kMaxEntryCount = 256;
constexpr uint64_t kMaxBytesPerDirectory = 256 * kKiB;

}  // namespace

void TreePrefetcher::RecordListing(const HostInodePointer& directory) {
  if (std::exchange(directory->directory->listing_time, GetTime()) == TimePoint{}) {
    RecordVisit(directory, /*reads_files=*/false);
  }
}

void TreePrefetcher::RecordOpen(InodeId file) {
  const HostInodePointer inode = inodes_.Find(file);
  const HostInodePointer parent = inode ? inodes_.Find(inode->state.parent) : nullptr;
  if (parent && parent->directory && !std::exchange(parent->directory->was_file_opened, true)) {
    RecordVisit(parent, /*reads_files=*/true);
  }
}

void TreePrefetcher::RecordVisit(const HostInodePointer& directory, bool reads_files) {
  if (directory->IsOwned()) return;
  if (std::exchange(last_visit_time_, GetTime()) + kMaxRunGap < GetTime()) run_length_ = 0;
  if (++run_length_ < kMinRunLength) return;
  PrefetchSubdirectories(directory, kChildCount, reads_files);
  const HostInodePointer parent = inodes_.Find(directory->state.parent);
  // A walk does not leave the directory in which it began.
  if (parent && parent->directory &&
      (reads_files || parent->directory->listing_time != TimePoint{})) {
    PrefetchSubdirectories(parent, kSiblingCount, reads_files);
  }
}

void TreePrefetcher::PrefetchSubdirectories(const HostInodePointer& parent, size_t max_count,
                                            bool reads_files) {
  uint64_t& cookie = parent->directory->subdirectory_prefetch_cookie;
  const auto entries = parent->directory->entries.List(cookie, kMaxEntryCount);
  if (!entries) return;
  for (const DirectoryEntry& entry : *entries) {
    if (max_count == 0 || prefetches_.size() >= kMaxPrefetchCount) break;
    cookie = entry.cookie;
    // Another host's directory, which a listing would recall, is never current.
    const HostInodePointer child =
        S_ISDIR(entry.type) ? reader_.FindCurrentInode(entry.inode) : nullptr;
    if (child) prefetches_.Spawn(PrefetchDirectory(child, max_count-- / 4, reads_files));
  }
}

Task<> TreePrefetcher::PrefetchDirectory(HostInodePointer directory, size_t subdirectory_count,
                                         bool reads_files) {
  co_await YieldToLoop();  // The walk's own request is answered first.
  co_await reader_.PrefetchFirstPage(directory, kMaxEntryCount);
  if (reads_files)
    PrefetchSmallFiles(inodes_, contents_, *directory->directory, kMaxBytesPerDirectory);
  if (subdirectory_count > 0) PrefetchSubdirectories(directory, subdirectory_count, reads_files);
}

}  // namespace hivefs
