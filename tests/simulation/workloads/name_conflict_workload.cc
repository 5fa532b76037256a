// In each round, several threads of every host change the same few names, with none of the kernel's
// locks, as if each caller had abandoned its previous request. The hive must accept every record,
// and a synced file whose name no operation uses must stay reachable.

#include <fcntl.h>

#include <cerrno>

#include "protocol/shard_map.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

// The last two have equal cookies.
constexpr std::array kNames{"first", "second", "jnlmcfklomdammml", "dbggdfgljelmcinc"};
constexpr std::array kConflictErrors{ENOENT,  EEXIST, ENOTEMPTY, EISDIR,
                                     ENOTDIR, EINVAL, ESTALE,    EBUSY};
constexpr int kConcurrentRoundCount = 4;
constexpr int kMaxPollCount = 10;
constexpr uint64_t kMaxRoundCount = 24;

class NameConflictWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    for (int index = 0; index < kConcurrentRoundCount; ++index) {
      context_.StartActor([this] { return RunRound(); });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    if ((co_await mount.ResolvePath("/lost+found")).ok()) {
      context_.ReportViolation("accepted records", "a host has exported files");
    }
    for (const auto& [parent, name] : synced_files_) {
      const Result<std::string> content = co_await ReadEntry(mount, {parent, name});
      if (!content.ok() || *content != name) {
        context_.ReportViolation("durability", fmt::format("{} in directory {}", name, parent));
      }
    }
    co_return Status();
  }

 private:
  using EntryName = SimulatedMount::EntryName;

  // Each round has its own mix, because a narrow one makes particular conflicts frequent.
  struct RoundOptions {
    size_t name_count = 0;  // It uses this prefix of kNames.
    double common_directory_probability = 0;
    double directory_probability = 0;  // Of a creation or a removal.
  };

  static Task<Result<std::string>> ReadEntry(SimulatedMount& mount, EntryName name) {
    Filesystem& filesystem = mount.filesystem();
    const EntryReply entry = HIVEFS_CO_TRY(co_await filesystem.Lookup(name.parent, name.name));
    if (!entry.target.inode) co_return Status::FromErrno(ENOENT);
    const OpenReply file =
        HIVEFS_CO_TRY(co_await filesystem.Open({}, entry.target.inode, O_RDONLY));
    const BufferList data = HIVEFS_CO_TRY(co_await filesystem.Read(file.handle, 0, kMiB));
    HIVEFS_CO_TRY(co_await mount.Close(file.handle));
    co_return std::string(JoinBuffers(data).view());
  }

  // What the threads of one host share during one round.
  struct Job {
    Filesystem& filesystem;
    RoundOptions options;
    std::vector<InodeId> directories;  // The first is common to all hosts.
    std::vector<InodeId> files;
    std::vector<FileHandleId> handles;
  };

  Task<> RunRound() {
    if (round_count_ == kMaxRoundCount) co_return;
    const std::string path = fmt::format("{}/{}", directory_, ++round_count_);
    const Status status =
        co_await random_.PickElement(context_.cluster().hosts())
            .RunApplication([&](SimulatedMount& mount) { return mount.MakeDirectory(path); });
    CheckResult(status, "conflict_round");
    if (!status.ok()) co_return;
    const RoundOptions options{random_.PickValue<size_t>({2, 2, kNames.size()}),
                               random_.PickValue({0.2, 1.0}),
                               random_.PickValue({0.0, 0.0, 0.5, 0.5, 1.0})};
    std::vector<Task<Status>> jobs;
    for (SimulatedHost& host : context_.cluster().hosts()) {
      jobs.push_back(host.RunApplication(
          [&](SimulatedMount& mount) { return RunJob(mount, path, path + host.name(), options); }));
    }
    for (const Status& result : co_await AwaitAll(std::move(jobs)))
      CheckResult(result, "conflict_job");
  }

  Task<Status> RunJob(SimulatedMount& mount, std::string common_path, std::string private_path,
                      RoundOptions options) {
    Job job{mount.filesystem(), options};
    HIVEFS_CO_TRY(co_await mount.MakeDirectory(private_path));
    for (const std::string& path : {common_path, private_path}) {
      job.directories.push_back(HIVEFS_CO_TRY(co_await mount.ResolvePath(path)).inode);
    }
    const auto max_pause = random_.PickValue<Duration>({10us, 2ms, 40ms});
    std::vector<Task<>> threads;
    for (uint64_t count = random_.GenerateBetween(2, 6); count > 0; --count) {
      threads.push_back(RunThread(job, max_pause));
    }
    co_await AwaitAll(std::move(threads));
    // These are records if the host still owns the file, and believes that it has a link.
    for (const InodeId file : job.files) {
      const auto reply =
          co_await job.filesystem.Link(file, job.directories[1], fmt::format("kept-{}", file));
      CheckResult(reply.status(), "conflict_link");
    }
    for (const FileHandleId handle : job.handles) co_await job.filesystem.Release(handle);
    co_return Status();
  }

  Task<> RunThread(Job& job, Duration max_pause) {
    using Self = NameConflictWorkload;
    static constexpr std::pair<const char*, Task<Status> (Self::*)(Job&, EntryName)> kOperations[] =
        {{"conflict_create", &Self::CreateName},      {"conflict_create", &Self::CreateName},
         {"conflict_lookup", &Self::UseExistingName}, {"conflict_link", &Self::LinkFile},
         {"conflict_remove", &Self::RemoveName},      {"conflict_remove", &Self::RemoveName},
         {"conflict_rename", &Self::MoveName},        {"conflict_rename", &Self::MoveName},
         {"conflict_sync", &Self::AddSyncedFile}};
    for (uint64_t count = random_.GenerateBetween(4, 12); count > 0; --count) {
      co_await SleepFor(random_.GenerateDuration(0s, max_pause));
      const auto& [name, operation] = random_.PickElement(kOperations);
      CheckResult(co_await (this->*operation)(job, PickName(job)), name);
    }
  }

  void CheckResult(const Status& status, std::string_view operation) {
    const bool is_pool_limited = context_.cluster().options().node.capacity_bytes != 0;
    if (std::ranges::count(kConflictErrors, status.ToErrno()) > 0 ||
        (is_pool_limited && status.ToErrno() == ENOSPC)) {
      return;
    }
    context_.CheckError(status, operation);
  }

  EntryName PickName(const Job& job) {
    return {random_.GenerateBool(job.options.common_directory_probability)
                ? job.directories.front()
                : random_.PickElement(job.directories),
            kNames[random_.GenerateBelow(job.options.name_count)]};
  }

  // An open file stays owned, so other hosts retry their changes of it.
  Task<> KeepOrRelease(Job& job, FileHandleId handle) {
    if (random_.GenerateBool()) {
      job.handles.push_back(handle);
    } else {
      co_await job.filesystem.Release(handle);
    }
  }

  // Another thread may poll for the name.
  Task<Status> CreateName(Job& job, EntryName entry) {
    const bool is_directory = random_.GenerateBool(job.options.directory_probability);
    std::vector<Task<Status>> threads;
    threads.push_back(is_directory ? MakeDirectory(job, entry) : CreateFile(job, entry));
    if (random_.GenerateBool(is_directory ? 0.8 : 0.2)) threads.push_back(PollName(job, entry));
    co_return co_await AwaitAllOk(std::move(threads));
  }

  Task<Status> PollName(Job& job, EntryName entry) {
    for (int attempt = 0, use_count = 0; attempt < kMaxPollCount && use_count < 2; ++attempt) {
      co_await SleepFor(random_.GenerateDuration(0s, 2ms));
      const Status status = co_await UseExistingName(job, entry);
      CheckResult(status, "conflict_lookup");
      use_count += status.ToErrno() == ENOENT ? 0 : 1;
    }
    co_return Status();
  }

  Task<Status> CreateFile(Job& job, EntryName entry) {
    const CreateReply reply = HIVEFS_CO_TRY(
        co_await job.filesystem.Create({}, entry.parent, entry.name, 0644, O_WRONLY | O_EXCL));
    job.files.push_back(reply.entry.target.inode);
    co_await KeepOrRelease(job, reply.file.handle);
    co_return Status();
  }

  Task<Status> MakeDirectory(Job& job, EntryName entry) {
    const uint32_t mode = S_IFDIR | 0755;
    const EntryReply reply =
        HIVEFS_CO_TRY(co_await job.filesystem.MakeNode({}, entry.parent, entry.name, mode));
    job.directories.push_back(reply.target.inode);
    co_return Status();
  }

  // The hive checks the condition of an extended attribute again when it applies the record.
  Task<Status> UseExistingName(Job& job, EntryName entry) {
    const AttributeReply target =
        HIVEFS_CO_TRY(co_await job.filesystem.Lookup(entry.parent, entry.name)).target;
    if (!target.inode) co_return Status::FromErrno(ENOENT);
    (S_ISDIR(target.attributes.mode) ? job.directories : job.files).push_back(target.inode);
    if (S_ISREG(target.attributes.mode) && random_.GenerateBool()) {
      const OpenReply file =
          HIVEFS_CO_TRY(co_await job.filesystem.Open({}, target.inode, O_WRONLY));
      co_await KeepOrRelease(job, file.handle);
    }
    if (!S_ISDIR(target.attributes.mode)) co_return Status();
    const XattrChange change{"user.claim", "", XattrCondition::kAbsent};
    co_return co_await job.filesystem.ChangeXattr({}, target.inode, change);
  }

  Task<Status> LinkFile(Job& job, EntryName entry) {
    if (job.files.empty()) co_return co_await CreateFile(job, entry);
    co_return (
        co_await job.filesystem.Link(random_.PickElement(job.files), entry.parent, entry.name))
        .status();
  }

  Task<Status> RemoveName(Job& job, EntryName entry) {
    if (random_.GenerateBool(job.options.directory_probability))
      co_return co_await job.filesystem.RemoveDirectory(entry.parent, entry.name);
    co_return co_await job.filesystem.Unlink(entry.parent, entry.name);
  }

  Task<Status> MoveName(Job& job, EntryName entry) {
    const EntryName target = PickName(job);
    const RenameMode mode = random_.PickValue({RenameMode::kReplace, RenameMode::kReplace,
                                               RenameMode::kNoReplace, RenameMode::kExchange});
    co_return co_await job.filesystem.Rename(entry.parent, entry.name, target.parent, target.name,
                                             mode);
  }

  Task<Status> AddSyncedFile(Job& job, EntryName entry) {
    entry.name = fmt::format("synced-{}", ++file_count_);
    const FileHandleId handle =
        HIVEFS_CO_TRY(
            co_await job.filesystem.Create({}, entry.parent, entry.name, 0644, O_WRONLY | O_EXCL))
            .file.handle;
    Status status = co_await job.filesystem.Write(handle, 0, Buffer::CopyFrom(entry.name));
    if (status.ok()) status = co_await job.filesystem.Sync(handle);
    if (status.ok()) synced_files_.push_back(entry);
    co_await job.filesystem.Release(handle);
    co_return status;
  }

  uint64_t round_count_ = 0;
  uint64_t file_count_ = 0;
  std::vector<EntryName> synced_files_;
};

}  // namespace

std::unique_ptr<Workload> CreateNameConflictWorkload(WorkloadContext& context,
                                                     std::string directory) {
  return std::make_unique<NameConflictWorkload>(context, std::move(directory));
}

}  // namespace hivefs
