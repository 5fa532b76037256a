#include <fmt/chrono.h>

#include <thread>

#include "admin/formatting.h"
#include "admin/mirror/mirror.h"
#include "admin/snapshots.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

struct MirrorArguments {
  std::string config_path;
  std::string source_path;
  size_t keep_count = 2;
  bool allows_empty = false;
  bool use_json = false;
};

struct MirrorPools {
  Environment& environment;
  ShardRouter& mirror;
  ShardRouter* source = nullptr;
};

using MirrorAction = Task<Status> (*)(MirrorPools pools, const MirrorArguments& arguments);

Status RunWithMirror(const MirrorArguments& arguments, MirrorAction action, ShardRouter* source) {
  Config config = HIVEFS_TRY(LoadConfig(arguments.config_path));
  // Workers verify and compress the chunks.
  config.worker_thread_count =
      config.worker_thread_count.value_or(std::clamp(std::thread::hardware_concurrency(), 1U, 8U));
  Status status =
      RunWithPool(config, [&](Environment& environment, ShardRouter& mirror) -> Task<Status> {
        co_return co_await action({environment, mirror, source}, arguments);
      });
  if (status.code() != ErrorCode::kFenced) return status;
  return status.WithContext("a later `hivefs mirror` command has taken over");
}

// An environment has one credential, so the connections to the source get one of their own. Their
// router can be used from the mirror's loop.
Status RunWithBothPools(const MirrorArguments& arguments, MirrorAction action) {
  std::optional<Status> status;
  const Status source_status = RunWithPool(
      arguments.source_path, [&](Environment& environment, ShardRouter& source) -> Task<Status> {
        status = co_await environment.RunOnWorker(
            [&] { return RunWithMirror(arguments, action, &source); });
        co_return Status();
      });
  return status ? *status : source_status.WithContext("--source");
}

std::string FormatCopyTime(const MirroredSnapshot& snapshot) {
  return fmt::format("{:%Y-%m-%dT%H:%M:%SZ}", fmt::gmtime(snapshot.create_time.seconds));
}

JsonValue ConvertCopyToJson(const std::optional<MirroredSnapshot>& snapshot) {
  if (!snapshot || snapshot->source_number == kEmptyTree) return {};
  return {{"name", snapshot->name}, {"create_time", FormatCopyTime(*snapshot)}};
}

std::string FormatCopy(const MirroredSnapshot& snapshot) {
  if (snapshot.source_number == kEmptyTree) return "none";
  return fmt::format("{}, of {}", snapshot.name, FormatCopyTime(snapshot));
}

void PrintLackingHosts(const std::vector<std::string>& names) {
  if (!names.empty())
    fmt::print("It has the files of {} as last committed.\n", SummarizeNames(names));
}

// Only the mirror's snapshot of a copy records the hosts that the copy lacks.
bool HasUnknownHosts(const LastCopy& last) {
  return !last.snapshot && last.copy.source_number != kEmptyTree;
}

// Prints what `last` lacks, compared with the source at the time of the mirror's `base`.
void PrintOmissions(const LastCopy& last, const MirroredSnapshot& base) {
  if (last.snapshot) PrintLackingHosts(ListLackingHostNames(*last.snapshot));
  if (HasUnknownHosts(last))
    fmt::print("The mirror has no record of whether that copy lacks the files of a host.\n");
  if (last.copy.name != base.name && base.source_number != kEmptyTree)
    fmt::print("A loss of log entries has damaged the later copy {}.\n", FormatCopy(base));
}

// Returns the result of `operation`, and shows its steps on a terminal.
template <typename Value>
Task<Result<Value>> ComputeWithProgress(
    ShardRouter& router, std::function<Task<Result<Value>>(StepCallback)> operation) {
  Value value;
  HIVEFS_CO_TRY(
      co_await RunWithProgress(router, std::nullopt, [&](StepCallback report_step) -> Task<Status> {
        value = HIVEFS_CO_TRY(co_await operation(std::move(report_step)));
        co_return Status();
      }));
  co_return value;
}

Task<Status> RunMirrorCopy(MirrorPools pools, const MirrorArguments& arguments) {
  const auto result = HIVEFS_CO_TRY(
      co_await ComputeWithProgress<MirrorRunResult>(pools.mirror, [&](StepCallback report_step) {
        return RunMirror(pools.environment, pools.mirror, *pools.source, arguments.keep_count,
                         std::move(report_step));
      }));
  if (arguments.use_json) {
    fmt::print("{}", FormatJson({{"snapshot", ConvertCopyToJson(result.snapshot)},
                                 {"is_resumed", result.is_resumed},
                                 {"has_compared_all_files", result.has_compared_all_rows},
                                 {"lacking_hosts", result.lacking_hosts},
                                 {"omitted_project_count", result.omitted_project_count},
                                 {"changed_name_count", result.progress.link_count},
                                 {"copied_bytes", result.progress.copied_bytes}}));
    co_return Status();
  }
  fmt::print("{} snapshot {}: {} changed names and {} of new chunks.\n",
             result.is_resumed ? "Finished an interrupted copy, and copied" : "Copied",
             FormatCopy(result.snapshot), result.progress.link_count,
             FormatSize(result.progress.copied_bytes));
  PrintLackingHosts(result.lacking_hosts);
  if (result.omitted_project_count > 0)
    fmt::print("It omits the files of {} scratch projects.\n", result.omitted_project_count);
  if (!result.held_source_snapshots.empty()) {
    fmt::print("The source keeps {} and its data until `hivefs snapshot release` ends the hold.\n",
               SummarizeNames(result.held_source_snapshots));
  }
  co_return Status();
}

Task<Status> RunMirrorStatus(MirrorPools pools, const MirrorArguments& arguments) {
  const MirrorStatus status = HIVEFS_CO_TRY(co_await GetMirrorStatus(pools.mirror));
  const auto& [state, last] = status;
  const bool has_copy = last.copy.source_number != kEmptyTree;
  const int64_t age = pools.environment.GetWallTime().seconds - last.copy.create_time.seconds;
  const std::string source_pool = fmt::format("{:016x}", state.source_pool);
  if (arguments.use_json) {
    const JsonValue lacking_hosts = ListLackingHostNames(last.snapshot.value_or(SnapshotInfo{}));
    fmt::print("{}",
               FormatJson({{"source_pool", source_pool},
                           {"snapshot", ConvertCopyToJson(last.copy)},
                           {"lacking_hosts", HasUnknownHosts(last) ? JsonValue() : lacking_hosts},
                           {"age_seconds", has_copy ? JsonValue(age) : JsonValue()},
                           {"partial_snapshot", ConvertCopyToJson(state.target)},
                           {"is_promoting", state.is_promoting}}));
    co_return Status();
  }
  fmt::print("Source pool:    {}\nComplete copy:  {}{}\n", source_pool, FormatCopy(last.copy),
             has_copy ? fmt::format(" ({} s ago)", age) : "");
  PrintOmissions(last, state.base);
  fmt::print("Partial copy:   {}\n", FormatCopy(state.target.value_or(MirroredSnapshot{})));
  if (state.is_promoting) fmt::print("A promotion is unfinished; run `hivefs mirror promote`.\n");
  co_return Status();
}

Task<Status> RunMirrorVerify(MirrorPools pools, const MirrorArguments& arguments) {
  const auto result = HIVEFS_CO_TRY(co_await ComputeWithProgress<MirrorVerification>(
      pools.mirror, [&](const StepCallback& report_step) {
        report_step("comparing the snapshots");
        return VerifyMirror(pools.environment, pools.mirror, *pools.source);
      }));
  const bool has_equal_rows = result.have_equal_links && result.differing_inodes.empty();
  const size_t damaged_count = result.inodes_with_missing_chunks.size();
  const bool is_equal = has_equal_rows && damaged_count == 0;
  if (arguments.use_json) {
    fmt::print("{}", FormatJson({{"snapshot", ConvertCopyToJson(result.snapshot)},
                                 {"is_equal", is_equal},
                                 {"name_count", result.link_count},
                                 {"differing_inode_count", result.differing_inodes.size()},
                                 {"damaged_file_count", damaged_count}}));
  } else if (is_equal) {
    fmt::print("Snapshot {} is equal in both pools, with {} names.\n", result.snapshot.name,
               result.link_count);
  }
  if (is_equal) co_return Status();
  if (has_equal_rows) {
    co_return MakeError(ErrorCode::kCorruption,
                        "the mirror lacks chunks of {} files of snapshot {}; `hivefs mirror run` "
                        "sends them again",
                        damaged_count, result.snapshot.name);
  }
  co_return MakeError(ErrorCode::kCorruption,
                      "the names of snapshot {0} are {1}, and {2} inodes differ; run `hivefs fsck` "
                      "in both pools. Once you release and remove {0} in the source, the next "
                      "`hivefs mirror run` compares all files",
                      result.snapshot.name, result.have_equal_links ? "equal" : "different",
                      result.differing_inodes.size());
}

Task<Status> RunMirrorPromote(MirrorPools pools, const MirrorArguments& arguments) {
  const MirrorState state = HIVEFS_CO_TRY(co_await GetMirrorState(pools.mirror));
  const auto last = HIVEFS_CO_TRY(
      co_await ComputeWithProgress<LastCopy>(pools.mirror, [&](const StepCallback& report_step) {
        report_step("promoting the mirror");
        return PromoteMirror(pools.environment, pools.mirror, arguments.allows_empty);
      }));
  fmt::print("Hosts can now mount and change this pool. Its last copy: {}.\n",
             FormatCopy(last.copy));
  PrintOmissions(last, state.base);
  co_return Status();
}

void AddMirrorCommand(CLI::App& program) {
  const std::string example = "--config backup/admin.toml";
  const std::string source_example = example + " --source main/admin.toml";
  CLI::App& mirror = AddCommand(program, "mirror", "Keep a copy of the filesystem in a second pool",
                                "run " + source_example);
  mirror.require_subcommand(1);
  const auto arguments = std::make_shared<MirrorArguments>();
  const auto add_command = [&](const std::string& name, const std::string& description,
                               MirrorAction action, bool needs_source) -> CLI::App& {
    CLI::App& command =
        AddCommand(mirror, name, description, needs_source ? source_example : example);
    AddConfigOption(command, arguments->config_path);
    if (needs_source) {
      command.add_option("--source", arguments->source_path, "The admin.toml of the copied pool")
          ->required();
    }
    SetAction(command, [=] {
      return needs_source ? RunWithBothPools(*arguments, action)
                          : RunWithMirror(*arguments, action, nullptr);
    });
    return command;
  };

  CLI::App& run = add_command("run", "Copy the source's changes to this pool, a new one at first",
                              RunMirrorCopy, /*needs_source=*/true);
  run.add_option("--keep", arguments->keep_count, "The copies that the mirror keeps (default: 2)")
      ->check(CLI::Range(1, 200));
  AddJsonFlag(run, arguments->use_json);
  AddJsonFlag(add_command("status", "Show the age of the mirror's last copy", RunMirrorStatus,
                          /*needs_source=*/false),
              arguments->use_json);
  AddJsonFlag(add_command("verify", "Compare the last copy with its source", RunMirrorVerify,
                          /*needs_source=*/true),
              arguments->use_json);
  add_command("promote", "Make the mirror an ordinary pool, with the files of its last copy",
              RunMirrorPromote, /*needs_source=*/false)
      .add_flag("--allow-empty", arguments->allows_empty,
                "Proceed although the mirror has no complete copy, and discard the partial one");
}

const CommandRegistration kMirrorRegistration(AddMirrorCommand);

}  // namespace
}  // namespace hivefs
