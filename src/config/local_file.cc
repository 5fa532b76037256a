#include "config/local_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <filesystem>

#include "base/units.h"

namespace hivefs {
namespace {

constexpr size_t kMaxLocalFileSize = 16 * kMiB;

Status WriteAndSync(const std::string& path, int flags, std::string_view content) {
  const int descriptor = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (descriptor < 0) return Status::FromErrno(errno, path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  while (!content.empty()) {
    const ssize_t byte_count = write(descriptor, content.data(), content.size());
    if (byte_count < 0) return Status::FromErrno(errno, path);
    content.remove_prefix(byte_count);
  }
  return fsync(descriptor) == 0 ? Status() : Status::FromErrno(errno, path);
}

}  // namespace

std::string GetAbsolutePath(const std::string& path) {
  std::error_code error;
  return (std::filesystem::absolute(path, error) / "").lexically_normal().parent_path();
}

bool PathExists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

Result<std::string> ReadLocalFile(const std::string& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return Status::FromErrno(errno, path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  std::string content;
  std::array<char, 16 * kKiB> block{};
  while (content.size() <= kMaxLocalFileSize) {
    const ssize_t byte_count = read(descriptor, block.data(), block.size());
    if (byte_count < 0) return Status::FromErrno(errno, path);
    if (byte_count == 0) return content;
    content.append(block.data(), byte_count);
  }
  return Status::FromErrno(EFBIG, path);
}

Status WriteLocalFile(const std::string& path, std::string_view content) {
  const std::string directory = std::filesystem::path(GetAbsolutePath(path)).parent_path();
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  if (error) return Status::FromErrno(error.value(), directory);
  const std::string temporary_path = path + ".tmp";
  unlink(temporary_path.c_str());
  HIVEFS_TRY(WriteAndSync(temporary_path, O_WRONLY | O_CREAT | O_EXCL, content));
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return Status::FromErrno(errno, path);
  return WriteAndSync(directory, O_RDONLY | O_DIRECTORY, "");
}

}  // namespace hivefs
