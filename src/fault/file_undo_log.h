#pragma once

#include <random>

#include "base/mutex.h"
#include "fault/fault_control.h"
#include "io/blocking_disk.h"

namespace hivefs {

// Returns a name for the file at `path` that survives renames and that no later file shares, or ""
// if there is no such file.
std::string GetFileIdentifier(const std::string& path);

// What the unsynced changes of one file have overwritten. A record is appended before its change.
// The log is never synced: the page cache keeps it when the process is killed.
//
// It holds the offset of the first unsynced record (8 bytes), then the records.
class FileUndoLog {
 public:
  // Keeps the records of an earlier process, whose changes are still unsynced.
  static Result<std::shared_ptr<FileUndoLog>> Open(const std::string& path);
  explicit FileUndoLog(std::shared_ptr<BlockingFile> log) : log_(std::move(log)) {}

  // Hold it from a record until its change is complete.
  Mutex& mutex() ABSL_LOCK_RETURNED(mutex_) { return mutex_; }

  Status RecordWrite(BlockingFile& file, uint64_t offset, uint64_t length)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Status RecordResize(BlockingFile& file, uint64_t new_size) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Protects a range, and the file size that it needs, from the earlier records.
  Status RecordSyncedRange(BlockingFile& file, uint64_t offset, uint64_t length)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  uint64_t GetUnsyncedByteCount() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) {
    return end_offset_ - start_offset_;
  }
  uint64_t end_offset() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_) { return end_offset_; }
  // Discards the records before `log_offset`, an earlier value of end_offset.
  Status MarkSynced(uint64_t log_offset) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // Undoes a random part of the recorded changes of `file`.
  Status ApplyPowerLoss(BlockingFile& file, std::mt19937_64& random, PowerLossReport& report);

 private:
  // Followed by old_byte_count bytes; the rest of the changed range held zeros.
  struct Record {
    uint64_t log_offset = 0;
    uint64_t offset = 0;
    uint64_t length = 0;
    uint64_t old_byte_count = 0;
    uint64_t old_size = 0;
    uint64_t new_size = 0;
    uint64_t synced_length = 0;  // Set instead of `length` by RecordSyncedRange.
  };

  Status AppendRecord(BlockingFile& file, Record record) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Sets end_offset_ to the end of the last complete record.
  Result<std::vector<Record>> ReadRecords() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  Result<Buffer> ReadOldBytes(const Record& record);

  Mutex mutex_;
  const std::shared_ptr<BlockingFile> log_;
  uint64_t start_offset_ ABSL_GUARDED_BY(mutex_) = kDiskBlockSize;
  uint64_t end_offset_ ABSL_GUARDED_BY(mutex_) = kDiskBlockSize;
};

}  // namespace hivefs
