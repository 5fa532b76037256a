#include "config/paths.h"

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

Status CreateLocalDirectories(const std::string& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  return error ? Status::FromErrno(error.value(), "cannot create " + path) : Status();
}

}  // namespace hivefs
