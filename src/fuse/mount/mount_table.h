#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

namespace hivefs {

// A line of proc_pid_mountinfo(5).
struct MountEntry {
  uint64_t parent_id = 0;
  dev_t device = 0;
  std::string path;
  uint64_t flags = 0;             // MS_RDONLY and similar bits of this mount.
  uint64_t filesystem_flags = 0;  // MS_SYNCHRONOUS and similar bits, which all its mounts share.
  bool is_hivefs = false;
  bool is_shared = false;  // Mounts and unmounts propagate from it.
};

// By mount id.
using MountTable = std::map<uint64_t, MountEntry>;

// Returns the mounts of the process or thread at `process_directory` in /proc. The result is absent
// if that has exited.
std::optional<MountTable> ReadMountTable(const std::string& process_directory);
// The result is empty if /proc is missing.
MountTable ReadOwnMountTable();

}  // namespace hivefs
