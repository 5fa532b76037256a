#include "io/posix_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <filesystem>

namespace hivefs {

FileDescriptor::~FileDescriptor() {
  if (IsOpen()) close(descriptor_);
}

Result<FileDescriptor> OpenDescriptor(const std::string& path, int flags, mode_t mode) {
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.IsOpen()) return Status::FromErrno(errno, "cannot open " + path);
  return file;
}

Result<std::string> ReadFileContents(const std::string& path) {
  const FileDescriptor file = HIVEFS_TRY(OpenDescriptor(path, O_RDONLY));
  std::string contents;
  std::array<char, 16384> block{};
  while (true) {
    const ssize_t size = read(file.get(), block.data(), block.size());
    if (size < 0) return Status::FromErrno(errno, "cannot read " + path);
    if (size == 0) return contents;
    contents.append(block.data(), size);
  }
}

Status ReplaceFileContents(const std::string& path, std::string_view contents, mode_t mode) {
  const std::string temporary_path = fmt::format("{}.{}.tmp", path, gettid());
  const FileDescriptor file =
      HIVEFS_TRY(OpenDescriptor(temporary_path, O_WRONLY | O_CREAT | O_TRUNC, mode));
  while (!contents.empty()) {
    const ssize_t size = write(file.get(), contents.data(), contents.size());
    if (size < 0) break;
    contents.remove_prefix(size);
  }
  if (!contents.empty() || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    const Status error = Status::FromErrno(errno, "cannot write " + path);
    unlink(temporary_path.c_str());
    return error;
  }
  return SyncDirectoryEntries(std::filesystem::absolute(path).parent_path());
}

Status SyncDirectoryEntries(const std::string& path) {
  const FileDescriptor directory = HIVEFS_TRY(OpenDescriptor(path, O_RDONLY | O_DIRECTORY));
  if (fsync(directory.get()) != 0) return Status::FromErrno(errno, "cannot sync " + path);
  return {};
}

}  // namespace hivefs
