#pragma once

#include <memory>

#include "io/tls/aes_gcm.h"

namespace hivefs {

// AES-128-GCM with 256-bit VAES and VPCLMULQDQ. Without AVX-512, as on AMD Zen 3, ipsec-mb 1.3 and
// OpenSSL 3.0 use only 128-bit instructions (journal/decisions/1680-vaes-cipher.md). Returns
// nullptr if the processor lacks the instructions.
std::unique_ptr<AesGcm> CreateVaesAesGcm(const AesGcm::Key& key);

}  // namespace hivefs
