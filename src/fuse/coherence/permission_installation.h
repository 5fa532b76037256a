#pragma once

#include "fuse/transport/fuse_request.h"

namespace hivefs {

// Returns true if the kernel has had the permissions of `reply` during `request`, and cannot return
// to earlier ones. It replaces `reply` if they change again.
Task<Result<bool>> InstallPermissions(FuseContext& context, NameCoherence::Request request,
                                      AttributeReply& reply);

// The kernel checks chmod, chown and utimensat against its cached owner, even if the attributes
// have expired. These two install a new owner, for a call with a path and with a descriptor.

// Precedes the reply to a LOOKUP, whose attributes the kernel may discard.
Task<> InstallEntryPermissions(FuseContext& context, EntryReply& entry);
// Runs until it is cancelled.
Task<> PollPermissionsOfOpenNodes(FuseContext& context);

}  // namespace hivefs
