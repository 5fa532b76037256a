// Requests on the names and attributes of snapshots.

#include "client/snapshots/snapshot_reader.h"
#include "fuse/snapshots/snapshot_operations.h"
#include "fuse/transport/listing_reply.h"
#include "protocol/snapshot_reads.h"

namespace hivefs {
namespace {

using InodePointer = SnapshotReader::InodePointer;

constexpr double kImmutableTimeoutSeconds = 86400;
constexpr double kListTimeoutSeconds = 1;
// FUSE has one st_dev, and cp refuses to restore a file onto one with the same inode number.
constexpr int kIndexShift = 54;
static_assert((2 * kMaxSnapshotIndex) >> (64 - kIndexShift) == 0);
constexpr uint64_t kDotCookie = 1;
constexpr uint64_t kDotDotCookie = 2;

uint64_t GetInodeNumber(const SnapshotInode& location) {
  return (uint64_t{location.index} << kIndexShift) | location.inode.value;
}

// No snapshot has the highest index.
uint64_t GetListInodeNumber(ProjectId project) {
  return (UINT64_MAX << kIndexShift) | project.value;
}

std::optional<ProjectId> FindListProject(KernelRequest& request) {
  return request.session().snapshot_nodes.FindListProject(request.node());
}

// Reads use the page cache, so a large st_blksize would only enlarge the buffers of stdio and
// Python.
struct stat MakeSnapshotStat(const SnapshotInode& location, const Inode& inode) {
  struct stat attributes = ConvertToStat({{GetInodeNumber(location)}, inode.attributes});
  // The snapshot of a nested project can have the same index as that of the outer project. So the
  // empty directory in the outer snapshot gets the complemented number.
  if (location.snapshot.project != kRootProject && IsOmittedProjectRoot(inode))
    attributes.st_ino ^= (uint64_t{1} << kIndexShift) - 1;
  attributes.st_blksize = 4 * kKiB;
  return attributes;
}

// A link count of 1 tells tree walkers that the number of subdirectories is unknown.
struct stat MakeListStat(KernelRequest& request, ProjectId project) {
  const Timestamp now = request.session().environment.GetWallTime();
  return ConvertToStat({{GetListInodeNumber(project)},
                        {.mode = S_IFDIR | 0555,
                         .link_count = 1,
                         .access_time = now,
                         .modify_time = now,
                         .change_time = now}});
}

// Counts a lookup of `inode`, which is in the snapshot of `location`.
fuse_entry_param GrantSnapshotEntry(KernelRequest& request, SnapshotInode location,
                                    const Inode& inode) {
  location.inode = inode.id;
  return {.ino = request.session().snapshot_nodes.AddLookup(location).value,
          .attr = MakeSnapshotStat(location, inode),
          .attr_timeout = kImmutableTimeoutSeconds,
          .entry_timeout = kImmutableTimeoutSeconds};
}

void SendSnapshotEntry(KernelRequest& request, const fuse_entry_param& entry) {
  if (!request.SendReply(fuse_reply_entry, &entry))
    request.session().snapshot_nodes.RemoveLookups({entry.ino}, 1);
}

Task<Result<InodePointer>> ReadSnapshotInode(KernelRequest& request) {
  static const auto kListInode = std::make_shared<const Inode>();
  if (FindListProject(request)) co_return kListInode;
  const SnapshotInode location = HIVEFS_CO_TRY(GetSnapshotInode(request));
  co_return co_await request.session().snapshots.GetInode(location.snapshot, location.inode);
}

Task<Status> LookUpSnapshotRoot(KernelRequest& request, ProjectId project, std::string name) {
  SnapshotReader& reader = request.session().snapshots;
  const KernelNodeId list_parent =
      request.session().snapshot_nodes.FindNode(request.node())->location.list_parent;
  const auto [snapshots, expiry] = HIVEFS_CO_TRY(co_await reader.ListSnapshots(project));
  const auto found = std::ranges::find(snapshots, name, &NamedSnapshot::name);
  if (found == snapshots.end()) co_return Status::FromErrno(ENOENT);
  const InodePointer root =
      HIVEFS_CO_TRY(co_await reader.GetInode(found->id, GetProjectRoot(project)));
  fuse_entry_param entry =
      GrantSnapshotEntry(request, {found->id, found->index, {}, project, list_parent}, *root);
  entry.entry_timeout = std::max(0.0, std::chrono::duration<double>(expiry - GetTime()).count());
  SendSnapshotEntry(request, entry);
  co_return Status();
}

Task<Status> HandleSnapshotLookup(KernelRequest& request, std::string name) {
  if (const auto project = FindListProject(request))
    co_return co_await LookUpSnapshotRoot(request, *project, std::move(name));
  const SnapshotInode directory = HIVEFS_CO_TRY(GetSnapshotInode(request));
  const InodePointer inode = HIVEFS_CO_TRY(co_await request.session().snapshots.Lookup(
      directory.snapshot, directory.inode, std::move(name)));
  SendSnapshotEntry(request, inode ? GrantSnapshotEntry(request, directory, *inode)
                                   : fuse_entry_param{.entry_timeout = kImmutableTimeoutSeconds});
  co_return Status();
}

void ForgetSnapshotNode(fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
  SessionContext& context = FuseDispatcher::FromRequest(request).context();
  context.snapshot_nodes.RemoveLookups({node}, lookup_count);
  fuse_reply_none(request);
}

Task<Status> HandleSnapshotAttributes(KernelRequest& request, FuseFile /*file*/) {
  if (const auto project = FindListProject(request)) {
    const struct stat attributes = MakeListStat(request, *project);
    request.SendReply(fuse_reply_attr, &attributes, kListTimeoutSeconds);
    co_return Status();
  }
  const SnapshotInode location = HIVEFS_CO_TRY(GetSnapshotInode(request));
  const InodePointer inode = HIVEFS_CO_TRY(co_await ReadSnapshotInode(request));
  const struct stat attributes = MakeSnapshotStat(location, *inode);
  request.SendReply(fuse_reply_attr, &attributes, kImmutableTimeoutSeconds);
  co_return Status();
}

Task<Status> HandleSnapshotSymlink(KernelRequest& request) {
  const InodePointer inode = HIVEFS_CO_TRY(co_await ReadSnapshotInode(request));
  request.SendReply(fuse_reply_readlink, inode->symlink_target.c_str());
  co_return Status();
}

Task<Status> HandleSnapshotXattrList(KernelRequest& request, size_t capacity) {
  const InodePointer inode = HIVEFS_CO_TRY(co_await ReadSnapshotInode(request));
  std::vector<std::string> names;
  for (const auto& [name, value] : inode->xattrs) names.push_back(name);
  co_return ReplyXattrNames(request, names, capacity);
}

// The entries of a listing have the inode numbers that the kernel shows.
using Listing = std::vector<SnapshotEntry>;

Listing ListDotNames(uint64_t cookie, uint64_t own_number, uint64_t parent_number) {
  Listing entries;
  if (cookie < kDotCookie) entries.push_back({".", {own_number}, S_IFDIR, kDotCookie});
  if (cookie < kDotDotCookie) entries.push_back({"..", {parent_number}, S_IFDIR, kDotDotCookie});
  return entries;
}

Task<Result<Listing>> ListSnapshotRoots(KernelRequest& request, ProjectId project,
                                        uint64_t cookie) {
  const auto names = HIVEFS_CO_TRY(co_await request.session().snapshots.ListSnapshots(project));
  const InodeId root = GetProjectRoot(project);
  Listing entries = ListDotNames(cookie, GetListInodeNumber(project), root.value);
  for (const auto& [name, id, index] : names.snapshots) {
    const uint64_t position = id.number.value + kDotDotCookie;
    if (position <= cookie) continue;
    entries.push_back({name, {GetInodeNumber({id, index, root})}, S_IFDIR, position});
  }
  co_return entries;
}

Task<Result<Listing>> ListSnapshotDirectory(KernelRequest& request, SnapshotInode directory,
                                            uint64_t cookie, size_t max_count) {
  const auto get_number = [&](InodeId inode) {
    return GetInodeNumber({directory.snapshot, directory.index, inode});
  };
  Listing entries;
  if (cookie < kDotDotCookie) {
    const InodePointer inode = HIVEFS_CO_TRY(co_await ReadSnapshotInode(request));
    const bool is_mount_root = request.node() == SnapshotNodeTable::kRootNode;
    uint64_t parent_number = get_number(is_mount_root ? inode->id : inode->parent);
    if (!is_mount_root && inode->id == GetProjectRoot(directory.list_project))
      parent_number = GetListInodeNumber(directory.list_project);
    entries = ListDotNames(cookie, get_number(inode->id), parent_number);
  }
  Listing page = HIVEFS_CO_TRY(co_await request.session().snapshots.ReadDirectory(
      directory.snapshot, directory.inode, cookie, max_count));
  for (SnapshotEntry& entry : page) {
    entry.inode.value = get_number(entry.inode);
    entries.push_back(std::move(entry));
  }
  co_return entries;
}

template <bool kWithAttributes>
Task<Status> HandleSnapshotListing(KernelRequest& request, size_t size, uint64_t cookie,
                                   FuseFile /*file*/) {
  SnapshotInode directory;
  Listing entries;
  if (const auto project = FindListProject(request)) {
    entries = HIVEFS_CO_TRY(co_await ListSnapshotRoots(request, *project, cookie));
  } else {
    directory = HIVEFS_CO_TRY(GetSnapshotInode(request));
    entries = HIVEFS_CO_TRY(co_await ListSnapshotDirectory(
        request, directory, cookie, ListingReply::GetMaxEntryCount(size, kWithAttributes)));
  }
  ListingReply reply(size, kWithAttributes);
  for (const SnapshotEntry& entry : entries) {
    if (request.IsAnswered() || !reply.HasSpace(entry.name)) break;
    reply.AddEntry(entry.name, entry.cookie,
                   kWithAttributes && entry.state
                       ? GrantSnapshotEntry(request, directory, *entry.state)
                       : ListingReply::MakeBareEntry(entry.inode, entry.type));
  }
  request.SendReply(fuse_reply_buf, reply.data(), reply.size());
  co_return Status();
}

}  // namespace

void ReplySnapshotListEntry(KernelRequest& request, ProjectId project) {
  const SnapshotInode list{.list_project = project, .list_parent = request.node()};
  const fuse_entry_param entry{.ino = request.session().snapshot_nodes.AddLookup(list).value,
                               .attr = MakeListStat(request, project),
                               .attr_timeout = kListTimeoutSeconds,
                               .entry_timeout = kListTimeoutSeconds};
  SendSnapshotEntry(request, entry);
}

Result<SnapshotInode> GetSnapshotInode(KernelRequest& request) {
  if (FindListProject(request)) return Status::FromErrno(EISDIR);
  if (const auto* node = request.session().snapshot_nodes.FindNode(request.node()))
    return node->location;
  return Status::FromErrno(ESTALE);
}

Task<Status> HandleSnapshotXattr(KernelRequest& request, std::string name, size_t capacity) {
  if (name == kSelinuxLabelName) co_return Status::FromErrno(EOPNOTSUPP);
  const InodePointer inode = HIVEFS_CO_TRY(co_await ReadSnapshotInode(request));
  const auto found = inode->xattrs.find(name);
  if (found == inode->xattrs.end()) co_return Status::FromErrno(ENODATA);
  co_return ReplyXattrBytes(request, found->second, capacity);
}

void AddSnapshotNameOperations(fuse_lowlevel_ops& operations) {
  operations.lookup = DispatchSnapshotRequest<HandleSnapshotLookup>;
  operations.forget = ForgetSnapshotNode;
  operations.getattr = DispatchSnapshotRequest<HandleSnapshotAttributes>;
  operations.readlink = DispatchSnapshotRequest<HandleSnapshotSymlink>;
  operations.getxattr = DispatchSnapshotRequest<HandleSnapshotXattr>;
  operations.listxattr = DispatchSnapshotRequest<HandleSnapshotXattrList>;
  operations.readdir = DispatchSnapshotRequest<HandleSnapshotListing<false>>;
  operations.readdirplus = DispatchSnapshotRequest<HandleSnapshotListing<true>>;
  operations.setattr = DispatchSnapshotChange;
  operations.setxattr = DispatchSnapshotChange;
  operations.removexattr = DispatchSnapshotChange;
  operations.mknod = DispatchSnapshotChange;
  operations.mkdir = DispatchSnapshotChange;
  operations.unlink = DispatchSnapshotChange;
  operations.rmdir = DispatchSnapshotChange;
  operations.rename = DispatchSnapshotChange;
  operations.link = DispatchSnapshotChange;
  operations.symlink = [](fuse_req_t request, const char* /*target*/, fuse_ino_t parent,
                          const char* /*name*/) { DispatchSnapshotChange(request, parent); };
}

}  // namespace hivefs
