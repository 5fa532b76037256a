#include "metadata/leader/mirror_service.h"

#include "metadata/leader/snapshot_comparison.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

// An omitted root is absent from a snapshot that has not recorded its permissions.
std::optional<Inode> FindSnapshotInode(Tables& tables, SnapshotId snapshot, InodeId id) {
  RowVersions& versions = tables.versions();
  if (!versions.CoversProject(snapshot, ProjectId{id.value}) &&
      versions.snapshots().at(snapshot).has_root_permissions) {
    return tables.root_permissions().GetOmittedRoot(snapshot, id);
  }
  return versions.FindInode(snapshot, id);
}

}  // namespace

Task<Result<GetMirrorStateReply>> MirrorService::Handle(GetMirrorStateRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  GetMirrorStateReply reply{.epoch = context_.tables.GetJournal(kMirrorJournal).epoch};
  if (context_.tables.mirror()) reply.state = *context_.tables.mirror();
  co_return reply;
}

Task<Result<EmptyReply>> MirrorService::Handle(BeginImportRequest request) {
  HIVEFS_CO_TRY(CheckNodeLevel(*context_.router.GetShardMap(), kLevel1, "a mirror"));
  const MountId mount{kMirrorJournal, request.epoch};
  const RegisterReply reply = HIVEFS_CO_TRY(
      co_await context_.Propose(RegisterCommand{{mount, request.nonce}, {Role::kNode, "mirror"}}));
  if (reply.outcome != RegisterOutcome::kRegistered) {
    co_return MakeError(ErrorCode::kFenced, "shard {} has import epoch {}, and not {}",
                        context_.replica.GetShardId(), reply.epoch, request.epoch);
  }
  HIVEFS_CO_TRY(
      co_await context_.Propose(CommitRequest{.mount = mount, .release_earlier_prepares = true}));
  co_return EmptyReply{};
}

Task<Result<PrepareReply>> MirrorService::Handle(PrepareImportRequest request) {
  return context_.Propose(PrepareRequest{
      {kMirrorJournal, request.epoch}, request.prepare_id, std::move(request.hashes)});
}

Task<Result<ChangedRows>> MirrorService::Handle(ListChangedRowsRequest request) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  HIVEFS_CO_TRY(CheckTree(request.earlier));
  HIVEFS_CO_TRY(CheckTree(request.later));
  SnapshotComparison comparison(context_.replica.GetStore(), context_.tables.versions());
  if (request.lists_all_inodes) co_return comparison.ListLiveInodes(request.cursor);
  if (request.earlier == kEmptyTree && request.later != kLiveTree) {
    // A mirror imports the entries of a directory that has no path in the source's snapshot, but
    // not that directory. A full comparison must remove them too.
    co_return comparison.ListAllLinks({kRootProject, request.later}, request.cursor,
                                      /*includes_dangling=*/context_.tables.mirror().has_value());
  }
  ChangedRows rows =
      comparison.ListChangedRows({{kRootProject, request.earlier}, request.later, request.cursor});
  if (!request.cursor.empty()) co_return rows;
  // A change of an omitted root's permissions leaves no version.
  for (const ProjectId project :
       context_.tables.versions().ListOmittedProjects({kRootProject, request.later})) {
    if (context_.IsLocal(GetProjectRoot(project))) rows.inodes.push_back(GetProjectRoot(project));
  }
  co_return rows;
}

Task<Result<std::vector<Inode>>> MirrorService::Handle(ReadTreeInodesRequest request) {
  constexpr size_t kMaxXattrReplyBytes = 512 * kKiB;
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  HIVEFS_CO_TRY(CheckTree(request.tree));
  request.inodes.resize(std::min(request.inodes.size(), kMaxLocatedInodeCount));
  std::vector<Inode> inodes;
  size_t xattr_bytes = 0;
  for (const InodeId id : request.inodes) {
    if (xattr_bytes > kMaxXattrReplyBytes) break;
    std::optional<Inode> inode;
    if (request.tree == kLiveTree) {
      inode = context_.tables.FindInode(id);
    } else if (request.tree != kEmptyTree) {
      inode = FindSnapshotInode(context_.tables, {kRootProject, request.tree}, id);
    }
    xattr_bytes += CountXattrBytes(inodes.emplace_back(std::move(inode).value_or(Inode{})).xattrs);
  }
  co_return inodes;
}

Status MirrorService::CheckTree(SnapshotNumber tree) const {
  if (tree == kEmptyTree || tree == kLiveTree ||
      context_.tables.versions().IsRetained({kRootProject, tree})) {
    return {};
  }
  return MakeError(ErrorCode::kNotFound, "shard {} does not retain snapshot {}",
                   context_.replica.GetShardId(), tree);
}

}  // namespace hivefs::metadata
