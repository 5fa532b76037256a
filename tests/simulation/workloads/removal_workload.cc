// Hosts remove a tree in listing order, as `rm -rf` does, so that they acquire its directories and
// journal the removals. Meanwhile all hosts add files to it. No name is used twice. No host may
// own a directory that two hosts have changed.

#include <cerrno>

#include "protocol/metadata_admin.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class RemovalWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    context_.StartActor([this] { return CheckSharedDirectories(); });
    for (SimulatedHost& host : context_.cluster().hosts()) {
      // One actor makes all of a host's changes, since the kernel serializes those of a directory.
      context_.StartApplication(host, "tree_removal", [this, &host](SimulatedMount& mount) {
        return IgnoreRaceErrors(random_.GenerateBool(0.75)
                                    ? AddFiles(host, mount)
                                    : RemoveChildren(host, mount, directory_));
      });
      context_.StartApplication(host, "removal_check", [this](SimulatedMount& mount) {
        return IgnoreRaceErrors(CheckRecentFiles(mount));
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (const TrackedFile& file : files_) HIVEFS_CO_TRY(co_await CheckFile(mount, file, true));
    co_return Status();
  }

 private:
  static constexpr size_t kMaxFileCount = 600;

  struct Change {
    const SimulatedHost* host = nullptr;
    Duration start_time = Duration::max();
    Duration confirm_time = Duration::max();
  };
  struct TrackedFile {
    std::string path;
    Change creation;
    Change removal;
    bool may_be_removed = false;
  };

  static Task<Status> IgnoreRaceErrors(Task<Status> task) {
    const Status status = co_await task;
    const bool is_race =
        std::ranges::count(std::array{ENOENT, ENOTEMPTY, ESTALE}, status.ToErrno()) > 0;
    co_return is_race ? Status() : status;
  }

  Task<Status> AddFiles(const SimulatedHost& host, SimulatedMount& mount) {
    if (files_.size() >= kMaxFileCount) co_return Status();
    std::string directory = fmt::format("{}/d{}", directory_, directory_count_);
    if (random_.GenerateBool(0.7)) {
      directory = fmt::format("{}/d{}", directory_, ++directory_count_);
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(directory));
    }
    const InodeId id = HIVEFS_CO_TRY(co_await mount.ResolvePath(directory)).inode;
    for (uint64_t count = random_.GenerateBetween(1, 12); count > 0; --count) {
      TrackedFile& file = files_.emplace_back(fmt::format("{}/{}", directory, files_.size()),
                                              Change{&host, context_.GetElapsedTime()});
      HIVEFS_CO_TRY(co_await mount.WriteFile(file.path, file.path));
      file.creation.confirm_time = context_.GetElapsedTime();
      writer_names_[id].insert(host.name());
    }
    co_return Status();
  }

  Task<Status> RemoveChildren(const SimulatedHost& host, SimulatedMount& mount, std::string path) {
    if (path == directory_) co_await SleepFor(random_.GenerateDuration(0s, 3s));
    Filesystem& filesystem = mount.filesystem();
    const InodeId directory = HIVEFS_CO_TRY(co_await mount.ResolvePath(path)).inode;
    const auto entries =
        HIVEFS_CO_TRY(co_await filesystem.ReadDirectory(directory, 0, kMaxFileCount, true));
    for (const ListedEntry& entry : entries) {
      if (entry.name.starts_with('.')) continue;
      if (entry.name.starts_with('d')) {
        HIVEFS_CO_TRY(co_await RemoveChildren(host, mount, path + "/" + entry.name));
        HIVEFS_CO_TRY(co_await filesystem.RemoveDirectory(directory, entry.name));
        continue;
      }
      TrackedFile& file = files_[std::stoul(entry.name)];
      file.may_be_removed = true;
      const Duration start_time = context_.GetElapsedTime();
      const uint64_t record_count = filesystem.GetHostStatus().backlog_record_count;
      HIVEFS_CO_TRY(co_await filesystem.Unlink(directory, entry.name));
      if (filesystem.GetHostStatus().backlog_record_count > record_count)
        context_.CountEvent("branch.journaled_tree_removal");
      if (file.removal.host != nullptr)
        context_.ReportViolation("exclusive writes", file.path + " was removed twice");
      file.removal = {&host, start_time, context_.GetElapsedTime()};
    }
    co_return Status();
  }

  Task<> CheckSharedDirectories() {
    ShardRouter& router = context_.cluster().router();
    for (const auto& [id, names] : writer_names_) {
      if (names.size() < 2) continue;
      const InspectInodesRequest request{{id}};
      const auto reply =
          co_await router.Call(router.GetShardMap()->GetMetadataShard(id).id, request);
      if (reply.ok() && !reply->inodes.empty() && reply->inodes.front().owner.journal) {
        context_.ReportViolation("directory ownership",
                                 fmt::format("shared inode {} is owned", id));
      }
    }
  }

  Task<Status> CheckRecentFiles(SimulatedMount& mount) {
    if (files_.empty()) co_return Status();
    const size_t age = random_.GenerateBelow(std::min<size_t>(files_.size(), 60));
    co_return co_await CheckFile(mount, files_[files_.size() - 1 - age], false);
  }

  Task<Status> CheckFile(SimulatedMount& mount, const TrackedFile& file, bool is_final) {
    const Duration start_time = context_.GetElapsedTime();
    const Status status = (co_await mount.ResolvePath(file.path)).status();
    if (status.ToErrno() != ENOENT) HIVEFS_CO_TRY(status);
    const auto is_visible = [&](const Change& change) {
      return change.confirm_time < start_time &&
             (is_final ||
              context_.IsVisibilityPromised(*change.host, change.start_time, start_time));
    };
    if (status.ok() ? is_visible(file.removal)
                    : is_visible(file.creation) && !file.may_be_removed) {
      context_.ReportViolation(
          is_final ? "namespace durability" : "visibility",
          fmt::format("{} is {}", file.path, status.ok() ? "present" : "absent"));
    }
    co_return Status();
  }

  std::deque<TrackedFile> files_;
  std::map<InodeId, std::set<std::string>> writer_names_;  // By directory.
  uint64_t directory_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateRemovalWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<RemovalWorkload>(context, std::move(directory));
}

}  // namespace hivefs
