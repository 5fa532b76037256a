// Processes read and change one file under locks, through descriptors that stay open between their
// transactions. A killed process's successor gets the same lock owner.

#include <fcntl.h>

#include <cerrno>

#include "simulation/workloads/kernel/checked_file.h"

namespace hivefs::kernel_model {
namespace {

class TransactionWorkload final : public BlockWorkload {
 public:
  using BlockWorkload::BlockWorkload;

 private:
  Task<> RunRandomProcess(size_t host_index) override {
    if (!IsFaultFree() && random_.GenerateBool(0.1)) return RestartKilledHolder(host_index);
    if (random_.GenerateBool(unlocked_read_probability_)) {
      return RunProcess(host_index, "unlocked_read",
                        std::bind_front(&TransactionWorkload::ReadWithoutLock, this));
    }
    return RunProcess(host_index, "transactions",
                      std::bind_front(&TransactionWorkload::RunTransactions, this));
  }

  // A slow journal makes the killed holder's close continue after its exit. The successor takes the
  // lock meanwhile, and keeps it until that close has ended.
  Task<> RestartKilledHolder(size_t host_index) {
    SimulatedDiskOptions& disk = context_.cluster().hosts()[host_index].process().disk().options();
    for (const bool is_killed : {true, false}) {
      co_await RunProcess(host_index, "restarted_holder", [&](Job job) -> Task<Status> {
        CheckedFile file(history_, job);
        HIVEFS_CO_TRY(co_await file.Open(O_RDWR));
        HIVEFS_CO_TRY(co_await job.process.Call(kWaitingLockCall, LockFile, file.file(), kind_,
                                                F_WRLCK, true));
        AddHolder(job, file, /*is_exclusive=*/true);
        const absl::Cleanup remove_holder = [&] { holders_.erase(&job.process); };
        if (!is_killed) {
          co_await SleepFor(1s);
          co_return co_await file.ReadRandomly();
        }
        HIVEFS_CO_TRY(co_await file.WriteRandomly(history_.GetMinBlockCount()));
        disk.sync_latency.tail_probability = 1;
        disk.sync_latency.tail_maximum = 700ms;
        const absl::Cleanup end_slow_syncs = [&] { disk.sync_latency.tail_probability = 0; };
        job.process.SendSignal(/*is_fatal=*/true);
        co_return co_await file.Close();
      });
    }
  }

  // Refills the pages while other processes wait for a lock or for the ownership.
  Task<Status> ReadWithoutLock(Job job) {
    CheckedFile file(history_, job);
    HIVEFS_CO_TRY(co_await file.Open(O_RDONLY));
    for (uint64_t count = random_.GenerateBetween(1, 12); count > 0; --count) {
      HIVEFS_CO_TRY(co_await file.ReadRandomly());
      co_await SleepFor(random_.GenerateDuration(0s, 3ms));
    }
    co_return co_await file.Close();
  }

  Task<Status> RunTransactions(Job job) {
    CheckedFile file(history_, job);
    const bool is_writer = random_.GenerateBool(0.75);
    HIVEFS_CO_TRY(co_await file.Open(is_writer ? O_RDWR : O_RDONLY));
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
      const bool is_exclusive =
          (is_writer || kind_ == LockKind::kFlock) && random_.GenerateBool(0.8);
      const bool waits = random_.GenerateBool(0.8);
      const Status status =
          co_await job.process.Call(waits ? kWaitingLockCall : "try lock", LockFile, file.file(),
                                    kind_, is_exclusive ? F_WRLCK : F_RDLCK, waits);
      if (!waits && status.ToErrno() == EAGAIN) continue;
      HIVEFS_CO_TRY(status);
      HIVEFS_CO_TRY(co_await UseLock(job, file, is_exclusive, is_writer && is_exclusive));
      if (count == 1 && random_.GenerateBool()) break;  // The close ends the lock.
      HIVEFS_CO_TRY(
          co_await job.process.Call("unlock", LockFile, file.file(), kind_, F_UNLCK, false));
      co_await SleepBriefly();
    }
    co_return co_await file.Close();
  }

  void AddHolder(Job job, CheckedFile& file, bool is_exclusive) {
    for (const auto& [holder, is_holder_exclusive] : holders_) {
      if (!holder->IsKilled() && (is_exclusive || is_holder_exclusive)) {
        context_.ReportViolation("lock exclusion", "two processes have locked " + history_.path);
      }
    }
    holders_[&job.process] = is_exclusive;
    file.RecordLock();
  }

  Task<Status> UseLock(Job job, CheckedFile& file, bool is_exclusive, bool writes) {
    AddHolder(job, file, is_exclusive);
    const absl::Cleanup remove_holder = [&] { holders_.erase(&job.process); };
    if (random_.GenerateBool(0.7)) HIVEFS_CO_TRY(co_await file.ReadRandomly());
    co_await SleepBriefly();
    if (!writes) co_return Status();
    const uint64_t block_count = history_.GetMinBlockCount();
    if (block_count > 0 && random_.GenerateBool(store_probability_)) {
      HIVEFS_CO_TRY(co_await file.StoreBlock(random_.GenerateBelow(block_count)));
    } else {
      HIVEFS_CO_TRY(co_await file.WriteRandomly(block_count));
    }
    if (random_.GenerateBool()) HIVEFS_CO_TRY(co_await file.Sync());
    co_return co_await file.ReadRandomly();
  }

  const LockKind kind_ = random_.PickValue(
      {LockKind::kFlock, LockKind::kProcess, LockKind::kProcess, LockKind::kOpenFile});
  const double unlocked_read_probability_ = random_.PickValue({0.0, 0.4});
  const double store_probability_ = random_.PickValue({0.0, 0.3});
  std::map<const UserProcess*, bool> holders_;  // True for an exclusive lock.
};

}  // namespace

std::unique_ptr<Workload> CreateTransactionWorkload(std::shared_ptr<Scenario> scenario,
                                                    std::string directory) {
  return std::make_unique<TransactionWorkload>(std::move(scenario), std::move(directory),
                                               /*hole_probability=*/0.0);
}

}  // namespace hivefs::kernel_model
