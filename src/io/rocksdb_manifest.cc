#include "io/rocksdb_manifest.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/key.h"
#include "base/units.h"

namespace hivefs {
namespace {

constexpr const char* kRecordFileName = "/SYNCED-MANIFEST";
constexpr uint32_t kRecordVersion = 1;
constexpr size_t kRecordHeaderSize = 16;

// Big-endian CRC32C (of the rest), version and length; then the MANIFEST's name.
std::string EncodeRecord(uint64_t length, std::string_view name) {
  const std::string body = MakeKey(kRecordVersion, length, name);
  return MakeKey(ComputeCrc32c(body), body);
}

bool HasTableFiles(const std::string& directory) {
  std::error_code error;
  return std::ranges::any_of(std::filesystem::directory_iterator(directory, error),
                             [](const auto& entry) { return entry.path().extension() == ".sst"; });
}

// RocksDB takes a zeroed record header, or a record that passes the end of the file, for a torn
// tail, and then deletes the tables of the later records. It verifies the checksums itself.
Status CheckRecordBoundaries(const std::string& path, uint64_t max_length) {
  constexpr size_t kBlockSize = 32 * kKiB;
  constexpr size_t kHeaderSize = 7;  // CRC32C, little-endian 16-bit length, type.
  enum FragmentType : uint8_t { kFull = 1, kLast = 4 };
  const std::string content = HIVEFS_TRY(ReadFileContents(path)).substr(0, max_length);
  const auto get_byte = [&](size_t offset) { return static_cast<uint8_t>(content[offset]); };
  size_t offset = 0;
  uint8_t type = kFull;
  while (offset + kHeaderSize <= content.size() && type >= kFull && type <= kLast) {
    if (const size_t remainder = kBlockSize - (offset % kBlockSize); remainder < kHeaderSize) {
      offset += remainder;
      continue;
    }
    type = get_byte(offset + 6);
    offset += kHeaderSize + get_byte(offset + 4) + (size_t{get_byte(offset + 5)} << 8);
  }
  if (offset == content.size() && (type == kFull || type == kLast)) return {};
  return MakeError(ErrorCode::kCorruption, "{} has a damaged record header", path);
}

}  // namespace

Status RecordManifestLength(BlockingDisk& disk, const std::filesystem::path& manifest,
                            uint64_t length) {
  const std::string path = manifest.parent_path().string() + kRecordFileName;
  const auto file = HIVEFS_TRY(disk.OpenFile(path + ".new", {.create = true}));
  HIVEFS_TRY(file->Truncate(0));
  HIVEFS_TRY(
      file->Write(0, {Buffer::FromString(EncodeRecord(length, manifest.filename().string()))}));
  HIVEFS_TRY(file->Sync());
  HIVEFS_TRY(disk.RenameFile(file->path(), path));
  return disk.SyncDirectory(manifest.parent_path());
}

Status RemoveUnsyncedManifestTail(BlockingDisk& disk, const std::string& directory) {
  const Result<std::string> current_name = ReadFileContents(directory + "/CURRENT");
  // Without CURRENT, RocksDB creates an empty store and deletes the tables.
  if (current_name.status().ToErrno() == ENOENT && !HasTableFiles(directory)) return {};
  HIVEFS_TRY(current_name.status());
  if (!current_name->starts_with("MANIFEST-"))
    return MakeError(ErrorCode::kCorruption, "{}/CURRENT names no MANIFEST", directory);
  const std::string path = directory + kRecordFileName;
  std::string record = HIVEFS_TRY(ReadFileContents(path));
  record.resize(std::max(record.size(), kRecordHeaderSize));
  const auto length = ParseKeyPart<uint64_t>(record, kRecordHeaderSize - sizeof(uint64_t));
  const std::string name = record.substr(kRecordHeaderSize);
  if (record != EncodeRecord(length, name)) {
    return MakeError(ErrorCode::kCorruption, "{} is damaged or has a format other than version {}",
                     path, kRecordVersion);
  }
  // A MANIFEST that was being replaced has no unsynced tail.
  if (*current_name != name + "\n") {
    return CheckRecordBoundaries(
        fmt::format("{}/{}", directory, current_name->substr(0, current_name->find('\n'))),
        UINT64_MAX);
  }
  const auto manifest = HIVEFS_TRY(disk.OpenFile(fmt::format("{}/{}", directory, name), {}));
  if (const uint64_t size = HIVEFS_TRY(manifest->GetSize()); size < length) {
    return MakeError(ErrorCode::kCorruption, "{} has {} bytes, but {} were synced",
                     manifest->path(), size, length);
  }
  HIVEFS_TRY(CheckRecordBoundaries(manifest->path(), length));
  HIVEFS_TRY(manifest->Truncate(length));
  HIVEFS_TRY(manifest->Sync());
  // After a crash without power loss, the two files that were read may not be durable yet.
  return disk.SyncDirectory(directory);
}

}  // namespace hivefs
