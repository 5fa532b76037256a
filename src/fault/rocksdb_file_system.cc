#include "fault/rocksdb_file_system.h"

#include "io/rocksdb_writes.h"

namespace hivefs {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;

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

class FileSystemAdapter final : public rocksdb::FileSystemWrapper {
 public:
  explicit FileSystemAdapter(BlockingDisk& disk)
      : FileSystemWrapper(FileSystem::Default()), disk_(disk) {}

  const char* Name() const override { return "FaultInjection"; }

  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions& /*options*/,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* result,
                               IODebugContext* /*debug*/) override {
    const auto file = disk_.OpenFile(path, {.read_only = true});
    if (file.ok()) *result = std::make_unique<RandomAccessFileAdapter>(*file);
    return ToRocksDbStatus(file.status());
  }

 private:
  BlockingDisk& disk_;
};

}  // namespace

std::shared_ptr<rocksdb::FileSystem> CreateRocksDbFileSystem(BlockingDisk& disk) {
  return std::make_shared<FileSystemAdapter>(disk);
}

}  // namespace hivefs
