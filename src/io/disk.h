#pragma once

#include <cerrno>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "async/future.h"
#include "async/task.h"
#include "base/buffer.h"
#include "base/status.h"
#include "base/units.h"

namespace hivefs {

// The alignment of direct I/O. A power loss may damage any block of this size that has an unsynced
// write, so a format never rewrites a block that holds synced data.
inline constexpr size_t kDiskBlockSize = 4096;

inline constexpr Duration kFullDiskRetryInterval = 500ms;
inline bool IsDiskFull(const Status& status) {
  return status.ToErrno() == ENOSPC || status.ToErrno() == EDQUOT;
}

struct FileWrite {
  uint64_t offset = 0;
  Buffer data;
};

// An open file, usable from any loop. Operations start at once, run concurrently, and keep the file
// and their buffers alive until they complete. Errors are kErrno and name the path.
class File {
 public:
  virtual ~File() = default;

  // Returns fewer than `length` bytes only at the end of the file. Needs no alignment.
  virtual Future<Result<Buffer>> Read(uint64_t offset, size_t length) = 0;
  // Blocks the calling thread, which may be a worker, and returns the size read. Not for a direct
  // file.
  virtual Result<size_t> ReadBlocking(uint64_t offset, std::span<char> destination) = 0;
  // Starts to read the range into the page cache before it returns.
  virtual void StartReadahead(uint64_t /*offset*/, size_t /*length*/) {}
  // Writes all bytes or fails. For a direct file, `offset` and the total size are multiples of
  // kDiskBlockSize; a segment is copied unless it is aligned in address and size.
  virtual Future<Status> Write(uint64_t offset, BufferList data) = 0;
  // Makes the size durable, and every write that completed before this call.
  virtual Future<Status> Sync() = 0;
  // A Write that is durable on completion, and cheaper than a Write and a Sync. It need not make
  // other writes durable. It starts when awaited, and the file outlives the task.
  virtual Task<Status> WriteAndSync(uint64_t offset, BufferList data) {
    HIVEFS_CO_TRY(co_await Write(offset, std::move(data)));
    co_return co_await Sync();
  }
  // A Write for each of `writes`, then a Sync, and after its success `after_sync`, which may block
  // and may run on another thread. All are one job, so the caller waits for the scheduler only
  // once. It starts when awaited, and the file outlives the task.
  virtual Task<Status> WriteAllAndSync(std::vector<FileWrite> writes,
                                       std::function<void()> after_sync) {
    for (const FileWrite& write : writes) {
      BufferList data{write.data};
      HIVEFS_CO_TRY(co_await Write(write.offset, std::move(data)));
    }
    HIVEFS_CO_TRY(co_await Sync());
    after_sync();
    co_return Status();
  }
  virtual Future<Status> Truncate(uint64_t size) = 0;
  // Reserves disk space and extends the file with zeros to at least `size`.
  virtual Future<Status> Allocate(uint64_t size) = 0;
  virtual Future<Result<uint64_t>> GetSize() = 0;
};

struct OpenOptions {
  bool create = false;  // With mode 0600, if absent.
  bool direct = false;  // Bypasses the page cache.
  bool lock = false;    // Takes an exclusive lock, or fails with EWOULDBLOCK.
  bool read_only = false;
};

struct DiskSpace {
  uint64_t total_bytes = 0;
  uint64_t available_bytes = 0;
};

// A process's local filesystem, usable from any loop. A create, rename or removal is durable only
// after SyncDirectory of the parent.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual Future<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenOptions options) = 0;
  virtual Result<std::shared_ptr<File>> OpenFileBlocking(std::string path, OpenOptions options) = 0;
  virtual Future<Status> RemoveFile(std::string path) = 0;
  virtual Future<Status> RenameFile(std::string old_path, std::string new_path) = 0;
  // Durably creates `path` and its missing ancestors, with mode 0700.
  virtual Future<Status> CreateDirectories(std::string path) = 0;
  virtual Future<Status> SyncDirectory(std::string path) = 0;
  // Returns the sorted names.
  virtual Future<Result<std::vector<std::string>>> ListDirectory(std::string path) = 0;
  virtual Future<Result<DiskSpace>> GetSpace(std::string path) = 0;
};

}  // namespace hivefs
