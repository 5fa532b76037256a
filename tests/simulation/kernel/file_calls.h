#pragma once

// The system calls on an open file, and the accesses to its shared mapping.

#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

enum class LockKind : uint8_t { kFlock, kProcess, kOpenFile };

Task<Result<std::string>> ReadFile(const Process& process, File& file, uint64_t offset,
                                   size_t length);
// Returns the bytes that sendfile(2) takes from the pages. It does not refresh the size.
Task<Result<std::string>> SendFile(const Process& process, File& file, uint64_t offset,
                                   size_t length);
// Returns the number of bytes written. O_APPEND overrides `offset`.
Task<Result<size_t>> WriteFile(const Process& process, File& file, uint64_t offset,
                               std::string bytes);
// fsync(2) and msync(2).
Task<Status> SyncFile(const Process& process, File& file);
// The part of close(2) that precedes the release of the reference.
Task<Status> FlushFile(const Process& process, File& file);
// Locks the whole file. `type` is F_RDLCK, F_WRLCK or F_UNLCK.
Task<Status> LockFile(const Process& process, File& file, LockKind kind, uint32_t type, bool waits);

// The mapping is writable if the file is. Its removal starts the writeback.
Status MapFile(File& file);
Task<> UnmapFile(File& file);
// The range is within one page. EFAULT stands for SIGBUS beyond the end of the file.
Task<Result<std::string>> LoadMappedBytes(const Process& process, File& file, uint64_t offset,
                                          size_t length);
Task<Status> StoreMappedBytes(const Process& process, File& file, uint64_t offset,
                              std::string bytes);

}  // namespace hivefs::kernel_model
