// Every host reads and modifies the same few files.

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include "simulation/workloads/file_history.h"

namespace hivefs {
namespace {

class SharedFileWorkload final : public Workload {
 public:
  using Workload::Workload;

  Task<Status> CreateFiles(SimulatedMount& mount) override {
    for (uint64_t count = random_.GenerateBetween(1, 4); count > 0; --count) {
      files_.emplace_back(context_, fmt::format("{}/{}", directory_, count));
      HIVEFS_CO_TRY(co_await mount.WriteFile(files_.back().path(), ""));
    }
    co_return Status();
  }

  void StartActors() override {
    for (SimulatedHost& host : context_.cluster().hosts()) {
      context_.StartApplication(host, "shared_file_write", [this, &host](SimulatedMount& mount) {
        return WriteFile({host, mount, random_.PickElement(files_)});
      });
      context_.StartApplication(host, "shared_file_read", [this, &host](SimulatedMount& mount) {
        return ReadFile(&host, mount, random_.PickElement(files_));
      });
    }
  }

  Task<Status> VerifyFiles(SimulatedMount& mount) override {
    for (FileHistory& file : files_) HIVEFS_CO_TRY(co_await ReadFile(nullptr, mount, file));
    co_return Status();
  }

 private:
  // From an open for writing to its close.
  struct Session {
    const SimulatedHost& host;
    SimulatedMount& mount;
    FileHistory& file;
    InodeId inode;
    int flags = 0;
    FileHandleId handle;
  };

  static Task<Status> ReadFile(const SimulatedHost* host, SimulatedMount& mount,
                               FileHistory& file) {
    const FileHistory::ReadStart start = file.BeginRead();
    spdlog::debug("open {} for reading", file.path());
    const std::string content = HIVEFS_CO_TRY(co_await mount.ReadFile(file.path()));
    file.CheckRead(host, start, content);
    co_return Status();
  }

  Task<Status> WriteFile(Session session) {
    absl::Cleanup record_crash = [&] { session.file.RecordCrash(session.host); };
    Status status = co_await OpenFile(session);
    for (uint64_t count = random_.GenerateBetween(1, 8); count > 0 && status.ok(); --count) {
      status = co_await RunStep(session);
    }
    Filesystem& filesystem = session.mount.filesystem();
    if (session.handle) {
      HIVEFS_CO_TRY(co_await filesystem.Flush(session.handle));
      session.file.ConfirmDurable(session.host);
      spdlog::debug("closed {}", session.file.path());
    }
    std::move(record_crash).Cancel();
    session.file.EndSession(session.host);
    if (session.handle) co_await filesystem.Release(session.handle);
    co_return status;
  }

  Task<Status> OpenFile(Session& session) {
    FileHistory& file = session.file;
    const AttributeReply target = HIVEFS_CO_TRY(co_await session.mount.ResolvePath(file.path()));
    session.inode = target.inode;
    session.flags = O_RDWR | random_.PickValue({0, 0, 0, O_APPEND, O_SYNC, O_TRUNC});
    const bool is_truncating = (session.flags & O_TRUNC) != 0;
    const FileHistory::ReadStart start = file.BeginRead();
    spdlog::debug("open {} with flags {:#o}", file.path(), session.flags);
    if (is_truncating) file.BeginChange(session.host, &std::string::clear);
    const OpenReply reply =
        HIVEFS_CO_TRY(co_await session.mount.filesystem().Open({}, session.inode, session.flags));
    session.handle = reply.handle;
    if (is_truncating) file.CompleteTruncatingOpen(session.host, start);
    co_return Status();
  }

  Task<Status> RunStep(Session& session) {
    FileHistory& file = session.file;
    const uint64_t offset = random_.GenerateBetween(0, file.GetApproximateSize() + 100);
    const uint64_t choice = random_.GenerateBelow(10);
    HIVEFS_CO_TRY(co_await (choice == 0   ? PunchHole(session, offset)
                            : choice <= 2 ? Truncate(session, offset)
                                          : WriteBytes(session, offset)));
    file.CompleteChange(session.host);
    if (choice > 2 && (session.flags & O_SYNC) != 0) file.ConfirmDurable(session.host);
    if (file.IsUncertain() || random_.GenerateBool(0.2)) {
      const std::string content = HIVEFS_CO_TRY(co_await session.mount.ReadAll(session.handle));
      file.CheckWriterRead(content);
    }
    if (random_.GenerateBool(0.3)) {
      HIVEFS_CO_TRY(co_await session.mount.filesystem().Sync(session.handle));
      file.ConfirmDurable(session.host);
      spdlog::debug("synced {}", file.path());
    }
    if (random_.GenerateBool(0.3)) co_await context_.SleepRandomly();
    co_return Status();
  }

  Task<Status> WriteBytes(Session& session, uint64_t offset) {
    const Buffer bytes = Buffer::FromString(context_.GenerateContent(context_.GenerateSize()));
    offset = random_.PickValue<uint64_t>({0, offset, offset, session.file.GetApproximateSize()});
    const bool is_append = (session.flags & O_APPEND) != 0;
    spdlog::debug("write {} bytes at {} of {}", bytes.size(), offset, session.file.path());
    session.file.BeginChange(session.host, [=](std::string& content) {
      OverwriteBytes(content, is_append ? content.size() : offset, bytes.view());
    });
    return session.mount.filesystem().Write(session.handle, offset, bytes, {session.flags});
  }

  static Task<Status> Truncate(Session& session, uint64_t size) {
    spdlog::debug("truncate {} to {}", session.file.path(), size);
    session.file.BeginChange(session.host, [size](std::string& content) { content.resize(size); });
    if (!session.file.IsWriter(session.host)) {
      // A host that does not own the file truncates it in the hive, which the history cannot order.
      // A hole past the end changes nothing, and takes the ownership.
      HIVEFS_CO_TRY(
          co_await session.mount.filesystem().Allocate(session.handle, kPunchMode, kGiB, 1));
    }
    Filesystem& filesystem = session.mount.filesystem();
    co_return (co_await filesystem.SetAttributes({}, session.inode, {.size = size})).status();
  }

  Task<Status> PunchHole(Session& session, uint64_t offset) {
    const size_t length = context_.GenerateSize();
    spdlog::debug("punch {} bytes at {} of {}", length, offset, session.file.path());
    session.file.BeginChange(session.host, [=](std::string& content) {
      const size_t size = content.size();
      OverwriteBytes(content, offset, std::string(length, '\0'));
      content.resize(size);
    });
    return session.mount.filesystem().Allocate(session.handle, kPunchMode, offset, length);
  }

  static constexpr int kPunchMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;

  std::deque<FileHistory> files_;
};

}  // namespace

std::unique_ptr<Workload> CreateSharedFileWorkload(WorkloadContext& context,
                                                   std::string directory) {
  return std::make_unique<SharedFileWorkload>(context, std::move(directory));
}

}  // namespace hivefs
