#include "admin/formatting.h"
#include "admin/pool_status.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "config/quantity.h"

namespace hivefs {
namespace {

struct GcArguments {
  std::string config_path;
  bool waits = false;
  bool scrubs = false;
  bool use_json = false;
  std::optional<Duration> timeout;
};

Task<Status> StartEpoch(ShardRouter& router, const GcArguments& arguments) {
  const GcProgress progress = HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, StartGcRequest{}, GetTime() + kCommandTimeout));
  fmt::print("{}", arguments.use_json
                       ? FormatJson({{"gc_epoch", progress.finished_epoch}})
                       : "Started a GC epoch. With --wait, GC runs to completion.\n");
  co_return Status();
}

Task<Status> CollectGarbage(ShardRouter& router, const GcArguments& arguments) {
  if (!arguments.waits) co_return co_await StartEpoch(router, arguments);
  const PoolTotals before = (co_await CollectNodeReports(router)).totals;
  SettleOutcome outcome;
  HIVEFS_CO_TRY(co_await RunWithProgress(
      router, arguments.timeout, [&](StepCallback report_step) -> Task<Status> {
        outcome =
            HIVEFS_CO_TRY(co_await SettlePool(router, arguments.scrubs, std::move(report_step)));
        co_return Status();
      }));
  const PoolTotals after = (co_await CollectNodeReports(router)).totals;
  if (arguments.use_json) {
    fmt::print("{}", FormatJson({{"chunk_count_before", before.chunk_count},
                                 {"chunk_count", after.chunk_count},
                                 {"container_bytes_before", before.container_bytes},
                                 {"container_bytes", after.container_bytes},
                                 {"unrepairable_count", after.unrepairable_count},
                                 {"down_nodes", outcome.down_nodes},
                                 {"problems", outcome.problems}}));
  } else {
    fmt::print("Chunks: {} before, {} now. Disk use: {} before, {} now.\n", before.chunk_count,
               after.chunk_count, FormatSize(before.container_bytes),
               FormatSize(after.container_bytes));
    if (!outcome.down_nodes.empty()) {
      fmt::print("These nodes are down, and settle when they return: {}.\n",
                 SummarizeNames(outcome.down_nodes));
    }
  }
  if (outcome.problems.empty()) co_return Status();
  co_return MakeError(ErrorCode::kFailedPrecondition, "the pool has not settled:\n  {}",
                      fmt::join(outcome.problems, "\n  "));
}

void AddGcCommand(CLI::App& program) {
  CLI::App& command = AddCommand(program, "gc", "Collect garbage now", "--wait");
  GcArguments& arguments = SetPoolAction(command, CollectGarbage);
  CLI::Option* wait = command.add_flag(
      "--wait", arguments.waits,
      "Also re-chunk, repair and compact, and return when all earlier commits have settled");
  command.add_flag("--scrub", arguments.scrubs, "Also verify every stored chunk")->needs(wait);
  AddDurationOption(command, "--timeout", arguments.timeout, "Stop waiting after this time")
      ->needs(wait);
  AddJsonFlag(command, arguments.use_json);
}

const CommandRegistration kGcRegistration(AddGcCommand);

}  // namespace
}  // namespace hivefs
