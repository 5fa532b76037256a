#pragma once

// The requests that the system calls of NodeAccess cause.

#include "fuse/transport/fuse_request.h"

namespace hivefs {

// Marks an open file of NodeAccess, which reads through an application's handle, or not at all.
inline constexpr uint64_t kBorrowedHandleBit = uint64_t{1} << 63;

bool IsOwnRequest(const FuseRequest& request);
bool IsOwnLookup(const FuseRequest& request, const std::string& name);

Task<Status> HandleOwnLookup(FuseRequest& request, std::string name);
Task<Status> HandleOwnGetAttributes(FuseRequest& request);
Status HandleOwnOpen(FuseRequest& request, int flags);
Status HandleOwnWrite(FuseRequest& request, size_t size);
Task<Status> HandleOwnLock(FuseRequest& request);

}  // namespace hivefs
