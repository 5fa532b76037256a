// Processes on all hosts read, map, write and truncate one small file, without locks.

#include <fcntl.h>

#include "simulation/workloads/kernel/checked_file.h"

namespace hivefs::kernel_model {
namespace {

class PageWorkload final : public BlockWorkload {
 public:
  using BlockWorkload::BlockWorkload;

 private:
  Task<> RunRandomProcess(size_t host_index) override {
    const auto run = [&](std::string name, Task<Status> (PageWorkload::*program)(Job)) {
      return RunProcess(host_index, std::move(name), std::bind_front(program, this));
    };
    const bool is_passive_host = has_passive_host_ && host_index == 0;
    if (is_passive_host || random_.GenerateBool(0.01)) {
      if (!monitoring_hosts_.insert(host_index).second) co_return;
      co_await run("monitor_file", &PageWorkload::MonitorFile);
      monitoring_hosts_.erase(host_index);
    } else if (!random_.GenerateBool(write_probability_)) {
      co_await run("read_pages", &PageWorkload::ReadPages);
    } else {
      const bool truncates = random_.GenerateBool(truncation_probability_);
      const uint64_t unit_count = truncates && !history_.allows_holes ? kExclusiveLock : 1;
      const auto permit = co_await AwaitFor(1s, truncation_lock_.Acquire(unit_count));
      if (!permit) co_return;
      co_await run(truncates ? "truncate_pages" : "write_pages",
                   truncates ? &PageWorkload::TruncateFile : &PageWorkload::OverwriteFile);
    }
  }

  Task<Status> ReadPages(Job job) {
    CheckedFile file(history_, job);
    if (random_.GenerateBool(0.15)) co_return co_await file.ReadSize();
    HIVEFS_CO_TRY(co_await file.Open(O_RDONLY));
    const bool is_mapped = random_.GenerateBool(0.2) && job.process.Map(&file.file()).ok();
    for (uint64_t count = random_.GenerateBetween(1, 6); count > 0; --count) {
      Task<Status> read =
          is_mapped ? file.LoadBlock(random_.GenerateBelow(kMaxBlockCount)) : file.ReadRandomly();
      HIVEFS_CO_TRY(co_await read);
      co_await SleepBriefly();
    }
    co_return co_await file.Close();
  }

  // Keeps one descriptor open. A read of a cached block below the size sends no request.
  Task<Status> MonitorFile(Job job) {
    CheckedFile file(history_, job);
    HIVEFS_CO_TRY(co_await file.Open(O_RDONLY));
    const bool is_mapped = random_.GenerateBool(0.3) && job.process.Map(&file.file()).ok();
    const bool reads_one_block = random_.GenerateBool();
    const uint64_t index = random_.GenerateBelow(3);
    const TimePoint end_time = GetTime() + random_.PickValue({1s, 3s, 15s});
    while (GetTime() < end_time) {
      Task<Status> read = is_mapped         ? file.LoadBlock(index)
                          : reads_one_block ? file.ReadBlocks(index, index + 1)
                                            : file.ReadRandomly();
      HIVEFS_CO_TRY(co_await read);
      co_await SleepFor(random_.GenerateDuration(0s, random_.PickValue({2ms, 400ms})));
    }
    co_return co_await file.Close();
  }

  Task<Status> OverwriteFile(Job job) {
    CheckedFile file(history_, job);
    HIVEFS_CO_TRY(co_await file.Open(PickWriteFlags()));
    co_return co_await WriteAndClose(file, job);
  }

  Task<Status> TruncateFile(Job job) {
    CheckedFile file(history_, job);
    const uint64_t block_count = random_.GenerateBetween(0, GetMaxWriteBegin());
    if (random_.GenerateBool(0.2)) co_return co_await file.Truncate(block_count);
    const bool truncates_at_open = random_.GenerateBool();
    HIVEFS_CO_TRY(co_await file.Open(PickWriteFlags() | (truncates_at_open ? O_TRUNC : 0)));
    if (!truncates_at_open) HIVEFS_CO_TRY(co_await file.Truncate(block_count));
    co_return co_await WriteAndClose(file, job);
  }

  Task<Status> WriteAndClose(CheckedFile& file, Job job) {
    const bool is_readable = (file.file().flags & O_ACCMODE) == O_RDWR;
    uint64_t written_end = 0;
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
      co_await SleepBriefly();
      const uint64_t max_begin = std::max(written_end, GetMaxWriteBegin());
      // A store beyond the end of the file is lost, so it needs a file that cannot shrink.
      if (is_readable && !history_.allows_holes && max_begin > 0 &&
          random_.GenerateBool(store_probability_)) {
        HIVEFS_CO_TRY(co_await file.StoreBlock(random_.GenerateBelow(max_begin)));
      } else {
        written_end = HIVEFS_CO_TRY(co_await file.WriteRandomly(max_begin));
      }
      if (random_.GenerateBool(0.2)) HIVEFS_CO_TRY(co_await file.Sync());
      if (is_readable && random_.GenerateBool(0.4)) HIVEFS_CO_TRY(co_await file.ReadRandomly());
    }
    HIVEFS_CO_TRY(co_await file.Close());
    if (random_.GenerateBool()) co_return Status();
    co_return co_await ReadPages(job);
  }

  int PickWriteFlags() { return random_.PickValue({O_RDWR, O_RDWR, O_WRONLY, O_WRONLY | O_CREAT}); }
  uint64_t GetMaxWriteBegin() const {
    return history_.allows_holes ? kMaxBlockCount : history_.GetMinBlockCount();
  }

  const double write_probability_ = random_.PickValue({0.15, 0.4, 0.6});
  const double truncation_probability_ = random_.PickValue({0.0, 0.2, 0.6});
  const double store_probability_ = random_.PickValue({0.0, 0.3});
  // No other process there opens the file, which would refresh the monitor's pages.
  const bool has_passive_host_ = random_.GenerateBool(0.25);
  std::set<size_t> monitoring_hosts_;
  // A write that overlaps a truncation could leave a hole.
  Semaphore truncation_lock_{kExclusiveLock};
};

}  // namespace

std::unique_ptr<Workload> CreatePageWorkload(std::shared_ptr<Scenario> scenario,
                                             std::string directory) {
  return std::make_unique<PageWorkload>(std::move(scenario), std::move(directory),
                                        /*hole_probability=*/0.3);
}

}  // namespace hivefs::kernel_model
