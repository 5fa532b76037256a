#include "client/snapshots/snapshot_metadata.h"

#include <absl/cleanup/cleanup.h>

#include <cerrno>

#include "transfer/snapshot_calls.h"

namespace hivefs {
namespace {

// Most directories fit, and a larger one costs a node little if it is only searched.
constexpr uint32_t kFirstSnapshotPageEntryCount = 384;

}  // namespace

Task<Result<SnapshotCache::InodePointer>> SnapshotMetadata::GetInode(SnapshotInodeKey inode) {
  if (auto cached = cache_.FindInode(inode)) co_return cached;
  const auto [snapshot, id] = inode;
  Inode state =
      HIVEFS_CO_TRY(co_await ReadFromSnapshot(router_, id, GetSnapshotInodeRequest{snapshot, id}));
  co_return cache_.AddInode(snapshot, std::move(state));
}

Task<Result<SnapshotCache::PagePointer>> SnapshotMetadata::GetPage(SnapshotInodeKey directory,
                                                                   uint64_t cookie) {
  const std::pair key{directory, cookie};
  while (true) {
    if (auto cached = cache_.FindPage(directory, cookie)) co_return cached;
    const auto other_request = page_requests_.find(key);
    if (other_request == page_requests_.end()) break;
    co_await other_request->second.Wait();
  }
  const absl::Cleanup end_request = [this, request = page_requests_.try_emplace(key).first] {
    request->second.NotifyAll();
    page_requests_.erase(request);
  };
  const ReadSnapshotDirectoryRequest request{
      directory.first, directory.second, cookie,
      cookie == 0 ? kFirstSnapshotPageEntryCount : kMaxReplyEntryCount};
  ReadSnapshotDirectoryReply reply =
      HIVEFS_CO_TRY(co_await ReadFromSnapshot(router_, request.directory, request));
  if (reply.entries.empty() && !reply.is_end)
    co_return Status::FromErrno(EIO, "an empty page does not end its directory");
  co_return cache_.AddPage(directory, cookie, std::move(reply));
}

Task<Result<SnapshotCache::InodePointer>> SnapshotMetadata::Lookup(SnapshotInodeKey directory,
                                                                   std::string name) {
  const SnapshotId snapshot = directory.first;
  const uint64_t previous_cookie = GetEntryCookie(name) - 1;
  if (const auto page = cache_.FindPage(directory, previous_cookie)) {
    const std::span<const SnapshotEntry> entries = page->GetEntriesAfter(previous_cookie);
    if (entries.empty() || entries.front().name != name) co_return SnapshotCache::InodePointer();
    const SnapshotEntry& entry = entries.front();
    if (!entry.state) co_return co_await GetInode({snapshot, entry.inode});
    cache_.RetainInode(snapshot, entry.state);
    co_return entry.state;
  }
  const SnapshotLookupRequest request{snapshot, directory.second, std::move(name)};
  std::optional<DirectoryEntry> entry =
      HIVEFS_CO_TRY(co_await ReadFromSnapshot(router_, request.directory, request));
  if (!entry) co_return SnapshotCache::InodePointer();
  if (entry->view) co_return cache_.AddInode(snapshot, std::move(entry->view->inode));
  co_return co_await GetInode({snapshot, entry->inode});
}

}  // namespace hivefs
