// Every host publishes files under new names. The rename of a large frame does not wait for the
// upload. It is whole or absent, and absent only until it or a later marker is seen, or its
// visibility is promised. A small frame is never absent after its rename.

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <cerrno>
#include <deque>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class FrameWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return mount.MakeDirectory(directory_ + "-markers");
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "frame", [this, &host](SimulatedMount& mount) {
        return PublishFrame(host, mount);
      });
      context_.StartApplication(host, "frame_read", [this, &host](SimulatedMount& mount) {
        if (frames_.empty() || random_.GenerateBool(0.3)) return ListFrames(&host, mount);
        const size_t age = random_.GenerateBelow(std::min<size_t>(frames_.size(), 4));
        return ReadFrame(&host, mount, frames_[frames_.size() - 1 - age]);
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (Frame& frame : frames_) {
      if (frame.confirm_time != Duration::max()) frame.first_seen_time = 0s;
      HIVEFS_CO_TRY(co_await ReadFrame(nullptr, mount, frame));
    }
    co_return co_await ListFrames(nullptr, mount);
  }

 private:
  static constexpr size_t kMaxFrameCount = 200;

  struct Frame {
    const SimulatedHost* host = nullptr;
    std::string name;
    std::string content;
    Duration start_time{};
    Duration confirm_time = Duration::max();
    Duration first_seen_time = Duration::max();  // By another host.
    bool is_being_renamed = false;
    std::string marker_path;
  };

  Task<Status> PublishFrame(SimulatedHost& host, SimulatedMount& mount) {
    if (frames_.size() == kMaxFrameCount) co_return Status();
    const size_t size = random_.PickValue({uint64_t{1}, kLargeFileChunkCount}) *
                        context_.cluster().options().chunking.mean_size;
    Frame& frame = frames_.emplace_back(&host, std::to_string(frames_.size()),
                                        random_.GenerateBytes(size), context_.GetElapsedTime());
    const std::string path = directory_ + "/" + frame.name;
    HIVEFS_CO_TRY(co_await mount.WriteFile(path + ".tmp", frame.content));
    frame.is_being_renamed = true;
    const absl::Cleanup cleanup = [&] { frame.is_being_renamed = false; };
    HIVEFS_CO_TRY(co_await mount.Rename(path + ".tmp", path));
    frame.confirm_time = context_.GetElapsedTime();
    frame.is_being_renamed = false;
    if (random_.GenerateBool(0.5)) {
      frame.marker_path = fmt::format("{}{}/{}.done", directory_,
                                      random_.PickValue({"", "", "-markers"}), frame.name);
      HIVEFS_CO_TRY(co_await (random_.GenerateBool(0.2) ? mount.MakeDirectory(frame.marker_path)
                                                        : mount.WriteFile(frame.marker_path, "")));
    }
    context_.ReportConfirmation(host);
    co_return Status();
  }

  Task<Status> ReadFrame(const SimulatedHost* reader, SimulatedMount& mount, Frame& frame) {
    const bool has_marker =
        !frame.marker_path.empty() && (co_await mount.ResolvePath(frame.marker_path)).ok();
    const Duration start_time = context_.GetElapsedTime();
    // A host's caches, like its kernel's, get the new name only with the reply to its rename.
    const bool overlaps_own_rename = reader == frame.host && frame.is_being_renamed;
    const Result<std::string> content = co_await mount.ReadFile(directory_ + "/" + frame.name);
    if (content.status().ToErrno() != ENOENT && HIVEFS_CO_TRY(content) != frame.content) {
      context_.ReportViolation("atomic rename", fmt::format("frame {} is partial", frame.name));
    }
    if (has_marker && !content.ok()) {
      context_.ReportViolation("name order",
                               fmt::format("the marker precedes frame {}", frame.name));
    }
    if (!overlaps_own_rename) CheckPresence(reader, frame, content.ok(), start_time);
    co_return Status();
  }

  Task<Status> ListFrames(const SimulatedHost* reader, SimulatedMount& mount) {
    const Duration start_time = context_.GetElapsedTime();
    const InodeId directory = HIVEFS_CO_TRY(co_await mount.ResolvePath(directory_)).inode;
    const auto names = HIVEFS_CO_TRY(co_await mount.ListDirectory(directory));
    for (Frame& frame : frames_) {
      // The kernel's directory lock would have delayed this listing until the rename's end.
      if (reader == frame.host && frame.is_being_renamed) continue;
      CheckPresence(reader, frame, std::ranges::binary_search(names, frame.name), start_time);
    }
    co_return Status();
  }

  void CheckPresence(const SimulatedHost* reader, Frame& frame, bool is_present,
                     Duration start_time) {
    if (is_present) {
      if (reader == frame.host) return;
      frame.first_seen_time = std::min(frame.first_seen_time, context_.GetElapsedTime());
      return;
    }
    const bool is_confirmed = frame.confirm_time < start_time;
    if (is_confirmed) context_.CountEvent("branch.incomplete_entry_hidden");
    const bool is_small = frame.content.size() == context_.cluster().options().chunking.mean_size;
    if (frame.first_seen_time < start_time ||
        (is_confirmed &&
         (is_small || reader == frame.host ||
          context_.IsVisibilityPromised(*frame.host, frame.start_time, start_time)))) {
      context_.ReportViolation("visibility", fmt::format("frame {} is absent", frame.name));
    }
  }

  std::deque<Frame> frames_;
};

}  // namespace

std::unique_ptr<Workload> CreateFrameWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<FrameWorkload>(context, std::move(directory));
}

}  // namespace hivefs
