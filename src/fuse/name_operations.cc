// Requests on directories and their entries.

#include <cstdio>

#include "fuse/files/file_reply.h"
#include "fuse/fuse_operations.h"
#include "fuse/own_calls/own_requests.h"
#include "fuse/transport/listing_reply.h"

namespace hivefs {
namespace {

// Follows RecordCheckedNode for a directory of a request that may have waited for a file's lock.
// Without the checked permissions, the change needs some that hold for all of the caller's groups.
void RemoveUncertainCheck(FuseRequest& request, KernelNodeId directory) {
  std::optional<PermissionCheck>& check = request.permission_check();
  if (!check) return;
  const auto found =
      check->inodes.find(request.filesystem().GetKernelInodeTable().GetInode(directory));
  if (found == check->inodes.end()) return;
  const InodePermissions& known = found->second;
  if (request.context().names.permissions.MayHaveSeenOtherPermissions(
          directory, request.thread_id(),
          {.mode = known.mode, .uid = known.uid, .gid = known.gid})) {
    check->inodes.erase(found);
  }
}

// Follows ESTALE. The next holder of the lock checks the present permissions, so the change that
// has restarted this call does not make its second check uncertain too.
Task<> PrepareRepeatedCheck(FuseRequest& request, KernelNodeId directory) {
  if (!request.permission_check()) co_return;
  Filesystem& filesystem = request.filesystem();
  const auto reply =
      co_await filesystem.GetAttributes(filesystem.GetKernelInodeTable().GetInode(directory));
  if (!reply.ok() || request.IsAnswered()) co_return;
  request.context().names.permissions.MayHaveSeenOtherPermissions(directory, request.thread_id(),
                                                                  reply->attributes);
}

// Like RecordCheckedNode, for an entry that the request removes, replaces or moves.
Task<Status> RecordCheckedEntry(FuseRequest& request, EntryKey key) {
  std::optional<PermissionCheck>& check = request.permission_check();
  if (!check) co_return Status();
  NameCoherence& names = request.context().names;
  const KernelNodeId node = names.links.FindCheckedNode(request.thread_id(), key);
  if (!node) co_return Status();
  const KernelInodeTable& nodes = request.filesystem().GetKernelInodeTable();
  const bool is_sticky = (check->inodes[nodes.GetInode(key.parent)].mode & S_ISVTX) != 0;
  if (is_sticky && !names.permissions.state().MayHaveSeenOwner(node, check->uid, key.parent)) {
    check->unowned_inodes.push_back(nodes.GetInode(node));
  }
  if (!S_ISDIR(names.permissions.state().GetFileType(node))) co_return Status();
  co_return co_await RecordCheckedNode(request, node);
}

Task<Status> HandleLookup(FuseRequest& request, std::string name) {
  if (IsOwnLookup(request, name)) co_return co_await HandleOwnLookup(request, std::move(name));
  co_await request.context().files.lock_holders().WaitForGrowthAfterRestart(request.thread_id());
  co_return request.ReplyEntry(
      co_await request.name_reply().Lookup(std::move(name), request.uid()));
}

Task<Status> HandleMakeNode(FuseRequest& request, std::string name, mode_t mode, dev_t device) {
  co_return request.ReplyEntry(co_await request.filesystem().MakeNode(
      request.GetCaller(), request.inode(), std::move(name), mode, device));
}

Task<Status> HandleMakeDirectory(FuseRequest& request, std::string name, mode_t mode) {
  return HandleMakeNode(request, std::move(name), S_IFDIR | (mode & ALLPERMS), 0);
}

Task<Status> HandleMakeSymlink(FuseRequest& request, std::string name, std::string target) {
  co_return request.ReplyEntry(co_await request.filesystem().MakeSymlink(
      request.GetCaller(), request.inode(), std::move(name), std::move(target)));
}

Task<Status> HandleLink(FuseRequest& request, std::string name, KernelNodeId target) {
  const KernelInodeTable& nodes = request.filesystem().GetKernelInodeTable();
  if (nodes.IsRetired(target)) co_return Status::FromErrno(ESTALE);
  RemoveUncertainCheck(request, request.node());
  HIVEFS_CO_TRY(co_await RecordCheckedNode(request, target));
  EntryReply entry = HIVEFS_CO_TRY(co_await request.filesystem().Link(
      nodes.GetInode(target), request.inode(), std::move(name), request.GetInterrupt(),
      {.permission_check = request.permission_check()}));
  co_return co_await FileReply(request).SendLinkedEntry(target, std::move(entry));
}

template <auto Remove>
Task<Status> HandleRemove(FuseRequest& request, std::string name) {
  HIVEFS_CO_TRY(co_await RecordCheckedEntry(request, {request.node(), name}));
  RemoveUncertainCheck(request, request.node());
  co_return co_await request.name_reply().RemoveEntry(
      name, request.GetInterrupt(), [&](InodeId expected_orphan) {
        return (request.filesystem().*Remove)(request.inode(), name, request.GetInterrupt(),
                                              {expected_orphan, request.permission_check()});
      });
}

Task<Status> HandleRename(FuseRequest& request, std::string name, fuse_ino_t new_parent,
                          std::string new_name, unsigned flags) {
  if (flags != 0 && flags != RENAME_NOREPLACE && flags != RENAME_EXCHANGE) {
    co_return Status::FromErrno(EINVAL);
  }
  RenameMode mode = RenameMode::kReplace;
  if (flags == RENAME_NOREPLACE) mode = RenameMode::kNoReplace;
  if (flags == RENAME_EXCHANGE) mode = RenameMode::kExchange;
  Filesystem& filesystem = request.filesystem();
  const KernelNodeId target{new_parent};
  const std::array<EntryKey, 2> keys{{{request.node(), name}, {target, new_name}}};
  for (const EntryKey& key : keys) {
    HIVEFS_CO_TRY(co_await RecordCheckedNode(request, key.parent));
    HIVEFS_CO_TRY(co_await RecordCheckedEntry(request, key));
  }
  RemoveUncertainCheck(request, request.node());
  if (target != request.node()) RemoveUncertainCheck(request, target);
  const auto rename = [&](InodeId expected_orphan) {
    return filesystem.Rename(request.inode(), name,
                             filesystem.GetKernelInodeTable().GetInode(target), new_name, mode,
                             request.GetInterrupt(), {expected_orphan, request.permission_check()});
  };
  const Status status = co_await request.name_reply().RenameEntry(keys[0], keys[1], mode,
                                                                  request.GetInterrupt(), rename);
  if (status.ToErrno() == ESTALE && !request.GetInterrupt()->IsCancelled()) {
    for (const EntryKey& key : keys) co_await PrepareRepeatedCheck(request, key.parent);
  }
  co_return status;
}

template <bool kWithAttributes>
Task<Status> HandleReadDirectory(FuseRequest& request, size_t size, off_t cookie, FuseFile) {
  const std::vector<ListedEntry> entries =
      HIVEFS_CO_TRY(co_await request.filesystem().ReadDirectory(
          request.inode(), cookie, ListingReply::GetMaxEntryCount(size, kWithAttributes),
          kWithAttributes));
  ListingReply reply(size, kWithAttributes);
  for (const ListedEntry& entry : entries) {
    if (!reply.HasSpace(entry.name)) break;
    // No request would confirm the move of a listed directory.
    const bool has_entry =
        entry.entry && !request.context().names.moves.NeedsMove(request.node(), *entry.entry);
    reply.AddEntry(entry.name, entry.cookie,
                   has_entry ? request.GrantEntry(*entry.entry)
                             : ListingReply::MakeBareEntry(entry.inode, entry.type));
  }
  request.SendReply(fuse_reply_buf, reply.data(), reply.size());
  co_return Status();
}

Task<Status> HandleSyncDirectory(FuseRequest& request, int /*data_only*/, FuseFile) {
  co_return co_await request.filesystem().SyncDirectory(request.inode());
}

void ForgetNode(fuse_req_t request, fuse_ino_t node, uint64_t lookup_count) {
  FuseContext& context = GetLiveContext(FuseDispatcher::FromRequest(request));
  const KernelNodeId id{node};
  const bool is_last = context.filesystem.GetKernelInodeTable().RemoveLookups(id, lookup_count);
  context.files.Forget(id, is_last);
  context.names.ForgetNode(id, is_last);
  fuse_reply_none(request);
}

}  // namespace

Task<Status> HandleLiveLookup(FuseRequest& request, std::string name) {
  return HandleLookup(request, std::move(name));
}

Task<Status> RecordCheckedNode(FuseRequest& request, KernelNodeId node) {
  const uint32_t uid = request.GetCaller().uid;
  if (uid == 0) co_return Status();
  const InodeId inode = request.filesystem().GetKernelInodeTable().GetInode(node);
  const auto permissions = co_await request.filesystem().GetKnownPermissions(inode);
  std::optional<PermissionCheck>& check = request.permission_check();
  if (!check) check = PermissionCheck{.uid = uid};
  if (permissions.ok()) check->inodes.emplace(inode, *permissions);
  // The change itself reports an inode that is gone.
  co_return permissions.status().ToErrno() == ESTALE ? Status() : permissions.status();
}

Task<Status> ChangeNodeEntries(FuseRequest& request, Task<Status> change) {
  HIVEFS_CO_TRY(co_await RecordCheckedNode(request, request.node()));
  const Status status = co_await request.context().names.walks.ChangeEntries(
      request.thread_id(), {request.node()}, std::move(change));
  if (status.ToErrno() == ESTALE) co_await PrepareRepeatedCheck(request, request.node());
  co_return status;
}

// Without callbacks, libfuse accepts OPENDIR and RELEASEDIR, with the kernel's listing cache off.
void AddNameOperations(fuse_lowlevel_ops& operations) {
  operations.lookup = DispatchRequest<HandleLookup>;
  operations.forget = ForgetNode;
  operations.mknod = DispatchRequest<kEntryChange<HandleMakeNode>>;
  operations.mkdir = DispatchRequest<kEntryChange<HandleMakeDirectory>>;
  operations.symlink = [](fuse_req_t request, const char* target, fuse_ino_t parent,
                          const char* name) {
    DispatchRequest<kEntryChange<HandleMakeSymlink>>(request, parent, name, target);
  };
  operations.link = [](fuse_req_t request, fuse_ino_t target, fuse_ino_t parent, const char* name) {
    DispatchRequest<kEntryChange<HandleLink>>(request, parent, name, KernelNodeId{target});
  };
  operations.unlink = DispatchRequest<kEntryChange<HandleRemove<&Filesystem::Unlink>>>;
  operations.rmdir = DispatchRequest<kEntryChange<HandleRemove<&Filesystem::RemoveDirectory>>>;
  operations.rename = DispatchRequest<HandleRename>;
  operations.readdir = DispatchRequest<HandleReadDirectory<false>>;
  operations.readdirplus = DispatchRequest<HandleReadDirectory<true>>;
  operations.fsyncdir = DispatchRequest<HandleSyncDirectory>;
}

}  // namespace hivefs
