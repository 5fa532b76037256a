// Hosts fill a small pool until they get ENOSPC, and then delete their oldest files. Deletion must
// keep working, and every closed file must reach the hive once there is space.

#include <cerrno>

#include "admin/maintenance.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kMaxWrittenFileSize = 64 * kKiB;
constexpr int kKeptFileCount = 3;

class FullPoolWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "fill_pool", [this, &host](SimulatedMount& mount) {
        return WriteFiles(mount, files_[host.name()]);
      });
    }
  }

  Task<Status> Finish() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      HIVEFS_CO_TRY(co_await host.RunApplication(
          [&](SimulatedMount& mount) { return RemoveOldFiles(mount, files_[host.name()]); }));
    }
    co_return (co_await SettlePool(context_.cluster().router(), false, LogStep)).status();
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (const auto& [host_name, files] : files_) {
      for (const WrittenFile& file : files) {
        if (!file.confirmed_content) continue;
        const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(file.path));
        if (content != file.confirmed_content) context_.ReportViolation("durability", file.path);
      }
    }
    co_return Status();
  }

 private:
  struct WrittenFile {
    std::string path;
    std::optional<std::string> confirmed_content;
  };

  Task<Status> WriteFiles(SimulatedMount& mount, std::deque<WrittenFile>& files) {
    for (uint64_t count = random_.GenerateBetween(1, 4); count > 0; --count) {
      files.push_back({fmt::format("{}/{}", directory_, ++file_count_)});
      std::string content = random_.GenerateBytes(random_.GenerateBetween(1, kMaxWrittenFileSize));
      const Status status = co_await mount.WriteFile(files.back().path, content);
      if (status.ToErrno() == ENOSPC) {
        context_.CountEvent("branch.pool_full");
        co_return random_.GenerateBool(0.2) ? co_await RemoveOldFiles(mount, files) : Status();
      }
      HIVEFS_CO_TRY(status);
      files.back().confirmed_content = std::move(content);
    }
    co_return Status();
  }

  static Task<Status> RemoveOldFiles(SimulatedMount& mount, std::deque<WrittenFile>& files) {
    const auto is_confirmed = [](const auto& file) { return file.confirmed_content.has_value(); };
    for (; std::ranges::count_if(files, is_confirmed) > kKeptFileCount; files.pop_front()) {
      files.front().confirmed_content.reset();
      const Status status = co_await mount.Remove(files.front().path);
      if (status.ToErrno() != ENOENT) HIVEFS_CO_TRY(status);
    }
    co_return Status();
  }

  std::map<std::string, std::deque<WrittenFile>> files_;  // By host name, oldest first.
  uint64_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateFullPoolWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<FullPoolWorkload>(context, std::move(directory));
}

}  // namespace hivefs
