#pragma once

#include <mutex>
#include <random>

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

  // Guards the other methods. Hold it from a record until its change is complete.
  std::mutex& mutex() { return mutex_; }

  Status RecordWrite(BlockingFile& file, uint64_t offset, uint64_t length);
  Status RecordResize(BlockingFile& file, uint64_t new_size);
  // Protects a range, and the file size that it needs, from the earlier records.
  Status RecordSyncedRange(BlockingFile& file, uint64_t offset, uint64_t length);
  uint64_t GetUnsyncedByteCount() const { return end_offset_ - start_offset_; }
  uint64_t end_offset() const { return end_offset_; }
  // Discards the records before `log_offset`, an earlier value of end_offset.
  Status MarkSynced(uint64_t log_offset);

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

  Status AppendRecord(BlockingFile& file, Record record);
  // Sets end_offset_ to the end of the last complete record.
  Result<std::vector<Record>> ReadRecords();
  Result<Buffer> ReadOldBytes(const Record& record);

  std::mutex mutex_;
  const std::shared_ptr<BlockingFile> log_;
  uint64_t start_offset_ = kDiskBlockSize;
  uint64_t end_offset_ = kDiskBlockSize;
};

}  // namespace hivefs
