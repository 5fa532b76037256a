#pragma once

#include <memory>
#include <string>

#include "async/task.h"
#include "client/journal/journal_format.h"

namespace hivefs {

Status DescribeUnreadableBlock(const Status& error, uint64_t file_offset);

// A locked journal file: its superblock slots, its ring addressed by position, and its mirror.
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
  // The error of an unreadable mirror slot, which counts as empty.
  const Status& mirror_error() const { return mirror_error_; }

  // Writes and syncs both slots, so that losing either does not bring the earlier state back.
  Task<Status> ReplaceSuperblocks(JournalSuperblock superblock);
  // Changes the capacity of a ring that holds no entries. It removes the mirror.
  Task<Status> ResizeRing(uint64_t capacity);
  Task<Result<bool>> HasMirror();
  // Appends the mirror to the file. A failure truncates the file to the end of the ring.
  Task<Status> CreateMirror();
  // Copies the groups that the open found in the mirror to the ring, and syncs the file.
  Task<Status> RestoreMirroredGroups();

  // Until RestoreMirroredGroups, the mirror's groups replace their blocks of the ring.
  Task<Result<Buffer>> ReadRing(uint64_t position, uint64_t size) const;
  Task<Status> WriteRing(uint64_t position, Buffer blocks);

  // These three add to `writes`, which the caller passes to WriteAllAndSync before it adds to
  // another list. A superblock gets the next generation, and a mirrored group the older slot.
  void AddSuperblockWrite(const JournalSuperblock& superblock, std::vector<FileWrite>& writes);
  void AddRingWrites(uint64_t position, Buffer blocks, std::vector<FileWrite>& writes) const;
  void AddMirrorWrite(Buffer blocks, std::vector<FileWrite>& writes);
  Task<Status> WriteAllAndSync(
      std::vector<FileWrite> writes, std::function<void()> after_sync = [] {});

 private:
  Task<Status> LoadSuperblock();
  Task<Status> LoadMirror();
  uint64_t GetMirrorOffset() const { return kJournalRingOffset + superblock_.capacity; }
  Task<Result<bool>> IsBlank();
  Task<Status> Create(Disk& disk, std::string path, PoolId pool, uint64_t capacity);
  Task<Status> ExtendWithZeros(uint64_t old_size, uint64_t new_size);

  std::shared_ptr<File> file_;
  // The blank file that Create replaced. It stays locked against a process that opened it earlier.
  std::shared_ptr<File> replaced_file_;
  JournalSuperblock superblock_;
  bool has_lost_slot_ = false;
  std::vector<JournalMirroredGroup> mirrored_groups_;
  Status mirror_error_;
  uint64_t mirror_write_count_ = 0;
};

}  // namespace hivefs
