#pragma once

// The system calls that take a path.

#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// A new file has mode 0666, and a new directory 0777.
Task<Result<std::shared_ptr<File>>> OpenPath(const Process& process, std::string path, int flags);
Task<Status> MakeDirectory(const Process& process, std::string path);
Task<Status> MakeSymlink(const Process& process, std::string target, std::string path);
Task<Status> LinkPath(const Process& process, std::string path, std::string new_path);
// unlink(2) for FUSE_UNLINK, and rmdir(2) for FUSE_RMDIR.
Task<Status> RemovePath(const Process& process, std::string path, fuse_opcode opcode);
Task<Status> RenamePath(const Process& process, std::string path, std::string new_path);

Task<Result<fuse_attr>> StatPath(const Process& process, std::string path);
Task<Status> CheckAccess(const Process& process, std::string path, uint32_t access);
// chmod(2) and truncate(2).
Task<Status> SetPathAttributes(const Process& process, std::string path, fuse_setattr_in change);
// Opens, reads and closes a directory. The result omits the dot names.
Task<Result<std::multiset<std::string>>> ListDirectory(const Process& process, std::string path);

}  // namespace hivefs::kernel_model
