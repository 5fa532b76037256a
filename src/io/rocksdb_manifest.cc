#include "io/rocksdb_manifest.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/key.h"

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
  if (*current_name != name + "\n") return {};
  const auto manifest = HIVEFS_TRY(disk.OpenFile(fmt::format("{}/{}", directory, name), {}));
  if (const uint64_t size = HIVEFS_TRY(manifest->GetSize()); size < length) {
    return MakeError(ErrorCode::kCorruption, "{} has {} bytes, but {} were synced",
                     manifest->path(), size, length);
  }
  HIVEFS_TRY(manifest->Truncate(length));
  HIVEFS_TRY(manifest->Sync());
  // After a crash without power loss, the two files that were read may not be durable yet.
  return disk.SyncDirectory(directory);
}

}  // namespace hivefs
