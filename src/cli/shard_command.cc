#include "admin/formatting.h"
#include "admin/pool_status.h"
#include "admin/upgrade.h"
#include "async/wait.h"
#include "cli/pool_command.h"
#include "cli/progress.h"
#include "config/quantity.h"
#include "protocol/shard_admin.h"
#include "protocol/shard_split.h"

namespace hivefs {
namespace {

constexpr Duration kSplitPollInterval = 50ms;

struct ShardArguments {
  std::string config_path;
  uint32_t shard = 0;
  std::optional<Duration> timeout;
  bool use_json = false;
};

Task<Status> ListShards(ShardRouter& router, const ShardArguments& arguments) {
  const PoolStatus status = co_await CollectNodeReports(router);
  const SpaceBudget space = CreateSpaceBudget(status.reports);
  std::vector<TableRow> rows{{"ID", "RANGE", "SIZE", "LEADER", "HOLDERS"}};
  JsonValue shards = JsonValue::array();
  for (const ShardInfo& shard : status.map.chunk_shards) {
    std::vector<std::string> holders;
    for (const NodeId node : GetHolderNodes(status.map, shard))
      holders.push_back(status.map.GetNodeName(node));
    const NodeReport* report = FindLeaderReport(status.reports, shard.id);
    const std::string leader = report != nullptr ? status.map.GetNodeName(report->node) : "";
    rows.push_back({std::to_string(shard.id.value),
                    fmt::format("{:04x}-{:04x}", shard.range_begin, shard.range_end - 1),
                    FormatSize(space.GetShardBytes(shard.id)), leader.empty() ? "-" : leader,
                    fmt::to_string(fmt::join(holders, ","))});
    shards.push_back({{"id", shard.id.value},
                      {"range_begin", shard.range_begin},
                      {"range_end", shard.range_end},
                      {"replica_bytes", space.GetShardBytes(shard.id)},
                      {"leader", leader.empty() ? JsonValue() : JsonValue(leader)},
                      {"holders", holders}});
  }
  fmt::print("{}", arguments.use_json ? FormatJson({{"shards", shards}}) : FormatTable(rows));
  co_return Status();
}

Task<Status> WaitForDescendants(ShardRouter& router, ShardId shard, StepCallback report_step) {
  report_step("waiting for the leaders of both halves");
  while (true) {
    const PoolStatus status = co_await CollectNodeReports(router);
    if (std::ranges::none_of(status.leaderless_shards,
                             [&](ShardId other) { return IsAncestorShard(shard, other); })) {
      co_return Status();
    }
    co_await SleepFor(kSplitPollInterval);
  }
}

Task<Status> SplitShard(ShardRouter& router, const ShardArguments& arguments) {
  HIVEFS_CO_TRY(co_await RequireNodeLevel(router, kLevel1, "a shard split"));
  const ShardId shard{arguments.shard};
  router.UpdateShardMap(HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, SplitShardRequest{shard}, GetTime() + kCommandTimeout)));
  HIVEFS_CO_TRY(co_await RunWithProgress(router, arguments.timeout, [&](StepCallback report_step) {
    return WaitForDescendants(router, shard, std::move(report_step));
  }));
  const auto [lower, upper] = GetChildShards(shard);
  fmt::print("Shard {} is split into {} and {}.\n", shard, lower, upper);
  co_return Status();
}

void AddShardCommand(CLI::App& program) {
  CLI::App& shard = AddCommand(program, "shard", "List and split chunk shards", "list");
  shard.require_subcommand(1);

  CLI::App& list =
      AddCommand(shard, "list", "Show the range, size and nodes of each chunk shard", "--json");
  AddJsonFlag(list, SetPoolAction(list, ListShards).use_json);

  CLI::App& split = AddCommand(
      shard, "split",
      "Replace a chunk shard by its halves for good; pools also do this by themselves", "12");
  ShardArguments& arguments = SetPoolAction(split, SplitShard);
  split.add_option("ID", arguments.shard, "The chunk shard")->required();
  AddDurationOption(split, "--timeout", arguments.timeout,
                    "Stop waiting after this time; the split continues");
}

const CommandRegistration kShardRegistration(AddShardCommand);

}  // namespace
}  // namespace hivefs
