// An operator takes and removes snapshots of all workloads, or of this one's project. Each must be
// a valid tree that never changes. In this workload's directory, each must also be the state of one
// instant during its creation, except for the hosts that it lists.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>

#include "simulation/cluster/snapshot_tree.h"
#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

constexpr size_t kTokenDirectoryCount = 3;
constexpr size_t kMaxKeptSnapshotCount = 5;

class SnapshotWorkload final : public Workload {
 public:
  SnapshotWorkload(WorkloadContext& context, std::string directory, bool has_writers)
      : Workload(context, std::move(directory)) {
    if (!has_writers) return;
    for (SimulatedHost& host : context_.cluster().hosts())
      writers_.push_back({&host, context_.GenerateSize() + 16});
  }

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    for (size_t index = 0; index < kTokenDirectoryCount; ++index)
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(fmt::format("{}/{}", directory_, index)));
    for (Writer& writer : writers_) {
      const Change& first = writer.images.emplace_back(MakeImage(writer));
      HIVEFS_CO_TRY(co_await mount.WriteFile(first.path, first.content));
      HIVEFS_CO_TRY(
          co_await mount.WriteFile(writer.tokens.emplace_back(MakeToken(writer)).path, ""));
    }
    co_return Status();
  }

  void StartActors() override {
    context_.StartActor(std::bind_front(&SnapshotWorkload::ChangeSnapshots, this));
    context_.StartActor([this]() -> Task<> {
      SimulatedHost& host = random_.PickElement(context_.cluster().hosts());
      const Status status = co_await host.RunApplication([this](SimulatedMount& mount) {
        return VerifySnapshots(mount, /*includes_verified=*/random_.GenerateBool(0.1));
      });
      context_.CheckError(status, "snapshot_read");
    });
    for (Writer& writer : writers_) {
      context_.StartApplication(*writer.host, "snapshot_write",
                                std::bind_front(&SnapshotWorkload::RunJob, this, std::ref(writer)));
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    return VerifySnapshots(mount, /*includes_verified=*/true);
  }

 private:
  struct Change {
    std::string path;
    std::string content;
    Duration start_time{};
    Duration end_time = Duration::max();  // The outcome of an interrupted call stays unknown.
    bool is_atomic = false;               // The path never has other content.
  };

  // Each element of `images` and `tokens` replaces the earlier ones.
  struct Writer {
    SimulatedHost* host = nullptr;
    size_t image_size = 0;
    std::deque<Change> images;  // Of one file that is overwritten in place.
    std::deque<Change> tokens;  // Of one file that moves between shards.
    std::deque<Change> files;
  };

  struct Snapshot {
    SnapshotInfo info;
    Duration start_time{};
    Duration end_time{};
    bool is_removed = false;
    std::optional<SnapshotTree> tree;
  };

  // The instants that agree with a snapshot, and the events that bound them.
  struct Interval {
    Duration earliest{};
    Duration latest{};
    std::string earliest_cause = "the request";
    std::string latest_cause = "the reply";

    void AddVisible(const Change& change) {
      if (change.start_time <= earliest) return;
      earliest = change.start_time;
      earliest_cause = change.path;
    }
    void AddAbsent(const Change& change) {
      if (change.end_time >= latest) return;
      latest = change.end_time;
      latest_cause = change.path;
    }
  };

  Change MakeImage(const Writer& writer) {
    std::string content = context_.GenerateContent(writer.image_size);
    OverwriteBytes(content, 0, fmt::format("<{}>", writer.images.size()));
    return {fmt::format("{}/0/image-{}", directory_, writer.host->name()), std::move(content)};
  }

  Change MakeToken(const Writer& writer) {
    return {fmt::format("{}/{}/token-{}-{}", directory_,
                        random_.GenerateBelow(kTokenDirectoryCount), writer.host->name(),
                        writer.tokens.size())};
  }

  Task<Status> RecordChange(Change& change, Task<Status> call) {
    change.start_time = context_.GenerateUniqueTime();
    HIVEFS_CO_TRY(co_await call);
    change.end_time = context_.GenerateUniqueTime();
    co_return Status();
  }

  // The requests follow the syncs at once, so they could overtake the synced records.
  Task<Status> RunJob(Writer& writer, SimulatedMount& mount) {
    for (uint64_t count = random_.GenerateBetween(1, 3); count > 0; --count) {
      HIVEFS_CO_TRY(co_await (random_.GenerateBool() ? OverwriteImage(writer, mount)
                                                     : AddFile(writer, mount)));
      HIVEFS_CO_TRY(co_await MoveToken(writer, mount));
    }
    co_return Status();
  }

  Task<Status> OverwriteImage(Writer& writer, SimulatedMount& mount) {
    Change& image = writer.images.emplace_back(MakeImage(writer));
    const auto overwrite = [&]() -> Task<Status> {
      const FileHandleId handle = HIVEFS_CO_TRY(co_await mount.Open(image.path, O_WRONLY));
      const Status status =
          co_await mount.filesystem().Write(handle, 0, Buffer::CopyFrom(image.content));
      HIVEFS_CO_TRY(co_await mount.Close(handle));
      co_return status;
    };
    co_return co_await RecordChange(image, overwrite());
  }

  // In a new directory the changes are records, and in a shared one a rename can be early.
  Task<Status> AddFile(Writer& writer, SimulatedMount& mount) {
    std::string path =
        fmt::format("{}/{}/file-{}-{}", directory_, random_.GenerateBelow(kTokenDirectoryCount),
                    writer.host->name(), ++file_count_);
    if (random_.GenerateBool(0.3)) {
      HIVEFS_CO_TRY(co_await mount.MakeDirectory(path));
      path += "/file";
    }
    const size_t size = context_.GenerateSize() * random_.PickValue({1, 1, 1, 6});
    const std::string content = context_.GenerateContent(std::min<size_t>(size, 128 * kKiB));
    if (random_.GenerateBool()) {
      co_return co_await RecordChange(writer.files.emplace_back(Change{path, content}),
                                      mount.WriteFile(path, content));
    }
    HIVEFS_CO_TRY(co_await mount.WriteFile(path + ".tmp", content));
    Change& file = writer.files.emplace_back(Change{path, content});
    file.is_atomic = true;
    co_return co_await RecordChange(file, mount.Rename(path + ".tmp", path));
  }

  // After an interrupted rename, the token has any name since its last confirmed one.
  Task<Status> MoveToken(Writer& writer, SimulatedMount& mount) {
    for (size_t index = writer.tokens.size(); index-- > 0;) {
      const Change& source = writer.tokens[index];
      const Status status = (co_await mount.ResolvePath(source.path)).status();
      if (status.ToErrno() == ENOENT) continue;
      HIVEFS_CO_TRY(status);
      Change& token = writer.tokens.emplace_back(MakeToken(writer));
      const Status moved = co_await RecordChange(token, mount.Rename(source.path, token.path));
      co_return moved.ToErrno() == ENOENT ? Status() : moved;
    }
    co_return Status();
  }

  // Compares the oldest and the newest snapshot whose trees are known.
  Task<> VerifyDifferences() {
    std::vector<const Snapshot*> known;
    for (const Snapshot& snapshot : snapshots_) {
      if (!snapshot.is_removed && snapshot.tree) known.push_back(&snapshot);
    }
    if (known.empty()) co_return;
    std::erase_if(known, [project = known.back()->info.id.project](const Snapshot* snapshot) {
      return snapshot->info.id.project != project;
    });
    if (known.size() < 2) co_return;
    const Snapshot &earlier = *known.front(), &later = *known.back();
    auto changes =
        co_await DiffSnapshots(context_.cluster().router(), earlier.info.id, later.info.id);
    if (changes.ok() && later.info.id.project) {
      for (SnapshotChange& change : *changes) {
        if (!change.path.empty()) change.path.insert(0, directory_);
        change.old_path.insert(0, directory_);
      }
    }
    const Status status = changes.ok() ? CheckSnapshotChanges(*earlier.tree, *later.tree, *changes)
                                       : changes.status();
    if (!status.ok())
      ReportSnapshot(later, fmt::format("since {}: {}", earlier.info.name, status.message()));
    context_.CountEvent("workload.snapshots_compared");
  }

  Task<> ChangeSnapshots() {
    co_await VerifyDifferences();
    ShardRouter& router = context_.cluster().router();
    std::vector<Snapshot*> kept;
    for (Snapshot& snapshot : snapshots_) {
      if (!snapshot.is_removed) kept.push_back(&snapshot);
    }
    if (kept.size() > random_.GenerateBelow(2 * kMaxKeptSnapshotCount) ||
        kept.size() == kMaxKeptSnapshotCount) {
      Snapshot& snapshot = *random_.PickElement(kept);
      if (!snapshot.tree && random_.GenerateBool(0.9)) co_return;
      snapshot.is_removed = true;
      const auto reply =
          co_await router.Call(kControlShard, RemoveSnapshotRequest{snapshot.info.id});
      co_return context_.CheckError(reply.status(), "snapshot_remove");
    }
    const uint64_t id = ++request_count_;
    const ProjectId project = project_ && random_.GenerateBool() ? project_ : kRootProject;
    const CreateSnapshotRequest request{project, fmt::format("s{}", id), id,
                                        random_.GenerateBool(0.1)};
    const Duration start_time = context_.GenerateUniqueTime();
    const Result<SnapshotInfo> info = co_await router.Call(kControlShard, request);
    if (info.status().code() == ErrorCode::kFailedPrecondition ||
        info.status().code() == ErrorCode::kNoSpace) {
      spdlog::debug("snapshot {} is refused: {}", request.name, info.status().message());
      co_return context_.CountEvent("error.snapshot_refused");
    }
    context_.CheckError(info.status(), "snapshot_create");
    if (!info.ok()) co_return;
    if (!info->lacking_hosts.empty()) {
      context_.CountEvent("branch.snapshot_lacks_host");
      if (request.is_strict) context_.ReportViolation("snapshot", "a strict one lacks a host");
    }
    snapshots_.push_back({*info, start_time, context_.GenerateUniqueTime()});
  }

  Task<Status> VerifySnapshots(SimulatedMount& mount, bool includes_verified) {
    for (size_t index = 0, count = snapshots_.size(); index < count; ++index) {
      Snapshot& snapshot = snapshots_[index];
      if (snapshot.is_removed || (snapshot.tree && !includes_verified)) continue;
      Result<SnapshotTree> tree =
          co_await ReadSnapshotTree(mount.filesystem().GetSnapshotReader(), snapshot.info,
                                    snapshot.info.id.project ? directory_ : "");
      if (snapshot.is_removed && tree.status().ToErrno() == ESTALE) continue;
      HIVEFS_CO_TRY(tree.status().WithContext("snapshot " + snapshot.info.name));
      if (snapshot.tree) {
        if (*tree != *snapshot.tree) ReportSnapshot(snapshot, "has changed");
        continue;
      }
      CheckInstant(snapshot, snapshot.tree.emplace(*std::move(tree)));
      context_.CountEvent("workload.snapshot_verified");
    }
    co_return Status();
  }

  void CheckInstant(const Snapshot& snapshot, const SnapshotTree& tree) {
    Interval interval{snapshot.start_time, snapshot.end_time};
    for (const Writer& writer : writers_) {
      const bool is_lacking = std::ranges::count(snapshot.info.lacking_hosts, writer.host->name(),
                                                 &LackingHost::name) > 0;
      const auto is_complete = [&](const Change& change) {
        return tree.contains(change.path) && tree.at(change.path) == change.content;
      };
      for (const std::deque<Change>* versions : {&writer.images, &writer.tokens}) {
        if (std::ranges::count_if(*versions, is_complete) != 1)
          return ReportSnapshot(snapshot, "has no single version of " + versions->front().path);
        auto version = std::ranges::find_if(*versions, is_complete);
        interval.AddVisible(*version);
        while (!is_lacking && ++version != versions->end()) interval.AddAbsent(*version);
      }
      for (const Change& file : writer.files) {
        if (tree.contains(file.path)) interval.AddVisible(file);
        if (is_complete(file)) continue;
        if (!is_lacking) interval.AddAbsent(file);
        if (file.is_atomic && tree.contains(file.path))
          ReportSnapshot(snapshot, "has a partial " + file.path);
      }
    }
    if (interval.earliest <= interval.latest) return;
    ReportSnapshot(snapshot, fmt::format("follows {} at {:.6f} s, but precedes {} at {:.6f} s",
                                         interval.earliest_cause, interval.earliest / 1.0s,
                                         interval.latest_cause, interval.latest / 1.0s));
  }

  void ReportSnapshot(const Snapshot& snapshot, const std::string& problem) {
    context_.ReportViolation("snapshot", fmt::format("{} {}", snapshot.info.name, problem));
  }

  std::deque<Writer> writers_;
  std::deque<Snapshot> snapshots_;
  uint64_t request_count_ = 0;
  uint64_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreateSnapshotWorkload(WorkloadContext& context, std::string directory,
                                                 bool has_writers) {
  return std::make_unique<SnapshotWorkload>(context, std::move(directory), has_writers);
}

}  // namespace hivefs
