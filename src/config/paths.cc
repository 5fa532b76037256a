#include "config/paths.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace hivefs {

std::string GetAbsolutePath(const std::string& path) {
  std::error_code error;
  return (std::filesystem::absolute(path, error) / "").lexically_normal().parent_path();
}

std::string GetParentPath(const std::string& path) {
  return std::filesystem::path(path).parent_path();
}

bool PathExists(const std::string& path) { return access(path.c_str(), F_OK) == 0; }

std::string FindMountPoint(const std::string& directory) {
  std::error_code error;
  std::filesystem::path prefix;
  std::string mount_point;
  for (const auto& component : std::filesystem::weakly_canonical(directory, error)) {
    prefix /= component;
    struct statx attributes{};
    if (statx(AT_FDCWD, prefix.c_str(), 0, 0, &attributes) != 0) break;
    if ((attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0) mount_point = prefix;
  }
  return mount_point;
}

Status CreateLocalDirectories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? Status::FromErrno(error.value(), "cannot create " + path) : Status();
}

}  // namespace hivefs
