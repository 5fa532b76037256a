#include "node/node_files.h"

#include "base/checksum.h"
#include "base/codec.h"
#include "base/key.h"

namespace hivefs {
namespace {

constexpr std::string_view kStampMagic = "HIVENODE";
constexpr std::string_view kDiskRecordMagic = "HIVEDISK";
constexpr std::string_view kDiskGenerationMagic = "HIVEGENR";
constexpr std::string_view kAuthorityMagic = "HIVEAUTH";
constexpr std::string_view kRevocationMagic = "HIVEREVO";
constexpr std::string_view kShardMapMagic = "HIVESMAP";
// Covers everything in a data directory, the values of the key-value store and the Raft commands
// included. Those are decoded without a version check of their own.
constexpr uint32_t kLevel0FormatVersion = 3;  // Each level adds 1.
constexpr uint32_t kFormatVersion = kLevel0FormatVersion + kNewestLevel;
constexpr uint32_t kOldestFormatVersion = 2;
constexpr size_t kVersionOffset = 8;
constexpr size_t kChecksumOffset = 12;
constexpr size_t kHeaderSize = 16;

std::string AddHeader(std::string_view magic, std::string_view body, FeatureLevel level = kLevel0) {
  return MakeKey(magic, kLevel0FormatVersion + level, ComputeCrc32c(body), body);
}

Result<std::string_view> RemoveHeader(std::string_view magic, std::string_view content) {
  if (content.size() < kHeaderSize || !content.starts_with(magic)) {
    return MakeError(ErrorCode::kCorruption, "the file does not start with a {} header", magic);
  }
  const auto version = ParseKeyPart<uint32_t>(content, kVersionOffset);
  if (version < kOldestFormatVersion || version > kFormatVersion) {
    return MakeError(ErrorCode::kUnsupportedVersion,
                     "the file has format version {}, but this program reads versions {} to {}; "
                     "run the hivefs release that wrote it",
                     version, kOldestFormatVersion, kFormatVersion);
  }
  const std::string_view body = content.substr(kHeaderSize);
  if (ComputeCrc32c(body) != ParseKeyPart<uint32_t>(content, kChecksumOffset)) {
    return MakeError(ErrorCode::kCorruption, "the file's checksum does not match");
  }
  return body;
}

}  // namespace

std::string EncodeStampFile(const DirectoryStamp& stamp, FeatureLevel level) {
  return AddHeader(kStampMagic, EncodeToString(stamp), level);
}

FeatureLevel GetStampedLevel(std::string_view content) {
  const auto version = ParseKeyPart<uint32_t>(content, kVersionOffset);
  return std::max(version, kLevel0FormatVersion) - kLevel0FormatVersion;
}

Result<DirectoryStamp> DecodeStampFile(std::string_view content) {
  return Decode<DirectoryStamp>(HIVEFS_TRY(RemoveHeader(kStampMagic, content)));
}

std::string EncodeDiskRecordFile(const DiskRecord& record) {
  return AddHeader(kDiskRecordMagic, EncodeToString(record));
}

Result<DiskRecord> DecodeDiskRecordFile(std::string_view content) {
  return Decode<DiskRecord>(HIVEFS_TRY(RemoveHeader(kDiskRecordMagic, content)));
}

std::string EncodeDiskGenerationFile(const DiskGeneration& generation) {
  return AddHeader(kDiskGenerationMagic, EncodeToString(generation));
}

Result<DiskGeneration> DecodeDiskGenerationFile(std::string_view content) {
  return Decode<DiskGeneration>(HIVEFS_TRY(RemoveHeader(kDiskGenerationMagic, content)));
}

std::string EncodeAuthorityFile(const std::string& digest) {
  return AddHeader(kAuthorityMagic, EncodeToString(digest));
}

Result<std::string> DecodeAuthorityFile(std::string_view content) {
  return Decode<std::string>(HIVEFS_TRY(RemoveHeader(kAuthorityMagic, content)));
}

std::string EncodeRevocationFile(const std::map<std::string, Timestamp>& times) {
  return AddHeader(kRevocationMagic, EncodeToString(times));
}

Result<std::map<std::string, Timestamp>> DecodeRevocationFile(std::string_view content) {
  return Decode<std::map<std::string, Timestamp>>(
      HIVEFS_TRY(RemoveHeader(kRevocationMagic, content)));
}

std::string EncodeShardMapFile(const ShardMap& map) {
  return AddHeader(kShardMapMagic, EncodeToString(map), map.GetLevels().node);
}

Result<ShardMap> DecodeShardMapFile(std::string_view content) {
  return Decode<ShardMap>(HIVEFS_TRY(RemoveHeader(kShardMapMagic, content)));
}

}  // namespace hivefs
