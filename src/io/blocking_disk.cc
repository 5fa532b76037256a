#include "io/blocking_disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <filesystem>

namespace hivefs {
namespace {

// Whoever created an existing directory may not have synced its entry.
Status SyncAncestors(const std::string& path) {
  std::error_code error;
  std::filesystem::path directory = std::filesystem::canonical(path.empty() ? "." : path, error);
  if (error) return Status::FromErrno(error.value(), "cannot resolve " + path);
  while (directory.has_relative_path()) {
    directory = directory.parent_path();
    const Status status = SyncDirectoryEntries(directory);
    // An ancestor may be unreadable, or on a filesystem that has nothing to sync.
    const int error_number = status.ToErrno();
    if (error_number != EACCES && error_number != EINVAL && error_number != EROFS)
      HIVEFS_TRY(status);
  }
  return {};
}

}  // namespace

std::vector<iovec> MakeIoVectors(const BufferList& data) {
  std::vector<iovec> vectors;
  vectors.reserve(data.size());
  for (const Buffer& segment : data) {
    if (!segment.empty()) vectors.push_back({const_cast<char*>(segment.data()), segment.size()});
  }
  return vectors;
}

Result<size_t> BlockingFile::Read(uint64_t offset, std::span<char> destination) {
  size_t total_size = 0;
  while (total_size < destination.size()) {
    const ssize_t size =
        pread(descriptor(), &destination[total_size], destination.size() - total_size,
              static_cast<off_t>(offset + total_size));
    if (size < 0) return MakeIoError(errno, "read");
    total_size += size;
    if (size == 0 || (is_direct_ && total_size % kDiskBlockSize != 0)) break;
  }
  return total_size;
}

Status BlockingFile::Write(uint64_t offset, const BufferList& data) {
  std::vector<iovec> vectors = MakeIoVectors(data);
  for (std::span<iovec> rest = vectors; !rest.empty();) {
    const ssize_t result =
        pwritev(descriptor(), rest.data(), static_cast<int>(std::min<size_t>(rest.size(), IOV_MAX)),
                static_cast<off_t>(offset));
    if (result < 0) return MakeIoError(errno, "write");
    auto size = static_cast<size_t>(result);
    offset += size;
    for (; size > 0 && size >= rest[0].iov_len; rest = rest.subspan(1)) size -= rest[0].iov_len;
    if (size > 0) rest[0] = {static_cast<char*>(rest[0].iov_base) + size, rest[0].iov_len - size};
  }
  return {};
}

Status BlockingFile::Sync() {
  return fdatasync(descriptor()) == 0 ? Status() : MakeIoError(errno, "sync");
}

Status BlockingFile::WriteAndSync(uint64_t offset, const BufferList& data) {
  HIVEFS_TRY(Write(offset, data));
  return Sync();
}

Status BlockingFile::Truncate(uint64_t size) {
  if (ftruncate(descriptor(), static_cast<off_t>(size)) != 0) return MakeIoError(errno, "truncate");
  return {};
}

Status BlockingFile::Allocate(uint64_t size) {
  if (size == 0) return {};
  int error = EINTR;  // tmpfs returns it whatever SA_RESTART says.
  while (error == EINTR) error = posix_fallocate(descriptor(), 0, static_cast<off_t>(size));
  return error == 0 ? Status() : MakeIoError(error, fmt::format("allocate {} bytes for", size));
}

Result<uint64_t> BlockingFile::GetSize() const {
  const off_t size = lseek(descriptor(), 0, SEEK_END);  // Unlike fstat, covers block devices.
  if (size < 0) return MakeIoError(errno, "get the size of");
  return static_cast<uint64_t>(size);
}

bool BlockingFile::EnableDirectIo() {
  is_direct_ = fcntl(descriptor(), F_SETFL, O_DIRECT) == 0;
  return is_direct_;
}

Status BlockingFile::MakeIoError(int error_number, std::string_view action) const {
  return Status::FromErrno(error_number, fmt::format("cannot {} {}", action, path_));
}

Result<FileDescriptor> BlockingDisk::OpenWithOptions(const std::string& path, OpenOptions options) {
  FileDescriptor file = HIVEFS_TRY(OpenDescriptor(
      path, (options.read_only ? O_RDONLY : O_RDWR) | (options.create ? O_CREAT : 0)));
  if (options.lock && flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return Status::FromErrno(errno, "cannot lock " + path);
  }
  return file;
}

Result<std::shared_ptr<BlockingFile>> BlockingDisk::OpenFile(const std::string& path,
                                                             OpenOptions options) {
  FileDescriptor descriptor = HIVEFS_TRY(OpenWithOptions(path, options));
  return std::make_shared<BlockingFile>(path, std::move(descriptor));
}

Status BlockingDisk::RemoveFile(const std::string& path) {
  return unlink(path.c_str()) == 0 ? Status() : Status::FromErrno(errno, "cannot remove " + path);
}

Status BlockingDisk::RenameFile(const std::string& old_path, const std::string& new_path) {
  if (rename(old_path.c_str(), new_path.c_str()) == 0) return {};
  return Status::FromErrno(errno, fmt::format("cannot rename {} to {}", old_path, new_path));
}

Status BlockingDisk::SyncDirectory(const std::string& path) { return SyncDirectoryEntries(path); }

Result<DiskSpace> BlockingDisk::GetSpace(const std::string& path) {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(path, error);
  if (error) return Status::FromErrno(error.value(), "cannot get the free space of " + path);
  return DiskSpace{.total_bytes = space.capacity, .available_bytes = space.available};
}

Status BlockingDisk::CreateDirectories(const std::string& path) {
  std::filesystem::path parent = ".";
  for (const std::filesystem::path& component : std::filesystem::path(path)) {
    const std::filesystem::path directory = parent / component;
    if (mkdir(directory.c_str(), 0700) == 0) {
      HIVEFS_TRY(SyncDirectoryEntries(parent));
    } else if (const int error_number = errno; access((directory / ".").c_str(), F_OK) != 0) {
      return Status::FromErrno(error_number, "cannot create the directory " + directory.string());
    }
    parent = directory;
  }
  return SyncAncestors(path);
}

Result<std::vector<std::string>> BlockingDisk::ListDirectory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(path, error);
       !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  if (error) return Status::FromErrno(error.value(), "cannot list " + path);
  std::ranges::sort(names);
  return names;
}

}  // namespace hivefs
