// Every host increments one counter under a file lock, through a descriptor that stays open between
// locks, as SQLite does. No two hosts may hold the lock, and no increment may be lost.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class LockWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    HIVEFS_CO_TRY(co_await mount.WriteFile(lock_path_, ""));
    co_return co_await mount.WriteFile(path_, "0");
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "locked_increment",
                                std::bind_front(&LockWorkload::RunTransactions, this));
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path_));
    CheckCounter(content);
    co_return Status();
  }

 private:
  Task<Status> RunTransactions(SimulatedMount& mount) {
    const FileHandleId handle = HIVEFS_CO_TRY(co_await mount.Open(lock_path_, O_RDWR));
    Status status;
    for (uint64_t count = random_.GenerateBetween(1, 4); count > 0 && status.ok(); --count) {
      status = co_await SetLock(mount, handle, LockType::kExclusive);
      if (!status.ok()) break;
      status = co_await (lock_path_ == path_ ? IncrementCounter(mount, handle)
                                             : OpenAndIncrementCounter(mount));
      HIVEFS_CO_TRY(co_await SetLock(mount, handle, LockType::kUnlock));
      co_await context_.SleepRandomly();
    }
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    co_return status;
  }

  Task<Status> SetLock(SimulatedMount& mount, FileHandleId handle, LockType type) const {
    FileLock lock;
    lock.type = type;
    lock.is_flock = is_flock_;
    return mount.filesystem().SetLock({}, handle, lock, /*wait=*/true);
  }

  // The read-only open does not wait for a silent owner, so it relies on the lock alone.
  Task<Status> OpenAndIncrementCounter(SimulatedMount& mount) {
    CheckCounter(HIVEFS_CO_TRY(co_await mount.ReadFile(path_)));
    const FileHandleId handle = HIVEFS_CO_TRY(co_await mount.Open(path_, O_RDWR));
    const Status status = co_await IncrementCounter(mount, handle);
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    co_return status;
  }

  Task<Status> IncrementCounter(SimulatedMount& mount, FileHandleId handle) {
    spdlog::debug("locked {}", path_);
    if (++holder_count_ > 1) context_.ReportViolation("locks", "two hosts have locked " + path_);
    const absl::Cleanup release_lock = [this] { --holder_count_; };
    const std::string content = HIVEFS_CO_TRY(co_await mount.ReadAll(handle));
    CheckCounter(content);
    if (random_.GenerateBool(0.2)) co_await context_.SleepRandomly();
    const std::string new_content = std::to_string(++last_written_value_);
    possible_contents_.insert(new_content);
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(handle, 0, Buffer::CopyFrom(new_content)));
    HIVEFS_CO_TRY(co_await mount.filesystem().Sync(handle));
    spdlog::debug("changed {} from {} to {}", path_, content, new_content);
    possible_contents_ = {new_content};
    co_return Status();
  }

  void CheckCounter(const std::string& content) {
    if (possible_contents_.contains(content)) return;
    context_.ReportViolation("locks", fmt::format("{} reads as {:?} under the lock; expected {}",
                                                  path_, content, *possible_contents_.begin()));
  }

  const std::string path_ = directory_ + "/counter";
  const std::string lock_path_ = random_.GenerateBool() ? path_ : directory_ + "/lock";
  const bool is_flock_ = random_.GenerateBool();
  int holder_count_ = 0;
  uint64_t last_written_value_ = 0;
  std::set<std::string> possible_contents_{"0"};
};

}  // namespace

std::unique_ptr<Workload> CreateLockWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<LockWorkload>(context, std::move(directory));
}

}  // namespace hivefs
