// One job at a time changes a directory tree, which must equal an in-memory model. The job moves
// between hosts, and other hosts inspect the tree.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "simulation/workloads/tree_model.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kMaxPathCount = 16;

class TreeWorkload final : public Workload {
 public:
  using Workload::Workload;

  void StartActors() override {
    host_ = &random_.PickElement(context_.cluster().hosts());
    context_.StartActor([this] { return RunStep(); });
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    TreeDescription actual;
    HIVEFS_CO_TRY(co_await DescribeMountedTree(mount, directory_, actual));
    const auto match = std::ranges::find(states_, actual, &TreeModel::Describe);
    if (match == states_.end()) {
      context_.ReportViolation("namespace durability",
                               DescribeDifference(states_.back().Describe(), actual));
    } else {
      if (match + 1 != states_.end()) context_.CountEvent("branch.unconfirmed_change_undone");
      states_ = {*match};
    }
    co_return Status();
  }

 private:
  Task<> RunStep() {
    SimulatedHost& other_host = random_.PickElement(context_.cluster().hosts());
    if (states_.size() > 1 || random_.GenerateBool(0.05)) {
      co_await RunOnHost(*host_, "tree_verify", &TreeWorkload::VerifyFiles);
    } else if (random_.GenerateBool(sharing_probability_)) {
      co_await RunOnHost(other_host, "tree_inspect", &TreeWorkload::InspectTree);
    } else if (random_.GenerateBool(sharing_probability_)) {
      if (co_await RunOnHost(*host_, "tree_drain", &TreeWorkload::Drain)) host_ = &other_host;
    } else {
      co_await RunOnHost(*host_, "tree_change", &TreeWorkload::ChangeTree);
    }
  }

  Task<bool> RunOnHost(SimulatedHost& host, std::string name,
                       Task<Status> (TreeWorkload::*method)(SimulatedMount&)) {
    spdlog::debug("{} of {} on {}", name, directory_, host.name());
    const Status status = co_await host.RunApplication(std::bind_front(method, this));
    context_.CheckError(status, name);
    co_return status.ok();
  }

  Task<Status> Drain(SimulatedMount& mount) {
    HIVEFS_CO_TRY(co_await mount.filesystem().Drain());
    first_undrained_time_.reset();
    co_return Status();
  }

  Task<Status> InspectTree(SimulatedMount& mount) {
    const Duration start_time = context_.GetElapsedTime();
    TreeDescription actual;
    const Status status = co_await DescribeMountedTree(mount, directory_, actual);
    if (first_undrained_time_ &&
        !context_.IsVisibilityPromised(*host_, *first_undrained_time_, start_time)) {
      co_return Status();
    }
    if (status.ok() && actual != model().Describe()) {
      context_.ReportViolation("close-to-open", DescribeDifference(model().Describe(), actual));
    }
    co_return status;
  }

  Task<Status> ChangeTree(SimulatedMount& mount) {
    using Self = TreeWorkload;
    if (!first_undrained_time_) first_undrained_time_ = context_.GetElapsedTime();
    for (uint64_t count = random_.GenerateBetween(1, 8); count > 0; --count) {
      const auto operation =
          model().size() > kMaxPathCount
              ? &Self::Remove
              : random_.PickValue({&Self::MakeDirectory, &Self::MakeDirectory, &Self::WriteFile,
                                   &Self::WriteFile, &Self::WriteFile, &Self::MakeSymlink,
                                   &Self::Link, &Self::Remove, &Self::Rename, &Self::Rename,
                                   &Self::SetAttributes, &Self::SetXattr});
      const Status status = co_await (this->*operation)(mount);
      // Each of these operations is durable on return.
      states_.erase(states_.begin(), states_.end() - 1);
      HIVEFS_CO_TRY(status);
    }
    co_return Status();
  }

  // Awaits `request`, whose effect is `change`. It must have none if it fails.
  template <typename Outcome>
  Task<Outcome> ApplyChange(Task<Outcome> request, std::function<void()> change) {
    states_.push_back(model());
    change();
    Outcome outcome = co_await request;
    if (!outcome.ok()) states_.pop_back();
    co_return outcome;
  }

  static Task<Status> ExpectNotEmpty(Task<Status> request) {
    const Status status = co_await request;
    if (status.ok()) co_return Status(ErrorCode::kInternal, "a non-empty directory was removed");
    co_return status.ToErrno() == ENOTEMPTY ? Status() : status;
  }

  Task<Status> MakeDirectory(SimulatedMount& mount) {
    const std::string path = GeneratePath();
    if (model().GetType(path) != 0) co_return Status();
    spdlog::debug("mkdir {}", path);
    working_directory_ = path;
    co_return co_await ApplyChange(mount.MakeDirectory(path),
                                   [&] { model().Add(path, {S_IFDIR | 0755}); });
  }

  Task<Status> WriteFile(SimulatedMount& mount) {
    const std::string path = GeneratePath();
    const uint32_t type = model().GetType(path);
    if (type != 0 && type != S_IFREG) co_return Status();
    const bool is_truncating = random_.GenerateBool();
    spdlog::debug("write {}{}", path, is_truncating ? " with O_TRUNC" : "");
    const auto open_file = [&] {
      if (type == 0) model().Add(path, {S_IFREG | 0644});
      if (is_truncating) model().GetNode(path).content = {};
    };
    const int flags = O_WRONLY | O_CREAT | (is_truncating ? O_TRUNC : 0);
    const auto handle = HIVEFS_CO_TRY(co_await ApplyChange(mount.Open(path, flags), open_file));
    Status status;
    for (uint64_t count = random_.GenerateBelow(4); count > 0 && status.ok(); --count) {
      status = co_await (random_.GenerateBool(0.3) ? CloneRange(mount, path, handle)
                                                   : WriteBytes(mount, path, handle));
    }
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    co_return status;
  }

  Task<Status> WriteBytes(SimulatedMount& mount, std::string path, FileHandleId handle) {
    const Buffer bytes = Buffer::FromString(context_.GenerateContent(context_.GenerateSize()));
    const uint64_t offset = GenerateOffset(path);
    co_return co_await ApplyChange(mount.filesystem().Write(handle, offset, bytes),
                                   [&] { OverwriteModel(path, offset, bytes); });
  }

  Task<Status> CloneRange(SimulatedMount& mount, std::string path, FileHandleId handle) {
    const std::string source_path = PickPath(S_IFREG);
    const uint64_t source_offset = GenerateOffset(source_path);
    const Buffer bytes = model().GetNode(source_path).content.Slice(source_offset);
    if (model().IsSameNode(source_path, path) || bytes.empty()) co_return Status();
    const uint64_t offset = GenerateOffset(path);
    spdlog::debug("clone {} from {} to {} at {}", source_path, source_offset, path, offset);
    const FileHandleId source = HIVEFS_CO_TRY(co_await mount.Open(source_path, O_RDONLY));
    // The copy may be short, so its effect is known only when it returns.
    const Result<uint64_t> length = co_await mount.filesystem().CopyFileRange(
        {source, source_offset, handle, offset, bytes.size()});
    if (length.ok()) {
      states_.push_back(model());
      OverwriteModel(path, offset, bytes.Slice(0, std::max<uint64_t>(*length, 1)));
    }
    HIVEFS_CO_TRY(co_await mount.Close(source));
    co_return length.status();
  }

  Task<Status> MakeSymlink(SimulatedMount& mount) {
    const std::string path = GeneratePath();
    if (model().GetType(path) != 0) co_return Status();
    spdlog::debug("symlink {}", path);
    const auto entry = HIVEFS_CO_TRY(co_await mount.ResolveParent(path));
    const auto reply =
        co_await ApplyChange(mount.filesystem().MakeSymlink({}, entry.parent, entry.name, path),
                             [&] { model().Add(path, {S_IFLNK | 0777, Buffer::CopyFrom(path)}); });
    co_return reply.status();
  }

  Task<Status> Link(SimulatedMount& mount) {
    const std::string path = PickPath(S_IFREG);
    const std::string new_path = GeneratePath();
    if (path.empty() || model().GetType(new_path) != 0) co_return Status();
    spdlog::debug("link {} as {}", path, new_path);
    const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
    const auto entry = HIVEFS_CO_TRY(co_await mount.ResolveParent(new_path));
    const auto reply =
        co_await ApplyChange(mount.filesystem().Link(target.inode, entry.parent, entry.name),
                             [&] { model().Link(path, new_path); });
    co_return reply.status();
  }

  Task<Status> Remove(SimulatedMount& mount) {
    const std::string path = PickPath();
    if (path == directory_) co_return Status();
    spdlog::debug("remove {}", path);
    if (model().HasChildren(path)) co_return co_await ExpectNotEmpty(mount.Remove(path));
    co_return co_await ApplyChange(mount.Remove(path), [&] { model().Remove(path); });
  }

  Task<Status> Rename(SimulatedMount& mount) {
    const std::string path = PickPath();
    const std::string new_path = GeneratePath();
    const uint32_t replaced_type = model().GetType(new_path);
    const RenameMode other_mode =
        replaced_type == 0 ? RenameMode::kNoReplace : RenameMode::kExchange;
    const RenameMode mode = random_.GenerateBool(0.25) ? other_mode : RenameMode::kReplace;
    const bool is_replacing = mode == RenameMode::kReplace && replaced_type != 0;
    // The kernel answers these cases itself.
    if (path.starts_with(new_path) || new_path.starts_with(path) ||
        model().IsSameNode(path, new_path) ||
        (is_replacing && S_ISDIR(replaced_type) != S_ISDIR(model().GetType(path)))) {
      co_return Status();
    }
    spdlog::debug("rename {} to {} in mode {}", path, new_path, static_cast<int>(mode));
    Task<Status> request = mount.Rename(path, new_path, mode);
    if (is_replacing && model().HasChildren(new_path)) {
      co_return co_await ExpectNotEmpty(std::move(request));
    }
    co_return co_await ApplyChange(std::move(request),
                                   [&] { model().Rename(path, new_path, mode); });
  }

  Task<Status> SetAttributes(SimulatedMount& mount) {
    const std::string path = PickPath(random_.PickValue({S_IFREG, S_IFDIR}));
    if (path.empty()) co_return Status();
    const uint32_t type = model().GetType(path);
    AttributeChange change{.permissions = random_.GenerateBelow(01000)};
    if (type == S_IFREG && random_.GenerateBool()) change.size = context_.GenerateSize();
    spdlog::debug("set mode {:o}{} of {}", *change.permissions, change.size ? " and size" : "",
                  path);
    const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
    const auto reply =
        co_await ApplyChange(mount.filesystem().SetAttributes({}, target.inode, change), [&] {
          TreeModel::Node& node = model().GetNode(path);
          std::string content(node.content.view());
          content.resize(change.size.value_or(content.size()));
          node = {type | *change.permissions, Buffer::FromString(std::move(content)), node.xattr};
        });
    co_return reply.status();
  }

  Task<Status> SetXattr(SimulatedMount& mount) {
    const std::string path = PickPath(random_.PickValue({S_IFREG, S_IFDIR}));
    if (path.empty()) co_return Status();
    const std::string value = std::to_string(random_.GenerateBelow(100000));
    spdlog::debug("set xattr {} of {}", value, path);
    const AttributeReply target = HIVEFS_CO_TRY(co_await mount.ResolvePath(path));
    co_return co_await ApplyChange(
        mount.filesystem().ChangeXattr({}, target.inode, {kModelXattrName, value}),
        [&] { model().GetNode(path).xattr = value; });
  }

  TreeModel& model() { return states_.back(); }

  void OverwriteModel(const std::string& path, uint64_t offset, const Buffer& bytes) {
    std::string content(model().GetNode(path).content.view());
    OverwriteBytes(content, offset, bytes.view());
    model().GetNode(path).content = Buffer::FromString(std::move(content));
  }

  uint64_t GenerateOffset(const std::string& path) {
    const uint64_t size = model().GetNode(path).content.size();
    return random_.PickValue<uint64_t>({0, size, random_.GenerateBetween(0, size)});
  }

  // Prefers the newest directory, which its host still owns. Returns "" if there is no such path.
  std::string PickPath(uint32_t type = 0) {
    const std::vector<std::string> paths = model().ListPaths(type);
    std::vector<std::string> near_paths = paths;
    std::erase_if(near_paths,
                  [&](const auto& path) { return !path.starts_with(working_directory_); });
    if (!near_paths.empty() && random_.GenerateBool(0.7)) return random_.PickElement(near_paths);
    return paths.empty() ? "" : random_.PickElement(paths);
  }

  std::string GeneratePath() {
    const std::string parent = PickPath(S_IFDIR);
    return fmt::format("{}/{}", parent, random_.PickValue({'a', 'b', 'c', 'd', 'e', 'f'}));
  }

  const double sharing_probability_ = random_.PickValue({0.03, 0.15, 0.3});
  // The last confirmed state, then those of the changes in progress. A crash may leave any of them.
  std::vector<TreeModel> states_{TreeModel(directory_)};
  std::string working_directory_;
  SimulatedHost* host_ = nullptr;
  std::optional<Duration> first_undrained_time_;
};

}  // namespace

std::unique_ptr<Workload> CreateTreeWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<TreeWorkload>(context, std::move(directory));
}

}  // namespace hivefs
