#include "admin/metrics.h"

#include <cstring>

#include "base/request_metrics.h"
#include "control/placement.h"

namespace hivefs {
namespace {

std::string GetErrorName(RequestProtocol protocol, size_t error_code) {
  constexpr std::array kErrorCodeNames{"ok",
                                       "errno",
                                       "invalid_argument",
                                       "not_found",
                                       "already_exists",
                                       "permission_denied",
                                       "failed_precondition",
                                       "corruption",
                                       "unsupported_version",
                                       "no_space",
                                       "busy",
                                       "not_leader",
                                       "unavailable",
                                       "outcome_unknown",
                                       "timeout",
                                       "fenced",
                                       "conflict",
                                       "internal"};
  static_assert(kErrorCodeNames.size() == static_cast<size_t>(ErrorCode::kInternal) + 1);
  if (protocol == RequestProtocol::kFuse) {
    if (const char* name = strerrorname_np(static_cast<int>(error_code))) return name;
  } else if (error_code < kErrorCodeNames.size()) {
    return kErrorCodeNames[error_code];
  }
  return std::to_string(error_code);
}

class MetricWriter {
 public:
  explicit MetricWriter(std::string_view subsystem) : subsystem_(subsystem) {}

  // A name that ends in "_total" is a counter; any other is a gauge.
  void AddMetric(std::string_view name, auto value, std::string_view help) {
    const std::string family =
        AddFamily(name, name.ends_with("_total") ? "counter" : "gauge", help);
    text_ += fmt::format("{} {}\n", family, value);
  }

  // Omits the projects for which `get_value` returns nullopt. Their names need no escaping.
  void AddProjectMetric(std::string_view name, const std::vector<ProjectReport>& projects,
                        std::optional<uint64_t> (*get_value)(const ProjectReport&),
                        std::string_view help) {
    const std::string family = AddFamily(name, "gauge", help);
    for (const ProjectReport& project : projects) {
      if (const std::optional<uint64_t> value = get_value(project))
        text_ += fmt::format("{}{{project=\"{}\"}} {}\n", family, project.info.name, *value);
    }
  }

  // Omits the operations and errors that have not occurred.
  void AddRequestMetrics(RequestProtocol protocol) {
    const auto operations = ListRequestMetrics(protocol);
    const std::string latency_family = AddFamily("request_duration_seconds", "histogram",
                                                 "Time from a request's arrival to its reply.");
    for (const auto& [operation, metrics] : operations)
      AddHistogram(latency_family, operation, *metrics);
    const std::string error_family =
        AddFamily("request_errors_total", "counter", "Requests that were answered with an error.");
    for (const auto& [operation, metrics] : operations) {
      for (size_t code = 0; code < metrics->error_counts.size(); ++code) {
        const uint64_t count = metrics->error_counts[code];
        if (count == 0) continue;
        text_ += fmt::format("{}{{operation=\"{}\",error=\"{}\"}} {}\n", error_family, operation,
                             GetErrorName(protocol, code), count);
      }
    }
  }

  const std::string& text() const { return text_; }

 private:
  // Returns the full name.
  std::string AddFamily(std::string_view name, std::string_view type, std::string_view help) {
    std::string family = fmt::format("hivefs_{}_{}", subsystem_, name);
    text_ += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family, help, type);
    return family;
  }

  void AddHistogram(std::string_view family, std::string_view operation,
                    const RequestMetrics& metrics) {
    std::string buckets;
    uint64_t count = 0;
    for (size_t index = 0; index < metrics.bucket_counts.size(); ++index) {
      count += metrics.bucket_counts[index];
      const std::string bound =
          index < kLatencyBucketBounds.size()
              ? fmt::format("{}",
                            std::chrono::duration<double>(kLatencyBucketBounds[index]).count())
              : "+Inf";
      buckets += fmt::format("{}_bucket{{operation=\"{}\",le=\"{}\"}} {}\n", family, operation,
                             bound, count);
    }
    if (count == 0) return;
    text_ += fmt::format(
        "{0}{1}_sum{{operation=\"{2}\"}} {3}\n{1}_count{{operation=\"{2}\"}} {4}\n", buckets,
        family, operation, static_cast<double>(metrics.latency_sum_ns) / 1e9, count);
  }

  std::string_view subsystem_;
  std::string text_;
};

double ConvertToSeconds(uint64_t milliseconds) { return static_cast<double>(milliseconds) / 1000; }

void AddChunkMetrics(const NodeReport& report, MetricWriter& writer) {
  const ChunkNodeStatistics& chunks = report.chunks;
  writer.AddMetric("capacity_bytes", chunks.capacity_bytes, "Space for chunks.");
  writer.AddMetric("available_bytes", chunks.available_bytes, "Space until writers get ENOSPC.");
  writer.AddMetric("stored_bytes", chunks.stored_bytes, "Live chunks, after compression.");
  writer.AddMetric("container_bytes", chunks.container_bytes, "Container files, with garbage.");
  writer.AddMetric("failed_disks",
                   chunks.failed_directories.size() + chunks.unwritable_directories.size(),
                   "Unusable or unwritable data directories.");
  writer.AddMetric("repair_queue_chunks",
                   report.SumChunkShards(&ChunkShardStatistics::repair_count),
                   "Chunks that await repair.");
  const ChunkStoreCounters& counters = chunks.counters;
  writer.AddMetric("offered_chunks_total", counters.offered_count, "Chunks that hosts offered.");
  writer.AddMetric("duplicate_chunks_total", counters.duplicate_count, "Offers of stored chunks.");
  writer.AddMetric("damaged_chunks_total", counters.damaged_count, "Damaged copies found.");
  writer.AddMetric("deleted_chunks_total", counters.deleted_count, "Chunks that GC deleted.");
  writer.AddMetric("uploaded_bytes_total", counters.uploaded_bytes, "Bytes received in uploads.");
  writer.AddMetric("read_bytes_total", counters.read_bytes, "Bytes sent to readers.");
  writer.AddMetric("cache_hit_bytes_total", counters.cache_hit_bytes, "Bytes read from memory.");
  writer.AddMetric("repaired_bytes_total", counters.repaired_bytes, "Bytes fetched by repair.");
  writer.AddMetric("compacted_bytes_total", counters.compacted_bytes, "Bytes compacted.");
  writer.AddMetric("scrubbed_bytes_total", counters.scrubbed_bytes, "Bytes verified by scrub.");
}

void AddCapacityMetrics(const PoolStatus& status, MetricWriter& writer) {
  const PoolCapacity& capacity = status.capacity;
  writer.AddMetric("capacity_bytes", status.totals.space.capacity_bytes, "The size, as in df.");
  writer.AddMetric("usable_bytes", capacity.usable_bytes,
                   "Disk space that the placement can fill.");
  writer.AddMetric("stranded_bytes", capacity.stranded_bytes, "Disk space that it cannot fill.");
  writer.AddMetric("reclaimable_bytes", capacity.reclaimable_bytes, "Disk space of garbage.");
  writer.AddMetric("healing_shortfall_bytes", capacity.healing_shortfall_bytes,
                   "Copies of down nodes for which no other node has space.");
  if (capacity.node_loss) {
    writer.AddMetric("node_loss_fill_limit", capacity.node_loss->fill_fraction,
                     "The fill, from 0 to 1, up to which the loss of any node heals.");
  }
  if (capacity.rack_loss) {
    writer.AddMetric("rack_loss_fill_limit", capacity.rack_loss->fill_fraction,
                     "The fill, from 0 to 1, up to which the loss of any rack heals.");
  }
  writer.AddMetric("remaining_move_bytes", status.moves.remaining_bytes,
                   "What moves have yet to copy.");
}

std::optional<uint64_t> FindLimit(uint64_t limit) {
  return limit == 0 ? std::nullopt : std::optional(limit);
}

void AddProjectMetrics(const std::vector<ProjectReport>& projects, MetricWriter& writer) {
  if (projects.empty()) return;
  writer.AddProjectMetric(
      "project_used_bytes", projects,
      [](const ProjectReport& project) { return std::optional(project.usage.mapped_bytes); },
      "A project's file data, before deduplication.");
  writer.AddProjectMetric(
      "project_inodes", projects,
      [](const ProjectReport& project) { return std::optional(project.usage.inode_count); },
      "A project's files and directories.");
  writer.AddProjectMetric(
      "project_max_bytes", projects,
      [](const ProjectReport& project) { return FindLimit(project.info.limits.max_bytes); },
      "A project's size limit.");
  writer.AddProjectMetric(
      "project_max_inodes", projects,
      [](const ProjectReport& project) { return FindLimit(project.info.limits.max_inode_count); },
      "A project's inode limit.");
}

}  // namespace

std::string FormatNodeMetrics(const NodeReport& report) {
  MetricWriter writer("node");
  writer.AddMetric("uptime_seconds", ConvertToSeconds(report.uptime_ms), "Time since the start.");
  writer.AddMetric("replicas", report.replicas.size(), "Open Raft replicas.");
  writer.AddMetric("leaders", report.CountLeaderships(), "Shards that this node leads.");
  const RaftHostStatistics& raft = report.raft;
  writer.AddMetric("elections_total", raft.election_count, "Elections won, with transfers.");
  writer.AddMetric("applied_entries_total", raft.applied_entry_count, "Raft entries applied.");
  writer.AddMetric("omitted_attachments_total", raft.omitted_attachment_count,
                   "Entries that arrived without chunk bytes, because this node fell behind.");
  writer.AddMetric("snapshots_total", raft.installed_snapshot_count, "Raft snapshots installed.");
  writer.AddMetric("log_syncs_total", raft.log_sync_count, "Syncs of the Raft log.");
  writer.AddMetric("log_written_bytes_total", raft.log_written_bytes, "Raft log bytes written.");
  AddChunkMetrics(report, writer);
  writer.AddRequestMetrics(RequestProtocol::kRpc);
  return writer.text();
}

std::string FormatPoolMetrics(const PoolStatus& status) {
  MetricWriter writer("pool");
  writer.AddMetric("health", static_cast<int>(status.health), "0 ok, 1 degraded, 2 unavailable.");
  writer.AddMetric("down_nodes", status.node_errors.size(), "Nodes that do not answer.");
  writer.AddMetric("leaderless_shards", status.leaderless_shards.size(), "Shards with no leader.");
  writer.AddMetric("moving_shards", CountMovingShards(status.map), "Shards with a moving replica.");
  // Partial sums would look like lost data.
  if (!status.leaderless_shards.empty()) return writer.text();
  writer.AddMetric("inodes", status.metadata.inode_count, "Files and directories.");
  writer.AddMetric("logical_bytes", status.metadata.logical_bytes, "The sizes of all files.");
  writer.AddMetric("distinct_bytes", status.totals.distinct_bytes, "One copy of each chunk.");
  writer.AddMetric("stored_bytes", status.totals.stored_bytes, "All replicas, after compression.");
  writer.AddMetric("available_bytes", status.totals.space.available_bytes, "Free space, as in df.");
  writer.AddMetric("condemned_bytes", status.totals.condemned_bytes, "Chunks that await GC.");
  writer.AddMetric("chunks", status.totals.chunk_count, "Distinct chunks.");
  const MissingCopies& missing = status.totals.missing_copies;
  writer.AddMetric("under_replicated_chunks", missing.chunk_count, "Chunks that lack a copy.");
  writer.AddMetric("missing_copy_bytes", missing.byte_count, "Disk space that healing needs.");
  AddCapacityMetrics(status, writer);
  AddProjectMetrics(status.projects, writer);
  if (status.control) {
    const GcProgress& gc = status.control->gc;
    writer.AddMetric("gc_epochs_total", gc.finished_epoch, "Finished GC epochs.");
    writer.AddMetric("gc_running", gc.started_epoch - gc.finished_epoch, "1 during a GC epoch.");
  }
  if (status.hosts) {
    const auto count = std::ranges::count_if(*status.hosts, [](const HostSummary& host) {
      return !host.status && host.MayHoldUncommittedData();
    });
    writer.AddMetric("offline_writers", count, "Offline hosts that may hold uncommitted data.");
  }
  return writer.text();
}

std::string FormatHostMetrics(const HostStatus& status) {
  MetricWriter writer("mount");
  writer.AddMetric("backlog_bytes", status.backlog_bytes, "Written and not yet committed.");
  writer.AddMetric("backlog_records", status.backlog_record_count, "Uncommitted journal records.");
  writer.AddMetric("backlog_age_seconds", ConvertToSeconds(status.backlog_age_ms),
                   "Age of the oldest uncommitted record.");
  writer.AddMetric("journal_used_bytes", status.journal_used_bytes, "Journal space in use.");
  writer.AddMetric("journal_capacity_bytes", status.journal_capacity_bytes, "Journal space.");
  writer.AddMetric("written_bytes_total", status.written_bytes, "Bytes that applications wrote.");
  writer.AddMetric("read_bytes_total", status.read_bytes, "Bytes that applications read.");
  writer.AddMetric("uploaded_bytes_total", status.uploaded_bytes, "Chunk bytes sent.");
  writer.AddMetric("downloaded_bytes_total", status.downloaded_bytes, "Chunk bytes received.");
  writer.AddMetric("operations_total", status.operation_count, "Filesystem operations.");
  writer.AddMetric("writes_failing", status.write_error.empty() ? 0 : 1,
                   "1 while all writes fail.");
  writer.AddRequestMetrics(RequestProtocol::kFuse);
  return writer.text();
}

std::string FormatCredentialMetrics(Timestamp expiry_time) {
  MetricWriter writer("credential");
  writer.AddMetric("expiry_timestamp_seconds", expiry_time.seconds,
                   "When the certificate expires.");
  return writer.text();
}

}  // namespace hivefs
