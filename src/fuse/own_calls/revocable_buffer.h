#pragma once

#include <sys/mman.h>

#include <string_view>

#include "base/check.h"

namespace hivefs {

// The source of a write call that may block on another thread. After Revoke, the kernel can copy
// no further byte, and the call fails with EFAULT.
class RevocableBuffer {
 public:
  explicit RevocableBuffer(std::string_view bytes)
      : size_(bytes.size()),
        data_(mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
    HIVEFS_CHECK(data_ != MAP_FAILED, "cannot map {} bytes", size_);
    bytes.copy(static_cast<char*>(data_), size_);
  }
  RevocableBuffer(const RevocableBuffer&) = delete;
  RevocableBuffer& operator=(const RevocableBuffer&) = delete;
  ~RevocableBuffer() { munmap(data_, size_); }

  void Revoke() {
    HIVEFS_CHECK(mprotect(data_, size_, PROT_NONE) == 0, "cannot protect {} bytes", size_);
    is_revoked_ = true;
  }

  const char* data() const { return static_cast<const char*>(data_); }
  size_t size() const { return size_; }
  bool is_revoked() const { return is_revoked_; }

 private:
  const size_t size_;
  void* const data_;
  bool is_revoked_ = false;
};

}  // namespace hivefs
