#include <ctime>

#include "admin/formatting.h"
#include "audit/pool_audit.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

constexpr Duration kPathTimeout = 1ms;  // For each path, in addition to kCommandTimeout.

struct FsckArguments {
  std::string config_path;
  bool is_deep = false;
  bool repairs_entries = false;
  bool use_json = false;
  std::optional<Duration> timeout;
};

Task<JsonValue> MakeReport(ShardRouter& router, const PoolAudit& audit) {
  const AuditFindings& findings = audit.findings;
  std::vector<InodeId> inodes = audit.affected_files;
  for (const InodeProblem& problem : findings.inode_problems) inodes.push_back(problem.inode);
  auto paths = co_await FindInodePaths(router, inodes,
                                       GetTime() + kCommandTimeout + kPathTimeout * inodes.size());
  const auto list_paths = [&](const std::vector<InodeId>& files) {
    std::set<std::string> names;
    for (const InodeId file : files) names.insert(EscapeName(paths[file]));
    return names;
  };
  std::vector<std::string> problems = findings.replica_problems;
  for (const ChunkProblem& problem : findings.chunk_problems) {
    problems.push_back(fmt::format("chunk {}: {}", problem.hash.ToHex(), problem.description));
  }
  for (const InodeProblem& problem : findings.inode_problems) {
    problems.push_back(EscapeName(paths[problem.inode] + " " + problem.description));
  }
  std::vector<std::string> unchecked_nodes;
  unchecked_nodes.reserve(findings.unchecked_nodes.size());
  for (const auto& [node, error] : findings.unchecked_nodes) {
    unchecked_nodes.push_back(EscapeName(router.GetShardMap()->GetNodeName(node) + ": " + error));
  }
  co_return JsonValue{{"chunk_count", findings.chunk_count},
                      {"missing_chunks", findings.missing_chunks},
                      {"corrupt_replicas", findings.corrupt_replicas},
                      {"under_replicated_chunks", findings.under_replicated_chunks},
                      {"over_replicated_chunks", findings.over_replicated_chunks},
                      {"reference_count_mismatches", findings.reference_count_mismatches},
                      {"namespace_errors", findings.namespace_errors},
                      {"differing_replicas", findings.replica_problems.size()},
                      {"unchecked_chunks", findings.unchecked_chunks},
                      {"unsettled_chunks", findings.unsettled_chunks},
                      {"omitted_problems", findings.CountOmittedProblems()},
                      {"problems", problems},
                      {"unchecked_nodes", unchecked_nodes},
                      {"affected_paths", list_paths(audit.affected_files)},
                      {"unreachable_paths", list_paths(audit.unreachable_files)},
                      {"damaged_paths", list_paths(audit.damaged_files)}};
}

void PrintReport(const JsonValue& report) {
  for (const auto& [key, value] : report.items()) {
    std::string label = key;
    std::ranges::replace(label, '_', ' ');
    if (value.is_number()) {
      fmt::print("{:29}{}\n", label, value.get<uint64_t>());
    } else if (!value.empty()) {
      fmt::print("{}:\n  {}\n", label, fmt::join(value.get<std::vector<std::string>>(), "\n  "));
    }
  }
}

Task<Status> CheckPool(ShardRouter& router, const FsckArguments& arguments) {
  PoolAudit audit;
  HIVEFS_CO_TRY(co_await RunWithProgress(
      router, arguments.timeout, [&](StepCallback report_step) -> Task<Status> {
        if (arguments.repairs_entries) {
          const Timestamp time{.seconds = std::time(nullptr)};
          HIVEFS_CO_TRY(co_await AuditPool(router, /*is_deep=*/false, report_step, time));
        }
        audit = HIVEFS_CO_TRY(co_await AuditPool(router, arguments.is_deep, report_step));
        co_return Status();
      }));
  const JsonValue report = co_await MakeReport(router, audit);
  if (arguments.use_json) {
    fmt::print("{}", FormatJson(report));
  } else {
    PrintReport(report);
  }
  if (audit.findings.IsClean()) co_return Status();
  if (report.at("problems").empty()) {
    co_return MakeError(ErrorCode::kUnavailable,
                        "the copies of {} chunks could not be checked. Start or reconnect the "
                        "unchecked nodes, and run fsck again",
                        audit.findings.unchecked_chunks);
  }
  co_return MakeError(ErrorCode::kCorruption,
                      "the pool is not clean. Start any node that is down, run `hivefs gc --wait` "
                      "to repair replicas, and write damaged files again from their source");
}

void AddFsckCommand(CLI::App& program) {
  CLI::App& command =
      AddCommand(program, "fsck", "Audit references, replicas and the namespace online", "--deep");
  FsckArguments& arguments = SetPoolAction(command, CheckPool);
  command.add_flag("--deep", arguments.is_deep,
                   "Also hash every chunk, and compare the replicas of every shard");
  command.add_flag(
      "--repair", arguments.repairs_entries,
      "First make entries and link counts agree; unreachable inodes become /recovered-N");
  AddDurationOption(command, "--timeout", arguments.timeout, "Stop waiting after this time");
  AddJsonFlag(command, arguments.use_json);
}

const CommandRegistration kFsckRegistration(AddFsckCommand);

}  // namespace
}  // namespace hivefs
