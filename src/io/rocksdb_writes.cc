#include "io/rocksdb_writes.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "io/rocksdb_manifest.h"
#include "io/temporary_space.h"

namespace hivefs {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class DirectoryAdapter final : public rocksdb::FSDirectory {
 public:
  DirectoryAdapter(BlockingDisk& disk, std::string path) : disk_(disk), path_(std::move(path)) {}

  IOStatus Fsync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    return ToRocksDbStatus(disk_.SyncDirectory(path_));
  }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*debug*/) override { return {}; }

 private:
  BlockingDisk& disk_;
  const std::string path_;
};

}  // namespace

template <typename Operation>
auto RocksDbWriteAdapter::RetryWhileDiskIsFull(Operation operation) const {
  for (bool is_first = true;; is_first = false) {
    auto outcome = operation();
    if (!IsDiskFull(GetStatus(outcome))) return outcome;
    if (!waits_for_space_) {
      handle_full_disk_(GetStatus(outcome));
      continue;
    }
    if (is_first) spdlog::error("waiting for disk space: {}", GetStatus(outcome).message());
    std::this_thread::sleep_for(kFullDiskRetryInterval);
  }
}

void RocksDbWriteAdapter::WaitForCompactionSpace(const std::string& directory,
                                                 uint64_t byte_count) const {
  for (bool is_first = true; rocksdb::DB* database = protected_database_; is_first = false) {
    uint64_t flush_bytes = 0;
    database->GetIntProperty(rocksdb::DB::Properties::kCurSizeAllMemTables, &flush_bytes);
    const Result<DiskSpace> space = disk_.GetSpace(directory);
    if (!space.ok() ||
        space->available_bytes >= byte_count + flush_bytes + (GetReservedBytes(*space) / 8)) {
      return;
    }
    if (is_first) spdlog::warn("a compaction of {} is paused until its disk has space", directory);
    std::this_thread::sleep_for(kFullDiskRetryInterval);
  }
}

class RocksDbWriteAdapter::WritableFile final : public rocksdb::FSWritableFile {
 public:
  WritableFile(const RocksDbWriteAdapter& adapter, std::shared_ptr<BlockingFile> file)
      : adapter_(adapter), file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& /*options*/,
                  IODebugContext* /*debug*/) override {
    // Only compactions have this priority, and only while no write waits for them.
    if (GetIOPriority() == rocksdb::Env::IO_LOW) {
      adapter_.WaitForCompactionSpace(std::filesystem::path(file_->path()).parent_path(),
                                      data.size());
    }
    const Status status = adapter_.RetryWhileDiskIsFull(
        [&] { return file_->Write(size_, {Buffer(nullptr, data.ToStringView())}); });
    if (status.ok()) size_ += data.size();
    return ToRocksDbStatus(status);
  }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    const Status status = file_->Sync();
    const std::filesystem::path path = file_->path();
    if (!status.ok() || !path.filename().string().starts_with("MANIFEST-")) {
      return ToRocksDbStatus(status);
    }
    return ToRocksDbStatus(adapter_.RetryWhileDiskIsFull(
        [&] { return RecordManifestLength(adapter_.disk_, path, size_); }));
  }
  // Only starts the write-back, whose errors Sync reports.
  IOStatus RangeSync(uint64_t offset, uint64_t length, const IOOptions& /*options*/,
                     IODebugContext* /*debug*/) override {
    sync_file_range(file_->descriptor(), static_cast<off_t>(offset), static_cast<off_t>(length),
                    SYNC_FILE_RANGE_WRITE);
    return {};
  }
  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*debug*/) override { return {}; }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*debug*/) override { return {}; }
  uint64_t GetFileSize(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    return size_;
  }

 private:
  const RocksDbWriteAdapter& adapter_;
  const std::shared_ptr<BlockingFile> file_;
  uint64_t size_ = 0;
};

IOStatus RocksDbWriteAdapter::NewWritableFile(const std::string& path,
                                              const FileOptions& /*options*/,
                                              std::unique_ptr<rocksdb::FSWritableFile>* result,
                                              IODebugContext* /*debug*/) {
  const auto file = RetryWhileDiskIsFull([&] { return disk_.OpenFile(path, {.create = true}); });
  if (!file.ok()) return ToRocksDbStatus(file.status());
  *result = std::make_unique<WritableFile>(*this, *file);
  return ToRocksDbStatus((*file)->Truncate(0));
}

IOStatus RocksDbWriteAdapter::NewDirectory(const std::string& path, const IOOptions& /*options*/,
                                           std::unique_ptr<rocksdb::FSDirectory>* result,
                                           IODebugContext* /*debug*/) {
  *result = std::make_unique<DirectoryAdapter>(disk_, path);
  return {};
}

IOStatus RocksDbWriteAdapter::DeleteFile(const std::string& path, const IOOptions& /*options*/,
                                         IODebugContext* /*debug*/) {
  return ToRocksDbStatus(disk_.RemoveFile(path));
}

IOStatus RocksDbWriteAdapter::RenameFile(const std::string& old_path, const std::string& new_path,
                                         const IOOptions& /*options*/, IODebugContext* /*debug*/) {
  return ToRocksDbStatus(
      RetryWhileDiskIsFull([&] { return disk_.RenameFile(old_path, new_path); }));
}

IOStatus ToRocksDbStatus(const Status& status) {
  switch (status.ToErrno()) {
    case 0:
      return {};
    case ENOENT:
      return IOStatus::PathNotFound(status.message());
    case ENOSPC:
      return IOStatus::NoSpace(status.message());
    default:
      return IOStatus::IOError(status.message());
  }
}

}  // namespace hivefs
