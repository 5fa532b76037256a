// The open files of a SimulatedDisk.

#include <cerrno>

#include "simulation/environment/simulated_disk.h"

namespace hivefs {

// Each operation captures a copy of the handle, which keeps the content and the lock alive.
class SimulatedDisk::FileHandle final : public File {
 public:
  FileHandle(SimulatedDisk& disk, std::string path, OpenOptions options, std::shared_ptr<void> lock)
      : disk_(disk),
        path_(std::move(path)),
        options_(options),
        image_(disk.image_.files.at(path_)),
        lock_(std::move(lock)) {}

  Future<Result<Buffer>> Read(uint64_t offset, size_t length) override {
    return disk_.StartOperation(disk_.options_.access_latency, [=, *this]() -> Result<Buffer> {
      HIVEFS_TRY(InjectError(SimulatedFileOperation::kRead));
      if (disk_.options_.is_unreadable && disk_.options_.is_unreadable(path_, offset, length))
        return Status::FromErrno(EIO, path_);
      Buffer bytes = image_->Read(offset, length);
      disk_.counts_.read_bytes += bytes.size();
      return bytes;
    });
  }

  // Like a read of the key-value store it gets no injected error, which would end the process.
  Result<size_t> ReadBlocking(uint64_t offset, std::span<char> destination) override {
    ++disk_.counts_.blocking_read_count;
    return image_->Read(offset, destination.size())
        .view()
        .copy(destination.data(), destination.size());
  }

  Future<Status> Write(uint64_t offset, BufferList data) override {
    return StartChange(
        [*this, offset, data = std::move(data)] { return ApplyWrite(offset, data); });
  }

  Task<Status> WriteAndSync(uint64_t offset, BufferList data) override {
    const auto versions = std::make_shared<std::pair<uint64_t, uint64_t>>();
    HIVEFS_CO_TRY(co_await StartChange([*this, offset, data = std::move(data), versions] {
      versions->first = image_->GetVersion();
      Status status = ApplyWrite(offset, data);
      versions->second = image_->GetVersion();
      return status;
    }));
    co_return co_await StartSync(versions->first, versions->second);
  }

  Future<Status> Sync() override { return StartSync(0, image_->GetVersion()); }

  Future<Status> Truncate(uint64_t size) override {
    return StartChange([*this, size] {
      image_->Truncate(size);
      return Status();
    });
  }

  Future<Status> Allocate(uint64_t size) override {
    return StartChange([*this, size]() -> Status {
      HIVEFS_TRY(CheckSpace(size));
      image_->Allocate(size);
      return {};
    });
  }

  Future<Result<uint64_t>> GetSize() override {
    return disk_.StartOperation(disk_.options_.access_latency,
                                [*this]() -> Result<uint64_t> { return image_->size(); });
  }

 private:
  Future<Status> StartChange(absl::AnyInvocable<Status()> change) const {
    if (options_.read_only) return MakeReadyFuture(Status::FromErrno(EBADF, path_));
    return disk_.StartOperation(disk_.options_.access_latency, std::move(change));
  }

  Future<Status> StartSync(uint64_t begin_version, uint64_t end_version) const {
    LatencyModel latency = disk_.options_.sync_latency;
    if (disk_.options_.get_sync_stall) {
      const Duration stall = disk_.options_.get_sync_stall(path_);
      latency.minimum += stall;
      latency.maximum += stall;
    }
    return disk_.StartOperation(latency, [=, *this]() -> Status {
      HIVEFS_TRY(InjectError(SimulatedFileOperation::kSync));
      image_->SyncVersionRange(begin_version, end_version);
      ++disk_.counts_.sync_count;
      return {};
    });
  }

  Status ApplyWrite(uint64_t offset, const BufferList& data) const {
    const size_t size = GetTotalSize(data);
    if (options_.direct && (offset % kDiskBlockSize != 0 || size % kDiskBlockSize != 0)) {
      return Status::FromErrno(EINVAL, path_);
    }
    const uint64_t used_bytes = std::min(offset, image_->GetUsedBytes()) + size;
    HIVEFS_TRY(CheckSpace(used_bytes));
    if (Status error = InjectError(SimulatedFileOperation::kWrite); !error.ok()) {
      const size_t prefix_size = disk_.scheduler_.random().GenerateBetween(0, size);
      image_->Write(offset, {JoinBuffers(data).Slice(0, prefix_size)});
      return error;
    }
    image_->Write(offset, data);
    disk_.counts_.written_bytes += size;
    disk_.write_completed_.NotifyAll();
    return {};
  }

  Status InjectError(SimulatedFileOperation operation) const {
    const auto& inject_error = disk_.options_.inject_error;
    const int error_number = inject_error ? inject_error(operation, path_) : 0;
    return error_number == 0 ? Status() : Status::FromErrno(error_number, path_);
  }

  // Fails unless the disk has room for this file to use `used_bytes`.
  Status CheckSpace(uint64_t used_bytes) const {
    if (used_bytes <= image_->GetUsedBytes()) return {};
    const uint64_t added_bytes = used_bytes - image_->GetUsedBytes();
    if (disk_.GetUsedBytes() + added_bytes <= disk_.options_.capacity_bytes) return {};
    return Status::FromErrno(ENOSPC, path_);
  }

  SimulatedDisk& disk_;
  std::string path_;
  OpenOptions options_;
  std::shared_ptr<SimulatedFileImage> image_;
  std::shared_ptr<void> lock_;
};

Future<Result<std::shared_ptr<File>>> SimulatedDisk::OpenFile(std::string path,
                                                              OpenOptions options) {
  return StartOperation(options_.access_latency,
                        [=, this] { return OpenFileBlocking(path, options); });
}

Result<std::shared_ptr<File>> SimulatedDisk::OpenFileBlocking(std::string path,
                                                              OpenOptions options) {
  path = SimulatedDiskImage::NormalizePath(path);
  if (image_.directories.contains(path)) return Status::FromErrno(EISDIR, path);
  if (!image_.files.contains(path)) {
    if (!options.create) return Status::FromErrno(ENOENT, path);
    HIVEFS_TRY(CheckDirectory(SimulatedDiskImage::GetParentPath(path)));
    image_.ChangeDirectory({.added_path = path, .file = std::make_shared<SimulatedFileImage>()});
  }
  std::shared_ptr<void> lock;
  if (options.lock) lock = HIVEFS_TRY(LockPath(path));
  return std::make_shared<FileHandle>(*this, path, options, std::move(lock));
}

}  // namespace hivefs
