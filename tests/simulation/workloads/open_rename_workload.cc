// Every host renames new, synced files while another thread keeps changing them. After any crash,
// the synced bytes are under the new name, or under the old one if the rename did not return.

#include <fcntl.h>

#include <cerrno>
#include <deque>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kMaxFileCount = 60;
constexpr int kMaxChangeCount = 20;

class OpenRenameWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "open_rename", [this, &host](SimulatedMount& mount) {
        return PublishFile(host, mount);
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (const TrackedFile& file : files_) {
      if (!file.is_synced) continue;
      Result<std::string> content = co_await mount.ReadFile(file.path);
      if (content.status().ToErrno() == ENOENT && !file.is_renamed) {
        content = co_await mount.ReadFile(file.path + ".tmp");
      }
      if (!content.ok() || !content->starts_with(file.content)) {
        context_.ReportViolation("durability", file.path + " lacks its synced bytes");
      }
    }
    co_return Status();
  }

 private:
  struct TrackedFile {
    std::string path;
    std::string content;
    bool is_synced = false;
    bool is_renamed = false;
  };

  Task<Status> PublishFile(SimulatedHost& host, SimulatedMount& mount) {
    if (files_.size() == kMaxFileCount) co_return Status();
    const size_t size = kLargeFileChunkCount * context_.cluster().options().chunking.mean_size;
    TrackedFile& file = files_.emplace_back(fmt::format("{}/{}", directory_, files_.size()),
                                            random_.GenerateBytes(size));
    const FileHandleId handle =
        HIVEFS_CO_TRY(co_await mount.Open(file.path + ".tmp", O_WRONLY | O_CREAT));
    const auto rename_file = [&]() -> Task<Status> {
      HIVEFS_CO_TRY(co_await mount.Rename(file.path + ".tmp", file.path));
      file.is_renamed = true;
      context_.ReportConfirmation(host);
      co_return Status();
    };
    Status status = co_await mount.filesystem().Write(handle, 0, Buffer::CopyFrom(file.content));
    if (status.ok()) status = co_await mount.filesystem().Sync(handle);
    file.is_synced = status.ok();
    if (status.ok()) {
      std::vector<Task<Status>> threads;
      threads.push_back(ChangeTail(mount.filesystem(), handle, size));
      threads.push_back(rename_file());
      status = co_await AwaitAllOk(std::move(threads));
    }
    co_await SleepFor(random_.GenerateDuration(0s, 20ms));
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    co_return status;
  }

  Task<Status> ChangeTail(Filesystem& filesystem, FileHandleId handle, uint64_t offset) {
    for (int index = 0; index < kMaxChangeCount; ++index) {
      const Buffer bytes =
          Buffer::FromString(random_.GenerateBytes(random_.GenerateBetween(1, 64)));
      HIVEFS_CO_TRY(co_await filesystem.Allocate(handle, 0, offset, bytes.size()));
      if (random_.GenerateBool(0.2))
        HIVEFS_CO_TRY(co_await filesystem.Write(handle, offset, bytes));
      offset += bytes.size();
      co_await SleepFor(random_.GenerateDuration(0s, 1ms));
    }
    co_return Status();
  }

  std::deque<TrackedFile> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateOpenRenameWorkload(WorkloadContext& context,
                                                   std::string directory) {
  return std::make_unique<OpenRenameWorkload>(context, std::move(directory));
}

}  // namespace hivefs
