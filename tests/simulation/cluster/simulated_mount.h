#pragma once

#include <string>
#include <vector>

#include "client/filesystem.h"

namespace hivefs {

// The kernel's part of a mount, without its caches: paths and whole files on top of a Filesystem.
// Paths are absolute, and symlinks are not followed.
class SimulatedMount {
 public:
  struct EntryName {
    InodeId parent;
    std::string name;
  };

  explicit SimulatedMount(std::unique_ptr<Filesystem> filesystem)
      : filesystem_(std::move(filesystem)) {}

  Filesystem& filesystem() { return *filesystem_; }

  Task<Result<AttributeReply>> ResolvePath(std::string path);
  Task<Result<AttributeReply>> WalkPath(std::string path);
  Task<Result<EntryName>> ResolveParent(std::string path);
  // Returns the sorted names, without the dot names.
  Task<Result<std::vector<std::string>>> ListDirectory(InodeId directory);
  Task<Status> MakeDirectory(std::string path);
  Task<Status> Remove(std::string path);
  Task<Status> RemoveChildren(std::string path);
  Task<Status> Rename(std::string path, std::string new_path,
                      RenameMode mode = RenameMode::kReplace);

  // `flags` are those of open(2). A new file has mode 0644.
  Task<Result<FileHandleId>> Open(std::string path, int flags);
  Task<Status> Close(FileHandleId handle);
  // Reads the whole file in one call.
  Task<Result<std::string>> ReadAll(FileHandleId handle);
  Task<Result<std::string>> ReadFile(std::string path);
  Task<Status> WriteFile(std::string path, std::string content);

 private:
  std::unique_ptr<Filesystem> filesystem_;
};

}  // namespace hivefs
