#pragma once

// Commands to a running mount. They are reads of reserved extended attributes in the "system"
// namespace, for which the kernel needs no attributes of the inode: they work without the hive.

#include <string>

#include "async/task.h"
#include "base/status.h"
#include "base/units.h"
#include "protocol/control_host_status.h"

namespace hivefs {

class FuseRequest;
class KernelRequest;

// Blocking calls from another process. `path` is the mount point, or any path below it.
Result<HostStatus> QueryMountStatus(const std::string& path);
// Returns once all earlier changes are committed, or fails with kTimeout.
Status RequestMountDrain(const std::string& path, std::optional<Duration> timeout);
// Lets drains succeed again after a loss of changes. Only root and the mount's user may call it.
Status AcknowledgeMountLoss(const std::string& path);
// See Filesystem::ExportUnreadableFiles. Only root and the mount's user may call it.
Status RequestUnreadableFileExport(const std::string& path);

// For example "3 records (1.50 MiB)".
std::string FormatBacklog(const HostStatus& status);

bool IsMountControlName(std::string_view xattr_name);
Task<Status> HandleMountControl(FuseRequest& request, std::string xattr_name, size_t capacity);
// For a mount that has no journal, and so nothing to drain.
Status HandleReadOnlyControl(KernelRequest& request, const HostStatus& status,
                             std::string_view xattr_name, size_t capacity);

}  // namespace hivefs
