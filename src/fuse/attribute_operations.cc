// Requests on attributes, extended attributes and the filesystem as a whole.

#include <sys/xattr.h>

#include "async/wait.h"
#include "fuse/caller/caller_groups.h"
#include "fuse/files/file_reply.h"
#include "fuse/fuse_operations.h"
#include "fuse/mount/mount_control.h"
#include "fuse/own_calls/own_requests.h"
#include "protocol/inode_update.h"

namespace hivefs {
namespace {

Timestamp ConvertToTimestamp(timespec time) {
  return {time.tv_sec, static_cast<uint32_t>(time.tv_nsec)};
}

AttributeChange ConvertToChange(const struct stat& values, int fields) {
  AttributeChange change;
  if ((fields & FUSE_SET_ATTR_MODE) != 0) change.permissions = values.st_mode & ALLPERMS;
  if ((fields & FUSE_SET_ATTR_UID) != 0) change.uid = values.st_uid;
  if ((fields & FUSE_SET_ATTR_GID) != 0) change.gid = values.st_gid;
  if ((fields & FUSE_SET_ATTR_SIZE) != 0) change.size = values.st_size;
  if ((fields & FUSE_SET_ATTR_ATIME) != 0) change.access_time = ConvertToTimestamp(values.st_atim);
  if ((fields & FUSE_SET_ATTR_MTIME) != 0) change.modify_time = ConvertToTimestamp(values.st_mtim);
  change.access_time_is_now = (fields & FUSE_SET_ATTR_ATIME_NOW) != 0;
  change.modify_time_is_now = (fields & FUSE_SET_ATTR_MTIME_NOW) != 0;
  return change;
}

Task<Status> HandleGetAttributes(FuseRequest& request, FuseFile file) {
  if (IsOwnRequest(request)) co_return co_await HandleOwnGetAttributes(request);
  NameCoherence& names = request.context().names;
  FileCoherence& files = request.context().files;
  const KernelNodeId node = request.node();
  AttributeReply reply = HIVEFS_CO_TRY(co_await request.name_reply().GetAttributes());
  // The GETATTR of a permission check names no handle.
  bool is_verified =
      file.GetHandle() || names.permissions.state().AreInstalled(node, reply.attributes);
  if (!is_verified) {
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      std::ignore = co_await files.lock_holders().WatchLockHolder(request.GetCall());
    });
    is_verified = HIVEFS_CO_TRY(
        co_await names.permissions.InstallPermissions(request.name_reply().request(), reply));
  }
  HIVEFS_CO_TRY(co_await FileReply(request).SendAttributes(reply, file.GetHandle(), is_verified));
  if (!file.GetHandle()) names.permissions.state().RecordCheckingThread(node, request.thread_id());
  co_return Status();
}

// For a change that only the owner or a privileged caller may make. The kernel checks that against
// its cached owner, and the set-group-ID bit against its cached group, even if the attributes have
// expired. Returns the owner that the change requires.
Task<Result<std::optional<OwnerIds>>> RefuseOutdatedOwnerCheck(
    FuseRequest& request, std::optional<uint32_t> permissions_to_set, bool keeps_set_group_id) {
  const uint32_t user_id = request.GetCaller().uid;
  std::optional<OwnerIds> owner;
  if (user_id == 0) co_return owner;
  AttributeReply reply =
      HIVEFS_CO_TRY(co_await request.filesystem().GetAttributes(request.inode()));
  if (user_id == reply.attributes.uid) {
    owner = OwnerIds{user_id, reply.attributes.gid};
    const uint32_t mode =
        keeps_set_group_id ? reply.attributes.mode : permissions_to_set.value_or(0);
    if ((mode & S_ISGID) == 0 || request.GetCaller().gid == owner->gid) co_return owner;
  }
  PermissionInstaller& permissions = request.context().names.permissions;
  HIVEFS_CO_TRY(co_await permissions.InstallPermissions(request.name_reply().request(), reply));
  // A caller that has passed the check without being the owner is privileged.
  const std::set<uint32_t> former_owners = permissions.state().TakeFormerOwners(request.node());
  if (!former_owners.contains(owner ? KernelPermissions::kFormerGroup : user_id)) co_return owner;
  co_return Status::FromErrno(ESTALE, "the kernel may have checked an earlier owner or group");
}

// For a request without fields, which precedes a write or is chown(-1, -1). The kernel checks no
// owner for either. Returns false if it must not remove the set-ID bits; a write does that itself.
Task<Result<bool>> AdmitEmptyChange(FuseRequest& request) {
  const uint32_t user_id = request.GetCaller().uid;
  if (user_id == 0) co_return true;
  const AttributeReply reply =
      HIVEFS_CO_TRY(co_await request.filesystem().GetAttributes(request.inode()));
  if (user_id == reply.attributes.uid) co_return true;
  if (request.context().files.inodes().HasWriter(request.node()) ||
      !GetPermissionsWithoutSetId(reply.attributes.mode))
    co_return false;
  co_return Status::FromErrno(EPERM);
}

Task<Status> ChangeAttributes(FuseRequest& request, AttributeChange change) {
  // The kernel tries to remove set-ID bits and capabilities for NodeAccess::FillPage too.
  if (IsOwnRequest(request)) co_return Status::FromErrno(EPERM);
  if (!change.handle) HIVEFS_CO_TRY(co_await RecordCheckedNode(request, request.node()));
  if (change.permissions || change.uid || change.gid ||
      (change.access_time && !change.access_time_is_now) ||
      (change.modify_time && !change.modify_time_is_now)) {
    change.checked_owner = HIVEFS_CO_TRY(co_await RefuseOutdatedOwnerCheck(
        request, change.permissions, /*keeps_set_group_id=*/false));
  }
  Filesystem& filesystem = request.filesystem();
  change.clears_set_id_bits = request.extras().clears_set_id_bits;
  if (change.clears_set_id_bits && !change.uid && !change.gid && !change.size) {
    change.clears_set_id_bits = HIVEFS_CO_TRY(co_await AdmitEmptyChange(request));
  }
  if (change.clears_set_id_bits && request.GetCaller().uid != 0) {
    const Attributes known = HIVEFS_CO_TRY(co_await filesystem.GetKnownAttributes(request.inode()));
    change.clears_set_group_id = co_await MustClearSetGroupId(request, known);
  }
  if (change.handle && change.size) {
    HIVEFS_CO_TRY(co_await request.context().files.size_guard().AdmitTruncation(
        request.GetCall(change.handle), *change.size, request.GetCaller().interrupt));
  }
  HIVEFS_CO_TRY(co_await request.context().files.mappings().PrepareAttributeChange(
      request.GetCall(), change, request.GetInterrupt()));
  auto result = co_await filesystem.SetAttributes(request.GetCaller(), request.inode(), change);
  if (!change.size && change.access_time_is_now && change.modify_time_is_now &&
      result.status().ToErrno() == ESTALE && request.permission_check()) {
    HIVEFS_CO_TRY(co_await RenewWriteCheck(request));
    result = co_await filesystem.SetAttributes(request.GetCaller(), request.inode(), change);
  }
  const AttributeReply reply = HIVEFS_CO_TRY(std::move(result));
  co_return co_await FileReply(request).SendChangedAttributes(reply, change.size.has_value());
}

// The request with which a write call removes set-ID bits has none of these fields.
Task<Status> HandleSetAttributes(FuseRequest& request, AttributeChange change) {
  Task<Status> handler = ChangeAttributes(request, change);
  if (!change.permissions && !change.uid && !change.gid && !change.size && !change.access_time &&
      !change.modify_time) {
    return handler;
  }
  return request.context().files.lock_holders().RunUnderInodeLock(request.GetCall(),
                                                                  std::move(handler));
}

Task<Status> HandleReadSymlink(FuseRequest& request) {
  const std::string target =
      HIVEFS_CO_TRY(co_await request.filesystem().ReadSymlink(request.inode()));
  request.SendReply(fuse_reply_readlink, target.c_str());
  co_return Status();
}

Task<Status> HandleGetXattr(FuseRequest& request, std::string name, size_t capacity) {
  if (name == kCapabilityName && IsOwnRequest(request)) co_return Status::FromErrno(ENODATA);
  if (IsMountControlName(name)) co_return co_await HandleMountControl(request, name, capacity);
  if (name == kSelinuxLabelName) co_return Status::FromErrno(EOPNOTSUPP);
  const Result<std::string> value = co_await request.filesystem().GetXattr(request.inode(), name);
  if (name == kCapabilityName) {
    co_await request.context().files.reader_guard().PrepareWriteCall(request.GetCall());
  }
  if (IsAclName(name)) request.context().names.permissions.RecordAclReply(request.node());
  HIVEFS_CO_TRY(value.status());
  co_return ReplyXattrBytes(request, *value, capacity);
}

Task<Status> HandleListXattrs(FuseRequest& request, size_t capacity) {
  const auto names = HIVEFS_CO_TRY(co_await request.filesystem().ListXattrs(request.inode()));
  co_return ReplyXattrNames(request, names, capacity);
}

Task<Status> HandleChangeXattr(FuseRequest& request, XattrChange change) {
  if (change.name == kSelinuxLabelName) co_return Status::FromErrno(EOPNOTSUPP);
  if (change.name == NodeAccess::kProbeXattrName) {
    request.context().names.permissions.state().TakeFormerOwners(request.node());
    co_return Status::FromErrno(ENODATA);
  }
  HIVEFS_CO_TRY(co_await RecordCheckedNode(request, request.node()));
  // The kernel sets its flag for a default ACL too.
  AttributeDerivation derivation{.clears_set_group_id = request.extras().clears_set_id_bits &&
                                                        change.name == kAccessAclName};
  if (IsAclName(change.name)) {
    const bool keeps_set_group_id =
        change.name == kAccessAclName && change.value && !derivation.clears_set_group_id;
    derivation.checked_owner =
        HIVEFS_CO_TRY(co_await RefuseOutdatedOwnerCheck(request, {}, keeps_set_group_id));
  } else if (change.name.starts_with("system.") && (change.value || request.GetCaller().uid != 0)) {
    // The kernel checks no permission in this namespace. Root may remove what a pool already has.
    co_return Status::FromErrno(EOPNOTSUPP);
  }
  const auto apply_change = [&] {
    return request.filesystem().ChangeXattr(request.GetCaller(), request.inode(), change,
                                            derivation);
  };
  Status status = co_await apply_change();
  if (status.ToErrno() == ESTALE && request.permission_check() &&
      change.name.starts_with("user.")) {
    HIVEFS_CO_TRY(co_await RenewWriteCheck(request));
    status = co_await apply_change();
  }
  HIVEFS_CO_TRY(status);
  request.context().names.entries.RecordInodeChange(request.node());
  co_return Status();
}

Task<Status> HandleSetXattr(FuseRequest& request, const char* name, const char* value, size_t size,
                            int flags) {
  XattrChange change{name, std::string(value, size)};
  if ((flags & XATTR_CREATE) != 0) change.condition = XattrCondition::kAbsent;
  if ((flags & XATTR_REPLACE) != 0) change.condition = XattrCondition::kPresent;
  return request.context().files.lock_holders().RunUnderInodeLock(
      request.GetCall(), HandleChangeXattr(request, std::move(change)));
}

Task<Status> HandleRemoveXattr(FuseRequest& request, const char* name) {
  if (name == NodeAccess::kLockXattrName && IsOwnRequest(request)) {
    return HandleOwnLock(request);
  }
  Task<Status> handler = HandleChangeXattr(request, {.name = name});
  if (name == kCapabilityName) return handler;  // A write call removes it.
  return request.context().files.lock_holders().RunUnderInodeLock(request.GetCall(),
                                                                  std::move(handler));
}

Task<Status> HandleGetSpace(FuseRequest& request) {
  ProjectId project;
  if (!SnapshotNodeTable::IsSnapshotNode(request.node()))
    project = co_await request.filesystem().FindProject(request.inode());
  ReplySpace(request, HIVEFS_CO_TRY(co_await request.filesystem().GetSpace(project)));
  co_return Status();
}

}  // namespace

void ReplySpace(KernelRequest& request, const FilesystemSpace& space) {
  constexpr uint64_t kBlockSize = 4096;
  constexpr uint64_t kFreeInodeCount = uint64_t{1} << 32;  // There is no fixed inode table.
  struct statvfs reply{};
  reply.f_bsize = reply.f_frsize = kBlockSize;
  reply.f_blocks = space.total_bytes / kBlockSize;
  reply.f_bfree = space.free_bytes / kBlockSize;
  reply.f_bavail = space.available_bytes / kBlockSize;
  reply.f_files =
      space.max_inode_count != 0 ? space.max_inode_count : space.inode_count + kFreeInodeCount;
  reply.f_ffree = reply.f_favail = reply.f_files - std::min(reply.f_files, space.inode_count);
  reply.f_namemax = kMaxNameLength;
  request.SendReply(fuse_reply_statfs, &reply);
}

Status ReplyXattrBytes(KernelRequest& request, const std::string& bytes, size_t capacity) {
  if (capacity == 0) {
    request.SendReply(fuse_reply_xattr, bytes.size());
  } else if (bytes.size() <= capacity) {
    request.SendReply(fuse_reply_buf, bytes.data(), bytes.size());
  } else {
    return Status::FromErrno(ERANGE);
  }
  return {};
}

Status ReplyXattrNames(KernelRequest& request, const std::vector<std::string>& names,
                       size_t capacity) {
  std::string list;
  for (const std::string& name : names) {
    // The kernel leaves it to the filesystem to hide these from ordinary users.
    if (name.starts_with("trusted.") && request.GetCaller().uid != 0) continue;
    list.append(name).push_back('\0');
  }
  return ReplyXattrBytes(request, list, capacity);
}

void AddAttributeOperations(fuse_lowlevel_ops& operations) {
  operations.getattr = DispatchRequest<HandleGetAttributes>;
  operations.setattr = [](fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                          fuse_file_info* file) {
    AttributeChange change = ConvertToChange(*values, fields);
    if (file != nullptr) change.handle = {file->fh};
    DispatchRequest<HandleSetAttributes>(request, inode, change);
  };
  operations.readlink = DispatchRequest<HandleReadSymlink>;
  operations.getxattr = DispatchRequest<HandleGetXattr>;
  operations.listxattr = DispatchRequest<HandleListXattrs>;
  operations.setxattr = DispatchRequest<HandleSetXattr>;
  operations.removexattr = DispatchRequest<HandleRemoveXattr>;
  operations.statfs = DispatchRequest<HandleGetSpace>;
}

}  // namespace hivefs
