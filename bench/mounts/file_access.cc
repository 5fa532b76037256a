#include "mounts/file_access.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <thread>

#include "measurement.h"

namespace hivefs {
namespace {

constexpr size_t kReadSize = kMiB;
constexpr size_t kHeaderSize = 512;

// Compares the size, and the bytes from `offset` on.
Status VerifySuffix(const std::string& path, const SeededFile& content, uint64_t offset) {
  BlockingFile file(path, HIVEFS_TRY(OpenDescriptor(path, O_RDONLY)));
  if (const uint64_t size = HIVEFS_TRY(file.GetSize()); size != content.size) {
    return MakeError(ErrorCode::kCorruption, "{} has {} bytes, expected {}", path, size,
                     content.size);
  }
  const MutableBuffer actual(kReadSize, kDiskBlockSize);
  while (offset < content.size) {
    const size_t length = std::min(kReadSize, content.size - offset);
    const size_t read_size = HIVEFS_TRY(file.Read(offset, {actual.data(), length}));
    HIVEFS_TRY(VerifyBytes(path, content, offset, length, {actual.data(), read_size}));
    offset += length;
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<BlockingFile>> WriteContent(const std::string& path,
                                                   const SeededFile& content,
                                                   const WritePattern& pattern) {
  const int flags = (pattern.opens_read_write ? O_RDWR : O_WRONLY) | O_CREAT | O_EXCL;
  auto file = std::make_unique<BlockingFile>(path, HIVEFS_TRY(OpenDescriptor(path, flags)));
  const size_t write_size = pattern.write_size;
  const MutableBuffer buffer(std::max<size_t>(kMiB / write_size, 1) * write_size, kDiskBlockSize);
  for (uint64_t offset = 0; offset < content.size; offset += buffer.size()) {
    const size_t length = std::min(buffer.size(), content.size - offset);
    const Buffer bytes = content.GetBytes(offset, length, buffer);
    for (size_t start = 0; start < length; start += write_size) {
      HIVEFS_TRY(file->Write(offset + start, {bytes.Slice(start, write_size)}));
    }
    if (!pattern.rewrites_header) continue;
    // Only the last version of the header is that of `content`.
    const size_t header_size = std::min(kHeaderSize, content.size);
    if (offset + length == content.size) content.GenerateBytes(0, {buffer.data(), header_size});
    HIVEFS_TRY(file->Write(0, {buffer.Share(0, header_size)}));
  }
  return file;
}

Result<Duration> SyncFile(const BlockingFile& file) {
  const Stopwatch stopwatch;
  if (fsync(file.descriptor()) != 0) return file.MakeIoError(errno, "sync");
  return stopwatch.GetElapsedTime();
}

Status WaitUntilVisible(const std::string& path, const SeededFile& content) {
  return RetryUntilOk([&] {
    return VerifySuffix(path, content, content.size - std::min(content.size, kDiskBlockSize));
  });
}

Status VerifyContent(const std::string& path, const SeededFile& content) {
  return VerifySuffix(path, content, 0);
}

Status VerifyBytes(const std::string& path, const SeededFile& content, uint64_t offset,
                   size_t length, std::string_view bytes) {
  std::array<char, 64 * kKiB> expected;
  for (size_t start = 0; start < length; start += expected.size()) {
    const size_t size = std::min(expected.size(), length - start);
    content.GenerateBytes(offset + start, {expected.data(), size});
    if (bytes.substr(start, size) != std::string_view(expected.data(), size)) {
      return MakeError(ErrorCode::kCorruption, "{} differs within {} bytes of offset {}", path,
                       size, offset + start);
    }
  }
  return {};
}

Status RetryUntilOk(const std::function<Status()>& check) {
  for (const Stopwatch stopwatch;; std::this_thread::sleep_for(2ms)) {
    Status status = check();
    if (status.ok() || stopwatch.GetElapsedTime() > 2min) return status;
  }
}

Status RunInParallel(size_t count, const std::function<Status(size_t index)>& function) {
  std::vector<Status> results(count);
  std::vector<std::jthread> threads(count);
  for (size_t index = 0; index < count; ++index) {
    threads[index] = std::jthread([&, index] { results[index] = function(index); });
  }
  threads.clear();
  const auto error = std::ranges::find(results, false, &Status::ok);
  return error == results.end() ? Status() : *error;
}

}  // namespace hivefs
