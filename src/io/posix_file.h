#pragma once

// Blocking file access, for the Linux implementations and the command line. Errors name the path.

#include <sys/types.h>

#include <string>
#include <string_view>
#include <utility>

#include "base/status.h"

namespace hivefs {

// Owns a file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool IsOpen() const { return descriptor_ >= 0; }

 private:
  int descriptor_ = -1;
};

// open(2) with O_CLOEXEC.
Result<FileDescriptor> OpenDescriptor(const std::string& path, int flags, mode_t mode = 0600);

Result<std::string> ReadFileContents(const std::string& path);

// Atomically and durably replaces the file at `path`.
Status ReplaceFileContents(const std::string& path, std::string_view contents, mode_t mode = 0600);

// Makes the entries of the directory `path` durable.
Status SyncDirectoryEntries(const std::string& path);

}  // namespace hivefs
