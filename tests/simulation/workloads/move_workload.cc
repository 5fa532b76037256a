// Every host moves the same few directories into each other. Each must stay reachable exactly once.

#include <fmt/ranges.h>

#include <cerrno>

#include "simulation/workloads/tree_model.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kDirectoryCount = 4;
// The hosts start their moves at multiples of this time, so that the moves race.
constexpr Duration kMoveAlignment = 500ms;

class MoveWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    const AttributeReply root = HIVEFS_CO_TRY(co_await mount.ResolvePath(directory_));
    root_inode_ = root.inode;
    while (directories_.size() < kDirectoryCount) {
      const std::string name = std::to_string(directories_.size());
      const EntryReply entry = HIVEFS_CO_TRY(
          co_await mount.filesystem().MakeNode({}, root_inode_, name, S_IFDIR | 0755));
      directories_.push_back({name, entry.target.inode});
    }
    co_return Status();
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "directory_move",
                                std::bind_front(&MoveWorkload::MoveDirectory, this));
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    TreeDescription tree;
    HIVEFS_CO_TRY(co_await DescribeMountedTree(mount, directory_, tree));
    for (const Directory& directory : directories_) {
      const auto count = std::ranges::count_if(
          tree, [&](const auto& entry) { return entry.first.ends_with("/" + directory.name); });
      if (count == 1) continue;
      context_.ReportViolation("reachability", fmt::format("directory {} has {} paths in {}",
                                                           directory.name, count, tree));
    }
    co_return Status();
  }

 private:
  struct Directory {
    std::string name;
    InodeId inode;
  };

  Task<Status> MoveDirectory(SimulatedMount& mount) {
    const Directory& source = random_.PickElement(directories_);
    const InodeId target = random_.PickElement(directories_).inode;
    const auto dot_entries = HIVEFS_CO_TRY(
        co_await mount.filesystem().ReadDirectory(source.inode, 0, 2, /*with_attributes=*/false));
    co_await SleepFor(kMoveAlignment - context_.GetElapsedTime() % kMoveAlignment);
    const InodeId parent = dot_entries.at(1).inode;
    const InodeId new_parent = target == source.inode ? root_inode_ : target;
    if (parent == new_parent) co_return Status();
    const Status status =
        co_await mount.filesystem().Rename(parent, source.name, new_parent, source.name);
    if (status.ToErrno() == EINVAL) context_.CountEvent("branch.rename_cycle_refused");
    co_return status.ToErrno() == EINVAL || status.ToErrno() == ENOENT ? Status() : status;
  }

  InodeId root_inode_;
  std::vector<Directory> directories_;
};

}  // namespace

std::unique_ptr<Workload> CreateMoveWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<MoveWorkload>(context, std::move(directory));
}

}  // namespace hivefs
