#pragma once

// The negotiation of FUSE_INIT.

#include <fuse_lowlevel.h>

#include <span>

namespace hivefs {

// The `init` callback of libfuse. `dispatcher` is the session's FuseDispatcher.
void NegotiateFuseCapabilities(void* dispatcher, fuse_conn_info* connection);

// Processes the INIT `message`, and adds the offered flags that libfuse 3.14 cannot set to the
// reply.
void ProcessFuseInit(fuse_session* session, std::span<char> message);

}  // namespace hivefs
