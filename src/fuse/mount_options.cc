#include "fuse/mount_options.h"

#include <unistd.h>

namespace hivefs {

std::string FormatMountOptions(const std::vector<std::string>& kernel_options) {
  std::string options = "fsname=hivefs,subtype=hivefs,default_permissions,noatime";
  // For other users, allow_other needs a setting in /etc/fuse.conf.
  if (geteuid() == 0) options += ",allow_other";
  for (const std::string& option : kernel_options) options += "," + option;
  return options;
}

}  // namespace hivefs
