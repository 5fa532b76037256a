// One host appends more than its journal holds. The file must be a prefix of what was written, and
// no shorter than what was synced.

#include <fcntl.h>

#include <cerrno>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kMaxWriteSize = 256 * kKiB;

class StreamWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override { return mount.WriteFile(path_, ""); }

  void StartActors() override {
    start_time_ = context_.GetElapsedTime() + random_.GenerateDuration(0s, 10s);
    context_.StartApplication(random_.PickElement(context_.cluster().hosts()), "stream",
                              std::bind_front(&StreamWorkload::AppendToFile, this));
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path_));
    if (!written_content_.starts_with(content)) {
      context_.ReportViolation("integrity", path_ + " is no prefix of the written bytes");
    } else if (content.size() < synced_size_) {
      context_.ReportViolation("durability", fmt::format("{} has {} of {} synced bytes", path_,
                                                         content.size(), synced_size_));
    }
    synced_size_ = content.size();
    written_content_ = std::move(content);
    co_return Status();
  }

 private:
  Task<Status> AppendToFile(SimulatedMount& mount) {
    if (synced_size_ < written_content_.size()) HIVEFS_CO_TRY(co_await VerifyFiles(mount));
    const uint64_t final_size = context_.cluster().options().host.journal_size * 3 / 2;
    if (context_.GetElapsedTime() < start_time_ || synced_size_ >= final_size) co_return Status();
    Filesystem& filesystem = mount.filesystem();
    const FileHandleId handle = HIVEFS_CO_TRY(co_await mount.Open(path_, O_WRONLY));
    while (written_content_.size() < final_size) {
      const uint64_t offset = written_content_.size();
      const std::string bytes = context_.GenerateContent(random_.GenerateBetween(1, kMaxWriteSize));
      written_content_ += bytes;
      const Duration start_time = context_.GetElapsedTime();
      HIVEFS_CO_TRY(co_await filesystem.Write(handle, offset, Buffer::CopyFrom(bytes)));
      if (context_.GetElapsedTime() > start_time + 1s) context_.CountEvent("branch.writer_blocked");
      if (random_.GenerateBool(0.2)) {
        HIVEFS_CO_TRY(co_await filesystem.Sync(handle));
        synced_size_ = written_content_.size();
      }
      if (random_.GenerateBool(0.3)) co_await context_.SleepRandomly();
    }
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    synced_size_ = written_content_.size();
    co_return Status();
  }

  const std::string path_ = directory_ + "/file";
  Duration start_time_{};
  std::string written_content_;
  size_t synced_size_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateStreamWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<StreamWorkload>(context, std::move(directory));
}

}  // namespace hivefs
