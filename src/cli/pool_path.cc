#include "cli/pool_path.h"

#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <filesystem>

#include "protocol/shard_map.h"

namespace hivefs {

std::string ConvertToPoolPath(const std::string& path) {
  std::error_code error;
  const std::filesystem::path local_path =
      std::filesystem::weakly_canonical(std::filesystem::absolute(path, error), error);
  for (auto ancestor = local_path; ancestor.has_relative_path();
       ancestor = ancestor.parent_path()) {
    struct stat attributes{};
    struct statfs filesystem{};
    if (stat(ancestor.c_str(), &attributes) == 0 && attributes.st_ino == kRootInode.value &&
        statfs(ancestor.c_str(), &filesystem) == 0 && filesystem.f_type == FUSE_SUPER_MAGIC) {
      return ("/" / local_path.lexically_relative(ancestor)).lexically_normal();
    }
  }
  return path;
}

}  // namespace hivefs
