#include "metadata/leader/snapshot_read_service.h"

#include "async/yield_budget.h"
#include "metadata/leader/snapshot_comparison.h"
#include "metadata/state/file_map.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

// A listing omits further inodes once their extended attributes reach this size.
constexpr size_t kMaxSnapshotListingXattrBytes = 512 * kKiB;
constexpr size_t kEntryBatchCount = 256;
constexpr size_t kPageBatchCount = 16;
constexpr Duration kVersionedRowCost = 2us;

Status CheckLocatedCount(size_t count) {
  if (count <= kMaxLocatedInodeCount) return {};
  return MakeError(ErrorCode::kInvalidArgument, "the request names {} inodes, and the limit is {}",
                   count, kMaxLocatedInodeCount);
}

}  // namespace

Task<Result<Inode>> SnapshotReadService::Handle(GetSnapshotInodeRequest request) {
  HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
  if (auto inode = FindInode(request.snapshot, request.inode)) co_return *std::move(inode);
  co_return Status::FromErrno(
      EIO, fmt::format("snapshot {} lacks inode {}", request.snapshot.number, request.inode));
}

Task<Result<std::optional<DirectoryEntry>>> SnapshotReadService::Handle(
    SnapshotLookupRequest request) {
  HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
  if (IsOmittedRoot(request.snapshot, request.directory)) co_return std::nullopt;
  const std::optional<std::string> row = context_.tables.versions().FindRow(
      request.snapshot.number, MakeKey(kEntryTag, request.directory, GetEntryCookie(request.name)));
  if (!row) co_return std::nullopt;
  StoredEntry entry = *Decode<StoredEntry>(*row);
  if (entry.name != request.name) co_return std::nullopt;
  co_return MakeEntry(request.snapshot, std::move(entry), /*with_inode=*/true);
}

Task<Result<ReadSnapshotDirectoryReply>> SnapshotReadService::Handle(
    ReadSnapshotDirectoryRequest request) {
  HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
  if (IsOmittedRoot(request.snapshot, request.directory))
    co_return ReadSnapshotDirectoryReply{.is_end = true};
  ReadSnapshotDirectoryReply reply;
  const size_t max_count = std::clamp(request.max_count, 1U, kMaxReplyEntryCount);
  size_t xattr_bytes = 0;
  const auto add_entry = [&](std::string_view /*key*/, std::string_view value) {
    if (reply.entries.size() == max_count) return false;
    const DirectoryEntry& entry =
        reply.entries.emplace_back(MakeEntry(request.snapshot, *Decode<StoredEntry>(value),
                                             xattr_bytes <= kMaxSnapshotListingXattrBytes));
    if (entry.view) xattr_bytes += CountXattrBytes(entry.view->inode.xattrs);
    return true;
  };
  const std::string prefix = MakeKey(kEntryTag, request.directory);
  // Cookies are below 2^63.
  const uint64_t first_cookie = std::min<uint64_t>(request.after_cookie, INT64_MAX) + 1;
  reply.is_end =
      HIVEFS_CO_TRY(co_await VisitRows(request.snapshot, MakeKey(prefix, first_cookie),
                                       GetPrefixEnd(prefix), kEntryBatchCount, add_entry));
  co_return reply;
}

Task<Result<GetExtentsReply>> SnapshotReadService::Handle(GetSnapshotExtentsRequest request) {
  const Inode inode =
      HIVEFS_CO_TRY(co_await Handle(GetSnapshotInodeRequest{request.snapshot, request.page.inode}));
  const uint64_t offset = request.page.offset;
  ExtentCollector collector(inode, offset,
                            std::clamp(request.page.max_count, 1U, kMaxReplyExtentCount));
  const auto add_page = [&](std::string_view /*key*/, std::string_view value) {
    return collector.AddPage(*Decode<ExtentPage>(value));
  };
  for (auto& [begin, end] : ListPageKeyRanges(inode, offset)) {
    const bool is_complete = HIVEFS_CO_TRY(co_await VisitRows(
        request.snapshot, std::move(begin), std::move(end), kPageBatchCount, add_page));
    if (!is_complete) break;
  }
  co_return collector.TakeReply();
}

Task<Result<ListSnapshotChangesReply>> SnapshotReadService::Handle(
    ListSnapshotChangesRequest request) {
  RowVersions& versions = context_.tables.versions();
  do {
    HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
    HIVEFS_CO_TRY(co_await CheckRetained({request.snapshot.project, request.later_number}));
  } while (!versions.IsRetained(request.snapshot));
  if (request.cursor.empty()) {
    const SnapshotId later{request.snapshot.project, request.later_number};
    HIVEFS_CO_TRY(CheckSameProjects(versions, request.snapshot, later));
  }
  co_return SnapshotComparison(context_.replica.GetStore(), versions).ListChanges(request);
}

Task<Result<std::vector<SnapshotLink>>> SnapshotReadService::Handle(
    LocateSnapshotDirectoriesRequest request) {
  HIVEFS_CO_TRY(CheckLocatedCount(request.directories.size()));
  std::vector<SnapshotLink> links;
  for (const InodeId id : request.directories) {
    Inode inode = HIVEFS_CO_TRY(co_await Handle(GetSnapshotInodeRequest{request.snapshot, id}));
    links.push_back({inode.parent, std::move(inode.name), id, S_IFDIR});
  }
  co_return links;
}

Task<Result<std::vector<InodeId>>> SnapshotReadService::Handle(VerifySnapshotLinksRequest request) {
  HIVEFS_CO_TRY(CheckLocatedCount(request.links.size()));
  HIVEFS_CO_TRY(co_await CheckRetained(request.snapshot));
  SnapshotComparison comparison(context_.replica.GetStore(), context_.tables.versions());
  std::vector<InodeId> inodes;
  for (const SnapshotLink& link : request.links) {
    if (comparison.HasLink(request.snapshot.number, link)) inodes.push_back(link.inode);
  }
  co_return inodes;
}

Task<Status> SnapshotReadService::CheckRetained(SnapshotId snapshot) {
  const RowVersions& versions = context_.tables.versions();
  if (versions.IsRetained(snapshot) && context_.replica.IsVerified()) co_return Status();
  HIVEFS_CO_TRY(context_.replica.CheckLeader());
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  if (versions.IsRetained(snapshot)) co_return Status();
  co_return MakeError(ErrorCode::kNotFound, "shard {} does not retain snapshot {}",
                      context_.replica.GetShardId(), snapshot.number);
}

// A batch can be empty, because any number of rows may have been created after the snapshot.
Task<Result<bool>> SnapshotReadService::VisitRows(SnapshotId snapshot, std::string begin,
                                                  std::string end, size_t batch_count,
                                                  RowVisitor visitor) {
  for (YieldBudget budget;; co_await budget.ChargeWork(batch_count * kVersionedRowCost)) {
    HIVEFS_CO_TRY(co_await CheckRetained(snapshot));
    SnapshotRange range =
        context_.tables.versions().ReadRange(snapshot.number, begin, end, batch_count);
    for (const auto& [key, value] : range.rows) {
      if (!visitor(key, value)) co_return false;
    }
    if (range.end == end) co_return true;
    begin = std::move(range.end);
  }
}

bool SnapshotReadService::IsOmittedRoot(SnapshotId snapshot, InodeId id) {
  const ProjectId project{id.value};
  return !context_.tables.versions().CoversProject(snapshot, project) &&
         context_.tables.FindProject(id) == project;
}

std::optional<Inode> SnapshotReadService::FindInode(SnapshotId snapshot, InodeId id) {
  std::optional<Inode> inode = context_.tables.versions().FindInode(snapshot, id);
  if (!inode && IsOmittedRoot(snapshot, id))
    return context_.tables.root_permissions().GetOmittedRoot(snapshot, id);
  if (!inode) return std::nullopt;
  inode->owner = {};
  inode->unfinished_size.reset();
  return inode;
}

DirectoryEntry SnapshotReadService::MakeEntry(SnapshotId snapshot, StoredEntry stored,
                                              bool with_inode) {
  DirectoryEntry entry{std::move(stored.name), stored.inode, stored.type};
  entry.cookie = GetEntryCookie(entry.name);
  if (!with_inode || !context_.IsLocal(entry.inode)) return entry;
  if (auto inode = FindInode(snapshot, entry.inode)) entry.view = InodeView{*std::move(inode)};
  return entry;
}

}  // namespace hivefs::metadata
