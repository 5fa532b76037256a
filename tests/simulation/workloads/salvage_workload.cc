// Hosts write new files while their journals are evicted, damaged, restored or replaced, and
// while the hive refuses some of their records. A closed
// file must end at its path or in lost+found, unless the journal lost it. No file may hold bytes
// that were never written.

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "simulation/cluster/ownership_fault.h"
#include "simulation/workloads/tree_model.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class SalvageWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartActor([this, &host]() -> Task<> {
        bool may_have_lost_names = false;
        const auto application = [&](SimulatedMount& mount) -> Task<Status> {
          const uint64_t loss_count = mount.filesystem().GetLossCount();
          const Status status = co_await WriteFiles(host, mount);
          may_have_lost_names = loss_count != mount.filesystem().GetLossCount();
          co_return status;
        };
        const Status status = co_await host.RunApplication(application);
        const int error = status.ToErrno();
        // The disk may have failed, or the host has lost a file or a directory of this application.
        if (error == EIO || (may_have_lost_names && (error == ENOENT || error == ESTALE)))
          co_return;
        context_.CheckError(status, "salvageable_write");
      });
    }
  }

  // With no further restart, each host must be able to commit a new file.
  Task<Status> Finish() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      const auto commit_file = [&](SimulatedMount& mount) -> Task<Status> {
        const std::string path = fmt::format("{}/last-{}", directory_, random_.Generate());
        HIVEFS_CO_TRY(co_await mount.WriteFile(path, host.name()));
        co_return co_await context_.DrainHost(host, mount);
      };
      while (!(co_await host.RunApplication(commit_file)).ok()) co_await SleepFor(1s);
    }
    co_return Status();
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    TreeDescription tree;
    HIVEFS_CO_TRY(co_await DescribeMountedTree(mount, "", tree));
    std::set<std::string> complete_names;
    for (const auto& [path, description] : tree) {
      const std::string name = path.substr(path.rfind('/') + 1);
      const auto file = files_.find(absl::StrReplaceAll(name, {{".tmp", ""}, {".incomplete", ""}}));
      if (file == files_.end()) continue;
      const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
      spdlog::debug("found {} with {} of {} bytes", path, content.size(),
                    file->second.content.size());
      if (name.ends_with(".incomplete")) {
        CheckIncompleteExport(path, content, file->second);
        // The host cannot know that no other host has changed a file whose ownership it had lost.
        if (file->second.was_released && file->second.content == content)
          complete_names.insert(file->first);
        continue;
      }
      if (!file->second.content.starts_with(content)) {
        context_.ReportViolation("integrity", path + " is no prefix of the written bytes");
      }
      if (file->second.content == content) {
        complete_names.insert(name);
      } else if (file->second.is_published_by_rename && name == file->first &&
                 path.starts_with(directory_)) {
        context_.ReportViolation("atomic rename", path + " is partial");
      }
    }
    for (const auto& [name, file] : files_) {
      if (!file.is_closed || complete_names.contains(name)) continue;
      if (file.journal_loss_count != context_.GetJournalLossCount(*file.host)) continue;
      context_.ReportViolation("durability", name + " is neither at its path nor in lost+found");
    }
    co_return Status();
  }

 private:
  struct WrittenFile {
    SimulatedHost* host = nullptr;
    std::string content;
    uint64_t journal_loss_count = 0;
    bool is_closed = false;
    bool was_released = false;
    bool is_published_by_rename = false;
  };

  void CheckIncompleteExport(const std::string& path, std::string_view content,
                             const WrittenFile& file) {
    if (context_.GetJournalLossCount(*file.host) == 0 && !refused_hosts_.contains(file.host)) {
      context_.ReportViolation("durability", path + " follows no journal loss and no refusal");
    }
    const auto is_written_or_zero = [](char actual, char written) {
      return actual == written || actual == '\0';
    };
    if (!std::ranges::equal(content, file.content.substr(0, content.size()), is_written_or_zero)) {
      context_.ReportViolation("integrity", path + " has bytes that were never written");
    }
  }

  Task<Status> WriteFiles(SimulatedHost& host, SimulatedMount& mount) {
    std::string directory = directory_;
    for (uint64_t count = random_.GenerateBetween(1, 6); count > 0; --count) {
      const std::string name = fmt::format("file{}", files_.size());
      // The rename of a large file precedes the commit of its content.
      const size_t chunk_size = context_.cluster().options().chunking.mean_size;
      const bool is_large = chunk_size <= 4096 && random_.GenerateBool(0.2);
      const size_t size =
          context_.GenerateSize() + (is_large ? kLargeFileChunkCount * chunk_size : 0);
      WrittenFile& file = files_[name] = {&host, context_.GenerateContent(size),
                                          context_.GetJournalLossCount(host)};
      const std::string temporary_path = fmt::format("{}/{}.tmp", directory, name);
      if (random_.GenerateBool(0.4)) {
        directory += fmt::format("/for-{}", name);
        HIVEFS_CO_TRY(co_await mount.MakeDirectory(directory));
      }
      const std::string path = fmt::format("{}/{}", directory, name);
      file.is_published_by_rename = is_large || random_.GenerateBool(0.3);
      const std::string first_path = file.is_published_by_rename ? temporary_path : path;
      if (random_.GenerateBool(refusal_probability_)) {
        HIVEFS_CO_TRY(co_await CauseRefusal(mount, file, first_path));
      }
      HIVEFS_CO_TRY(co_await mount.WriteFile(first_path, file.content));
      if (first_path != path) HIVEFS_CO_TRY(co_await mount.Rename(first_path, path));
      spdlog::debug("closed {}", first_path);
      file.is_closed = true;
      if (random_.GenerateBool(0.3)) co_await SleepFor(random_.GenerateDuration(0s, 900ms));
    }
    co_return Status();
  }

  // Has the driver release the file at `path`, or its directory, unknown to the host.
  Task<Status> CauseRefusal(SimulatedMount& mount, WrittenFile& file, std::string path) {
    HIVEFS_CO_TRY(co_await mount.WriteFile(path, ""));
    HIVEFS_CO_TRY(co_await context_.DrainHost(*file.host, mount));
    refused_hosts_.insert(file.host);
    context_.RecordOwnershipFault(*file.host);
    file.was_released = random_.GenerateBool();
    if (!file.was_released) path.erase(path.rfind('/'));
    const InodeId inode = HIVEFS_CO_TRY(co_await mount.ResolvePath(path)).inode;
    std::ignore = co_await releases_.Submit([this, &file, inode] {
      return ReleaseWithoutOwner(context_.cluster(), *file.host, inode);
    });
    co_return Status();
  }

  const double refusal_probability_ = random_.PickValue({0.0, 0.1});
  std::map<std::string, WrittenFile> files_;
  std::set<const SimulatedHost*> refused_hosts_;
  TaskScope releases_;
};

}  // namespace

std::unique_ptr<Workload> CreateSalvageWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<SalvageWorkload>(context, std::move(directory));
}

}  // namespace hivefs
