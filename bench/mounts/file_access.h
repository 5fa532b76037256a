#pragma once

#include <functional>

#include "base/units.h"
#include "io/blocking_disk.h"
#include "mounts/content.h"

namespace hivefs {

// Creates `path` and writes `content` in calls of `write_size` bytes. Does not sync.
Result<std::unique_ptr<BlockingFile>> WriteContent(const std::string& path,
                                                   const FileContent& content, size_t write_size);
// fsync(2); returns its duration.
Result<Duration> SyncFile(const BlockingFile& file);

// Returns once a new open of `path` shows the full size and the right last bytes.
Status WaitUntilVisible(const std::string& path, const FileContent& content);
// Compares every byte and the size.
Status VerifyContent(const std::string& path, const FileContent& content);

// Repeats `check` until it succeeds, for at most two minutes.
Status RetryUntilOk(const std::function<Status()>& check);

// Runs `function` for each index below `count` on a thread of its own. Returns the first error.
Status RunInParallel(size_t count, const std::function<Status(size_t index)>& function);

}  // namespace hivefs
