#include "admin/snapshots.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/chrono.h>

#include "admin/pool_status.h"
#include "admin/projects.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

std::string FormatInterval(uint64_t seconds) {
  constexpr std::array<std::pair<uint64_t, char>, 3> kUnits{{{86400, 'd'}, {3600, 'h'}, {60, 'm'}}};
  for (const auto& [unit_seconds, suffix] : kUnits) {
    if (seconds % unit_seconds == 0) return fmt::format("{}{}", seconds / unit_seconds, suffix);
  }
  return fmt::format("{}s", seconds);
}

std::vector<std::string> FormatIntervals(const SnapshotInfo& snapshot) {
  std::vector<std::string> intervals;
  std::ranges::transform(snapshot.interval_seconds, std::back_inserter(intervals), FormatInterval);
  return intervals;
}

std::string FormatCreateTime(const SnapshotInfo& snapshot) {
  if (snapshot.create_time == Timestamp{}) return "-";
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(snapshot.create_time.seconds));
}

bool IsKeptByMirror(const SurveyedSnapshot& snapshot) {
  return snapshot.info.IsHeldByMirror() || snapshot.is_last_mirror_copy;
}

// Returns the snapshots that hold space, each with its size, the largest first. With
// `is_for_removal` it omits a mirror's last copy.
std::vector<std::string> ListSpaceHolders(const SnapshotSurvey& survey, bool is_for_removal) {
  std::multimap<uint64_t, std::string, std::greater<>> names;
  for (const SurveyedSnapshot& snapshot : survey.snapshots) {
    if (snapshot.usage.extent_bytes > 0 && !(is_for_removal && snapshot.is_last_mirror_copy))
      names.emplace(snapshot.usage.extent_bytes, snapshot.info.GetLabel());
  }
  std::vector<std::string> holders;
  holders.reserve(names.size());
  for (const auto& [byte_count, name] : names)
    holders.push_back(fmt::format("{} ({})", name, FormatSize(byte_count)));
  return holders;
}

}  // namespace

Task<Status> RequireSnapshotLevels(ShardRouter& router) {
  return RequireProjectLevels(router, "a snapshot");
}

Result<SnapshotSchedule> ParseSnapshotSchedule(std::string_view text) {
  SnapshotSchedule schedule;
  const std::vector<std::string> rules = absl::StrSplit(std::string(text), ',');
  for (const std::string& rule : rules) {
    const std::vector<std::string> fields = absl::StrSplit(rule, ':');
    uint32_t keep_count = 0;
    if (fields.size() != 2 || !absl::SimpleAtoi(fields[1], &keep_count)) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid rule {:?}: expected INTERVAL:COUNT, such as 1h:24", rule);
    }
    // Other filesystems' schedules use M for months, and ParseDuration ignores the case of a unit.
    if (absl::EndsWith(absl::StripAsciiWhitespace(fields[0]), "M")) {
      return MakeError(
          ErrorCode::kInvalidArgument,
          "invalid rule {:?}: the unit M is ambiguous; use m for minutes, or 30d for a "
          "month",
          rule);
    }
    const Duration interval = HIVEFS_TRY(ParseDuration(fields[0]));
    if (interval % 1s != 0s) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "invalid rule {:?}: the interval must be a whole number of seconds", rule);
    }
    schedule.push_back({static_cast<uint64_t>(interval / 1s), keep_count});
  }
  HIVEFS_TRY(ValidateSnapshotSchedule(schedule));
  return schedule;
}

std::string FormatSnapshotSchedule(const SnapshotSchedule& schedule) {
  std::vector<std::string> rules;
  rules.reserve(schedule.size());
  for (const auto& [interval_seconds, keep_count] : schedule)
    rules.push_back(fmt::format("{}:{}", FormatInterval(interval_seconds), keep_count));
  return fmt::to_string(fmt::join(rules, ","));
}

std::vector<std::string> ListLackingHostNames(const SnapshotInfo& snapshot) {
  std::vector<std::string> names;
  names.reserve(snapshot.lacking_hosts.size());
  for (const LackingHost& host : snapshot.lacking_hosts) names.push_back(EscapeName(host.name));
  names.erase(std::unique(names.begin(), names.end()), names.end());
  return names;
}

JsonValue ConvertSnapshotToJson(const SnapshotInfo& snapshot) {
  JsonValue hosts = JsonValue::array();
  for (const auto& [name, journal] : snapshot.lacking_hosts)
    hosts.push_back({{"name", EscapeName(name)}, {"journal", FormatJournalId(journal)}});
  return {
      {"name", snapshot.name},
      {"project", snapshot.project_name.empty() ? JsonValue() : JsonValue(snapshot.project_name)},
      {"number", snapshot.id.number.value},
      {"create_time", FormatCreateTime(snapshot)},
      {"is_held", snapshot.is_held},
      {"intervals", FormatIntervals(snapshot)},
      {"lacking_hosts", hosts}};
}

JsonValue ConvertSnapshotsToJson(const SnapshotSurvey& survey) {
  JsonValue entries = JsonValue::array();
  const auto if_known = [&](uint64_t value) {
    return survey.shard_error.ok() ? JsonValue(value) : JsonValue();
  };
  for (const SurveyedSnapshot& snapshot : survey.snapshots) {
    entries.push_back(ConvertSnapshotToJson(snapshot.info));
    entries.back().update({{"state", snapshot.GetStateName()},
                           {"is_held", snapshot.info.is_held || IsKeptByMirror(snapshot)},
                           {"changed_row_count", if_known(snapshot.usage.version_count)},
                           {"retained_bytes", if_known(snapshot.usage.extent_bytes)}});
  }
  return entries;
}

std::string FormatSnapshotTable(const SnapshotSurvey& survey) {
  std::vector<TableRow> rows{
      {"NAME", "PROJECT", "CREATED", "STATE", "RETAINS", "KEPT BY", "LACKS"}};
  for (const SurveyedSnapshot& snapshot : survey.snapshots) {
    std::vector<std::string> reasons = FormatIntervals(snapshot.info);
    if (snapshot.info.is_held) reasons.emplace_back("hold");
    if (IsKeptByMirror(snapshot)) reasons.emplace_back("mirror");
    const std::vector<std::string> hosts = ListLackingHostNames(snapshot.info);
    rows.push_back({snapshot.info.name,
                    snapshot.info.project_name.empty() ? "-" : snapshot.info.project_name,
                    FormatCreateTime(snapshot.info), std::string(snapshot.GetStateName()),
                    survey.shard_error.ok() ? FormatSize(snapshot.usage.extent_bytes) : "unknown",
                    reasons.empty() ? "-" : fmt::to_string(fmt::join(reasons, ",")),
                    hosts.empty() ? "-" : SummarizeNames(hosts)});
  }
  return FormatTable(rows);
}

std::string SummarizeSnapshots(const SnapshotSurvey& survey) {
  const std::vector<std::string> holders = ListSpaceHolders(survey, /*is_for_removal=*/false);
  return fmt::format("{}; {}", survey.snapshots.size(),
                     holders.empty()
                         ? "none retains removed or replaced data"
                         : "removed or replaced data is retained by " + SummarizeNames(holders));
}

void CheckSnapshots(const SnapshotSurvey& survey, std::vector<PoolWarning>& warnings) {
  for (PoolWarning& warning : warnings) {
    if (survey.snapshots.empty() || (warning.code != "pool_full" && warning.code != "low_space"))
      continue;
    const std::vector<std::string> holders = ListSpaceHolders(survey, /*is_for_removal=*/true);
    if (std::ranges::any_of(survey.snapshots, &SurveyedSnapshot::is_last_mirror_copy)) {
      warning.action +=
          " This pool is a mirror: delete files in its source, or add space, and the next `hivefs "
          "mirror run` continues.";
      if (holders.empty()) continue;
    }
    warning.action += " Removing a file frees no space while a snapshot has it";
    if (!holders.empty())
      warning.action += ", and removed or replaced data is retained by " + SummarizeNames(holders);
    warning.action += "; see `hivefs snapshot list` and `hivefs snapshot remove`.";
  }
  std::vector<std::string> damaged_names;
  for (const SurveyedSnapshot& snapshot : survey.snapshots) {
    if (snapshot.is_unknown || !snapshot.lost_shards.empty())
      damaged_names.push_back(snapshot.info.GetLabel());
  }
  if (!damaged_names.empty()) {
    warnings.push_back(
        {"snapshots_damaged", PoolHealth::kOk,
         "a loss of log entries has damaged the snapshots " + SummarizeNames(damaged_names),
         "Copy what you need from them, and run `hivefs snapshot remove NAME`."});
  }
  if (!survey.schedule_error.empty()) {
    warnings.push_back({"snapshot_schedule_failing", PoolHealth::kOk,
                        "the last scheduled snapshot has failed: " + survey.schedule_error,
                        "It is retried every 10 s. No snapshot expires meanwhile."});
  }
}

}  // namespace hivefs
