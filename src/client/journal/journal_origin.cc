#include "client/journal/journal_origin.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/checksum.h"
#include "io/posix_file.h"

namespace hivefs {
namespace {

uint64_t ComputeNonzeroChecksum(std::string_view text) {
  return (uint64_t{1} << 32) | ComputeCrc32c(text);
}

}  // namespace

bool JournalOrigin::DiffersFrom(const JournalOrigin& other) const {
  const auto differs = [](uint64_t left, uint64_t right) {
    return left != 0 && right != 0 && left != right;
  };
  return differs(file, other.file) || differs(machine, other.machine);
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
  return origin;
}

}  // namespace hivefs
