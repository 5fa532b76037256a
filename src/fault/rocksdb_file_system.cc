#include "fault/rocksdb_file_system.h"

#include <rocksdb/file_system.h>

#include "io/rocksdb_manifest.h"

namespace hivefs {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

class WritableFileAdapter final : public rocksdb::FSWritableFile {
 public:
  explicit WritableFileAdapter(std::shared_ptr<BlockingFile> file) : file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const rocksdb::Slice& data, const IOOptions& /*options*/,
                  IODebugContext* /*debug*/) override {
    const Status status = file_->Write(size_, {Buffer(nullptr, data.ToStringView())});
    if (status.ok()) size_ += data.size();
    return ToRocksDbStatus(status);
  }
  IOStatus Sync(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    return ToRocksDbStatus(file_->Sync());
  }
  IOStatus Flush(const IOOptions& /*options*/, IODebugContext* /*debug*/) override { return {}; }
  IOStatus Close(const IOOptions& /*options*/, IODebugContext* /*debug*/) override { return {}; }
  uint64_t GetFileSize(const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    return size_;
  }

 private:
  const std::shared_ptr<BlockingFile> file_;
  uint64_t size_ = 0;
};

class RandomAccessFileAdapter final : public rocksdb::FSRandomAccessFile {
 public:
  explicit RandomAccessFileAdapter(std::shared_ptr<BlockingFile> file) : file_(std::move(file)) {}

  IOStatus Read(uint64_t offset, size_t length, const IOOptions& /*options*/,
                rocksdb::Slice* result, char* destination,
                IODebugContext* /*debug*/) const override {
    const Result<size_t> size = file_->Read(offset, {destination, length});
    *result = {destination, size.ok() ? *size : 0};
    return ToRocksDbStatus(size.status());
  }

 private:
  const std::shared_ptr<BlockingFile> file_;
};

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

class FileSystemAdapter final : public rocksdb::FileSystemWrapper {
 public:
  explicit FileSystemAdapter(BlockingDisk& disk)
      : FileSystemWrapper(FileSystem::Default()), disk_(disk) {}

  const char* Name() const override { return "FaultInjection"; }

  IOStatus NewWritableFile(const std::string& path, const FileOptions& /*options*/,
                           std::unique_ptr<rocksdb::FSWritableFile>* result,
                           IODebugContext* /*debug*/) override {
    const auto file = disk_.OpenFile(path, {.create = true});
    if (!file.ok()) return ToRocksDbStatus(file.status());
    *result = std::make_unique<WritableFileAdapter>(*file);
    return ToRocksDbStatus((*file)->Truncate(0));
  }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* /*debug*/) override {
    const auto file = disk_.OpenFile(path, {.read_only = true});
    if (file.ok()) *result = std::make_unique<RandomAccessFileAdapter>(*file);
    return ToRocksDbStatus(file.status());
  }

  IOStatus NewDirectory(const std::string& path, const IOOptions& /*options*/,
                        std::unique_ptr<rocksdb::FSDirectory>* result,
                        IODebugContext* /*debug*/) override {
    *result = std::make_unique<DirectoryAdapter>(disk_, path);
    return {};
  }

  IOStatus DeleteFile(const std::string& path, const IOOptions& /*options*/,
                      IODebugContext* /*debug*/) override {
    return ToRocksDbStatus(disk_.RemoveFile(path));
  }

  IOStatus RenameFile(const std::string& old_path, const std::string& new_path,
                      const IOOptions& /*options*/, IODebugContext* /*debug*/) override {
    return ToRocksDbStatus(disk_.RenameFile(old_path, new_path));
  }

 private:
  BlockingDisk& disk_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> CreateRocksDbFileSystem(BlockingDisk& disk) {
  return std::make_shared<FileSystemAdapter>(disk);
}

}  // namespace hivefs
