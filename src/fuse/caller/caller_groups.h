#pragma once

// Decisions that need the caller's supplementary groups, which no request has. If /proc does not
// show them, each function grants no more than any groups would.

#include "fuse/transport/fuse_request.h"

namespace hivefs {

// For a change whose PermissionCheck is outdated: checks the write permission again, and updates
// the request's check. The kernel would do that after ESTALE only for a call with a path.
Task<Status> RenewWriteCheck(FuseRequest& request);

// True if a write, truncation or chown must clear a set-group-ID bit that lacks the group's execute
// permission. Only a member of the group keeps it.
Task<bool> MustClearSetGroupId(FuseRequest& request, Attributes attributes);

}  // namespace hivefs
