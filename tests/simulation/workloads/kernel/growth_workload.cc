// The sole writer of a new file extends it, while a thread on its host sends the file's end with
// sendfile. Another thread has opened that descriptor, so the mount may never hear of the sender.

#include <fcntl.h>

#include "simulation/workloads/kernel/process_workload.h"
#include "simulation/workloads/kernel/register_history.h"

namespace hivefs::kernel_model {
namespace {

constexpr char kByte = 'x';

class GrowthWorkload final : public ProcessWorkload {
 public:
  using ProcessWorkload::ProcessWorkload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return SetInitialAttributes(mount, directory_, {.permissions = 0777});
  }
  Task<Status> VerifyFiles(SimulatedMount& /*mount*/) override { co_return Status(); }

 private:
  Task<> RunRandomProcess(size_t host_index) override {
    return RunProcess(host_index, "extend_file",
                      std::bind_front(&GrowthWorkload::ExtendFile, this));
  }

  Task<Status> ExtendFile(Job job) {
    const std::string path = fmt::format("{}/file{}", directory_, ++file_count_);
    File* output = HIVEFS_CO_TRY(co_await job.process.Open(path, O_WRONLY | O_CREAT | O_EXCL));
    File* input = HIVEFS_CO_TRY(co_await job.process.Open(path, O_RDONLY));
    std::vector<Future<Status>> senders;
    uint64_t size = 0;
    for (uint64_t count = random_.GenerateBetween(2, 6); count > 0; --count) {
      const std::string bytes(random_.GenerateBetween(1, 1500), kByte);
      HIVEFS_CO_TRY(CheckWriteCount(co_await job.process.Call(fmt::format("write at {}", size),
                                                              WriteFile, *output, size, bytes),
                                    bytes.size()));
      size += bytes.size();
      CheckBytes(path, HIVEFS_CO_TRY(co_await job.process.Call("read", ReadFile, *input, 0, size)));
      // Before Linux 6.12, this race is a known issue (docs/reference/known-issues.md).
      if (input->inode.kernel.IsAtLeast({6, 12})) senders.push_back(StartSender(job, *input, path));
      co_await SleepBriefly();
    }
    HIVEFS_CO_TRY(co_await job.process.Close(output));
    for (const Future<Status>& sender : senders) HIVEFS_CO_TRY(co_await sender);
    co_return co_await job.process.Close(input);
  }

  Future<Status> StartSender(Job job, File& input, const std::string& path) {
    return job.process.StartThread(
        input, [this, path, &input](UserProcess& thread) -> Task<Status> {
          CheckBytes(path,
                     HIVEFS_CO_TRY(co_await thread.Call("sendfile", SendFile, input, 0, kMiB)));
          co_return Status();
        });
  }

  void CheckBytes(const std::string& path, const std::string& bytes) {
    context_.CountEvent("workload.growth_read");
    const size_t offset = bytes.find_first_not_of(kByte);
    if (offset == std::string::npos) return;
    context_.ReportViolation("growth", fmt::format("{} has a zero at offset {}", path, offset));
  }

  uint64_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateGrowthWorkload(std::shared_ptr<Scenario> scenario,
                                               std::string directory) {
  return std::make_unique<GrowthWorkload>(std::move(scenario), std::move(directory));
}

}  // namespace hivefs::kernel_model
