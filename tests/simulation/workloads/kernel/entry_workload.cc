// Processes on all hosts create, replace, move, remove, look up and list a few names in two
// directories. A name's register holds the group id of its inode, which identifies the process that
// created the inode, or 0 if the name is absent.

#include <fcntl.h>

#include <cerrno>

#include "simulation/workloads/kernel/process_workload.h"
#include "simulation/workloads/kernel/register_history.h"

namespace hivefs::kernel_model {
namespace {

constexpr uint32_t kMovingGroupId = 1;

class EntryWorkload final : public ProcessWorkload {
 public:
  using ProcessWorkload::ProcessWorkload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    for (const std::string& parent : parents_) {
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(parent));
      HIVEFS_CO_TRY(co_await SetInitialAttributes(mount, parent, {.permissions = 0777}));
      for (const char* name : {"/file", "/other-file", "/directory", "/moving"}) {
        const std::string path = parent + name;
        names_.try_emplace(path, context_, path, path == GetMovingPath(0) ? kMovingGroupId : 0);
      }
    }
    HIVEFS_CO_TRY(co_await CreatePublicFile(mount, linked_path_));
    HIVEFS_CO_TRY(co_await mount.MakeDirectory(GetMovingPath(0)));
    HIVEFS_CO_TRY(co_await CreatePublicFile(mount, GetMovingPath(0) + "/child"));
    co_return co_await SetInitialAttributes(mount, GetMovingPath(0),
                                            {.permissions = 0777, .gid = kMovingGroupId});
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (auto& [path, history] : names_) {
      const Result<AttributeReply> reply = co_await mount.ResolvePath(path);
      if (reply.status().ToErrno() != ENOENT) HIVEFS_CO_TRY(reply.status());
      history.CheckValue({}, reply.ok() ? reply->attributes.gid : 0);
    }
    co_return Status();
  }

 private:
  using Program = Task<Status> (EntryWorkload::*)(Job);

  Task<> RunRandomProcess(size_t host_index) override {
    if (random_.GenerateBool(link_probability_)) {
      return RunProcess(host_index, "link_file", std::bind_front(&EntryWorkload::LinkFile, this));
    }
    if (!random_.GenerateBool(change_probability_)) {
      return RunProcess(host_index, "read_entries",
                        std::bind_front(&EntryWorkload::ReadEntries, this));
    }
    const Program change = random_.PickValue(
        {&EntryWorkload::CreateEntry, &EntryWorkload::CreateEntry, &EntryWorkload::PublishFile,
         &EntryWorkload::RemoveEntry, &EntryWorkload::RemoveEntry, &EntryWorkload::MoveDirectory,
         &EntryWorkload::CreatePrivateEntries});
    return RunProcess(host_index, "change_entries", [this, change](Job job) -> Task<Status> {
      HIVEFS_CO_TRY(co_await (this->*change)(job));
      if (random_.GenerateBool()) co_return Status();
      co_return co_await ReadEntries(job);
    });
  }

  Task<Status> ReadEntries(Job job) {
    for (uint64_t count = random_.GenerateBetween(1, 5); count > 0; --count) {
      const Program read = random_.PickValue(
          {&EntryWorkload::StatEntry, &EntryWorkload::StatEntry, &EntryWorkload::AccessEntry,
           &EntryWorkload::AccessEntry, &EntryWorkload::ListEntries});
      HIVEFS_CO_TRY(co_await (this->*read)(job));
      co_await SleepBriefly();
    }
    co_return Status();
  }

  Task<Status> StatEntry(Job job) {
    const std::string path = PickPath({"/file", "/file", "/other-file", "/directory", "/moving"});
    const Reader reader = BeginRead(job);
    const Result<fuse_attr> attributes = co_await job.process.Call("stat " + path, StatPath, path);
    if (!attributes.ok()) co_return CheckPresence(reader, path, attributes.status(), ENOENT);
    names_.at(path).CheckValue(reader, attributes->gid);
    co_return Status();
  }

  Task<Status> AccessEntry(Job job) {
    const std::string path = PickPath({"/file", "/directory", "/moving"});
    const std::string target = path.ends_with("/moving") ? path + "/child" : path;
    const Reader reader = BeginRead(job);
    const Status status = co_await job.process.Call("access " + target, CheckAccess, target, R_OK);
    co_return CheckPresence(reader, path, status, ENOENT);
  }

  Task<Status> ListEntries(Job job) {
    const std::string parent = PickPath({""});
    const Reader reader = BeginRead(job);
    const auto listing =
        HIVEFS_CO_TRY(co_await job.process.Call("list " + parent, ListDirectory, parent));
    for (const auto& [path, history] : names_) {
      if (path.starts_with(parent))
        CheckIsPresent(reader, path, listing.contains(path.substr(parent.size() + 1)));
    }
    co_return Status();
  }

  Task<Status> CreateEntry(Job job) {
    const std::string path = PickPath({"/file", "/other-file", "/directory"});
    co_return co_await ChangeEntry(job, path, job.process.credentials().gid, EEXIST,
                                   CreateInode(job, path));
  }

  Task<Status> PublishFile(Job job) {
    const uint32_t group_id = job.process.credentials().gid;
    const std::string source = PickPath({"/temporary-"}) + std::to_string(group_id);
    const std::string path = PickPath({"/file", "/other-file"});
    File* file = HIVEFS_CO_TRY(co_await job.process.Open(source, O_WRONLY | O_CREAT | O_TRUNC));
    HIVEFS_CO_TRY(co_await job.process.Call("write", WriteFile, *file, 0, source));
    HIVEFS_CO_TRY(co_await job.process.Close(file));
    const bool renames = random_.GenerateBool(0.7);
    HIVEFS_CO_TRY(co_await ChangeEntry(
        job, path, group_id, renames ? 0 : EEXIST,
        job.process.Call(fmt::format("{} {} to {}", renames ? "rename" : "link", source, path),
                         renames ? RenamePath : LinkPath, source, path)));
    if (renames) co_return Status();
    co_return co_await RemoveInode(job, source);
  }

  Task<Status> RemoveEntry(Job job) {
    const std::string path = PickPath({"/file", "/other-file", "/directory"});
    co_return co_await ChangeEntry(job, path, 0, ENOENT, RemoveInode(job, path));
  }

  Task<Status> MoveDirectory(Job job) {
    const size_t index = random_.GenerateBelow(2);
    const std::string source = GetMovingPath(index);
    const std::string target = GetMovingPath(1 - index);
    const auto arrival = std::make_shared<Change>(context_, job.host);
    names_.at(target).AddWrite(arrival, kMovingGroupId);
    const auto rename = [&]() -> Task<Status> {
      const Status status = co_await job.process.Call("move " + source, RenamePath, source, target);
      arrival->RecordResult(context_, status, /*is_durable=*/true);
      co_return status;
    };
    co_return co_await ChangeEntry(job, source, 0, ENOENT, rename());
  }

  // No other process uses these names, so each call succeeds.
  Task<Status> CreatePrivateEntries(Job job) {
    const std::string path =
        fmt::format("{}{}-{}", PickPath({"/private-"}), job.process.credentials().gid,
                    random_.PickValue({"file", "directory"}));
    for (uint64_t count = random_.GenerateBetween(1, 2); count > 0; --count) {
      HIVEFS_CO_TRY(co_await CreateInode(job, path));
      HIVEFS_CO_TRY(co_await RemoveInode(job, path));
    }
    co_return Status();
  }

  // The file keeps its first name, so each call succeeds.
  Task<Status> LinkFile(Job job) {
    const std::string path = PickPath({"/link-"}) + std::to_string(job.process.credentials().gid);
    const bool adds_link = random_.GenerateBool(0.4);
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
      if (adds_link)
        HIVEFS_CO_TRY(co_await job.process.Call("link " + path, LinkPath, linked_path_, path));
      const fuse_attr attributes =
          HIVEFS_CO_TRY(co_await job.process.Call("stat " + linked_path_, StatPath, linked_path_));
      if (attributes.nlink < (adds_link && IsFaultFree() ? 2U : 1U)) {
        context_.ReportViolation(
            "own writes", fmt::format("{} has link count {}", linked_path_, attributes.nlink));
      }
      if (adds_link) HIVEFS_CO_TRY(co_await RemoveInode(job, path));
      co_await SleepBriefly();
    }
    co_return Status();
  }

  Task<Status> CreateInode(Job job, std::string path) {
    if (path.ends_with("directory"))
      co_return co_await job.process.Call("mkdir " + path, MakeDirectory, path);
    if (random_.GenerateBool())
      co_return co_await job.process.Call("symlink " + path, MakeSymlink, "target", path);
    co_return (co_await job.process.Open(path, O_WRONLY | O_CREAT | O_EXCL)).status();
  }

  static Task<Status> RemoveInode(Job job, const std::string& path) {
    return job.process.Call("remove " + path, RemovePath, path,
                            path.ends_with("directory") ? FUSE_RMDIR : FUSE_UNLINK);
  }

  // `call` sets the register of `path` to `value`, or fails with `conflict_errno` unless that is 0.
  Task<Status> ChangeEntry(Job job, std::string path, uint64_t value, int conflict_errno,
                           Task<Status> call) {
    const Reader reader = BeginRead(job);
    const auto change = std::make_shared<Change>(context_, job.host);
    names_.at(path).AddWrite(change, value);
    const Status status = co_await call;
    change->RecordResult(context_, status, /*is_durable=*/true);
    co_return conflict_errno != 0 ? CheckPresence(reader, path, status, conflict_errno) : status;
  }

  // Both a success and `conflict_errno`, which is ENOENT or EEXIST, show whether `path` existed.
  // Returns any other error.
  Status CheckPresence(const Reader& reader, const std::string& path, const Status& status,
                       int conflict_errno) {
    if (status.ToErrno() != conflict_errno) HIVEFS_TRY(status);
    CheckIsPresent(reader, path, status.ok() == (conflict_errno == ENOENT));
    return {};
  }

  void CheckIsPresent(const Reader& reader, const std::string& path, bool is_present) {
    names_.at(path).CheckPredicate(reader, is_present ? "present" : "absent",
                                   [=](uint64_t value) { return (value != 0) == is_present; });
  }

  Reader BeginRead(Job job) { return {&job.host, context_.GenerateUniqueTime()}; }
  std::string PickPath(std::initializer_list<const char*> names) {
    const std::string& parent = parents_[random_.GenerateBool(0.2) ? 1 : 0];
    return parent + random_.PickValue(names);
  }
  std::string GetMovingPath(size_t parent_index) const {
    return parents_[parent_index] + "/moving";
  }

  const std::array<std::string, 2> parents_{directory_ + "/a", directory_ + "/b"};
  const std::string linked_path_ = directory_ + "/linked";
  const double link_probability_ = random_.PickValue({0.0, 0.0, 0.1, 0.9});
  const double change_probability_ = random_.PickValue({0.1, 0.4, 0.8});
  std::map<std::string, RegisterHistory> names_;
};

}  // namespace

std::unique_ptr<Workload> CreateEntryWorkload(std::shared_ptr<Scenario> scenario,
                                              std::string directory) {
  return std::make_unique<EntryWorkload>(std::move(scenario), std::move(directory));
}

}  // namespace hivefs::kernel_model
