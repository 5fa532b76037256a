#pragma once

#include <memory>

#include "io/tls/aes_gcm.h"

namespace hivefs {

// AES-128-GCM with VAES and VPCLMULQDQ. Each function returns nullptr if the processor lacks the
// instructions.

// Without AVX-512, as on AMD Zen 3, ipsec-mb 1.3 and OpenSSL 3.0 use only 128-bit instructions
// (journal/decisions/1680-vaes-cipher.md).
std::unique_ptr<AesGcm> CreateVaes256AesGcm(const AesGcm::Key& key);
// The 512-bit code of ipsec-mb 1.3 does not prefetch, so it waits for a plaintext that is outside
// the CPU cache (journal/decisions/2380-512-bit-cipher.md).
std::unique_ptr<AesGcm> CreateVaes512AesGcm(const AesGcm::Key& key);

}  // namespace hivefs
