#include "fault/faulty_disk.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "base/mutex.h"
#include "base/units.h"
#include "io/block_alignment.h"

namespace hivefs {
namespace {

// Bounds the undo log of a file that gets only WriteAndSync calls.
constexpr uint64_t kMaxUndoLogSizeWithoutSync = 64 * kMiB;

// Makes the decisions that DiskFaults asks for. Thread-safe.
class DiskFaultPolicy {
 public:
  explicit DiskFaultPolicy(FaultSettingsFile& settings) : settings_(settings), random_(seed_) {}

  // Returns a random number if the fault with this `probability` occurs.
  std::optional<uint64_t> DrawFault(const std::string& path, double DiskFaults::* probability) {
    const auto settings = settings_.GetSettings();
    const DiskFaults& faults = settings->disk;
    if (faults.*probability <= 0 || path.find(faults.path_substring) == std::string::npos)
      return {};
    const MutexLock lock(mutex_);
    if (std::exchange(seed_, settings->seed) != settings->seed) random_.seed(seed_);
    if (std::uniform_real_distribution()(random_) >= faults.*probability) return {};
    return random_();
  }

  // Blocks until a disk with the limited rate has written `byte_count` after all earlier writes.
  void DelayWrite(const std::string& path, uint64_t byte_count) {
    const auto settings = settings_.GetSettings();
    const DiskFaults& faults = settings->disk;
    if (faults.written_bytes_per_second == 0 ||
        path.find(faults.path_substring) == std::string::npos) {
      return;
    }
    MutexLock lock(mutex_);
    const auto end_time = write_end_time_ =
        std::max(write_end_time_, std::chrono::steady_clock::now()) +
        Duration(byte_count * Duration(1s).count() / faults.written_bytes_per_second);
    lock.Unlock();
    std::this_thread::sleep_until(end_time);
  }

  // Returns nullopt if there is no capacity limit.
  std::optional<DiskSpace> GetLimitedSpace() {
    const auto settings = settings_.GetSettings();
    const uint64_t capacity = settings->disk.capacity_bytes;
    if (capacity == 0) return std::nullopt;
    const uint64_t used = SumFileSizes(settings->disk.data_directory);
    return DiskSpace{.total_bytes = capacity,
                     .available_bytes = capacity - std::min(capacity, used)};
  }

 private:
  static uint64_t SumFileSizes(const std::string& directory) {
    uint64_t sum = 0;
    std::error_code error;
    for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
         entry.increment(error)) {
      const uint64_t size = entry->file_size(error);
      if (!error) sum += size;
    }
    return sum;
  }

  FaultSettingsFile& settings_;
  Mutex mutex_;
  uint64_t seed_ ABSL_GUARDED_BY(mutex_) = 0;
  std::mt19937_64 random_ ABSL_GUARDED_BY(mutex_);
  std::chrono::steady_clock::time_point write_end_time_ ABSL_GUARDED_BY(mutex_);
};

class FaultyFile final : public BlockingFile {
 public:
  FaultyFile(std::string path, FileDescriptor descriptor, std::shared_ptr<FileUndoLog> undo_log,
             DiskFaultPolicy& policy)
      : BlockingFile(std::move(path), std::move(descriptor)),
        undo_log_(std::move(undo_log)),
        policy_(policy) {}

  Result<size_t> Read(uint64_t offset, std::span<char> destination) override {
    HIVEFS_TRY(InjectError(&DiskFaults::read_error_probability, EIO, "read"));
    return BlockingFile::Read(offset, destination);
  }

  Status Write(uint64_t offset, const BufferList& data) override {
    const size_t length = GetTotalSize(data);
    if (length == 0) return {};
    HIVEFS_TRY(InjectError(&DiskFaults::write_error_probability, EIO, "write"));
    HIVEFS_TRY(InjectError(&DiskFaults::no_space_probability, ENOSPC, "write"));
    policy_.DelayWrite(path(), length);
    const MutexLock lock(undo_log_->mutex());
    HIVEFS_TRY(CheckCapacity(offset + length));
    HIVEFS_TRY(undo_log_->RecordWrite(*this, offset, length));
    const auto random = policy_.DrawFault(path(), &DiskFaults::bit_flip_probability);
    if (!random) return BlockingFile::Write(offset, data);
    const MutableBuffer copy = CopyToAlignedBuffer(data);
    const size_t index = *random / 8 % length;
    copy.data()[index] = static_cast<char>(copy.data()[index] ^ (1 << (*random % 8)));
    spdlog::info("injected a bit flip at offset {} of {}", offset + index, path());
    return BlockingFile::Write(offset, {copy.Share()});
  }

  Status Sync() override {
    HIVEFS_TRY(InjectError(&DiskFaults::sync_error_probability, EIO, "sync"));
    MutexLock lock(undo_log_->mutex());
    const uint64_t log_offset = undo_log_->end_offset();
    lock.Unlock();
    HIVEFS_TRY(BlockingFile::Sync());
    lock.Lock();
    return undo_log_->MarkSynced(log_offset);
  }

  // Leaves earlier writes unsynced, as RWF_DSYNC may.
  Status WriteAndSync(uint64_t offset, const BufferList& data) override {
    MutexLock lock(undo_log_->mutex());
    const uint64_t log_size = undo_log_->GetUnsyncedByteCount();
    lock.Unlock();
    if (log_size == 0 || log_size > kMaxUndoLogSizeWithoutSync)
      return BlockingFile::WriteAndSync(offset, data);
    HIVEFS_TRY(Write(offset, data));
    HIVEFS_TRY(InjectError(&DiskFaults::sync_error_probability, EIO, "sync"));
    HIVEFS_TRY(BlockingFile::Sync());
    lock.Lock();
    return undo_log_->RecordSyncedRange(*this, offset, GetTotalSize(data));
  }

  Status Truncate(uint64_t size) override {
    const MutexLock lock(undo_log_->mutex());
    HIVEFS_TRY(CheckCapacity(size));
    HIVEFS_TRY(undo_log_->RecordResize(*this, size));
    return BlockingFile::Truncate(size);
  }

  Status Allocate(uint64_t size) override {
    const MutexLock lock(undo_log_->mutex());
    HIVEFS_TRY(CheckCapacity(size));
    if (size > HIVEFS_TRY(GetSize())) HIVEFS_TRY(undo_log_->RecordResize(*this, size));
    return BlockingFile::Allocate(size);
  }

 private:
  Status InjectError(double DiskFaults::* probability, int error_number, std::string_view action) {
    return policy_.DrawFault(path(), probability) ? MakeIoError(error_number, action) : Status();
  }

  Status CheckCapacity(uint64_t new_size) {
    const uint64_t size = HIVEFS_TRY(GetSize());
    if (new_size <= size) return {};
    const std::optional<DiskSpace> space = policy_.GetLimitedSpace();
    return space && new_size - size > space->available_bytes ? MakeIoError(ENOSPC, "extend")
                                                             : Status();
  }

  const std::shared_ptr<FileUndoLog> undo_log_;
  DiskFaultPolicy& policy_;
};

class FaultyDisk final : public BlockingDisk {
 public:
  FaultyDisk(std::unique_ptr<UndoStore> undo_store, FaultSettingsFile& settings)
      : undo_store_(std::move(undo_store)), policy_(settings) {}

  Result<std::shared_ptr<BlockingFile>> OpenFile(const std::string& path,
                                                 OpenOptions options) override {
    const MutexLock lock(mutex_);
    const bool is_new = GetFileIdentifier(path).empty();
    FileDescriptor descriptor = HIVEFS_TRY(OpenWithOptions(path, options));
    if (is_new) HIVEFS_TRY(undo_store_->RunDirectoryOperation("", path, [] { return Status(); }));
    auto undo_log = HIVEFS_TRY(undo_store_->OpenFileLog(path));
    return std::make_shared<FaultyFile>(path, std::move(descriptor), std::move(undo_log), policy_);
  }

  Status RemoveFile(const std::string& path) override {
    const MutexLock lock(mutex_);
    return undo_store_->RunDirectoryOperation(path, "",
                                              [&] { return BlockingDisk::RemoveFile(path); });
  }

  Status RenameFile(const std::string& old_path, const std::string& new_path) override {
    const MutexLock lock(mutex_);
    return undo_store_->RunDirectoryOperation(
        old_path, new_path, [&] { return BlockingDisk::RenameFile(old_path, new_path); });
  }

  Status SyncDirectory(const std::string& path) override {
    const MutexLock lock(mutex_);
    HIVEFS_TRY(BlockingDisk::SyncDirectory(path));
    undo_store_->MarkDirectorySynced(path);
    return {};
  }

  Result<DiskSpace> GetSpace(const std::string& path) override {
    const std::optional<DiskSpace> space = policy_.GetLimitedSpace();
    return space ? *space : BlockingDisk::GetSpace(path);
  }

 private:
  Mutex mutex_;
  const std::unique_ptr<UndoStore> undo_store_;
  DiskFaultPolicy policy_;
};

}  // namespace

std::unique_ptr<BlockingDisk> CreateFaultyDisk(std::unique_ptr<UndoStore> undo_store,
                                               FaultSettingsFile& settings) {
  return std::make_unique<FaultyDisk>(std::move(undo_store), settings);
}

}  // namespace hivefs
