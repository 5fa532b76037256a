#include "admin/project_output.h"

#include "admin/pool_status.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

std::string_view GetQuotaStateName(QuotaState state) {
  constexpr std::array kNames{"ok", "inode_limit_reached", "size_limit_reached"};
  return kNames.at(static_cast<size_t>(state));
}

JsonValue ConvertLimitToJson(uint64_t limit) { return limit == 0 ? JsonValue() : JsonValue(limit); }

}  // namespace

JsonValue ConvertProjectToJson(const ProjectInfo& project) {
  return {{"name", project.name},
          {"id", project.id.value},
          {"max_bytes", ConvertLimitToJson(project.limits.max_bytes)},
          {"max_inodes", ConvertLimitToJson(project.limits.max_inode_count)},
          {"is_scratch", project.is_scratch},
          {"state", GetQuotaStateName(project.quota_state)}};
}

JsonValue ConvertProjectsToJson(const ProjectList& list) {
  JsonValue entries = JsonValue::array();
  for (const auto& [report, path] : list.projects) {
    entries.push_back(ConvertProjectToJson(report.info));
    entries.back().update({{"path", path.empty() ? JsonValue() : JsonValue(EscapeName(path))},
                           {"used_bytes", report.usage.mapped_bytes},
                           {"inode_count", report.usage.inode_count}});
  }
  return {{"projects", entries}, {"is_usage_current", list.is_usage_current}};
}

std::string FormatProjectTable(const ProjectList& list) {
  std::vector<TableRow> rows{{"NAME", "USED", "MAX SIZE", "INODES", "MAX INODES", "STATE", "PATH"}};
  for (const auto& [report, path] : list.projects) {
    const auto& [info, usage] = report;
    const auto [max_bytes, max_inode_count] = info.limits;
    rows.push_back({info.name, FormatSize(usage.mapped_bytes),
                    max_bytes == 0 ? "-" : FormatSize(max_bytes), std::to_string(usage.inode_count),
                    max_inode_count == 0 ? "-" : std::to_string(max_inode_count),
                    fmt::format("{}{}", GetQuotaStateName(info.quota_state),
                                info.is_scratch ? ",scratch" : ""),
                    path.empty() ? "-" : EscapeName(path)});
  }
  return FormatTable(rows);
}

void CheckProjects(const std::vector<ProjectReport>& projects, std::vector<PoolWarning>& warnings) {
  std::vector<std::string> names;
  for (const auto& [info, usage] : projects) {
    if (info.quota_state == QuotaState::kSizeExhausted) {
      names.push_back(fmt::format("{} ({} of {})", info.name, FormatSize(usage.mapped_bytes),
                                  FormatSize(info.limits.max_bytes)));
    } else if (info.quota_state == QuotaState::kInodesExhausted) {
      names.push_back(fmt::format("{} ({} of {} inodes)", info.name, usage.inode_count,
                                  info.limits.max_inode_count));
    }
  }
  if (names.empty()) return;
  warnings.push_back(
      {"project_quota_reached", PoolHealth::kOk,
       "these projects have reached a limit, and get EDQUOT: " + SummarizeNames(names),
       "Remove files from them, or raise the limit with `hivefs project set NAME`."});
}

}  // namespace hivefs
