#pragma once

#include <functional>

#include "base/units.h"
#include "io/blocking_disk.h"
#include "mounts/content.h"

namespace hivefs {

struct WritePattern {
  uint64_t write_size = kMiB;
  bool opens_read_write = false;
  bool rewrites_header = false;  // Overwrites the first 512 bytes after about every MiB.
};

// Creates `path` and writes `content`. Does not sync.
Result<std::unique_ptr<BlockingFile>> WriteContent(const std::string& path,
                                                   const SeededFile& content,
                                                   const WritePattern& pattern = {});
// fsync(2); returns its duration.
Result<Duration> SyncFile(const BlockingFile& file);

// Returns once a new open of `path` shows the full size and the right last bytes.
Status WaitUntilVisible(const std::string& path, const SeededFile& content);
// Compares every byte and the size.
Status VerifyContent(const std::string& path, const SeededFile& content);
// Compares `bytes`, which were read at `offset` of `path`, with `length` bytes of `content`.
Status VerifyBytes(const std::string& path, const SeededFile& content, uint64_t offset,
                   size_t length, std::string_view bytes);

// Repeats `check` until it succeeds, for at most two minutes.
Status RetryUntilOk(const std::function<Status()>& check);

// Runs `function` for each index below `count` on a thread of its own. Returns the first error.
Status RunInParallel(size_t count, const std::function<Status(size_t index)>& function);

}  // namespace hivefs
