#include "fuse/caller/caller_groups.h"

#include "async/wait.h"
#include "fuse/fuse_operations.h"
#include "protocol/posix_acl.h"

namespace hivefs {
namespace {

constexpr Duration kGroupQueryTimeout = 5s;

struct CallerGroups {
  std::set<uint32_t> ids;
  bool is_complete = false;
};

Task<CallerGroups> GetCallerGroups(FuseRequest& request) {
  const auto groups =
      co_await AwaitFor(kGroupQueryTimeout, request.context().device.GetCallerInspector().GetGroups(
                                                request.thread_id(), request.GetCaller().uid));
  CallerGroups result;
  if (groups && *groups) result = {**groups, true};
  result.ids.insert(request.GetCaller().gid);
  co_return result;
}

}  // namespace

Task<Status> RenewWriteCheck(FuseRequest& request) {
  const CallerGroups groups = co_await GetCallerGroups(request);
  const Inode inode = HIVEFS_CO_TRY(co_await request.filesystem().GetInodeState(request.inode()));
  const uint32_t uid = request.GetCaller().uid;
  if (!GrantsWriteAccess(inode.attributes, GetAclValues(inode)[0], uid, groups.ids,
                         groups.is_complete)) {
    co_return Status::FromErrno(ESTALE);  // The caller may have a capability.
  }
  request.permission_check() = PermissionCheck{uid, {{inode.id, GetInodePermissions(inode)}}};
  co_return Status();
}

Task<bool> MustClearSetGroupId(FuseRequest& request, Attributes attributes) {
  if (S_ISDIR(attributes.mode) || (attributes.mode & (S_ISGID | S_IXGRP)) != S_ISGID ||
      request.GetCaller().uid == 0 || request.GetCaller().gid == attributes.gid) {
    co_return false;
  }
  co_return !(co_await GetCallerGroups(request)).ids.contains(attributes.gid);
}

}  // namespace hivefs
