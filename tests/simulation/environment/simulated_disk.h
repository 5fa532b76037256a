#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "async/notifier.h"
#include "io/disk.h"
#include "simulation/environment/disk_image.h"
#include "simulation/environment/scheduler.h"

namespace hivefs {

enum class SimulatedFileOperation : uint8_t { kRead, kWrite, kSync };

// May be changed at any time.
struct SimulatedDiskOptions {
  uint64_t capacity_bytes = 1024 * kGiB;  // For files and the flushed batches of stores.
  bool stores_take_space = true;
  LatencyModel access_latency{.minimum = 20us, .maximum = 200us};
  LatencyModel sync_latency{.minimum = 100us, .maximum = 1ms};
  // Called as each file operation completes. Returns the errno to fail it with, or 0. A failed
  // write stores a prefix of its bytes.
  std::function<int(SimulatedFileOperation operation, const std::string& path)> inject_error;
  // Called as each read completes. If true, the read fails with EIO.
  std::function<bool(const std::string& path, uint64_t offset, size_t length)> is_unreadable;
  // Called as a scan of a key-value store starts. If true, it ends after one row, with no error.
  std::function<bool(std::string_view begin)> is_scan_short;
  // Returns how much longer a sync of `path` takes.
  std::function<Duration(const std::string& path)> get_sync_stall;
};

struct SimulatedDiskCounts {
  uint64_t read_bytes = 0;
  uint64_t blocking_read_count = 0;
  uint64_t written_bytes = 0;
  uint64_t sync_count = 0;
  SimulatedLossCounts losses;
};

// One machine's files and key-value stores. An operation takes effect when it completes, so
// concurrent operations are reordered.
class SimulatedDisk final : public Disk {
 public:
  explicit SimulatedDisk(SimulatedScheduler& scheduler) : scheduler_(scheduler) {}

  Future<Result<std::shared_ptr<File>>> OpenFile(std::string path, OpenOptions options) override;
  Result<std::shared_ptr<File>> OpenFileBlocking(std::string path, OpenOptions options) override;
  Future<Status> RemoveFile(std::string path) override;
  Future<Status> RenameFile(std::string old_path, std::string new_path) override;
  Future<Status> CreateDirectories(std::string path) override;
  Future<Status> SyncDirectory(std::string path) override;
  Future<Result<std::vector<std::string>>> ListDirectory(std::string path) override;
  Future<Result<DiskSpace>> GetSpace(std::string path) override;
  // The store holds a random prefix of the batches that were not flushed when it was last open.
  Result<std::unique_ptr<KeyValueStore>> OpenKeyValueStore(const std::string& directory);

  SimulatedDiskOptions& options() { return options_; }
  const SimulatedDiskCounts& counts() const { return counts_; }
  // Completes after the next successful write to a file.
  Future<> WaitForWrite() { return write_completed_.Wait(); }

  // The next four model the end of the process: destroy the users of the disk first. Operations in
  // flight may take effect, and never complete.
  void AbortOperations();
  // Keeps, drops or tears each unsynced block, and may undo each unsynced directory change.
  void CutPower();
  void RestoreSnapshot(const SimulatedDiskImage& snapshot);
  void Wipe() { RestoreSnapshot({}); }
  // Operations in flight take no effect, and never complete.
  void DiscardOperations() { operations_.clear(); }
  // Returns what a power loss would leave now.
  SimulatedDiskImage TakeSnapshot();

  // Immediate access for tests. `path` must exist, except in WriteFile, whose result is durable.
  std::vector<std::string> ListFiles() const;
  uint64_t GetFileSize(const std::string& path) const { return GetFile(path).size(); }
  std::string ReadFile(const std::string& path) const;
  void WriteFile(const std::string& path, std::string_view bytes, uint64_t offset = 0);
  void FlipBit(const std::string& path, uint64_t offset) { GetFile(path).FlipBit(offset); }
  uint64_t GetUsedBytes() const;
  uint64_t GetFreeBytes() const {
    return options_.capacity_bytes - std::min(options_.capacity_bytes, GetUsedBytes());
  }

 private:
  class FileHandle;
  class StoreHandle;

  // Completes with the result of `function`, which runs after `latency`.
  template <typename Function>
  auto StartOperation(const LatencyModel& latency, Function function) {
    const Promise<std::invoke_result_t<Function>> promise;
    ScheduleOperation(latency.Sample(scheduler_.random()),
                      [promise, function = std::move(function)](bool is_aborted) mutable {
                        auto result = function();
                        if (!is_aborted) promise.SetValue(std::move(result));
                      });
    return promise.GetFuture();
  }

  void ScheduleOperation(Duration delay, absl::AnyInvocable<void(bool is_aborted)> function);
  // Like RocksDB's flush, it waits while the disk lacks the space.
  void FlushStore(std::shared_ptr<SimulatedStoreImage> store, uint64_t version,
                  Promise<Status> promise, Duration delay);
  SimulatedFileImage& GetFile(const std::string& path) const;
  Status CheckDirectory(const std::string& path) const;
  // The lock is held while the result exists.
  Result<std::shared_ptr<void>> LockPath(const std::string& path);

  SimulatedScheduler& scheduler_;
  SimulatedDiskOptions options_;
  SimulatedDiskCounts counts_;
  SimulatedDiskImage image_;
  Notifier write_completed_;
  std::map<std::string, std::weak_ptr<void>> locks_;
  uint64_t operation_count_ = 0;
  std::map<uint64_t, absl::AnyInvocable<void(bool is_aborted)>> operations_;
};

}  // namespace hivefs
