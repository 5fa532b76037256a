#pragma once

// The TOML file that --config names (docs/reference/configuration.md). In the file, a relative path
// starts at the file's directory; in these structs every path is absolute, or empty if unset.

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/units.h"

namespace hivefs {

inline constexpr uint64_t kMinJournalBytes = 2 * kMiB;
inline constexpr uint64_t kMaxJournalBytes = 1024 * kGiB;
inline constexpr uint64_t kMinMountMemoryBytes = kMiB;  // A smaller value lacks its unit.
inline constexpr uint64_t kMinDiskCacheBytes = 16 * kMiB;
inline constexpr uint64_t kMaxDiskCacheBytes = 8192 * kGiB;  // A file of ext4 ends at 16 TiB.

// The [node] table.
struct NodeConfig {
  NodeId id;
  std::string listen_address;  // Empty selects the node's address in the shard map.
  std::vector<std::string> data_directories;
  std::string shard_map_path;
  std::optional<uint64_t> memory_bytes;
  std::optional<uint64_t> capacity_bytes;
  std::optional<uint64_t> repair_bytes_per_second;
  std::optional<uint64_t> compaction_bytes_per_second;
  std::optional<Duration> scrub_period;
  std::optional<Duration> gc_interval;
  std::optional<Duration> dead_node_timeout;
  std::optional<Duration> planned_stop_timeout;
  std::optional<uint64_t> shard_split_bytes;

  bool operator==(const NodeConfig&) const = default;
};

// The [mount] table: defaults for the options of `hivefs mount`.
struct MountConfig {
  std::string journal_path;
  std::optional<uint64_t> journal_bytes;
  std::optional<uint64_t> memory_bytes;  // The budget for all caches and buffers.
  std::optional<Duration> write_wait;
  std::string cache_directory;
  std::optional<uint64_t> cache_bytes;

  bool operator==(const MountConfig&) const = default;
};

struct Config {
  std::string path;
  std::vector<std::string> node_addresses;
  std::string credential_path;
  std::string authority_path;  // The pool's signing key; only administrators have it.
  std::optional<uint32_t> event_loop_count;
  std::optional<uint32_t> worker_thread_count;
  std::string http_address;     // Serves metrics and the web page; empty disables both.
  std::string fault_directory;  // Enables fault injection (src/fault), with its state here.
  std::optional<NodeConfig> node;
  MountConfig mount;

  bool operator==(const Config&) const = default;
};

// An error names the file, the line and the key.
Result<Config> LoadConfig(const std::string& path);
// Returns TOML that LoadConfig reads back from `config.path`. Paths inside `root_directory` are
// relative, so that it can be moved or copied as a whole.
std::string FormatConfig(const Config& config, const std::string& root_directory);

// Succeeds for "host:port" and "[IPv6 address]:port".
Status CheckAddress(std::string_view address);

}  // namespace hivefs
