#pragma once

#include <bitset>

#include "client/inodes/metadata_reader.h"
#include "client/inodes/ownership_manager.h"

namespace hivefs {

// Recognizes a program that changes many files in a row, such as rsync or `chown -R`, and acquires
// the inodes that it will change next. Each change is then a journal record instead of a request.
// If this host fails, it blocks those inodes. So it takes only private ones.
class OwnershipPrefetcher {
 public:
  // `name_locks` exclude the changes of a directory's entries.
  OwnershipPrefetcher(InodeCache& inodes, InodeLocks& name_locks, MetadataReader& reader,
                      OwnershipManager& ownership)
      : inodes_(inodes), name_locks_(name_locks), reader_(reader), ownership_(ownership) {}

  // Precedes the creation of a non-directory. The caller has locked `parent`.
  Task<> PrepareCreation(HostInodePointer parent);
  // Precedes the removal or replacement of `file` in `parent`, with the same lock.
  Task<> PrepareRemoval(HostInodePointer parent, HostInodePointer file, std::string name);
  Task<> PrepareAttributeChange(HostInodePointer file);

 private:
  // Programs visit a directory's files by cookie, by name or by inode number.
  static constexpr size_t kOrderCount = 3;

  struct Run {
    size_t length = 0;
    TimePoint last_time;

    // Starts a new run after a pause.
    void AddChange();
    bool IsActive() const;
  };

  bool MayAcquireDirectory(const HostInode& directory) const;
  // Returns true if the host may acquire `directory`, and has its listing.
  Task<bool> PrepareDirectory(HostInodePointer directory);
  void RecordFileChange(const HostInode& parent, DirectoryEntry entry);
  bool MayListNextFiles(const HostInode& parent);
  // Returns the private files that follow the last changed one in `parent`.
  std::vector<HostInodePointer> ListNextFiles(const HostInode& parent);
  Task<> AcquireInodes(std::vector<HostInodePointer> inodes);

  InodeCache& inodes_;
  InodeLocks& name_locks_;
  MetadataReader& reader_;
  OwnershipManager& ownership_;
  Run creations_;
  Run file_changes_;
  // Of the run of `file_changes_`.
  InodeId last_parent_;
  DirectoryEntry last_entry_;
  std::bitset<kOrderCount> violated_orders_;
  size_t credit_ = 0;  // The number of files that the host may acquire ahead.
};

}  // namespace hivefs
