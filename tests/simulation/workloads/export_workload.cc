// Hosts take turns to overwrite parts of a few files, while their journals are evicted, damaged and
// swapped with copies, and their ownerships end unnoticed. Each file, and each export that is not
// marked as incomplete, must be a version that some host had, and never one host's changes on top
// of another's version.

#include <fcntl.h>

#include <cerrno>
#include <set>

#include "simulation/cluster/ownership_fault.h"
#include "simulation/workloads/tree_model.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr std::string_view kFirstByte = "x";

class ExportWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    for (const std::string& name : names_) {
      versions_[name] = {DescribeContent(kFirstByte)};
      HIVEFS_CO_TRY(co_await mount.WriteFile(directory_ + "/" + name, std::string(kFirstByte)));
      inodes_.push_back(HIVEFS_CO_TRY(co_await mount.ResolvePath(directory_ + "/" + name)).inode);
    }
    co_return Status();
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartActor([this, &host]() -> Task<> {
        const Status status = co_await host.RunApplication([&](SimulatedMount& mount) {
          context_.AcknowledgeLoss(host, mount);  // Otherwise no reverted file could be opened.
          return UpdateFile(mount);
        });
        if (status.ToErrno() != EIO) context_.CheckError(status, "exportable_overwrite");
      });
      if (random_.GenerateBool(0.7)) continue;
      context_.StartActor([this, &host]() -> Task<> {
        co_await SleepFor(random_.GenerateDuration(0s, 3s));
        const InodeId inode = random_.PickElement(inodes_);
        context_.RecordOwnershipFault(host);
        std::ignore = co_await ReleaseWithoutOwner(context_.cluster(), host, inode);
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    TreeDescription tree;
    HIVEFS_CO_TRY(co_await DescribeMountedTree(mount, "", tree));
    for (const auto& [path, description] : tree) {
      const auto versions = versions_.find(path.substr(path.rfind('/') + 1));
      if (versions == versions_.end()) continue;
      const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(path));
      if (!versions->second.contains(DescribeContent(content))) {
        context_.ReportViolation("integrity", path + " is a version that no host had");
      }
    }
    co_return Status();
  }

 private:
  Task<Status> UpdateFile(SimulatedMount& mount) {
    const std::string name = random_.PickElement(names_);
    const FileHandleId handle = HIVEFS_CO_TRY(co_await mount.Open(directory_ + "/" + name, O_RDWR));
    const Status status = co_await OverwriteRanges(mount, handle, versions_[name]);
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    co_return status;
  }

  Task<Status> OverwriteRanges(SimulatedMount& mount, FileHandleId handle,
                               std::set<std::string>& versions) {
    // This write changes no byte, and acquires the ownership before the read.
    HIVEFS_CO_TRY(co_await mount.filesystem().Write(handle, 0, Buffer::CopyFrom(kFirstByte)));
    std::string content = HIVEFS_CO_TRY(co_await mount.ReadAll(handle));
    for (uint64_t count = random_.GenerateBetween(1, 8); count > 0; --count) {
      const size_t offset =
          random_.GenerateBetween(1, std::min(content.size(), context_.GenerateSize()));
      const std::string bytes = context_.GenerateContent(random_.GenerateBetween(1, 4 * kKiB));
      OverwriteBytes(content, offset, bytes);
      versions.insert(DescribeContent(content));
      HIVEFS_CO_TRY(co_await mount.filesystem().Write(handle, offset, Buffer::CopyFrom(bytes)));
      HIVEFS_CO_TRY(co_await mount.filesystem().Sync(handle));
      co_await SleepFor(random_.GenerateDuration(0s, 300ms));
    }
    co_return Status();
  }

  std::vector<std::string> names_{"image0", "image1"};
  std::vector<InodeId> inodes_;
  std::map<std::string, std::set<std::string>> versions_;
};

}  // namespace

std::unique_ptr<Workload> CreateExportWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<ExportWorkload>(context, std::move(directory));
}

}  // namespace hivefs
