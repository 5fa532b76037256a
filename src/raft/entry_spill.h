#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "async/task_scope.h"
#include "io/spill_file.h"
#include "raft/entry_log.h"

namespace hivefs {

struct RaftEntryBatch {
  RaftPosition previous;
  std::vector<RaftEntry> entries;
};

// A queue on disk of the committed entries that follow a snapshot, for as long as its receiver
// needs more of them than the leader's log keeps in memory.
class RaftEntrySpill {
 public:
  RaftEntrySpill(Disk& disk, std::string directory, std::shared_ptr<TemporarySpace> space,
                 uint64_t batch_bytes)
      : disk_(disk),
        directory_(directory),
        file_(disk, directory, std::move(space)),
        batch_bytes_(batch_bytes) {}

  // Adds the entries after `previous_index`, which is the last index of the previous call, up to
  // `last_index`. Returns false if the disk is too full or too slow, or has failed.
  bool AppendEntries(const RaftEntryLog& log, uint64_t previous_index, uint64_t last_index);
  // Removes the oldest entries. Fails with kNotFound if there are none.
  Task<Result<RaftEntryBatch>> TakeBatch();

 private:
  // An encoded RaftEntryBatch, in `bytes` until it has a location.
  struct Block {
    Buffer bytes;
    std::optional<SpillBlock> location;
  };

  Task<> WriteBlocks();
  Task<Status> WriteBlock(Block& block);

  Disk& disk_;
  const std::string directory_;
  SpillFile file_;
  const uint64_t batch_bytes_;
  RaftEntryBatch open_batch_;
  uint64_t open_batch_bytes_ = 0;
  std::deque<std::shared_ptr<Block>> blocks_;
  std::deque<std::shared_ptr<Block>> unwritten_blocks_;  // The first is being written.
  bool has_failed_ = false;
  TaskScope scope_;
};

}  // namespace hivefs
