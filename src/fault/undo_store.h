#pragma once

#include <functional>
#include <map>

#include "fault/file_undo_log.h"

namespace hivefs {

// The unsynced changes of one process, kept in its fault directory. Not thread-safe.
//
//   undo/<file identifier>.log    a FileUndoLog
//   undo/<number>.operation       a create, rename or removal
//   undo/<number>.file            a hard link to the file that the operation unlinked
//   undo/<file identifier>.link   a symbolic link to a directory with logged files
class UndoStore {
 public:
  // Fails while another process has the store open.
  static Result<std::unique_ptr<UndoStore>> Open(const std::string& fault_directory);
  UndoStore(std::string directory, std::shared_ptr<BlockingFile> lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  Result<std::shared_ptr<FileUndoLog>> OpenFileLog(const std::string& path);

  // Records an operation and then runs `execute`. `old_path` is empty for a create, which the
  // caller has already executed, and `new_path` is empty for a removal.
  Status RunDirectoryOperation(const std::string& old_path, const std::string& new_path,
                               const std::function<Status()>& execute);
  // Discards the operations in `directory`, and the earlier ones that they depend on.
  void MarkDirectorySynced(const std::string& directory);

  // Undoes a random part of the changes, and empties the store.
  Result<PowerLossReport> ApplyPowerLoss(uint64_t seed);

 private:
  struct Operation {
    std::string old_path;
    std::string new_path;
    // File identifiers, which protect files that were replaced from outside in the meantime.
    std::string moved_file;
    std::string unlinked_file;
    std::vector<std::string> directories;
    uint64_t unlinked_byte_count = 0;
  };

  template <typename Stem>
  std::string GetPath(const Stem& stem, std::string_view extension) const {
    return fmt::format("{}/{}{}", directory_, stem, extension);
  }
  Status LoadOperations();
  Status RegisterParentDirectory(const std::string& path) const;
  void DiscardOperation(uint64_t number);
  void DiscardExcessOperations();
  Status DamageFiles(std::mt19937_64& random, PowerLossReport& report) const;
  // Returns false if the operation is not in effect.
  bool UndoOperation(uint64_t number, const Operation& operation) const;

  const std::string directory_;
  const std::shared_ptr<BlockingFile> lock_;
  std::map<std::string, std::weak_ptr<FileUndoLog>> open_logs_;
  std::map<uint64_t, Operation> operations_;
};

}  // namespace hivefs
