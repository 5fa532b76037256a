#include "fuse/snapshots/snapshot_routing.h"

#include "client/snapshots/snapshot_reader.h"
#include "fuse/snapshots/snapshot_operations.h"

namespace hivefs {
namespace {

constexpr std::string_view kListName = ".snapshots";

bool IsSnapshotNode(fuse_ino_t node) { return SnapshotNodeTable::IsSnapshotNode({node}); }

const fuse_lowlevel_ops& GetOperations(bool is_snapshot) {
  static const std::array<fuse_lowlevel_ops, 2> kOperations = [] {
    fuse_lowlevel_ops live{};
    AddNameOperations(live);
    AddAttributeOperations(live);
    AddFileOperations(live);
    fuse_lowlevel_ops snapshot{};
    AddSnapshotNameOperations(snapshot);
    AddSnapshotFileOperations(snapshot);
    return std::array{live, snapshot};
  }();
  return kOperations[is_snapshot ? 1 : 0];
}

template <auto kCallback, typename... Arguments>
void RouteByNode(fuse_req_t request, fuse_ino_t node, Arguments... arguments) {
  (GetOperations(IsSnapshotNode(node)).*kCallback)(request, node, arguments...);
}

template <auto... kCallbacks>
void SetRoutes(fuse_lowlevel_ops& operations) {
  ((operations.*kCallbacks = RouteByNode<kCallbacks>), ...);
}

// True if the kernel's entry for `name` belongs to this module.
bool IsSnapshotEntry(fuse_req_t request, fuse_ino_t parent, const char* name) {
  FuseContext& context = GetLiveContext(FuseDispatcher::FromRequest(request));
  return IsSnapshotNode(parent) ||
         (name == kListName && context.snapshot_nodes.roots_with_list.contains(
                                   context.filesystem.GetKernelInodeTable().GetInode({parent})));
}

Task<Status> HandleListLookup(FuseRequest& request) {
  const InodeId directory = request.inode();
  const ProjectId project = co_await request.filesystem().FindProject(directory);
  if (directory != GetProjectRoot(project))
    co_return co_await HandleLiveLookup(request, std::string(kListName));
  const EntryReply entry =
      HIVEFS_CO_TRY(co_await request.name_reply().Lookup(std::string(kListName), request.uid()));
  auto& roots_with_list = request.context().snapshot_nodes.roots_with_list;
  if (entry.target.inode || !request.filesystem().GetSnapshotReader().IsSupported()) {
    roots_with_list.erase(directory);
    co_return request.ReplyEntry(entry);
  }
  roots_with_list.insert(directory);
  ReplySnapshotListEntry(request, project);
  co_return Status();
}

// The destination gets references to the snapshot's chunks.
Task<Status> HandleRestoringCopy(FuseRequest& request, KernelNodeId destination, CopyRange copy) {
  request.UseHandle(copy.destination);
  const SnapshotInode source = HIVEFS_CO_TRY(GetSnapshotInode(request));
  const auto inode =
      HIVEFS_CO_TRY(co_await request.session().snapshots.GetInode(source.snapshot, source.inode));
  copy.snapshot_source = request.filesystem().OpenSnapshotContent(source.snapshot, *inode);
  co_return co_await CopyRangeToNode(request, destination, std::move(copy));
}

Task<Status> RefuseLinkFromSnapshot(FuseRequest& /*request*/) {
  co_return Status::FromErrno(EXDEV);
}

}  // namespace

fuse_lowlevel_ops MakeMountOperations() {
  using Ops = fuse_lowlevel_ops;
  Ops operations = GetOperations(/*is_snapshot=*/false);
  SetRoutes<&Ops::forget, &Ops::getattr, &Ops::setattr, &Ops::readlink, &Ops::mknod, &Ops::mkdir,
            &Ops::unlink, &Ops::open, &Ops::read, &Ops::write, &Ops::flush, &Ops::release,
            &Ops::fsync, &Ops::readdir, &Ops::fsyncdir, &Ops::setxattr, &Ops::getxattr,
            &Ops::listxattr, &Ops::removexattr, &Ops::create, &Ops::getlk, &Ops::setlk, &Ops::flock,
            &Ops::fallocate, &Ops::readdirplus, &Ops::lseek>(operations);
  operations.lookup = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    if (!IsSnapshotNode(parent) && name == kListName)
      return DispatchRequest<HandleListLookup>(request, parent);
    RouteByNode<&Ops::lookup>(request, parent, name);
  };
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    GetOperations(IsSnapshotNode(parent)).symlink(request, target, parent, name);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t target, fuse_ino_t parent, const char* name) {
    if (IsSnapshotNode(target) && !IsSnapshotNode(parent))
      return DispatchRequest<RefuseLinkFromSnapshot>(request, parent);
    GetOperations(IsSnapshotNode(parent)).link(request, target, parent, name);
  };
  operations.rmdir = [](fuse_req_t request, fuse_ino_t parent, const char* name) {
    GetOperations(IsSnapshotEntry(request, parent, name)).rmdir(request, parent, name);
  };
  operations.rename = [](fuse_req_t request, fuse_ino_t parent, const char* name,
                         fuse_ino_t new_parent, const char* new_name, unsigned flags) {
    GetOperations(IsSnapshotEntry(request, parent, name) ||
                  IsSnapshotEntry(request, new_parent, new_name))
        .rename(request, parent, name, new_parent, new_name, flags);
  };
  // The destination is open for writing, so it is a live file.
  operations.copy_file_range = [](fuse_req_t request, fuse_ino_t source, off_t source_offset,
                                  fuse_file_info* source_file, fuse_ino_t destination, off_t offset,
                                  fuse_file_info* file, size_t length, int flags) {
    if (!IsSnapshotNode(source)) {
      return GetOperations(/*is_snapshot=*/false)
          .copy_file_range(request, source, source_offset, source_file, destination, offset, file,
                           length, flags);
    }
    DispatchRequest<HandleRestoringCopy>(
        request, source, KernelNodeId{destination},
        CopyRange{.source_offset = static_cast<uint64_t>(source_offset),
                  .destination = {file->fh},
                  .destination_offset = static_cast<uint64_t>(offset),
                  .length = length});
  };
  return operations;
}

}  // namespace hivefs
