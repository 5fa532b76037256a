#include "client/journal/journal_origin.h"

#include <fcntl.h>
#include <linux/fiemap.h>
#include <linux/fs.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <optional>

#include "base/checksum.h"
#include "config/config.h"
#include "io/disk.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

// Out of the reach of a filesystem's speculative preallocation, which is up to 8 GiB in XFS.
constexpr uint64_t kMarkerOffset = kMaxJournalBytes + (16 * kGiB);

// Returns nullopt if the filesystem cannot tell.
std::optional<bool> HasMarkerBlock(const FileDescriptor& file) {
  fiemap query{.fm_start = kMarkerOffset, .fm_length = kDiskBlockSize};
  if (ioctl(file.get(), FS_IOC_FIEMAP, &query) != 0) return std::nullopt;
  return query.fm_mapped_extents > 0;
}

uint64_t ComputeNonzeroChecksum(std::string_view text) {
  return (uint64_t{1} << 32) | ComputeCrc32c(text);
}

}  // namespace

bool JournalOrigin::DiffersFrom(const JournalOrigin& earlier) const {
  const auto differs = [](uint64_t left, uint64_t right) {
    return left != 0 && right != 0 && left != right;
  };
  return differs(file, earlier.file) || differs(machine, earlier.machine) ||
         has_marker_block < earlier.has_marker_block;
}

JournalOrigin ReadJournalOrigin(const std::string& path) {
  JournalOrigin origin;
  // A filesystem without birth times may have no persistent inode numbers either.
  constexpr unsigned kMask = STATX_INO | STATX_BTIME;
  struct statx file{};
  if (statx(AT_FDCWD, path.c_str(), 0, kMask, &file) == 0 && (file.stx_mask & kMask) == kMask) {
    origin.file = ComputeNonzeroChecksum(
        fmt::format("{} {} {}", file.stx_ino, file.stx_btime.tv_sec, file.stx_btime.tv_nsec));
  }
  // Unlike /etc/machine-id, it is in no disk image, and a volatile root does not change it.
  if (const auto uuid = ReadFileContents("/sys/class/dmi/id/product_uuid"); uuid.ok()) {
    origin.machine = ComputeNonzeroChecksum(*uuid);
  }
  if (const auto descriptor = OpenDescriptor(path, O_RDONLY); descriptor.ok()) {
    origin.has_marker_block = HasMarkerBlock(*descriptor).value_or(false) ? 1 : 0;
  }
  return origin;
}

bool AllocateMarkerBlock(const std::string& path) {
  const Result<FileDescriptor> file = OpenDescriptor(path, O_WRONLY);
  return file.ok() && HasMarkerBlock(*file).has_value() &&
         fallocate(file->get(), FALLOC_FL_KEEP_SIZE, kMarkerOffset, kDiskBlockSize) == 0 &&
         fsync(file->get()) == 0 && HasMarkerBlock(*file).value_or(false);
}

}  // namespace hivefs
