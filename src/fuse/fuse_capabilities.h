#pragma once

// The negotiation of FUSE_INIT.

#include <fuse_lowlevel.h>

#include <span>

#include "base/status.h"

namespace hivefs {

// The `init` callbacks of libfuse, for a mount of the live filesystem and for one of a snapshot.
void NegotiateFuseCapabilities(void* user_data, fuse_conn_info* connection);
void NegotiateSnapshotCapabilities(void* user_data, fuse_conn_info* connection);

// Fails if the INIT `message` lacks a feature that the mount needs.
Status CheckKernelFeatures(std::span<const char> message);

// Processes the INIT `message`, and adds the flags that libfuse 3.14 cannot set to the
// reply.
void ProcessFuseInit(fuse_session* session, std::span<char> message);

// Makes libfuse write the messages of `session` to the FuseDevice of its FuseDispatcher.
void RouteRepliesToDevice(fuse_session* session, int descriptor);

}  // namespace hivefs
