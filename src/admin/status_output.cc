#include "admin/status_output.h"

#include "admin/erasure_code.h"
#include "admin/pool_warnings.h"
#include "admin/snapshots.h"
#include "config/quantity.h"
#include "control/placement.h"
#include "protocol/chunk_layout.h"

namespace hivefs {
namespace {

constexpr size_t kMaxStatusHostCount = 10;

std::string GetNodeStateName(const PoolStatus& status, const NodeInfo& node) {
  if (!status.reports.contains(node.id))
    return node.remaining_stop_seconds != 0 ? "stopped" : "down";
  return node.is_removing ? "removing" : "up";
}

// Garbage counts in distinct_bytes until GC deletes it, so the ratio is a lower bound. Returns
// nullopt if that bound is below 1, or if the sums are partial.
std::optional<double> ComputeDeduplicationRatio(const PoolStatus& status) {
  if (status.totals.distinct_bytes == 0 ||
      status.totals.distinct_bytes > status.metadata.mapped_bytes ||
      !status.leaderless_shards.empty()) {
    return std::nullopt;
  }
  return static_cast<double>(status.metadata.mapped_bytes) /
         static_cast<double>(status.totals.distinct_bytes);
}

// Prepared references store no sizes, so this assumes the pool's mean chunk size.
uint64_t EstimatePreparedBytes(const PoolStatus& status) {
  if (status.totals.chunk_count == 0) return 0;
  return status.totals.distinct_bytes / status.totals.chunk_count *
         status.metadata.prepared_reference_count;
}

JsonValue ConvertReportToJson(const NodeReport& report) {
  const ChunkNodeStatistics& chunks = report.chunks;
  return {{"version", report.program_version},
          {"uptime_seconds", report.uptime_ms / 1000},
          {"replica_count", report.replicas.size()},
          {"leader_count", report.CountLeaderships()},
          {"election_count", report.raft.election_count},
          {"applied_entry_count", report.raft.applied_entry_count},
          {"omitted_attachment_count", report.raft.omitted_attachment_count},
          {"installed_snapshot_count", report.raft.installed_snapshot_count},
          {"log_sync_count", report.raft.log_sync_count},
          {"chunk_count", report.SumChunkShards(&ChunkShardStatistics::held_count)},
          {"stored_bytes", chunks.stored_bytes},
          {"container_bytes", chunks.container_bytes},
          {"capacity_bytes", chunks.capacity_bytes},
          {"available_bytes", chunks.available_bytes},
          {"repair_count", report.SumChunkShards(&ChunkShardStatistics::repair_count)},
          {"repaired_bytes", chunks.counters.repaired_bytes},
          {"damaged_count", chunks.counters.damaged_count},
          {"uploaded_bytes", chunks.counters.uploaded_bytes},
          {"read_bytes", chunks.counters.read_bytes}};
}

std::string DescribeDeduplication(const PoolStatus& status) {
  const uint64_t mapped_bytes = status.metadata.mapped_bytes;
  const uint64_t distinct_bytes = status.totals.distinct_bytes;
  if (const auto ratio = ComputeDeduplicationRatio(status)) {
    return fmt::format("{:.2f}x deduplication ({} / {})", *ratio, FormatSize(mapped_bytes),
                       FormatSize(distinct_bytes));
  }
  if (!status.leaderless_shards.empty()) return "unknown; the sums omit unavailable shards";
  if (distinct_bytes == 0) return "none";
  const bool has_snapshots = status.snapshots && !status.snapshots->snapshots.empty();
  return fmt::format("unknown; at least {} is {}garbage or uncommitted",
                     FormatSize(distinct_bytes - mapped_bytes),
                     has_snapshots ? "only in snapshots, " : "");
}

std::string DescribeDisks(const PoolStatus& status) {
  const PoolCapacity& capacity = status.capacity;
  std::string text = FormatSize(capacity.usable_bytes) + " usable";
  if (capacity.stranded_bytes > capacity.usable_bytes / 100) {
    text +=
        fmt::format("; {} stranded, because {} fills first", FormatSize(capacity.stranded_bytes),
                    capacity.limiting_rack.empty() ? status.map.GetNodeName(capacity.limiting_node)
                                                   : "rack " + capacity.limiting_rack);
  }
  return fmt::format("{}; {} reclaimable", text, FormatSize(capacity.reclaimable_bytes));
}

std::string DescribeHealingLimits(const PoolCapacity& capacity) {
  if (!capacity.node_loss) return "the copies of a lost node cannot be rebuilt on the others";
  std::string text = fmt::format("a node's loss heals up to {:.0f}% full",
                                 100 * capacity.node_loss->fill_fraction);
  if (capacity.rack_loss)
    text += fmt::format(", a rack's up to {:.0f}%", 100 * capacity.rack_loss->fill_fraction);
  return text;
}

JsonValue ConvertLimitToJson(const std::optional<HealingLimit>& limit) {
  return limit ? JsonValue(limit->fill_fraction) : JsonValue();
}

JsonValue ConvertCapacityToJson(const PoolStatus& status) {
  const PoolCapacity& capacity = status.capacity;
  const std::optional<Duration>& move_time = status.moves.remaining_time;
  return {{"usable_bytes", capacity.usable_bytes},
          {"stranded_bytes", capacity.stranded_bytes},
          {"reclaimable_bytes", capacity.reclaimable_bytes},
          {"limiting_node", capacity.limiting_node
                                ? JsonValue(status.map.GetNodeName(capacity.limiting_node))
                                : JsonValue()},
          {"limiting_rack",
           capacity.limiting_rack.empty() ? JsonValue() : JsonValue(capacity.limiting_rack)},
          {"node_loss_fill_limit", ConvertLimitToJson(capacity.node_loss)},
          {"rack_loss_fill_limit", ConvertLimitToJson(capacity.rack_loss)},
          {"healing_shortfall_bytes", capacity.healing_shortfall_bytes},
          {"remaining_move_bytes", status.moves.remaining_bytes},
          {"remaining_move_seconds", move_time ? JsonValue(*move_time / 1s) : JsonValue()}};
}

std::vector<TableRow> DescribeSpace(const PoolStatus& status) {
  const PoolTotals& totals = status.totals;
  const MetadataStatistics& metadata = status.metadata;
  const uint64_t unused_bytes =
      totals.container_bytes - std::min(totals.container_bytes, totals.stored_bytes);
  std::vector<TableRow> rows{
      {"Logical:",
       fmt::format("{} in {} inodes ({} without holes)", FormatSize(metadata.logical_bytes),
                   metadata.inode_count, FormatSize(metadata.mapped_bytes))},
      {"Distinct:",
       fmt::format("{} in {} chunks", FormatSize(totals.distinct_bytes), totals.chunk_count)},
      {"Savings:", DescribeDeduplication(status)},
      {"Stored:",
       fmt::format("{} {} {}, compressed", FormatSize(totals.stored_bytes),
                   status.map.erasure_code ? "with" : "in", DescribeRedundancy(status.map))},
      {"Available:", fmt::format("{} of {} for new distinct data, as in df",
                                 FormatSize(totals.space.available_bytes),
                                 FormatSize(totals.space.capacity_bytes))},
      {"Disks:", DescribeDisks(status)},
      {"Healing:", DescribeHealingLimits(status.capacity)},
      {"Pending:", fmt::format("{} awaits GC; {} is unused in containers",
                               FormatSize(totals.condemned_bytes), FormatSize(unused_bytes))},
      {"Held:",
       fmt::format("about {} for hosts' uncommitted writes ({} references at the mean chunk size)",
                   FormatSize(EstimatePreparedBytes(status)), metadata.prepared_reference_count)}};
  if (totals.unconverted_count != 0) rows.push_back({"Encoding:", DescribeConversion(status)});
  return rows;
}

}  // namespace

JsonValue ConvertNodesToJson(const PoolStatus& status) {
  JsonValue nodes = JsonValue::array();
  for (const NodeInfo& node : status.map.nodes) {
    nodes.push_back({{"id", node.id.value},
                     {"name", node.name},
                     {"address", node.address},
                     {"rack", node.rack},
                     {"state", GetNodeStateName(status, node)}});
    const auto report = status.reports.find(node.id);
    if (report != status.reports.end()) nodes.back().update(ConvertReportToJson(report->second));
  }
  return nodes;
}

JsonValue ConvertHostsToJson(const std::vector<HostSummary>& hosts) {
  JsonValue entries = JsonValue::array();
  for (const HostSummary& host : hosts) {
    JsonValue paths = JsonValue::array();
    for (const std::string& path : host.owned_paths) paths.push_back(EscapeName(path));
    entries.push_back({{"name", host.name},
                       {"journal", FormatJournalId(host.journal)},
                       {"state", host.GetStateName()},
                       {"may_hold_uncommitted_data", host.MayHoldUncommittedData()},
                       {"prepare_count", host.prepare_count},
                       {"retained_file_count", host.retained_file_count},
                       {"owned_inode_count", host.owned_inode_count},
                       {"owned_paths", paths}});
    if (!host.status) continue;
    entries.back().update({{"backlog_bytes", host.status->backlog_bytes},
                           {"backlog_record_count", host.status->backlog_record_count},
                           {"backlog_age_ms", host.status->backlog_age_ms},
                           {"write_error", EscapeName(host.status->write_error)},
                           {"written_bytes", host.status->written_bytes},
                           {"read_bytes", host.status->read_bytes},
                           {"uploaded_bytes", host.status->uploaded_bytes},
                           {"downloaded_bytes", host.status->downloaded_bytes}});
  }
  return entries;
}

JsonValue ConvertStatusToJson(const PoolStatus& status) {
  JsonValue warnings = JsonValue::array();
  for (const PoolWarning& warning : status.warnings) {
    warnings.push_back(
        {{"code", warning.code}, {"message", warning.message}, {"action", warning.action}});
  }
  const PoolTotals& totals = status.totals;
  const std::optional<Duration>& repair_time = status.remaining_repair_time;
  const std::optional<double> ratio = ComputeDeduplicationRatio(status);
  JsonValue json{
      {"health", GetHealthName(status.health)},
      {"can_stop_node", CanStopNode(status)},
      {"warnings", warnings},
      {"pool", fmt::format("{:016x}", status.map.pool.value)},
      {"replica_count", status.map.replica_count},
      {"erasure_code", status.map.erasure_code
                           ? JsonValue(FormatErasureCode(*status.map.erasure_code))
                           : JsonValue()},
      {"unconverted_chunk_count", totals.unconverted_count},
      {"inode_count", status.metadata.inode_count},
      {"logical_bytes", status.metadata.logical_bytes},
      {"mapped_bytes", status.metadata.mapped_bytes},
      {"distinct_bytes", totals.distinct_bytes},
      {"stored_bytes", totals.stored_bytes},
      {"chunk_count", totals.chunk_count},
      {"deduplication_ratio", ratio ? JsonValue(*ratio) : JsonValue()},
      {"condemned_bytes", totals.condemned_bytes},
      {"container_bytes", totals.container_bytes},
      {"capacity_bytes", totals.space.capacity_bytes},
      {"available_bytes", totals.space.available_bytes},
      {"raw_capacity_bytes", totals.raw_space.capacity_bytes},
      {"raw_available_bytes", totals.raw_space.available_bytes},
      {"prepared_reference_count", status.metadata.prepared_reference_count},
      {"estimated_prepared_bytes", EstimatePreparedBytes(status)},
      {"orphan_count", status.metadata.orphan_count},
      {"rechunk_count", status.metadata.rechunk_count},
      {"uploaded_bytes", totals.uploaded_bytes},
      {"read_bytes", totals.read_bytes},
      {"under_replicated_chunk_count", totals.missing_copies.chunk_count},
      {"missing_copy_bytes", totals.missing_copies.byte_count},
      {"repair_count", totals.repair_count},
      {"remaining_repair_seconds", repair_time ? JsonValue(*repair_time / 1s) : JsonValue()},
      {"shard_count", status.map.ListShards().size()},
      {"leaderless_shard_count", status.leaderless_shards.size()},
      {"moving_shard_count", CountMovingShards(status.map)},
      {"gc_epoch", status.control ? JsonValue(status.control->gc.finished_epoch) : JsonValue()},
      {"snapshots", status.snapshots ? ConvertSnapshotsToJson(*status.snapshots) : JsonValue()}};
  json.update(ConvertCapacityToJson(status));
  json["nodes"] = ConvertNodesToJson(status);
  json["hosts"] = status.hosts ? ConvertHostsToJson(*status.hosts) : JsonValue();
  return json;
}

std::string FormatNodeTable(const PoolStatus& status) {
  std::vector<TableRow> rows{{"NAME", "ADDRESS", "RACK", "STATE", "VERSION", "UPTIME", "REPLICAS",
                              "LEADERS", "STORED", "AVAILABLE", "REPAIRS"}};
  for (const NodeInfo& node : status.map.nodes) {
    rows.push_back({node.name, node.address, node.rack.empty() ? "-" : node.rack,
                    GetNodeStateName(status, node)});
    if (!status.reports.contains(node.id)) continue;
    const NodeReport& report = status.reports.at(node.id);
    rows.back().insert(
        rows.back().end(),
        {report.program_version, FormatDuration(report.uptime_ms * 1ms),
         std::to_string(report.replicas.size()), std::to_string(report.CountLeaderships()),
         FormatSize(report.chunks.stored_bytes), FormatSize(report.chunks.available_bytes),
         std::to_string(report.SumChunkShards(&ChunkShardStatistics::repair_count))});
  }
  return FormatTable(rows);
}

std::string FormatHostTable(const std::vector<HostSummary>& hosts) {
  std::vector<TableRow> rows{{"HOST", "JOURNAL", "STATE", "BACKLOG", "OWNED", "PATHS"}};
  for (const HostSummary& host : hosts) {
    std::string backlog = host.MayHoldUncommittedData() ? "unknown" : "none";
    if (host.status && host.MayHoldUncommittedData()) {
      backlog = fmt::format("{}, {} old", FormatSize(host.status->backlog_bytes),
                            FormatDuration(host.status->backlog_age_ms * 1ms));
    }
    rows.push_back({host.name, FormatJournalId(host.journal), std::string(host.GetStateName()),
                    backlog, std::to_string(host.owned_inode_count)});
    const size_t path_column = rows.back().size();
    for (const std::string& path : host.owned_paths) {
      if (rows.back().size() > path_column) rows.emplace_back(path_column);
      rows.back().push_back(EscapeName(path));
    }
  }
  return FormatTable(rows);
}

std::string FormatPoolStatus(const PoolStatus& status) {
  std::vector<TableRow> rows{
      {"Health:", std::string(GetHealthName(status.health))},
      {"Nodes:", fmt::format("{} of {} up; {}", status.reports.size(), status.map.nodes.size(),
                             CanStopNode(status) ? "safe to stop one" : "not safe to stop one")}};
  std::vector<HostSummary> busy_hosts;
  if (status.hosts) {
    std::ranges::copy_if(*status.hosts, std::back_inserter(busy_hosts),
                         &HostSummary::MayHoldUncommittedData);
    rows.push_back({"Hosts:", fmt::format("{} connected; {} may hold uncommitted data",
                                          std::ranges::count(*status.hosts, "connected",
                                                             &HostSummary::GetStateName),
                                          busy_hosts.size())});
  }
  std::ranges::move(DescribeSpace(status), std::back_inserter(rows));
  if (const MissingCopies& missing = status.totals.missing_copies; missing.chunk_count != 0) {
    rows.push_back({"Copies:", fmt::format("{} of {} chunks lack a copy; healing needs {}",
                                           missing.chunk_count, status.totals.chunk_count,
                                           FormatSize(missing.byte_count))});
  }
  if (status.snapshots && !status.snapshots->snapshots.empty())
    rows.push_back({"Snapshots:", SummarizeSnapshots(*status.snapshots)});
  if (status.control) {
    const GcProgress& gc = status.control->gc;
    rows.push_back(
        {"GC:", fmt::format("{} epochs finished{}; {} files await re-chunking", gc.finished_epoch,
                            gc.started_epoch > gc.finished_epoch ? ", one running" : "",
                            status.metadata.rechunk_count)});
  }
  std::string text = FormatTable(rows);
  if (!busy_hosts.empty()) {
    busy_hosts.resize(std::min(busy_hosts.size(), kMaxStatusHostCount));
    text +=
        "\nNot safe to switch off (`hivefs host list` shows all):\n" + FormatHostTable(busy_hosts);
  }
  if (!status.warnings.empty()) text += "\nWarnings:\n" + FormatWarnings(status.warnings);
  return text;
}

}  // namespace hivefs
