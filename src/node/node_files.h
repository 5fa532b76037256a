#pragma once

// The files that identify a node's disks and its pool (docs/development/formats/node-directory.md).

#include <map>
#include <string>
#include <string_view>

#include "base/status.h"
#include "protocol/disk_admin.h"
#include "protocol/shard_map.h"

namespace hivefs {

struct DirectoryStamp {
  PoolId pool;
  NodeId node;
  uint32_t directory_index = 0;  // The position in NodeOptions::data_directories.
};

// The results of `hivefs disk` commands, which override NodeOptions::data_directories.
struct DiskChanges {
  uint64_t version = 0;                     // The highest among the copies counts.
  std::map<std::string, DiskState> states;  // By data directory. Never kFailed.
};

// Its existence proves that the node has held replicas.
struct DiskRecord {
  std::map<std::string, std::string> mount_points;  // By data directory.
  Extension<DiskChanges> changes;                   // Only at node level 1.
};

// Kept on the first disk and, never ahead of that copy, in the state directory.
struct DiskGeneration {
  uint64_t number = 0;  // Grows as the disk changes.
  NodeId last_node_id;  // Of the node's newest shard map.
};

// The decoders fail with kUnsupportedVersion for another format, and otherwise with kCorruption.
// A program below `level` refuses the file.
std::string EncodeStampFile(const DirectoryStamp& stamp, FeatureLevel level);
// `content` must have passed DecodeStampFile.
FeatureLevel GetStampedLevel(std::string_view content);
Result<DirectoryStamp> DecodeStampFile(std::string_view content);
std::string EncodeDiskRecordFile(const DiskRecord& record);
Result<DiskRecord> DecodeDiskRecordFile(std::string_view content);
std::string EncodeDiskGenerationFile(const DiskGeneration& generation);
Result<DiskGeneration> DecodeDiskGenerationFile(std::string_view content);
std::string EncodeAuthorityFile(const std::string& digest);
Result<std::string> DecodeAuthorityFile(std::string_view content);
std::string EncodeRevocationFile(const std::map<std::string, Timestamp>& times);
Result<std::map<std::string, Timestamp>> DecodeRevocationFile(std::string_view content);
std::string EncodeShardMapFile(const ShardMap& map);
Result<ShardMap> DecodeShardMapFile(std::string_view content);

}  // namespace hivefs
