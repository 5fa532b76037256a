// Every host runs jobs, each a sequence of changes of names in new, existing and shared
// directories. A host that sees one change of a job must then see all earlier ones.

#include <absl/cleanup/cleanup.h>

#include <cerrno>
#include <deque>
#include <ranges>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class NameSequenceWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(
          host, "sequence", [this, &host](SimulatedMount& mount) { return RunJob(host, mount); });
      context_.StartApplication(host, "sequence_read", [this, &host](SimulatedMount& mount) {
        return CheckRecentJob(host, mount);
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (const Job& job : jobs_) HIVEFS_CO_TRY(co_await CheckJob(mount, job));
    co_return Status();
  }

 private:
  static constexpr size_t kMaxJobCount = 40;
  // More than the removals after which a host acquires the remaining files.
  static constexpr size_t kRemovedFileCount = 40;

  // No later change reverts it.
  struct Change {
    std::string path;
    bool is_removal = false;
  };

  struct Job {
    const SimulatedHost* host = nullptr;
    std::string prefix;
    std::vector<Change> changes;  // Each but the last has succeeded.
    bool is_running = true;
  };

  Task<Status> RunJob(SimulatedHost& host, SimulatedMount& mount) {
    if (jobs_.size() == kMaxJobCount) co_return Status();
    Job& job = jobs_.emplace_back(&host, fmt::format("{}/{}", directory_, jobs_.size()));
    const absl::Cleanup end_job = [&] { job.is_running = false; };
    if (random_.GenerateBool(0.2)) HIVEFS_CO_TRY(co_await RunRemovals(mount, job));
    std::vector<std::string> prefixes{job.prefix + "."};
    for (const char* suffix : {".a", ".b"}) {
      job.changes.push_back({job.prefix + suffix});
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(job.prefix + suffix));
      prefixes.push_back(job.prefix + suffix + "/");
    }
    for (uint64_t count = random_.GenerateBetween(2, 6); count > 0; --count) {
      const std::string path = random_.PickElement(prefixes) + std::to_string(count);
      job.changes.push_back({path});
      HIVEFS_CO_TRY(co_await CreateName(mount, path));
    }
    context_.ReportConfirmation(host);
    co_return Status();
  }

  Task<Status> RunRemovals(SimulatedMount& mount, Job& job) {
    const std::string directory = job.prefix + ".old";
    HIVEFS_CO_TRY(co_await mount.MakeDirectory(directory));
    for (size_t index = 0; index < kRemovedFileCount; ++index) {
      HIVEFS_CO_TRY(co_await mount.WriteFile(fmt::format("{}/{}", directory, index), ""));
    }
    HIVEFS_CO_TRY(co_await mount.filesystem().Drain());
    co_await SleepFor(2s);  // The host releases the directory.
    const InodeId inode = HIVEFS_CO_TRY(co_await mount.ResolvePath(directory)).inode;
    const auto entries = HIVEFS_CO_TRY(co_await mount.filesystem().ReadDirectory(
        inode, /*cookie=*/0, 2 * kRemovedFileCount, /*with_attributes=*/true));
    for (const ListedEntry& entry : entries) {
      if (entry.name.starts_with('.')) continue;
      job.changes.push_back({directory + "/" + entry.name, /*is_removal=*/true});
      HIVEFS_CO_TRY(co_await mount.Remove(job.changes.back().path));
    }
    co_return Status();
  }

  Task<Status> CreateName(SimulatedMount& mount, std::string path) {
    const uint64_t kind = random_.GenerateBelow(5);
    if (kind == 0) co_return co_await mount.MakeDirectory(path);
    const std::string content = random_.GenerateBytes(random_.GenerateBelow(100));
    if (kind == 1) co_return co_await mount.WriteFile(path, content);
    const auto entry = HIVEFS_CO_TRY(co_await mount.ResolveParent(path));
    Filesystem& filesystem = mount.filesystem();
    if (kind == 2) {
      co_return (co_await filesystem.MakeSymlink({}, entry.parent, entry.name, "target")).status();
    }
    HIVEFS_CO_TRY(co_await mount.WriteFile(path + ".tmp", content));
    if (kind == 3) co_return co_await mount.Rename(path + ".tmp", path);
    const InodeId file = HIVEFS_CO_TRY(co_await mount.ResolvePath(path + ".tmp")).inode;
    co_return (co_await filesystem.Link(file, entry.parent, entry.name)).status();
  }

  Task<Status> CheckRecentJob(const SimulatedHost& reader, SimulatedMount& mount) {
    if (jobs_.empty()) co_return Status();
    const size_t age = random_.GenerateBelow(std::min<size_t>(jobs_.size(), 4));
    const Job& job = jobs_[jobs_.size() - 1 - age];
    // A read would end the ownerships of a running job.
    if (job.is_running || job.host == &reader) co_return Status();
    co_return co_await CheckJob(mount, job);
  }

  Task<Status> CheckJob(SimulatedMount& mount, const Job& job) {
    const Change* visible_change = nullptr;
    for (const Change& change : job.changes | std::views::reverse) {
      const Status status = (co_await mount.ResolvePath(change.path)).status();
      if (status.ToErrno() != ENOENT) HIVEFS_CO_TRY(status);
      if (status.ok() != change.is_removal) {
        visible_change = &change;
      } else if (visible_change != nullptr) {
        context_.ReportViolation("name order", fmt::format("the change of {} precedes that of {}",
                                                           visible_change->path, change.path));
      }
    }
    co_return Status();
  }

  std::deque<Job> jobs_;
};

}  // namespace

std::unique_ptr<Workload> CreateNameSequenceWorkload(WorkloadContext& context,
                                                     std::string directory) {
  return std::make_unique<NameSequenceWorkload>(context, std::move(directory));
}

}  // namespace hivefs
