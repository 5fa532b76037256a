#include "client/snapshots/snapshot_prefetcher.h"

#include "async/wait.h"

namespace hivefs {
namespace {

// A directory that a path only passes through gets one lookup.
constexpr uint64_t kSearchedLookupCount = 2;
// Each lookup pays for this many entries of a larger directory, up to a size that caches hold.
constexpr double kEntriesPerLookup = 32;
constexpr double kMaxSearchedEntryCount = 8192;
constexpr size_t kMaxSnapshotPrefetchCount = 32;

constexpr size_t kMinWalkLength = 4;
constexpr Duration kMaxWalkGap = 200ms;
// Each further level gets a quarter of the count.
constexpr size_t kWalkChildCount = 8;
constexpr size_t kWalkSiblingCount = 4;

constexpr uint64_t kMaxSmallSnapshotFileSize = 256 * kKiB;
// A file counts as at least this size, which also bounds the number of files.
constexpr uint64_t kMinPrefetchCostBytes = 2 * kKiB;
constexpr uint64_t kPrefetchBytesPerRead = 256 * kKiB;

}  // namespace

Task<> SnapshotPrefetcher::PrepareLookup(SnapshotInodeKey directory) {
  const uint64_t lookup_count = ++GetUse(directory)->lookup_count;
  if (lookup_count == kSearchedLookupCount) std::ignore = co_await metadata_.GetPage(directory, 0);
  auto page = metadata_.cache().FindPage(directory, 0);
  if (!page || page->is_end) co_return;
  // Cookies are hashes of 63 bits, so the last one of a page shows the directory's size.
  uint64_t cookie = page->entries.back().cookie;
  const double entry_count =
      static_cast<double>(page->entries.size()) * 0x1p63 / static_cast<double>(cookie);
  if (entry_count >
      std::min(kEntriesPerLookup * static_cast<double>(lookup_count), kMaxSearchedEntryCount))
    co_return;
  while ((page = metadata_.cache().FindPage(directory, cookie)) && !page->is_end)
    cookie = page->entries.back().cookie;
  if (!page && std::exchange(GetUse(directory)->next_page_cookie, cookie) != cookie)
    PrefetchPage(directory, cookie);
}

void SnapshotPrefetcher::RecordListing(const SnapshotInodeKey& directory, uint64_t cookie,
                                       const SnapshotPage& page) {
  const auto use = GetUse(directory);
  if (!page.is_end && use->next_page_cookie != page.entries.back().cookie) {
    use->next_page_cookie = page.entries.back().cookie;
    PrefetchPage(directory, use->next_page_cookie);
  }
  if (cookie != 0 || std::exchange(use->is_listed, true)) return;
  if (std::exchange(last_listing_time_, GetTime()) + kMaxWalkGap < GetTime()) run_length_ = 0;
  // A walk does not leave the directory in which it began.
  const auto inode = metadata_.cache().FindInode(directory);
  if (!inode) return;
  const SnapshotInodeKey parent{directory.first, inode->parent};
  if (!GetUse(parent)->is_listed || ++run_length_ < kMinWalkLength) return;
  PrefetchSubdirectories(directory, kWalkChildCount);
  PrefetchSubdirectories(parent, kWalkSiblingCount);
}

void SnapshotPrefetcher::RecordRead(SnapshotId snapshot, const Inode& file) {
  last_read_time_ = GetTime();
  if (file.attributes.size > kMaxSmallSnapshotFileSize) return;
  const SnapshotInodeKey directory{snapshot, file.parent};
  const auto use = GetUse(directory);
  use->read_bytes += std::max(file.attributes.size, kMinPrefetchCostBytes);
  if (++use->read_count == 1) return;
  // Files that are requested too early would be evicted before their use.
  const uint64_t total_bytes = std::min(use->read_count * kPrefetchBytesPerRead,
                                        use->read_bytes + chunks_.GetCapacityBytes() / 8);
  if (use->prefetched_bytes + kPrefetchBytesPerRead <= total_bytes)
    PrefetchSmallFiles(directory, total_bytes);
}

std::shared_ptr<SnapshotPrefetcher::DirectoryUse> SnapshotPrefetcher::GetUse(
    const SnapshotInodeKey& directory) {
  auto use = uses_.Find(directory);
  if (use) return use;
  use = std::make_shared<DirectoryUse>();
  uses_.Insert(directory, use, 2 * sizeof(DirectoryUse));
  return use;
}

void SnapshotPrefetcher::PrefetchPage(SnapshotInodeKey directory, uint64_t cookie) {
  if (tasks_.size() >= kMaxSnapshotPrefetchCount || metadata_.cache().FindPage(directory, cookie))
    return;
  tasks_.Spawn([this, directory, cookie]() -> Task<> {
    std::ignore = co_await metadata_.GetPage(directory, cookie);
  });
}

void SnapshotPrefetcher::PrefetchSubdirectories(const SnapshotInodeKey& parent, size_t max_count) {
  const auto use = GetUse(parent);
  const auto page = metadata_.cache().FindPage(parent, use->subdirectory_cookie);
  if (!page) return;
  for (const SnapshotEntry& entry : page->GetEntriesAfter(use->subdirectory_cookie)) {
    if (max_count == 0 || tasks_.size() >= kMaxSnapshotPrefetchCount) break;
    use->subdirectory_cookie = entry.cookie;
    if (!S_ISDIR(entry.type)) continue;
    const SnapshotInodeKey child{parent.first, entry.inode};
    if (!entry.state) {
      tasks_.Spawn([this, child]() -> Task<> { std::ignore = co_await metadata_.GetInode(child); });
    }
    tasks_.Spawn(PrefetchDirectory(child, max_count-- / 4));
  }
}

Task<> SnapshotPrefetcher::PrefetchDirectory(SnapshotInodeKey directory,
                                             size_t subdirectory_count) {
  co_await YieldToLoop();  // The walk's own request is answered first.
  if (!(co_await metadata_.GetPage(directory, 0)).ok()) co_return;
  if (GetTime() < last_read_time_ + kMaxWalkGap)
    PrefetchSmallFiles(directory, kPrefetchBytesPerRead);
  if (subdirectory_count > 0) PrefetchSubdirectories(directory, subdirectory_count);
}

void SnapshotPrefetcher::PrefetchSmallFiles(const SnapshotInodeKey& directory,
                                            uint64_t total_bytes) {
  const auto use = GetUse(directory);
  const auto page = metadata_.cache().FindPage(directory, use->file_cookie);
  if (!page) return PrefetchPage(directory, use->file_cookie);
  std::vector<Extent> extents;
  for (const SnapshotEntry& entry : page->GetEntriesAfter(use->file_cookie)) {
    if (use->prefetched_bytes >= total_bytes) break;
    use->file_cookie = entry.cookie;
    if (!entry.state || entry.state->attributes.size > kMaxSmallSnapshotFileSize) continue;
    for (const Extent& extent : entry.state->inline_extents) {
      extents.push_back(extent);
      use->prefetched_bytes += std::max<uint64_t>(extent.chunk_size, kMinPrefetchCostBytes);
    }
  }
  chunks_.PrefetchChunks(extents);
}

}  // namespace hivefs
