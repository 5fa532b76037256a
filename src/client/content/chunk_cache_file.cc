#include "client/content/chunk_cache_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "chunking/hash.h"
#include "chunking/parameters.h"
#include "config/config.h"

namespace hivefs {
namespace {

constexpr uint64_t kCacheBlockBytes = 4 * kKiB;
constexpr uint64_t kCacheSegmentBytes = 2 * kMiB;
static_assert(kCacheSegmentBytes >= kMaxChunkSize && kMinDiskCacheBytes >= 8 * kCacheSegmentBytes);
// Smaller chunks fill the table before the ring.
constexpr uint64_t kRingBytesPerSlot = 4 * kKiB;
// Other files of the disk, such as a log, keep this share of it.
constexpr uint64_t kFreeSpaceDivisor = 20;

struct CacheSlot {
  uint64_t tag = 0;       // Bytes 8 to 15 of the hash, or 0 if the slot is unused.
  uint64_t position = 0;  // Counts all bytes that the ring has ever taken.
};
using CacheBucket = std::array<CacheSlot, 16>;

uint64_t GetHashWord(const ChunkHash& hash, size_t index) {
  return std::bit_cast<std::array<uint64_t, 4>>(hash)[index];
}

// What cannot be read is zero.
template <typename Value>
Value ReadCacheValue(const FileDescriptor& file, uint64_t offset) {
  Value value{};
  return pread(file.get(), &value, sizeof(value), static_cast<off_t>(offset)) < 0 ? Value{} : value;
}

template <typename Value>
std::string_view ViewCacheValue(const Value& value) {
  return {reinterpret_cast<const char*>(&value), sizeof(value)};
}

Result<FileDescriptor> OpenCacheDescriptor(const std::string& directory) {
  std::error_code error;
  std::filesystem::create_directories(directory, error);
  const std::string path = directory + "/chunks-v1";
  Result<FileDescriptor> file = error ? Status::FromErrno(error.value(), directory)
                                      : OpenDescriptor(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  if (!file.ok()) {
    const int number = file.status().ToErrno();
    if (number != ENOTDIR && number != EEXIST && number != EISDIR && number != ELOOP) return file;
    return Status(ErrorCode::kInvalidArgument, file.status().message());
  }
  // The file has the bytes of all users' files.
  struct stat status{};
  struct statfs filesystem{};
  if (fstat(file->get(), &status) != 0 || fstatfs(file->get(), &filesystem) != 0)
    return Status::FromErrno(errno, path);
  if (!S_ISREG(status.st_mode) || status.st_uid != geteuid() || status.st_nlink != 1) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "{} is not a regular file of user id {} with one link; remove it", path,
                     geteuid());
  }
  if (filesystem.f_type == FUSE_SUPER_MAGIC) {
    return MakeError(ErrorCode::kInvalidArgument, "{} is on a FUSE mount; expected a local disk",
                     directory);
  }
  return file;
}

}  // namespace

Result<ChunkCacheFile> ChunkCacheFile::Open(const std::string& directory, uint64_t size) {
  FileDescriptor file = HIVEFS_TRY(OpenCacheDescriptor(directory));
  // The lock only keeps mounts with different sizes from emptying the file in turn.
  const bool is_shared = flock(file.get(), LOCK_EX | LOCK_NB) != 0;
  const auto present_size =
      static_cast<uint64_t>(std::max<off_t>(lseek(file.get(), 0, SEEK_END), 0));
  if (is_shared && present_size >= kMinDiskCacheBytes) size = present_size;
  if (size != present_size &&
      (ftruncate(file.get(), 0) != 0 || ftruncate(file.get(), static_cast<off_t>(size)) != 0)) {
    return Status::FromErrno(errno, "cannot set the size of the file in " + directory);
  }
  flock(file.get(), LOCK_SH | LOCK_NB);
  return ChunkCacheFile(std::move(file), size);
}

ChunkCacheFile::ChunkCacheFile(FileDescriptor file, uint64_t size)
    : file_(std::move(file)),
      size_(size),
      bucket_count_(size / kRingBytesPerSlot / CacheBucket().size()),
      ring_offset_((2 + bucket_count_ * sizeof(CacheBucket) / kCacheBlockBytes) * kCacheBlockBytes),
      ring_bytes_((size - ring_offset_) / kCacheSegmentBytes * kCacheSegmentBytes) {}

std::optional<ChunkCacheFile::Hit> ChunkCacheFile::ReadChunk(const ChunkDescriptor& chunk) const {
  const auto bucket = ReadCacheValue<CacheBucket>(file_, GetBucketOffset(chunk.hash));
  const auto slot = std::ranges::find(bucket, GetHashWord(chunk.hash, 1), &CacheSlot::tag);
  if (slot == bucket.end()) return std::nullopt;
  const uint64_t age = ReadCursor() - slot->position;
  if (age > ring_bytes_) return std::nullopt;
  const MutableBuffer bytes(chunk.size);
  const auto offset = static_cast<off_t>(GetDataOffset(slot->position));
  if (pread(file_.get(), bytes.data(), chunk.size, offset) != ssize_t{chunk.size} ||
      ComputeChunkHash(bytes.Share().view()) != chunk.hash) {
    return std::nullopt;
  }
  return Hit{bytes.Share(), age > ring_bytes_ / 8 * 7};
}

Status ChunkCacheFile::StoreChunk(const ChunkHash& hash, std::string_view bytes) {
  uint64_t cursor = ReadCursor();
  // Other processes can have reached this one's segment again.
  if (bytes.size() > segment_end_ - write_position_ || cursor - write_position_ > ring_bytes_ / 2) {
    HIVEFS_TRY(ReserveSegment());
    cursor = segment_end_;
  }
  const CacheSlot stored{GetHashWord(hash, 1), write_position_};
  write_position_ += bytes.size();
  HIVEFS_TRY(WriteBytes(GetDataOffset(stored.position), bytes));
  const auto bucket = ReadCacheValue<CacheBucket>(file_, GetBucketOffset(hash));
  const auto replaced = std::ranges::max_element(bucket, {}, [&](const CacheSlot& slot) {
    return std::tuple(slot.tag == stored.tag, slot.tag == 0, cursor - slot.position);
  });
  return WriteBytes(GetBucketOffset(hash) + (replaced - bucket.begin()) * sizeof(CacheSlot),
                    ViewCacheValue(stored));
}

// A damaged cursor has any value. The limit keeps positions from overflowing.
uint64_t ChunkCacheFile::ReadCursor() const {
  return ReadCacheValue<uint64_t>(file_, 0) % (uint64_t{1} << 62) / kCacheSegmentBytes *
         kCacheSegmentBytes;
}

uint64_t ChunkCacheFile::GetBucketOffset(const ChunkHash& hash) const {
  return kCacheBlockBytes + GetHashWord(hash, 0) % bucket_count_ * sizeof(CacheBucket);
}

// Two processes rarely take the same segment, which costs only its chunks.
Status ChunkCacheFile::ReserveSegment() {
  uint64_t position = ReadCursor();
  if (!HasSpaceForSegment(position)) {
    position += ring_bytes_ - position % ring_bytes_;  // The ring ends where the space does.
    if (!HasSpaceForSegment(position)) return Status::FromErrno(ENOSPC, "the cache's disk");
  }
  const uint64_t end = position + kCacheSegmentBytes;
  HIVEFS_TRY(WriteBytes(0, ViewCacheValue(end)));
  write_position_ = position;
  segment_end_ = end;
  return {};
}

bool ChunkCacheFile::HasSpaceForSegment(uint64_t position) const {
  const auto offset = static_cast<off_t>(GetDataOffset(position));
  if (lseek(file_.get(), offset, SEEK_DATA) == offset) return true;
  struct statfs space{};
  return fstatfs(file_.get(), &space) == 0 &&
         space.f_bavail * space.f_bsize >=
             space.f_blocks * space.f_bsize / kFreeSpaceDivisor + kCacheSegmentBytes;
}

Status ChunkCacheFile::WriteBytes(uint64_t offset, std::string_view bytes) {
  const ssize_t size = pwrite(file_.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
  if (size == std::ssize(bytes)) return {};
  return Status::FromErrno(size < 0 ? errno : ENOSPC, "the cache's file");
}

}  // namespace hivefs
