#pragma once

// The system calls behind File and Disk, with the contracts of io/disk.h. Fault injection overrides
// the virtual methods. Thread-safe.

#include <sys/uio.h>

#include <span>

#include "io/disk.h"
#include "io/posix_file.h"

namespace hivefs {

std::vector<iovec> MakeIoVectors(const BufferList& data);

// A read that is widened to multiples of an alignment.
class AlignedRead {
 public:
  AlignedRead(uint64_t offset, size_t length, size_t alignment)
      : padding_(offset % alignment),
        length_(length),
        offset_(offset - padding_),
        buffer_((padding_ + length + alignment - 1) / alignment * alignment,
                std::max(alignment, alignof(std::max_align_t))) {}

  uint64_t offset() const { return offset_; }
  std::span<char> GetDestination() const { return {buffer_.data(), buffer_.size()}; }
  bool IsComplete(size_t read_size) const { return read_size >= padding_ + length_; }
  Buffer GetResult(size_t read_size) const {
    return buffer_.Share(0, read_size).Slice(std::min(padding_, read_size), length_);
  }

 private:
  size_t padding_;
  size_t length_;
  uint64_t offset_;
  MutableBuffer buffer_;
};

class BlockingFile {
 public:
  BlockingFile(std::string path, FileDescriptor descriptor)
      : path_(std::move(path)), descriptor_(std::move(descriptor)) {}
  virtual ~BlockingFile() = default;

  virtual Result<size_t> Read(uint64_t offset, std::span<char> destination);
  virtual Status Write(uint64_t offset, const BufferList& data);
  virtual Status Sync();
  virtual Status WriteAndSync(uint64_t offset, const BufferList& data);
  virtual Status Truncate(uint64_t size);
  virtual Status Allocate(uint64_t size);
  Result<uint64_t> GetSize() const;

  // Returns false if the filesystem has no direct I/O. Call it before any other method.
  virtual bool EnableDirectIo();

  // Returns "cannot <action> <path>: <reason>".
  Status MakeIoError(int error_number, std::string_view action) const;
  const std::string& path() const { return path_; }
  int descriptor() const { return descriptor_.get(); }

 private:
  const std::string path_;
  const FileDescriptor descriptor_;
  bool is_direct_ = false;
};

class BlockingDisk {
 public:
  virtual ~BlockingDisk() = default;

  // Ignores `options.direct`.
  virtual Result<std::shared_ptr<BlockingFile>> OpenFile(const std::string& path,
                                                         OpenOptions options);
  virtual Status RemoveFile(const std::string& path);
  virtual Status RenameFile(const std::string& old_path, const std::string& new_path);
  virtual Status SyncDirectory(const std::string& path);
  virtual Result<DiskSpace> GetSpace(const std::string& path);
  static Status CreateDirectories(const std::string& path);
  static Result<std::vector<std::string>> ListDirectory(const std::string& path);

 protected:
  static Result<FileDescriptor> OpenWithOptions(const std::string& path, OpenOptions options);
};

}  // namespace hivefs
