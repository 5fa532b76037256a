// Hosts write new files while their journals are evicted, damaged, restored or replaced. A closed
// file must end at its path or in lost+found, unless the journal lost it. No file may hold bytes
// that were never written.

#include <absl/strings/str_replace.h>
#include <spdlog/spdlog.h>

#include <cerrno>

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
        const Status status = co_await host.RunApplication(
            std::bind_front(&SalvageWorkload::WriteFiles, this, std::cref(host)));
        // An evicted mount, or one with a failed disk, refuses changes until it restarts.
        if (status.code() == ErrorCode::kFenced || status.ToErrno() == EIO) co_return;
        context_.CheckError(status, "salvageable_write");
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    TreeDescription tree;
    HIVEFS_CO_TRY(co_await DescribeMountedTree(mount, "", tree));
    std::set<std::string> complete_names;
    for (const auto& [path, description] : tree) {
      const std::string name = path.substr(path.rfind('/') + 1);
      const auto file = files_.find(absl::StrReplaceAll(name, {{".tmp", ""}}));
      if (file == files_.end()) continue;
      const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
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
    const SimulatedHost* host = nullptr;
    std::string content;
    uint64_t journal_loss_count = 0;
    bool is_closed = false;
    bool is_published_by_rename = false;
  };

  Task<Status> WriteFiles(const SimulatedHost& host, SimulatedMount& mount) {
    std::string directory = directory_;
    for (uint64_t count = random_.GenerateBetween(1, 6); count > 0; --count) {
      const std::string name = fmt::format("file{}", files_.size());
      // The rename of a large file precedes the commit of its content.
      const size_t chunk_size = context_.cluster().options().chunking.mean_size;
      const bool is_large = chunk_size <= 4096 && random_.GenerateBool(0.2);
      const size_t size =
          context_.GenerateSize() + (is_large ? kMinEarlyRenameChunkCount * chunk_size : 0);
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
      HIVEFS_CO_TRY(co_await mount.WriteFile(first_path, file.content));
      if (first_path != path) HIVEFS_CO_TRY(co_await mount.Rename(first_path, path));
      spdlog::debug("closed {}", first_path);
      file.is_closed = true;
      if (random_.GenerateBool(0.3)) co_await SleepFor(random_.GenerateDuration(0s, 900ms));
    }
    co_return Status();
  }

  std::map<std::string, WrittenFile> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateSalvageWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<SalvageWorkload>(context, std::move(directory));
}

}  // namespace hivefs
