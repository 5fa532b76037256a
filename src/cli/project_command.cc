#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include "admin/project_output.h"
#include "admin/snapshots.h"
#include "cli/pool_command.h"
#include "cli/pool_path.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

constexpr std::string_view kNoLimit = "none";

struct ProjectArguments {
  std::string config_path;
  std::string name;
  std::string path;
  std::optional<std::string> max_size;
  std::optional<std::string> max_inodes;
  std::optional<bool> is_scratch;
  std::optional<std::string> retention_rules;
  bool use_json = false;
};

Result<uint64_t> ParseInodeCount(std::string_view text) {
  uint64_t count = 0;
  if (absl::SimpleAtoi(std::string(text), &count)) return count;
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid count {:?}: expected a whole number, such as 1000000", text);
}

// Returns 0 for no limit.
Result<uint64_t> ParseLimit(std::string_view option, const std::string& text,
                            Result<uint64_t> (*parse)(std::string_view)) {
  if (absl::AsciiStrToLower(text) == kNoLimit) return uint64_t{0};
  Result<uint64_t> limit = parse(text);
  HIVEFS_TRY(limit.status().WithContext(option));
  if (*limit != 0) return limit;
  return MakeError(
      ErrorCode::kInvalidArgument,
      "{0}: 0 is ambiguous; `{0} {1}` removes the limit, and `{0} 1` refuses all growth", option,
      kNoLimit);
}

Result<ProjectChange> ParseProjectChange(const ProjectArguments& arguments) {
  ProjectChange change{.is_scratch = arguments.is_scratch};
  if (arguments.max_size)
    change.max_bytes = HIVEFS_TRY(ParseLimit("--max-size", *arguments.max_size, ParseSize));
  if (arguments.max_inodes) {
    change.max_inode_count =
        HIVEFS_TRY(ParseLimit("--max-inodes", *arguments.max_inodes, ParseInodeCount));
  }
  return change;
}

Result<std::optional<SnapshotSchedule>> ParseScheduleChange(const ProjectArguments& arguments) {
  if (!arguments.retention_rules) return std::optional<SnapshotSchedule>();
  if (absl::AsciiStrToLower(*arguments.retention_rules) == kNoLimit)
    return std::optional(SnapshotSchedule());
  return std::optional(HIVEFS_TRY(ParseSnapshotSchedule(*arguments.retention_rules)));
}

Task<Status> ApplyScheduleChange(ShardRouter& router, ProjectId project,
                                 std::optional<SnapshotSchedule> schedule) {
  if (!schedule) co_return Status();
  const SetSnapshotScheduleRequest request{project, *schedule};
  co_return (co_await router.Call(kControlShard, request, GetTime() + kCommandTimeout)).status();
}

std::string DescribeLimits(const ProjectInfo& project) {
  const auto [max_bytes, max_inode_count] = project.limits;
  return fmt::format("Size limit: {}. Inode limit: {}.{}\n",
                     max_bytes == 0 ? std::string(kNoLimit) : FormatSize(max_bytes),
                     max_inode_count == 0 ? std::string(kNoLimit) : std::to_string(max_inode_count),
                     project.quota_state == QuotaState::kAvailable
                         ? ""
                         : " The project has reached a limit, and gets EDQUOT.");
}

Task<Status> RunProjectCreate(ShardRouter& router, const ProjectArguments& arguments) {
  const ProjectChange settings = HIVEFS_CO_TRY(ParseProjectChange(arguments));
  const auto schedule = HIVEFS_CO_TRY(ParseScheduleChange(arguments));
  HIVEFS_CO_TRY(co_await RequireProjectLevels(router));
  const std::string path = HIVEFS_CO_TRY(co_await ResolvePoolPath(router, arguments.path));
  const ProjectInfo project = HIVEFS_CO_TRY(
      co_await CreateProject(router, arguments.name, path, settings, GetTime() + kCommandTimeout));
  HIVEFS_CO_TRY(co_await ApplyScheduleChange(router, project.id, schedule));
  fmt::print("{}", arguments.use_json
                       ? FormatJson(ConvertProjectToJson(project))
                       : fmt::format("Created project {} at {} in the pool. {}", project.name,
                                     EscapeName(path), DescribeLimits(project)));
  co_return Status();
}

Task<Status> RunProjectList(ShardRouter& router, const ProjectArguments& arguments) {
  const ProjectList list =
      HIVEFS_CO_TRY(co_await ListProjects(router, GetTime() + kCommandTimeout));
  if (arguments.use_json) {
    fmt::print("{}", FormatJson(ConvertProjectsToJson(list)));
    co_return Status();
  }
  fmt::print("{}", list.projects.empty() ? "No projects.\n" : FormatProjectTable(list));
  if (!list.is_usage_current)
    fmt::print("\nSome metadata shards do not answer, so the usage may be outdated or too low.\n");
  co_return Status();
}

Task<Status> RunProjectSet(ShardRouter& router, const ProjectArguments& arguments) {
  const ProjectChange change = HIVEFS_CO_TRY(ParseProjectChange(arguments));
  const auto schedule = HIVEFS_CO_TRY(ParseScheduleChange(arguments));
  HIVEFS_CO_TRY(co_await RequireProjectLevels(router));
  const TimePoint deadline = GetTime() + kCommandTimeout;
  ProjectInfo project = HIVEFS_CO_TRY(co_await GetProjectByName(router, arguments.name, deadline));
  const ChangeProjectRequest request{project.id, change};
  project = HIVEFS_CO_TRY(co_await router.Call(kControlShard, request, deadline));
  HIVEFS_CO_TRY(co_await ApplyScheduleChange(router, project.id, schedule));
  fmt::print("{}", arguments.use_json ? FormatJson(ConvertProjectToJson(project))
                                      : DescribeLimits(project));
  co_return Status();
}

Task<Status> RunProjectRemove(ShardRouter& router, const ProjectArguments& arguments) {
  HIVEFS_CO_TRY(co_await RequireProjectLevels(router));
  const TimePoint deadline = GetTime() + kCommandTimeout;
  const ProjectInfo project =
      HIVEFS_CO_TRY(co_await GetProjectByName(router, arguments.name, deadline));
  HIVEFS_CO_TRY(co_await RemoveProject(router, project, deadline));
  fmt::print("Removed project {} and its directory.\n", project.name);
  co_return Status();
}

void AddSettingOptions(CLI::App& command, ProjectArguments& arguments) {
  command.add_option("--max-size", arguments.max_size,
                     "Limit the file data before deduplication: a size such as 10T, or none");
  command.add_option("--max-inodes", arguments.max_inodes,
                     "Limit the number of files and directories: a number, or none");
  command.add_flag("--scratch,!--no-scratch", arguments.is_scratch,
                   "Omit the project from new snapshots of the pool");
  command.add_option("--keep", arguments.retention_rules,
                     "Schedule snapshots of the project: rules such as 15m:8,1h:24, or none");
  AddJsonFlag(command, arguments.use_json);
}

void AddProjectCommand(CLI::App& program) {
  CLI::App& project = AddCommand(program, "project", "Give directory trees quotas and snapshots",
                                 "create dragon /shows/dragon --max-size 10T");
  project.require_subcommand(1);

  CLI::App& create = AddCommand(project, "create", "Make a new or empty directory a project",
                                "dragon /shows/dragon --max-size 10T");
  ProjectArguments& creation = SetPoolAction(create, RunProjectCreate);
  create.add_option("NAME", creation.name, "Letters, digits and any of . _ - : + @")->required();
  create.add_option("PATH", creation.path, "A path in a local mount, or from the pool's root")
      ->required();
  AddSettingOptions(create, creation);

  CLI::App& list = AddCommand(project, "list", "Show each project's usage and limits", "--json");
  AddJsonFlag(list, SetPoolAction(list, RunProjectList).use_json);

  CLI::App& set = AddCommand(project, "set", "Change a project's settings",
                             "dragon --max-size '1.5 TiB' --max-inodes none");
  ProjectArguments& setting = SetPoolAction(set, RunProjectSet);
  set.add_option("NAME", setting.name, "The project")->required();
  AddSettingOptions(set, setting);

  CLI::App& remove =
      AddCommand(project, "remove", "Remove an empty project and its directory", "dragon");
  remove.add_option("NAME", SetPoolAction(remove, RunProjectRemove).name, "The project")
      ->required();
}

const CommandRegistration kProjectRegistration(AddProjectCommand);

}  // namespace
}  // namespace hivefs
