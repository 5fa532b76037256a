#pragma once

#include "simulation/workloads/kernel/process_workload.h"
#include "simulation/workloads/kernel/register_history.h"

namespace hivefs::kernel_model {

inline constexpr uint64_t kBlockSize = kPageSize / 4;
inline constexpr uint64_t kMaxBlockCount = 14;

// The model of a file of blocks. Each write fills its blocks with a new tag, and a block's register
// holds its tag, or 0 if the block has no data.
struct BlockHistory {
  BlockHistory(WorkloadContext& workload_context, std::string file_path, bool may_have_holes);

  // The file has at least this many blocks, also after a crash.
  uint64_t GetMinBlockCount() const;
  // `bytes` are the result of a read of the blocks [begin, end).
  void CheckBytes(const Reader& reader, uint64_t begin, uint64_t end, std::string_view bytes);
  void CheckSize(const Reader& reader, uint64_t size);
  Task<Status> VerifyFile(SimulatedMount& mount);

  WorkloadContext& context;
  const std::string path;
  const bool allows_holes;  // Otherwise no read may return zeros.
  std::deque<RegisterHistory> blocks;
  uint32_t last_tag = 0;
};

// A workload on one such file, which may have holes with `hole_probability`.
class BlockWorkload : public ProcessWorkload {
 public:
  BlockWorkload(std::shared_ptr<Scenario> scenario, std::string directory, double hole_probability)
      : ProcessWorkload(std::move(scenario), std::move(directory)),
        history_(context_, directory_ + "/file", random_.GenerateBool(hole_probability)) {}

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return CreatePublicFile(mount, history_.path);
  }
  Task<Status> VerifyFiles(SimulatedMount& mount) override { return history_.VerifyFile(mount); }

 protected:
  BlockHistory history_;
};

// One descriptor of that file. It records its changes, and checks its reads. Positions and sizes
// count blocks.
class CheckedFile {
 public:
  CheckedFile(BlockHistory& history, Job job)
      : history_(history), context_(history.context), job_(job) {}

  File& file() const { return *file_; }

  Task<Status> Open(int flags);
  Task<Status> Close();
  Task<Status> Sync();
  void RecordLock() { lock_time_ = context_.GenerateUniqueTime(); }

  // Reads random blocks, or the size.
  Task<Status> ReadRandomly();
  Task<Status> ReadBlocks(uint64_t begin, uint64_t end);
  Task<Status> LoadBlock(uint64_t index);
  // Writes random blocks that start at or before `max_begin`, and returns their end.
  Task<Result<uint64_t>> WriteRandomly(uint64_t max_begin);
  // Maps the file, stores, syncs and unmaps. It does nothing if the file cannot be mapped.
  Task<Status> StoreBlock(uint64_t index);

  // These use the path if the file is not open.
  Task<Status> ReadSize();
  Task<Status> Truncate(uint64_t block_count);

 private:
  Task<Status> WriteBlocks(uint64_t begin, uint64_t end);
  Task<Status> TruncateOnce(uint64_t block_count);
  Reader BeginRead() const;
  std::shared_ptr<Change> BeginChange(uint64_t begin, uint64_t end, uint32_t tag);
  void ConfirmDurable();

  BlockHistory& history_;
  WorkloadContext& context_;
  const Job job_;
  File* file_ = nullptr;
  Duration open_time_{};
  Duration lock_time_{};
  std::vector<std::shared_ptr<Change>> unsynced_changes_;
};

}  // namespace hivefs::kernel_model
