#include <ctime>

#include "admin/formatting.h"
#include "audit/pool_audit.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "rpc/fan_out.h"
#include "transfer/inode_paths.h"

namespace hivefs {
namespace {

constexpr Duration kPathTimeout = 1ms;  // For each path, in addition to kCommandTimeout.
constexpr size_t kInodesPerEntryScan = 16384;

struct FsckArguments {
  std::string config_path;
  bool is_deep = false;
  bool repairs_entries = false;
  bool use_json = false;
  std::optional<Duration> timeout;
};

using EntriesByInode = std::map<InodeId, std::vector<FoundEntry>>;

// An inode records its newest name, which may by now belong to another file. The operator deletes
// the damaged files, so their names come from a scan of the directories.
Task<Result<EntriesByInode>> FindFileEntries(ShardRouter& router, std::span<const InodeId> files) {
  const auto map = router.GetShardMap();
  EntriesByInode entries;
  for (const InodeId file : files) entries[file] = {};
  while (!files.empty()) {
    const auto batch = files.first(std::min(files.size(), kInodesPerEntryScan));
    files = files.subspan(batch.size());
    const FindEntriesRequest request{{batch.begin(), batch.end()}};
    const auto replies =
        HIVEFS_CO_TRY(CollectValues(co_await CallShards(router, map->metadata_shards, request)));
    for (const auto& reply : replies) {
      for (const FoundEntry& entry : reply) entries[entry.inode].push_back(entry);
    }
  }
  co_return entries;
}

Task<JsonValue> MakeReport(ShardRouter& router, const PoolAudit& audit,
                           const EntriesByInode& damaged_entries) {
  const AuditFindings& findings = audit.findings;
  std::vector<InodeId> inodes = audit.affected_files;
  for (const InodeProblem& problem : findings.inode_problems) inodes.push_back(problem.inode);
  for (const auto& [file, entries] : damaged_entries) {
    for (const FoundEntry& entry : entries) inodes.push_back(entry.directory);
  }
  const auto inode_paths = co_await FindInodePaths(
      router, inodes, GetTime() + kCommandTimeout + kPathTimeout * inodes.size(),
      /*checks_directories=*/true);
  std::map<InodeId, std::string> paths;
  for (const auto& [inode, path] : inode_paths) paths[inode] = path.Format(inode);
  const auto list_paths = [&](const std::vector<InodeId>& files) {
    std::set<std::string> names;
    for (const InodeId file : files) {
      const auto entries = damaged_entries.find(file);
      if (entries == damaged_entries.end()) {
        names.insert(EscapeName(paths[file]));
        continue;
      }
      if (entries->second.empty()) names.insert(fmt::format("<inode {}>", file));
      for (const FoundEntry& entry : entries->second) {
        const std::string prefix = entry.directory == kRootInode ? "" : paths[entry.directory];
        names.insert(EscapeName(prefix + "/" + entry.name));
      }
    }
    return names;
  };
  std::vector<std::string> problems = findings.replica_problems;
  std::ranges::copy(audit.snapshots.problems, std::back_inserter(problems));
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
                      {"snapshot_errors", audit.snapshots.problems.size()},
                      {"differing_replicas", findings.replica_problems.size()},
                      {"unchecked_chunks", findings.unchecked_chunks},
                      {"unsettled_chunks", findings.unsettled_chunks},
                      {"omitted_problems", findings.CountOmittedProblems()},
                      {"problems", problems},
                      {"unchecked_nodes", unchecked_nodes},
                      {"affected_paths", list_paths(audit.affected_files)},
                      {"unreachable_paths", list_paths(audit.unreachable_files)},
                      {"damaged_paths", list_paths(audit.damaged_files)},
                      {"damaged_snapshots", audit.snapshots.damaged_snapshots}};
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
  EntriesByInode damaged_entries;
  HIVEFS_CO_TRY(co_await RunWithProgress(
      router, arguments.timeout, [&](StepCallback report_step) -> Task<Status> {
        if (arguments.repairs_entries) {
          const Timestamp time{.seconds = std::time(nullptr)};
          HIVEFS_CO_TRY(co_await AuditPool(router, /*is_deep=*/false, report_step, time));
        }
        audit = HIVEFS_CO_TRY(co_await AuditPool(router, arguments.is_deep, report_step));
        damaged_entries = HIVEFS_CO_TRY(co_await FindFileEntries(router, audit.damaged_files));
        co_return Status();
      }));
  const JsonValue report = co_await MakeReport(router, audit, damaged_entries);
  if (arguments.use_json) {
    fmt::print("{}", FormatJson(report));
  } else {
    PrintReport(report);
  }
  if (audit.findings.IsClean() && audit.snapshots.problems.empty()) co_return Status();
  if (audit.findings.IsClean() ||
      (!audit.snapshots.damaged_snapshots.empty() && audit.damaged_files.empty())) {
    co_return MakeError(ErrorCode::kCorruption,
                        "some snapshots are damaged. Start any node that is down. If the damage "
                        "remains, copy what you need from them, and run `hivefs snapshot remove`");
  }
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
      "First make entries and link counts agree; unreachable inodes move to recovered-N in the "
      "root of their project or of the pool");
  AddDurationOption(command, "--timeout", arguments.timeout, "Stop waiting after this time");
  AddJsonFlag(command, arguments.use_json);
}

const CommandRegistration kFsckRegistration(AddFsckCommand);

}  // namespace
}  // namespace hivefs
