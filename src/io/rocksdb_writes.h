#pragma once

#include <rocksdb/db.h>
#include <rocksdb/file_system.h>

#include <atomic>
#include <functional>

#include "io/blocking_disk.h"

namespace hivefs {

// Routes RocksDB's writes and directory changes through a BlockingDisk, and records the synced
// length of the MANIFEST. Its lock file is not covered.
class RocksDbWriteAdapter final : public rocksdb::FileSystemWrapper {
 public:
  RocksDbWriteAdapter(const std::shared_ptr<FileSystem>& files, BlockingDisk& disk,
                      std::function<void(const Status&)> handle_full_disk)
      : FileSystemWrapper(files), disk_(disk), handle_full_disk_(std::move(handle_full_disk)) {}

  // From now on a write waits while the disk is full, because its failure would make the database
  // read-only. A failed sync is never repeated: the kernel may have dropped the dirty pages.
  // Until then it calls `handle_full_disk` before each retry.
  void EnableWaitingForSpace() { waits_for_space_ = true; }
  // From now on a compaction waits while the disk has only the space to flush the memtables of
  // `database`, because freeing any space needs a flush. nullptr ends that.
  void ProtectFlushSpace(rocksdb::DB* database) { protected_database_ = database; }

  const char* Name() const override { return "WriteAdapter"; }
  rocksdb::IOStatus NewWritableFile(const std::string& path, const rocksdb::FileOptions& options,
                                    std::unique_ptr<rocksdb::FSWritableFile>* result,
                                    rocksdb::IODebugContext* debug) override;
  rocksdb::IOStatus NewDirectory(const std::string& path, const rocksdb::IOOptions& options,
                                 std::unique_ptr<rocksdb::FSDirectory>* result,
                                 rocksdb::IODebugContext* debug) override;
  rocksdb::IOStatus DeleteFile(const std::string& path, const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug) override;
  rocksdb::IOStatus RenameFile(const std::string& old_path, const std::string& new_path,
                               const rocksdb::IOOptions& options,
                               rocksdb::IODebugContext* debug) override;

 private:
  class WritableFile;

  // `operation` is idempotent, and returns a Status or a Result.
  template <typename Operation>
  auto RetryWhileDiskIsFull(Operation operation) const;
  void WaitForCompactionSpace(const std::string& directory, uint64_t byte_count) const;

  BlockingDisk& disk_;
  const std::function<void(const Status&)> handle_full_disk_;
  std::atomic<bool> waits_for_space_ = false;
  std::atomic<rocksdb::DB*> protected_database_ = nullptr;
};

rocksdb::IOStatus ToRocksDbStatus(const Status& status);

}  // namespace hivefs
