#pragma once

// Ownership and error reporting for OpenSSL.

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <memory>
#include <string>

#include "base/check.h"

namespace hivefs {

template <auto Free>
struct OpenSslDeleter {
  void operator()(auto* object) const { Free(object); }
};

template <typename T, auto Free>
using OpenSslPointer = std::unique_ptr<T, OpenSslDeleter<Free>>;

// Returns the reason of the calling thread's first queued error, and clears the queue.
inline std::string TakeOpenSslError() {
  const char* reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown error";
}

// For a call that returns a positive value unless memory is exhausted.
inline void CheckOpenSsl(int64_t result, const char* file = __builtin_FILE(),
                         int line = __builtin_LINE()) {
  if (result <= 0) AbortOnFailedCheck(file, line, "OpenSSL call", TakeOpenSslError());
}

}  // namespace hivefs
