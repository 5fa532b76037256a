#include "admin/projects.h"
#include "admin/snapshot_diff_output.h"
#include "admin/snapshots.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "protocol/mirror_names.h"

namespace hivefs {
namespace {

constexpr Duration kSnapshotSurveyTimeout = 5s;

struct SnapshotArguments {
  std::string config_path;
  std::string name;
  std::vector<std::string> names;
  std::string project;
  std::vector<std::string> projects;
  std::optional<std::string> rules;
  bool is_strict = false;
  bool clears_schedule = false;
  bool use_json = false;
};

template <typename Request>
Task<Result<typename Request::Reply>> CallControlLeader(ShardRouter& router, Request request) {
  return router.Call(kControlShard, request, GetTime() + kCommandTimeout);
}

// An empty name stands for the pool.
Task<Result<ProjectId>> ResolveProject(ShardRouter& router, std::string name) {
  if (name.empty()) co_return kRootProject;
  HIVEFS_CO_TRY(co_await RequireSnapshotLevels(router));
  co_return HIVEFS_CO_TRY(co_await GetProjectByName(router, name, GetTime() + kCommandTimeout)).id;
}

Task<Status> RunSnapshotCreate(ShardRouter& router, const SnapshotArguments& arguments) {
  HIVEFS_CO_TRY(ValidateSnapshotName(arguments.name));
  HIVEFS_CO_TRY(co_await RequireSnapshotLevels(router));
  CreateSnapshotRequest request{kRootProject, arguments.name, GenerateRandom(),
                                arguments.is_strict};
  for (const std::string& name : arguments.projects) {
    request.project = HIVEFS_CO_TRY(co_await ResolveProject(router, name));
    request.further_projects.push_back(request.project);
  }
  SnapshotInfo snapshot;
  HIVEFS_CO_TRY(
      co_await RunWithProgress(router, std::nullopt, [&](StepCallback report_step) -> Task<Status> {
        report_step("taking the snapshot");
        snapshot = HIVEFS_CO_TRY(co_await router.Call(kControlShard, request));
        co_return Status();
      }));
  if (arguments.use_json) {
    fmt::print("{}", FormatJson(ConvertSnapshotToJson(snapshot)));
    co_return Status();
  }
  fmt::print("Created snapshot {0}. Each {1} shows it as .snapshots/{0}.\n", snapshot.name,
             arguments.projects.empty() ? "mount" : "project's root");
  if (!snapshot.lacking_hosts.empty()) {
    fmt::print("These hosts did not confirm it, so it has their files as last committed:\n  {}\n",
               fmt::join(ListLackingHostNames(snapshot), "\n  "));
  }
  co_return Status();
}

Task<Status> RunSnapshotList(ShardRouter& router, const SnapshotArguments& arguments) {
  const ProjectId project = HIVEFS_CO_TRY(co_await ResolveProject(router, arguments.project));
  const SnapshotSurvey survey =
      HIVEFS_CO_TRY(co_await SurveySnapshots(router, project, kSnapshotSurveyTimeout));
  const std::string schedule = FormatSnapshotSchedule(survey.schedule);
  if (arguments.use_json) {
    fmt::print("{}", FormatJson({{"snapshots", ConvertSnapshotsToJson(survey)},
                                 {"schedule", schedule},
                                 {"schedule_error", survey.schedule_error}}));
    co_return Status();
  }
  fmt::print("{}", survey.snapshots.empty() ? "No snapshots.\n" : FormatSnapshotTable(survey));
  if (!schedule.empty()) fmt::print("\nSchedule: {}\n", schedule);
  if (!survey.schedule_error.empty())
    fmt::print("The last scheduled snapshot has failed: {}\n", survey.schedule_error);
  co_return Status();
}

// Fails unless all `names` exist, so that a mistyped one changes nothing.
Task<Result<std::vector<SnapshotInfo>>> FindSnapshots(ShardRouter& router,
                                                      const SnapshotArguments& arguments,
                                                      bool is_for_removal = false) {
  HIVEFS_CO_TRY(co_await RequireSnapshotLevels(router));
  const SnapshotSurvey survey =
      HIVEFS_CO_TRY(co_await SurveySnapshots(router, kRootProject, kSnapshotSurveyTimeout));
  std::vector<SnapshotInfo> snapshots;
  for (const std::string& name : arguments.names) {
    const auto found = std::ranges::find_if(survey.snapshots, [&](const SurveyedSnapshot& other) {
      return other.info.name == name && other.info.project_name == arguments.project &&
             other.info.state != SnapshotState::kDeleting;
    });
    if (found == survey.snapshots.end()) {
      co_return MakeError(ErrorCode::kNotFound,
                          "snapshot {:?} does not exist{}; `hivefs snapshot list` shows the names, "
                          "and those of a project need --project",
                          name, arguments.project.empty() ? "" : " in that project");
    }
    // A control leader of release 0.4.0 would remove it.
    if (is_for_removal && found->is_last_mirror_copy) co_return MakeLastCopyError(name);
    snapshots.push_back(found->info);
  }
  co_return snapshots;
}

Task<Status> RunSnapshotRemove(ShardRouter& router, const SnapshotArguments& arguments) {
  const auto snapshots =
      HIVEFS_CO_TRY(co_await FindSnapshots(router, arguments, /*is_for_removal=*/true));
  for (const SnapshotInfo& snapshot : snapshots) {
    HIVEFS_CO_TRY(co_await CallControlLeader(router, RemoveSnapshotRequest{snapshot.id}));
    fmt::print("Removed snapshot {}.\n", snapshot.name);
  }
  fmt::print("Garbage collection frees the space; `hivefs gc --wait` runs it now.\n");
  co_return Status();
}

template <bool kIsHeld>
Task<Status> RunSnapshotHold(ShardRouter& router, const SnapshotArguments& arguments) {
  const auto snapshots = HIVEFS_CO_TRY(co_await FindSnapshots(router, arguments));
  for (const SnapshotInfo& snapshot : snapshots) {
    HIVEFS_CO_TRY(co_await CallControlLeader(router, HoldSnapshotRequest{snapshot.id, kIsHeld}));
    fmt::print("Snapshot {} is {}.\n", snapshot.name, kIsHeld ? "held" : "released");
  }
  co_return Status();
}

Task<Status> RunSnapshotDiff(ShardRouter& router, const SnapshotArguments& arguments) {
  const auto snapshots = HIVEFS_CO_TRY(co_await FindSnapshots(router, arguments));
  const SnapshotInfo &earlier = snapshots.front(), &later = snapshots.back();
  for (const SnapshotInfo& snapshot : snapshots) {
    if (snapshot.state != SnapshotState::kComplete)
      co_return MakeError(ErrorCode::kBusy, "snapshot {} is not complete yet", snapshot.name);
  }
  if (earlier.id.number > later.id.number) {
    co_return MakeError(ErrorCode::kInvalidArgument,
                        "snapshot {} is newer than {}; name the older one first", earlier.name,
                        later.name);
  }
  std::vector<SnapshotChange> changes;
  HIVEFS_CO_TRY(
      co_await RunWithProgress(router, std::nullopt, [&](StepCallback report_step) -> Task<Status> {
        report_step("comparing the snapshots");
        changes = HIVEFS_CO_TRY(co_await DiffSnapshots(router, earlier.id, later.id));
        co_return Status();
      }));
  co_return WriteSnapshotChanges(stdout, changes, arguments.use_json);
}

Task<Status> RunSnapshotSchedule(ShardRouter& router, const SnapshotArguments& arguments) {
  SnapshotSchedule schedule;
  if (arguments.rules) schedule = HIVEFS_CO_TRY(ParseSnapshotSchedule(*arguments.rules));
  HIVEFS_CO_TRY(co_await RequireSnapshotLevels(router));
  const ProjectId project = HIVEFS_CO_TRY(co_await ResolveProject(router, arguments.project));
  if (arguments.rules || arguments.clears_schedule) {
    const SetSnapshotScheduleRequest request{project, schedule};
    HIVEFS_CO_TRY(co_await CallControlLeader(router, request));
  } else {
    schedule =
        HIVEFS_CO_TRY(co_await CallControlLeader(router, ListSnapshotsRequest{project})).schedule;
  }
  const std::string text = FormatSnapshotSchedule(schedule);
  fmt::print("{}", arguments.use_json
                       ? FormatJson({{"schedule", text}})
                       : fmt::format("Schedule: {}\n", text.empty() ? "none" : text));
  co_return Status();
}

// An empty value, as from an unset shell variable, must not select the pool.
std::string CheckProjectName(const std::string& name) {
  return ValidateObjectName("project", name).message();
}

// Returns `arguments`.
SnapshotArguments& AddProjectOption(CLI::App& command, SnapshotArguments& arguments) {
  command
      .add_option("--project", arguments.project,
                  "Use this project's snapshots instead of the pool's")
      ->check(CheckProjectName);
  return arguments;
}

void AddSnapshotCommand(CLI::App& program) {
  CLI::App& snapshot =
      AddCommand(program, "snapshot", "Keep read-only copies of the filesystem", "create monday");
  snapshot.require_subcommand(1);

  CLI::App& create = AddCommand(
      snapshot, "create", "Take a snapshot, which each mount shows as .snapshots/NAME", "monday");
  SnapshotArguments& creation = SetPoolAction(create, RunSnapshotCreate);
  create.add_option("NAME", creation.name, "Letters, digits and any of . _ - : + @")->required();
  create.add_flag("--strict", creation.is_strict,
                  "Fail if the snapshot would lack the uncommitted files of a host");
  create
      .add_option("--project", creation.projects,
                  "Take it of this project, and not of the pool; repeat it for several")
      ->allow_extra_args(false)
      ->check(CheckProjectName);
  AddJsonFlag(create, creation.use_json);

  CLI::App& list = AddCommand(
      snapshot, "list", "Show the snapshots, their space, and the hosts that they lack", "--json");
  AddJsonFlag(list, AddProjectOption(list, SetPoolAction(list, RunSnapshotList)).use_json);

  CLI::App& diff =
      AddCommand(snapshot, "diff", "List the names and files that differ between two snapshots",
                 "monday tuesday");
  SnapshotArguments& comparison = AddProjectOption(diff, SetPoolAction(diff, RunSnapshotDiff));
  diff.add_option("NAME", comparison.names, "The older snapshot, and the newer one")
      ->expected(2)
      ->required();
  AddJsonFlag(diff, comparison.use_json);

  const auto add_change = [&](const std::string& name, const std::string& description,
                              auto action) {
    CLI::App& command = AddCommand(snapshot, name, description, "monday");
    command
        .add_option("NAME", AddProjectOption(command, SetPoolAction(command, action)).names,
                    "The snapshots")
        ->required();
  };
  add_change("remove", "Delete snapshots", RunSnapshotRemove);
  add_change("hold", "Protect snapshots from `remove` and from expiry", RunSnapshotHold<true>);
  add_change("release", "End the hold on snapshots", RunSnapshotHold<false>);

  CLI::App& schedule = AddCommand(snapshot, "schedule", "Show or set the periodic snapshots",
                                  "--keep 15m:8,1h:24,1d:14");
  SnapshotArguments& scheduling =
      AddProjectOption(schedule, SetPoolAction(schedule, RunSnapshotSchedule));
  CLI::Option* keep = schedule.add_option(
      "--keep", scheduling.rules,
      "Rules INTERVAL:COUNT: take a snapshot in each interval, and keep the newest COUNT");
  schedule
      .add_flag("--clear", scheduling.clears_schedule, "End the schedule, and keep its snapshots")
      ->excludes(keep);
  AddJsonFlag(schedule, scheduling.use_json);
}

const CommandRegistration kSnapshotRegistration(AddSnapshotCommand);

}  // namespace
}  // namespace hivefs
