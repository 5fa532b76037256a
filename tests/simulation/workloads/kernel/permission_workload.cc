// Processes on all hosts change the modes of a file and of its directory, while others read the
// modes, pass permission checks, and extend the file, which makes the kernel discard attributes.

#include <fcntl.h>

#include <cerrno>

#include "simulation/workloads/kernel/process_workload.h"
#include "simulation/workloads/kernel/register_history.h"

namespace hivefs::kernel_model {
namespace {

class PermissionWorkload final : public ProcessWorkload {
 public:
  using ProcessWorkload::ProcessWorkload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return CreatePublicFile(mount, file_.path);
  }
  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (Target* target : {&parent_, &file_}) {
      const AttributeReply reply = HIVEFS_CO_TRY(co_await mount.ResolvePath(target->path));
      target->mode.CheckValue({}, reply.attributes.mode & ALLPERMS);
    }
    co_return Status();
  }

 private:
  // Root owns both inodes. The bits of the owner and the group make the modes differ.
  struct Target {
    std::string path;
    uint32_t changing_bit = 0;
    uint32_t constant_bits = 0;
    RegisterHistory mode;
  };

  Task<> RunRandomProcess(size_t host_index) override {
    if (random_.GenerateBool(change_probability_)) {
      return RunProcess(host_index, "change_mode",
                        std::bind_front(&PermissionWorkload::ChangeMode, this), kRootUserId);
    }
    if (random_.GenerateBool(write_probability_)) {
      return RunProcess(host_index, "extend_file",
                        std::bind_front(&PermissionWorkload::ExtendFile, this), kRootUserId);
    }
    return RunProcess(host_index, "check_permissions", [this](Job job) -> Task<Status> {
      for (uint64_t count = random_.GenerateBetween(1, 4); count > 0; --count) {
        Task<Status> read = random_.GenerateBool(0.3) ? ReadMode(job) : AccessFile(job);
        HIVEFS_CO_TRY(co_await read);
        co_await SleepBriefly();
      }
      co_return Status();
    });
  }

  Task<Status> ChangeMode(Job job) {
    Target& target = PickTarget();
    uint32_t mode = target.constant_bits | (++change_count_ % 64) << 3;
    if (random_.GenerateBool(&target == &file_ ? 0.5 : 0.7)) mode |= target.changing_bit;
    const auto change = std::make_shared<Change>(context_, job.host);
    target.mode.AddWrite(change, mode);
    const Status status = co_await job.process.Call(
        fmt::format("chmod {} to {}", target.path, mode), SetPathAttributes, target.path,
        fuse_setattr_in{.valid = FATTR_MODE, .mode = mode});
    // The chmod of a file that is open for writing is durable only after its close.
    change->RecordResult(context_, status,
                         /*is_durable=*/&target == &parent_ || write_probability_ == 0);
    co_return status;
  }

  Task<Status> ExtendFile(Job job) {
    File* file =
        HIVEFS_CO_TRY(co_await job.process.Open(file_.path, random_.PickValue({O_RDWR, O_WRONLY})));
    for (uint64_t count = random_.GenerateBetween(1, 6); count > 0; --count) {
      HIVEFS_CO_TRY(co_await job.process.Call("write", WriteFile, *file, file_size_++, "x"));
    }
    co_return co_await job.process.Close(file);
  }

  Task<Status> ReadMode(Job job) {
    Target& target = PickTarget();
    const Reader reader{&job.host, context_.GenerateUniqueTime()};
    const auto attributes = co_await job.process.Call("stat " + target.path, StatPath, target.path);
    if (attributes.ok()) target.mode.CheckValue(reader, attributes->mode & ALLPERMS);
    if (&target == &parent_ || attributes.status().ToErrno() != EACCES)
      HIVEFS_CO_TRY(attributes.status());
    if (&target == &file_) CheckVerdict(reader, parent_, attributes.ok());
    co_return Status();
  }

  Task<Status> AccessFile(Job job) {
    const Reader reader{&job.host, context_.GenerateUniqueTime()};
    Status status;
    if (random_.GenerateBool()) {
      status = (co_await job.process.Open(file_.path, O_RDONLY)).status();
    } else {
      status = co_await job.process.Call("access " + file_.path, CheckAccess, file_.path, R_OK);
    }
    if (status.ToErrno() != EACCES) HIVEFS_CO_TRY(status);
    const bool has_reached_file = !status.message().starts_with(kSearchDenied);
    CheckVerdict(reader, parent_, has_reached_file);
    if (has_reached_file) CheckVerdict(reader, file_, status.ok());
    co_return Status();
  }

  static void CheckVerdict(const Reader& reader, Target& target, bool is_permitted) {
    target.mode.CheckPredicate(reader, is_permitted ? "permitting" : "denying", [&](uint64_t mode) {
      return ((mode & target.changing_bit) != 0) == is_permitted;
    });
  }

  Target& PickTarget() { return random_.GenerateBool(0.7) ? file_ : parent_; }

  Target parent_{directory_, S_IXOTH, S_IROTH, {context_, "the directory's mode", 0755}};
  Target file_{directory_ + "/file", S_IROTH, S_IWOTH, {context_, "the file's mode", 0666}};
  const double change_probability_ = random_.PickValue({0.1, 0.35});
  const double write_probability_ = random_.PickValue({0.0, 0.3});
  uint32_t change_count_ = 0;
  uint64_t file_size_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreatePermissionWorkload(std::shared_ptr<Scenario> scenario,
                                                   std::string directory) {
  return std::make_unique<PermissionWorkload>(std::move(scenario), std::move(directory));
}

}  // namespace hivefs::kernel_model
