#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/buffer.h"
#include "simulation/environment/random.h"

namespace hivefs {

// What power losses did to unsynced changes.
struct SimulatedLossCounts {
  uint64_t kept_block_count = 0;
  uint64_t dropped_block_count = 0;
  uint64_t torn_block_count = 0;
  uint64_t undone_directory_change_count = 0;
};

// The sparse content of one simulated file: what reads see, and what is durable. Copies share the
// blocks.
class SimulatedFileImage {
 public:
  uint64_t size() const { return visible_.size; }
  uint64_t GetUsedBytes() const;

  Buffer Read(uint64_t offset, size_t length) const;
  void Write(uint64_t offset, const BufferList& data);
  void Truncate(uint64_t size);
  void Allocate(uint64_t size);

  // The number of changes so far.
  uint64_t GetVersion() const { return durable_version_ + unsynced_changes_.size(); }
  void SyncToVersion(uint64_t version);
  // Makes the changes after `begin_version` and through `end_version` durable, and no others.
  void SyncVersionRange(uint64_t begin_version, uint64_t end_version);
  // Keeps each unsynced change with `keep_probability`, and drops or tears the others.
  void CutPower(double keep_probability, SeededRandom& random, SimulatedLossCounts& counts);
  // Inverts bit 0 of the byte at `offset`, in every version of its block.
  void FlipBit(uint64_t offset);

 private:
  struct Content {
    uint64_t size = 0;
    absl::btree_map<uint64_t, Buffer> blocks;  // By index. Bytes past `size` are zero.

    std::string CopyBlock(uint64_t index) const;
    void Resize(uint64_t new_size);
  };

  struct Change {
    uint64_t file_size = 0;  // After the change.
    uint64_t block_index = 0;
    Buffer block;  // Empty for a change of size alone.
    bool is_durable = false;
  };

  static void ApplyChange(const Change& change, Content& content);
  void AddChange(Change change);

  Content visible_;
  Content durable_;
  uint64_t durable_version_ = 0;
  std::deque<Change> unsynced_changes_;
  uint64_t allocated_bytes_ = 0;
};

}  // namespace hivefs
