#include "client/snapshots/snapshot_cache.h"

#include "protocol/inode_update.h"

namespace hivefs {
namespace {

constexpr uint64_t kSnapshotItemOverheadBytes = 128;

uint64_t EstimateSnapshotInodeBytes(const Inode& inode) {
  return kSnapshotItemOverheadBytes * (1 + inode.xattrs.size()) + sizeof(Inode) +
         inode.name.size() + inode.symlink_target.size() + CountXattrBytes(inode.xattrs) +
         inode.inline_extents.size() * sizeof(Extent);
}

}  // namespace

SnapshotCache::InodePointer SnapshotCache::AddInode(SnapshotId snapshot, Inode inode) {
  auto shared = std::make_shared<const Inode>(std::move(inode));
  RetainInode(snapshot, shared);
  return shared;
}

void SnapshotCache::RetainInode(SnapshotId snapshot, InodePointer inode) {
  const Inode& state = *inode;
  inodes_.Insert({snapshot, state.id}, std::move(inode), EstimateSnapshotInodeBytes(state));
}

SnapshotCache::PagePointer SnapshotCache::FindPage(const SnapshotInodeKey& directory,
                                                   uint64_t cookie) const {
  auto found = pages_.upper_bound(PageKey{directory, cookie});
  if (found == pages_.begin() || (--found)->first.first != directory) return nullptr;
  const PagePointer& page = found->second;
  return page->is_end || cookie < page->entries.back().cookie ? page : nullptr;
}

SnapshotCache::PagePointer SnapshotCache::AddPage(const SnapshotInodeKey& directory,
                                                  uint64_t after_cookie,
                                                  ReadSnapshotDirectoryReply reply) {
  const auto page = std::make_shared<SnapshotPage>();
  page->is_end = reply.is_end;
  page->entries.reserve(reply.entries.size());
  uint64_t byte_count = 2 * kSnapshotItemOverheadBytes;
  for (auto& [name, inode, type, cookie, view] : reply.entries) {
    InodePointer state = view ? std::make_shared<const Inode>(std::move(view->inode)) : nullptr;
    byte_count +=
        sizeof(SnapshotEntry) + name.size() + (state ? EstimateSnapshotInodeBytes(*state) : 0);
    page->entries.push_back({std::move(name), inode, type, cookie, std::move(state)});
  }
  // The last pages stay whatever their size, since a listing returns to them.
  constexpr size_t kMinPageCount = 2;
  for (; page_queue_.size() > kMinPageCount && page_bytes_ + byte_count > max_page_bytes_;
       page_queue_.pop_front()) {
    pages_.erase(page_queue_.front().first);
    page_bytes_ -= page_queue_.front().second;
  }
  if (const PageKey key{directory, after_cookie}; pages_.emplace(key, page).second) {
    page_queue_.emplace_back(key, byte_count);
    page_bytes_ += byte_count;
  }
  return page;
}

}  // namespace hivefs
