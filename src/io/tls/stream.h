#pragma once

#include "io/tls/handshake.h"

namespace hivefs {

// Continues `session` on `socket`. An idle stream holds no buffer.
std::unique_ptr<Stream> CreateTlsStream(std::unique_ptr<WatchedSocket> socket,
                                        const TlsSession& session);

}  // namespace hivefs
