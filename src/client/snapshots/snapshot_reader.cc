#include "client/snapshots/snapshot_reader.h"

#include <cerrno>

#include "protocol/inode_update.h"
#include "transfer/snapshot_calls.h"

namespace hivefs {
namespace {

// The cache is bounded by count, and extended attributes can be large.
constexpr size_t kMaxCachedSnapshotXattrBytes = 1024;

}  // namespace

Task<Result<SnapshotReader::NameList>> SnapshotReader::ListSnapshots(ProjectId project) {
  const TimePoint expiry = GetTime() + kSnapshotNameLease;
  auto snapshots =
      HIVEFS_CO_TRY(co_await router_.Call(kControlShard, ListSnapshotNamesRequest{project}));
  co_return NameList{std::move(snapshots), expiry};
}

Task<Result<SnapshotReader::InodePointer>> SnapshotReader::GetInode(SnapshotId snapshot,
                                                                    InodeId inode) {
  if (auto cached = inodes_.Find({snapshot, inode})) co_return *std::move(cached);
  Inode state = HIVEFS_CO_TRY(
      co_await ReadFromSnapshot(router_, inode, GetSnapshotInodeRequest{snapshot, inode}));
  co_return CacheInode(snapshot, std::move(state));
}

Task<Result<SnapshotReader::InodePointer>> SnapshotReader::Lookup(SnapshotId snapshot,
                                                                  InodeId directory,
                                                                  std::string name) {
  if (name.size() > kMaxNameLength) co_return Status::FromErrno(ENAMETOOLONG);
  if (const auto inode = entries_.Find({snapshot, directory, name}))
    co_return co_await GetInode(snapshot, *inode);
  const SnapshotLookupRequest request{snapshot, directory, std::move(name)};
  std::optional<DirectoryEntry> entry =
      HIVEFS_CO_TRY(co_await ReadFromSnapshot(router_, directory, request));
  if (!entry) co_return InodePointer();
  if (entry->view) co_return CacheInode(snapshot, std::move(entry->view->inode));
  co_return co_await GetInode(snapshot, entry->inode);
}

Task<Result<std::vector<DirectoryEntry>>> SnapshotReader::ReadDirectory(SnapshotId snapshot,
                                                                        InodeId directory,
                                                                        uint64_t cookie,
                                                                        size_t max_count) {
  if (last_cookies_.Find({snapshot, directory}) == cookie) co_return std::vector<DirectoryEntry>();
  const ReadSnapshotDirectoryRequest request{
      snapshot, directory, cookie,
      static_cast<uint32_t>(std::min<size_t>(max_count, kMaxReplyEntryCount))};
  ReadSnapshotDirectoryReply reply =
      HIVEFS_CO_TRY(co_await ReadFromSnapshot(router_, directory, request));
  for (const DirectoryEntry& entry : reply.entries) {
    entries_.Insert({snapshot, directory, entry.name}, entry.inode);
    if (entry.view) CacheInode(snapshot, entry.view->inode);
  }
  if (reply.is_end && !reply.entries.empty())
    last_cookies_.Insert({snapshot, directory}, reply.entries.back().cookie);
  co_return std::move(reply.entries);
}

Task<Result<std::shared_ptr<FileContent>>> SnapshotReader::OpenContent(SnapshotId snapshot,
                                                                       InodeId inode) {
  const InodePointer file = HIVEFS_CO_TRY(co_await GetInode(snapshot, inode));
  if (!file->IsRegularFile()) co_return Status::FromErrno(file->IsDirectory() ? EISDIR : EINVAL);
  co_return std::shared_ptr<FileContent>(open_content_(snapshot, *file));
}

SnapshotReader::InodePointer SnapshotReader::CacheInode(SnapshotId snapshot, Inode inode) {
  auto shared = std::make_shared<const Inode>(std::move(inode));
  if (CountXattrBytes(shared->xattrs) <= kMaxCachedSnapshotXattrBytes)
    inodes_.Insert({snapshot, shared->id}, shared);
  return shared;
}

}  // namespace hivefs
