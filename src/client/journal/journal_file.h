#pragma once

#include <memory>
#include <string>

#include "async/task.h"
#include "client/journal/journal_format.h"

namespace hivefs {

Status DescribeUnreadableBlock(const Status& error, uint64_t file_offset);

// A locked journal file: its superblock slots, and its ring addressed by position.
class JournalFile {
 public:
  // Creates the journal, with a new id, if `path` is absent, empty or all zeros.
  static Task<Result<JournalFile>> OpenOrCreate(Disk& disk, std::string path, PoolId pool,
                                                uint64_t size_bytes);
  static Task<Result<JournalFile>> OpenReadOnly(Disk& disk, std::string path);

  static uint64_t GetRingCapacity(uint64_t size_bytes) {
    return size_bytes / kDiskBlockSize * kDiskBlockSize - kJournalRingOffset;
  }

  // The newest superblock that was read or written.
  const JournalSuperblock& superblock() const { return superblock_; }
  // True if a slot was unreadable, so that a newer superblock may have existed.
  bool has_lost_slot() const { return has_lost_slot_; }

  // Writes the next generation. The caller syncs it before it writes another.
  Future<Status> WriteSuperblock(const JournalSuperblock& superblock);
  // Writes and syncs both slots, so that losing either does not bring the earlier state back.
  Task<Status> ReplaceSuperblocks(JournalSuperblock superblock);
  // Changes the capacity of a ring that holds no entries.
  Task<Status> ResizeRing(uint64_t capacity);

  Task<Result<Buffer>> ReadRing(uint64_t position, uint64_t size) const;
  // With `is_durable`, these blocks need no Sync.
  Task<Status> WriteRing(uint64_t position, Buffer blocks, bool is_durable);
  Future<Status> Sync() { return file_->Sync(); }

 private:
  Task<Status> LoadSuperblock();
  Task<Result<bool>> IsBlank();
  Task<Status> Create(Disk& disk, std::string path, PoolId pool, uint64_t capacity);
  Task<Status> ExtendWithZeros(uint64_t old_size, uint64_t new_size);

  std::shared_ptr<File> file_;
  // The blank file that Create replaced. It stays locked against a process that opened it earlier.
  std::shared_ptr<File> replaced_file_;
  JournalSuperblock superblock_;
  bool has_lost_slot_ = false;
};

}  // namespace hivefs
