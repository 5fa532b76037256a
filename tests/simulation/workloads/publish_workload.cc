// Every host replaces one name by rename, or unlinks it, while others read it. The name must behave
// as a linearizable register of whole files, and an open file must outlive its name.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <list>

#include "simulation/workloads/workload.h"

namespace hivefs {
namespace {

class PublishWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    return mount.MakeDirectory(directory_ + "/staging");
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "publish", [this](SimulatedMount& mount) {
        return random_.GenerateBool(0.15) ? Unpublish(mount) : Publish(mount);
      });
      context_.StartApplication(host, "published_read", [this, &host](SimulatedMount& mount) {
        return ReadPublishedFile(&host, mount);
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    return ReadPublishedFile(nullptr, mount);
  }

 private:
  struct Publication {
    std::string content;  // Unique, or empty for an unlink.
    Duration start_time{};
    // By this time it has taken effect. The outcome of an interrupted call stays unknown.
    Duration end_time = Duration::max();
  };

  Task<Status> Publish(SimulatedMount& mount) {
    const uint64_t serial = ++file_count_;
    const std::string content =
        context_.GenerateContent(context_.GenerateSize()) + fmt::format("<{}>", serial);
    const std::string temporary_path =
        fmt::format("{}{}/{}", directory_, random_.PickValue({"", "/staging"}), serial);
    HIVEFS_CO_TRY(co_await mount.WriteFile(temporary_path, content));
    co_return co_await RecordPublication(content, mount.Rename(temporary_path, path_));
  }

  Task<Status> Unpublish(SimulatedMount& mount) {
    const Duration start_time = context_.GetElapsedTime();
    const Status status = co_await RecordPublication("", mount.Remove(path_));
    if (status.ToErrno() != ENOENT) co_return status;
    CheckObservation("", start_time, context_.GetElapsedTime());
    co_return Status();
  }

  Task<Status> RecordPublication(std::string content, Task<Status> request) {
    spdlog::debug("publish {} as {}", DescribeContent(content), path_);
    const auto publication =
        publications_.insert(publications_.end(), {content, context_.GetElapsedTime()});
    const Status status = co_await request;
    spdlog::debug("published {}: {}", DescribeContent(content), status.message());
    if (status.ok()) {
      publication->end_time = std::min(publication->end_time, context_.GetElapsedTime());
    } else if (publication->end_time == Duration::max()) {
      publications_.erase(publication);
    } else {
      context_.ReportViolation("atomic rename", "a failed rename was visible: " + status.message());
    }
    co_return status;
  }

  Task<Status> ReadPublishedFile(const SimulatedHost* host, SimulatedMount& mount) {
    const Duration start_time = context_.GetElapsedTime();
    spdlog::debug("open {}", path_);
    Result<FileHandleId> opened = co_await mount.Open(path_, O_RDONLY);
    // The kernel looks the name up once more.
    if (opened.status().ToErrno() == ESTALE) opened = co_await mount.Open(path_, O_RDONLY);
    const Duration open_time = context_.GetElapsedTime();
    if (opened.status().ToErrno() == ENOENT) {
      CheckObservation("", start_time, open_time);
      co_return Status();
    }
    const FileHandleId handle = HIVEFS_CO_TRY(opened);
    if (host != nullptr && random_.GenerateBool(0.05)) co_await SleepFor(12s);
    const Result<std::string> content = co_await mount.ReadAll(handle);
    HIVEFS_CO_TRY(co_await mount.Close(handle));
    const bool is_protected =
        host == nullptr || context_.IsConnectedSince(*host, start_time - kReconnectDelay);
    if (content.status().ToErrno() == ESTALE && !is_protected) co_return Status();
    HIVEFS_CO_TRY(content.status().WithContext("read of an open file"));
    if (content->empty()) context_.ReportViolation("atomic rename", path_ + " is empty");
    CheckObservation(*content, start_time, open_time);
    co_return Status();
  }

  void CheckObservation(const std::string& content, Duration start_time, Duration end_time) {
    spdlog::debug("observed {} as {}", path_, DescribeContent(content));
    // A publication is superseded if another one lies wholly between it and the observation.
    Duration newest_start_time{};
    for (const Publication& publication : publications_) {
      if (publication.end_time < start_time) newest_start_time = publication.start_time;
    }
    const auto match = std::ranges::find_if(publications_, [&](const Publication& publication) {
      return publication.end_time >= newest_start_time && publication.start_time <= end_time &&
             publication.content == content;
    });
    if (match == publications_.end()) {
      context_.ReportViolation(
          "atomic rename",
          fmt::format("{} reads as {}, which is partial, superseded or not published", path_,
                      DescribeContent(content)));
    } else if (!content.empty()) {
      match->end_time = std::min(match->end_time, end_time);
    }
  }

  const std::string path_ = directory_ + "/published";
  std::list<Publication> publications_{{.end_time = 0s}};  // By start_time.
  uint64_t file_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreatePublishWorkload(WorkloadContext& context, std::string directory) {
  return std::make_unique<PublishWorkload>(context, std::move(directory));
}

}  // namespace hivefs
