// One host rewrites a tree that it has created, again and again and in one order, as rsync, tar and
// `chmod -R` do. So it acquires the directories and files ahead. No host may see a partial file, or
// a later replacement without an earlier one.

#include <cerrno>

#include "protocol/metadata_admin.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class RewriteWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    context_.StartApplication(writer_, "rewrite",
                              [this](SimulatedMount& mount) { return ContinuePass(mount); });
    context_.StartActor([this] { return AwaitRelease(); });
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(
          host, "rewrite_read", [this](SimulatedMount& mount) -> Task<Status> {
            // Frequent reads would keep the writer from acquiring anything.
            co_await SleepFor(random_.GenerateDuration(0s, 10s));
            const size_t later_index = random_.GenerateBelow(kFileCount);
            const uint64_t later = HIVEFS_CO_TRY(co_await ReadVersion(mount, later_index, false));
            const size_t index = random_.GenerateBelow(later_index + 1);
            if (HIVEFS_CO_TRY(co_await ReadVersion(mount, index, false)) < later) {
              context_.ReportViolation(
                  "name order",
                  fmt::format("{} precedes {}", GetPath(later_index), GetPath(index)));
            }
            co_return Status();
          });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (size_t index = 0; index < kFileCount; ++index) {
      HIVEFS_CO_TRY(co_await ReadVersion(mount, index, true));
    }
    co_return Status();
  }

 private:
  static constexpr size_t kDirectoryCount = 3;
  static constexpr size_t kFileCount = 12 * kDirectoryCount;
  static constexpr uint64_t kMaxVersion = 12;

  struct Replacement {
    uint64_t version = 0;
    Duration start_time{};
  };

  std::string GetDirectoryPath(size_t index) const {
    return fmt::format("{}-{}", directory_, index);
  }
  std::string GetPath(size_t index) const {
    return fmt::format("{}/{:02}", GetDirectoryPath(index * kDirectoryCount / kFileCount), index);
  }

  // The records in a directory that its creator has never released have no order between shards.
  Task<> AwaitRelease() {
    ShardRouter& router = context_.cluster().router();
    if (released_count_ == directories_.size()) co_return;
    const InodeId id = directories_[released_count_];
    const InspectInodesRequest request{{id}};
    const auto reply = co_await router.Call(router.GetShardMap()->GetMetadataShard(id).id, request);
    if (reply.ok() && !reply->inodes.at(0).owner.journal) ++released_count_;
  }

  Task<Status> ContinuePass(SimulatedMount& mount) {
    while (directories_.size() < kDirectoryCount) {
      const std::string path = GetDirectoryPath(directories_.size());
      const Status status = co_await mount.MakeDirectory(path);
      if (status.ToErrno() != EEXIST) HIVEFS_CO_TRY(status);
      directories_.push_back(HIVEFS_CO_TRY(co_await mount.ResolvePath(path)).inode);
    }
    if (released_count_ < kDirectoryCount || version_ > kMaxVersion) co_return Status();
    for (; next_index_ < kFileCount; ++next_index_) {
      const std::string path = GetPath(next_index_);
      const Duration start_time = context_.GetElapsedTime();
      HIVEFS_CO_TRY(co_await mount.WriteFile(path + ".tmp", fmt::format("{} {}", version_, path)));
      std::ignore = co_await mount.ResolvePath(path);  // As the kernel does.
      HIVEFS_CO_TRY(co_await mount.Rename(path + ".tmp", path));
      if (mount.filesystem().GetHostStatus().backlog_record_count > 0 && version_ > 1) {
        context_.CountEvent("branch.deferred_replacement");
      }
      confirmed_[next_index_] = {version_, start_time};
      if (random_.GenerateBool(0.1)) context_.ReportConfirmation(writer_);
    }
    next_index_ = 0;
    ++version_;
    co_await SleepFor(random_.GenerateDuration(0s, 3s));
    co_return random_.GenerateBool() ? Status() : co_await ChangeModes(mount);
  }

  Task<Status> ChangeModes(SimulatedMount& mount) {
    for (const InodeId directory : directories_) {
      const auto entries =
          HIVEFS_CO_TRY(co_await mount.filesystem().ReadDirectory(directory, 0, kFileCount, true));
      for (const ListedEntry& entry : entries) {
        if (entry.name == "..") continue;
        HIVEFS_CO_TRY(
            co_await mount.filesystem().SetAttributes({}, entry.inode, {.permissions = 0755}));
      }
    }
    co_return Status();
  }

  // Returns 0 for an absent file.
  Task<Result<uint64_t>> ReadVersion(SimulatedMount& mount, size_t index, bool is_final) {
    const std::string path = GetPath(index);
    const Duration start_time = context_.GetElapsedTime();
    const Replacement confirmed = confirmed_[index];
    Result<std::string> content = co_await mount.ReadFile(path);
    while (content.status().ToErrno() == ESTALE) content = co_await mount.ReadFile(path);
    uint64_t version = 0;
    if (content.status().ToErrno() != ENOENT) {
      version = std::strtoull(HIVEFS_CO_TRY(content).c_str(), nullptr, 10);
      if (*content != fmt::format("{} {}", version, path)) {
        context_.ReportViolation("atomic rename", path + " is partial");
      }
    }
    if (version < confirmed.version &&
        (is_final || context_.IsVisibilityPromised(writer_, confirmed.start_time, start_time))) {
      context_.ReportViolation("visibility", fmt::format("{} has version {}", path, version));
    }
    co_return version;
  }

  SimulatedHost& writer_ = random_.PickElement(context_.cluster().hosts());
  std::vector<InodeId> directories_;
  size_t released_count_ = 0;  // Of `directories_`.
  uint64_t version_ = 1;
  size_t next_index_ = 0;
  std::array<Replacement, kFileCount> confirmed_;
};

}  // namespace

std::unique_ptr<Workload> CreateRewriteWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<RewriteWorkload>(context, std::move(directory));
}

}  // namespace hivefs
