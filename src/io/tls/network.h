#pragma once

#include "io/network.h"

namespace hivefs {

// Returns a network of TCP connections under mutual TLS 1.3. Each handshake uses the current
// contents of `credential_path`. If that is empty, the network refuses to listen and connect.
Result<std::unique_ptr<Network>> CreateTlsNetwork(const std::string& credential_path);

}  // namespace hivefs
