// Hosts fill a project beyond its limits and remove files again, while an operator changes the
// limits and creates and removes a nested project. Only an open or a write may get EDQUOT, every
// accepted file must survive, and the usage must equal that of the files.

#include <fcntl.h>

#include <cerrno>

#include "admin/projects.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kQuotaDirectoryCount = 3;

class QuotaWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    for (size_t index = 0; index < kQuotaDirectoryCount; ++index)
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(fmt::format("{}/{}", directory_, index)));
    co_return Status();
  }

  void StartActors() override {
    context_.StartActor(std::bind_front(&QuotaWorkload::ChangeProjects, this));
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "quota", [this, &host](SimulatedMount& mount) {
        return random_.GenerateBool(0.75) ? AddFile(host, mount) : RemoveFile(host, mount);
      });
    }
  }

  Task<Status> Finish() override {
    ShardRouter& router = context_.cluster().router();
    SimulatedHost& host = context_.cluster().hosts().front();
    const auto create_file = [&](SimulatedMount& mount) {
      return mount.WriteFile(directory_ + "/0/final", "final");
    };
    // The project has directories, so it is beyond this limit. A fault can delay its enforcement.
    for (const uint64_t max_inode_count : {1, 0}) {
      const ChangeProjectRequest request{project_, {0, max_inode_count}};
      HIVEFS_CO_TRY(co_await router.Call(kControlShard, request));
      while ((co_await host.RunApplication(create_file)).ToErrno() !=
             (max_inode_count == 0 ? 0 : EDQUOT)) {
        std::ignore = co_await host.RunApplication(
            [&](SimulatedMount& mount) { return mount.Remove(directory_ + "/0/final"); });
        co_await SleepFor(100ms);
      }
    }
    co_return Status();
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (const auto& [host, files] : confirmed_files_) {
      for (const auto& [path, content] : files) {
        if (HIVEFS_CO_TRY((co_await mount.ReadFile(path))) != content)
          co_return MakeError(ErrorCode::kCorruption, "{} has lost accepted bytes", path);
      }
    }
    expected_usage_ = {};
    co_return co_await CountUsage(mount, directory_);
  }

  Task<Status> VerifyPool() override {
    ShardRouter& router = context_.cluster().router();
    for (const auto& [report, path] :
         HIVEFS_CO_TRY(co_await ListProjects(router, kNoDeadline)).projects) {
      if (report.info.id != project_ || report.usage == expected_usage_) continue;
      co_return MakeError(ErrorCode::kCorruption,
                          "{} has {} bytes in {} inodes, and a usage of {} in {}", path,
                          expected_usage_.mapped_bytes, expected_usage_.inode_count,
                          report.usage.mapped_bytes, report.usage.inode_count);
    }
    co_return Status();
  }

 private:
  Task<> ChangeProjects() {
    ShardRouter& router = context_.cluster().router();
    const TimePoint deadline = GetTime() + random_.PickValue<Duration>({5ms, 15s, 15s});
    Status status;
    if (random_.GenerateBool()) {
      const ProjectChange change{random_.GenerateBelow(10) * context_.GenerateSize(),
                                 random_.GenerateBelow(40)};
      status =
          (co_await router.Call(kControlShard, ChangeProjectRequest{project_, change})).status();
    } else if (const auto nested = co_await GetProjectByName(router, "nested", kNoDeadline);
               nested.ok()) {
      status = co_await RemoveProject(router, *nested, deadline);
    } else {
      status =
          (co_await CreateProject(router, "nested", directory_ + "/nested", {}, deadline)).status();
    }
    // An interrupted creation can complete late.
    if (status.code() != ErrorCode::kAlreadyExists) context_.CheckError(status, "project_change");
  }

  Task<Status> AddFile(SimulatedHost& host, SimulatedMount& mount) {
    std::string path = fmt::format("{}/{}/{}", directory_,
                                   random_.GenerateBelow(kQuotaDirectoryCount), ++file_count_);
    // In a new directory, the create is a record.
    if (random_.GenerateBool(0.3)) {
      if (const Status status = co_await mount.MakeDirectory(path); !status.ok())
        co_return IgnoreRefusal(status);
      path += "/file";
    }
    const Result<FileHandleId> handle = co_await mount.Open(path, O_WRONLY | O_CREAT);
    if (!handle.ok()) co_return IgnoreRefusal(handle.status());
    std::string content;
    Status status;
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0 && status.ok(); --count) {
      const std::string bytes =
          context_.GenerateContent(std::min<size_t>(context_.GenerateSize(), 64 * kKiB));
      status = co_await mount.filesystem().Write(*handle, content.size(), Buffer::CopyFrom(bytes));
      if (status.ok()) content += bytes;
      co_await context_.SleepRandomly();
    }
    HIVEFS_CO_TRY(co_await mount.Close(*handle));
    confirmed_files_[host.name()].emplace_back(path, std::move(content));
    context_.ReportConfirmation(host);
    co_return IgnoreRefusal(status);
  }

  Task<Status> RemoveFile(SimulatedHost& host, SimulatedMount& mount) {
    auto& files = confirmed_files_[host.name()];
    if (files.empty()) co_return Status();
    std::swap(random_.PickElement(files), files.back());
    const std::string path = files.back().first;
    files.pop_back();
    co_return co_await mount.Remove(path);
  }

  Status IgnoreRefusal(const Status& status) {
    if (status.ToErrno() != EDQUOT) return status;
    context_.CountEvent("error.quota");
    return {};
  }

  Task<Status> CountUsage(SimulatedMount& mount, std::string path) {
    if (path == directory_ + "/nested") co_return Status();
    const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
    expected_usage_.AddUsage({target.attributes.mapped_bytes, 1}, 1);
    if (!S_ISDIR(target.attributes.mode)) co_return Status();
    const auto names = HIVEFS_CO_TRY(co_await mount.ListDirectory(target.inode));
    for (const std::string& name : names)
      HIVEFS_CO_TRY(co_await CountUsage(mount, fmt::format("{}/{}", path, name)));
    co_return Status();
  }

  // By host: each path with its content.
  std::map<std::string, std::vector<std::pair<std::string, std::string>>> confirmed_files_;
  uint64_t file_count_ = 0;
  ProjectUsage expected_usage_;
};

}  // namespace

std::unique_ptr<Workload> CreateQuotaWorkload(WorkloadContext& context, std::string directory) {
  auto workload = std::make_unique<QuotaWorkload>(context, std::move(directory));
  workload->needs_project = true;
  return workload;
}

}  // namespace hivefs
