#pragma once

#include "io/temporary_space.h"

namespace hivefs {

// Creates `directory`, and removes the spill files that an earlier process has left in it.
Task<Status> ResetSpillDirectory(Disk& disk, std::string directory);

struct SpillBlock {
  uint64_t offset = 0;
  uint32_t size = 0;
  uint32_t checksum = 0;
};

// A temporary file of checksummed blocks, for intermediate results that exceed memory. It is
// created by the first append, never synced, and removed by the destructor.
class SpillFile {
 public:
  // The file is charged to `space`, unless that is null.
  SpillFile(Disk& disk, std::string directory, std::shared_ptr<TemporarySpace> space = nullptr);
  SpillFile(const SpillFile&) = delete;
  SpillFile& operator=(const SpillFile&) = delete;
  ~SpillFile();

  // Calls must not overlap.
  Task<Result<std::vector<SpillBlock>>> AppendBlocks(BufferList contents);
  // Adjacent blocks share one read.
  Task<Result<BufferList>> ReadBlocks(std::vector<SpillBlock> blocks) const;

 private:
  Disk& disk_;
  const std::string directory_;
  std::optional<SpaceReservation> reservation_;
  std::string path_;  // Empty before the first append.
  std::shared_ptr<File> file_;
  uint64_t size_ = 0;
};

}  // namespace hivefs
