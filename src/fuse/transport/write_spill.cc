#include "fuse/transport/write_spill.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "async/wait.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

constexpr uint64_t kMaxUsedBytes = 2 * kGiB;
constexpr uint64_t kMinChargedBytes = 128 * kKiB;  // Bounds the number of mappings.
constexpr uint64_t kMinFreeBytes = kGiB;
constexpr Duration kRetryDelay = 10s;

Result<Buffer> CopyToFile(const std::string& directory, const Buffer& data,
                          const std::shared_ptr<std::atomic<uint64_t>>& used_bytes) {
  const FileDescriptor file = HIVEFS_TRY(OpenDescriptor(directory, O_RDWR | O_TMPFILE | O_EXCL));
  struct statvfs space{};
  if (fstatvfs(file.get(), &space) != 0 || space.f_bavail * space.f_frsize < kMinFreeBytes) {
    return Status::FromErrno(ENOSPC, directory);
  }
  const size_t size = data.size();
  const ssize_t written_bytes = write(file.get(), data.data(), size);
  if (written_bytes != static_cast<ssize_t>(size)) {
    return Status::FromErrno(written_bytes < 0 ? errno : ENOSPC, directory);
  }
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) return Status::FromErrno(errno, directory);
  const uint64_t charged_bytes = std::max<uint64_t>(size, kMinChargedBytes);
  *used_bytes += charged_bytes;
  std::shared_ptr<const void> owner(address, [=](void* mapping) {
    munmap(mapping, size);
    *used_bytes -= charged_bytes;
  });
  return Buffer(std::move(owner), {static_cast<const char*>(address), size});
}

}  // namespace

bool WriteSpill::IsAvailable() const {
  return !directory_.empty() && *used_bytes_ < kMaxUsedBytes && GetTime() >= retry_time_;
}

Task<bool> WriteSpill::MoveToFile(Buffer& data) {
  auto copy_to_file = std::bind_front(CopyToFile, directory_, data, used_bytes_);
  Result<Buffer> copy = co_await environment_.RunOnWorker(std::move(copy_to_file));
  if (copy.ok()) {
    data = std::move(*copy);
    co_return true;
  }
  spdlog::warn("other requests wait behind queued writes: {}", copy.status().message());
  retry_time_ = GetTime() + kRetryDelay;
  co_return false;
}

}  // namespace hivefs
