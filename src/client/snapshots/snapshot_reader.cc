#include "client/snapshots/snapshot_reader.h"

#include <cerrno>

#include "async/wait.h"
#include "transfer/snapshot_calls.h"

namespace hivefs {
namespace {

constexpr uint64_t kSnapshotExtentBytes = 128;
constexpr uint64_t kOpenSnapshotFileBytes = 2 * kKiB;
// The kernel reports no close, and the map of an idle file would displace those in use.
constexpr Duration kIdleSnapshotFileTimeout = 5s;

}  // namespace

SnapshotReader::SnapshotReader(ShardRouter& router, HostChunkCache& chunks,
                               ReaderRegistry& registry, uint64_t cache_bytes)
    : router_(router),
      chunks_(chunks),
      registry_(registry),
      metadata_(router, cache_bytes / 4 * 3),
      extent_budget_{cache_bytes / 5 / kSnapshotExtentBytes},
      files_(cache_bytes / 20) {}

Task<Result<SnapshotReader::NameList>> SnapshotReader::ListSnapshots(ProjectId project) {
  const TimePoint expiry = GetTime() + kSnapshotNameLease;
  auto snapshots =
      HIVEFS_CO_TRY(co_await router_.Call(kControlShard, ListSnapshotNamesRequest{project}));
  co_return NameList{std::move(snapshots), expiry};
}

Task<Result<SnapshotReader::InodePointer>> SnapshotReader::Lookup(SnapshotId snapshot,
                                                                  InodeId directory,
                                                                  std::string name) {
  if (name.size() > kMaxNameLength) co_return Status::FromErrno(ENAMETOOLONG);
  co_await prefetcher_.PrepareLookup({snapshot, directory});
  co_return co_await metadata_.Lookup({snapshot, directory}, std::move(name));
}

Task<Result<std::vector<SnapshotEntry>>> SnapshotReader::ReadDirectory(SnapshotId snapshot,
                                                                       InodeId directory,
                                                                       uint64_t cookie,
                                                                       size_t max_count) {
  const auto page = HIVEFS_CO_TRY(co_await metadata_.GetPage({snapshot, directory}, cookie));
  prefetcher_.RecordListing({snapshot, directory}, cookie, *page);
  const std::span<const SnapshotEntry> rest = page->GetEntriesAfter(cookie);
  std::vector<SnapshotEntry> entries;
  for (const SnapshotEntry& listed : rest.first(std::min(max_count, rest.size()))) {
    SnapshotEntry& entry = entries.emplace_back(listed);
    if (entry.state) {
      metadata_.cache().RetainInode(snapshot, entry.state);
    } else {
      entry.state = metadata_.cache().FindInode({snapshot, entry.inode});
    }
  }
  co_return entries;
}

Task<Result<BufferList>> SnapshotReader::Read(SnapshotId snapshot, InodeId inode, uint64_t offset,
                                              size_t length) {
  const InodePointer state = HIVEFS_CO_TRY(co_await GetInode(snapshot, inode));
  const std::shared_ptr<OpenFile> file = HIVEFS_CO_TRY(GetFile(snapshot, *state));
  if (offset == 0) prefetcher_.RecordRead(snapshot, *state);
  Result<BufferList> data = co_await file->reader.Read(offset, length);
  if (data.status().ToErrno() != EIO) co_return data;
  // A replica that has not applied the removal yet names chunks that may be deleted.
  const Result<std::string> name = co_await FindSnapshotName(router_, snapshot);
  co_return name.status().ToErrno() == ESTALE ? name.status() : data.status();
}

Task<Result<uint64_t>> SnapshotReader::Seek(SnapshotId snapshot, InodeId inode, uint64_t offset,
                                            int whence) {
  const InodePointer state = HIVEFS_CO_TRY(co_await GetInode(snapshot, inode));
  const std::shared_ptr<OpenFile> file = HIVEFS_CO_TRY(GetFile(snapshot, *state));
  co_return co_await file->reader.Seek(offset, whence);
}

Result<std::shared_ptr<SnapshotReader::OpenFile>> SnapshotReader::GetFile(SnapshotId snapshot,
                                                                          const Inode& inode) {
  if (!inode.IsRegularFile()) return Status::FromErrno(inode.IsDirectory() ? EISDIR : EINVAL);
  if (auto file = files_.Find({snapshot, inode.id})) return file;
  auto file = std::make_shared<OpenFile>(*this, snapshot, inode);
  if (!inode.has_extent_pages) return file;  // The inode has its whole map.
  files_.Insert({snapshot, inode.id}, file, kOpenSnapshotFileBytes);
  if (tasks_.size() == 0) tasks_.Spawn(CloseIdleFiles());
  return file;
}

Task<> SnapshotReader::CloseIdleFiles() {
  while (!files_.IsEmpty()) {
    co_await SleepFor(kIdleSnapshotFileTimeout);
    files_.StartGeneration();
  }
}

}  // namespace hivefs
