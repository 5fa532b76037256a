#include <CLI/CLI.hpp>

#include "admin/bootstrap.h"
#include "admin/erasure_code.h"
#include "admin/pool_directory.h"
#include "cli/command.h"
#include "cli/options.h"
#include "config/paths.h"
#include "control/pool_layout.h"

namespace hivefs {
namespace {

struct InitArguments {
  std::string directory = ".";
  std::vector<std::string> node_specifications;
  std::vector<std::string> data_directories;
  std::optional<std::string> erasure_code;
  PoolLayout layout;
};

Status InitializePool(const InitArguments& arguments) {
  PoolLayout layout = arguments.layout;
  layout.pool = GeneratePoolId();
  for (const std::string& specification : arguments.node_specifications) {
    const NodeId id{static_cast<uint32_t>(layout.nodes.size() + 1)};
    layout.nodes.push_back(ParseNodeSpecification(specification, id));
  }
  if (arguments.erasure_code) HIVEFS_TRY(SelectErasureCode(*arguments.erasure_code, layout));
  layout.growth_factor = 10;
  const ShardMap map = HIVEFS_TRY(CreateInitialShardMap(layout));
  const Config admin = HIVEFS_TRY(CreateAdminCredentials(arguments.directory, map));
  const Config settings = CreateDefaultNodeSettings(arguments.data_directories);
  for (const NodeInfo& node : map.nodes) HIVEFS_TRY(WriteNodeFiles(admin, map, node.id, settings));
  HIVEFS_TRY(CreateBootstrapPermit(admin, map));
  HIVEFS_TRY(SaveConfig(admin));

  const std::string bootstrap_step =
      HasBootstrapPermit(admin)
          ? fmt::format("     Then, once: hivefs bootstrap --config {}\n", admin.path)
          : "";
  fmt::print(
      "Created pool {:016x}: {} nodes, {}, {} metadata shards, {} chunk shards.\n"
      "Next:\n"
      "  1. Copy the files of {} to /etc/hivefs on node NAME.\n"
      "  2. On every node: systemctl enable --now hivefs-node (or: hivefs node run)\n"
      "{}"
      "  3. For each host: hivefs host add NAME --config {}\n"
      "{} signs every credential: keep it secret, and back it up.\n",
      map.pool.value, map.nodes.size(), DescribeRedundancy(map), map.metadata_shards.size(),
      map.chunk_shards.size(), GetMemberDirectory(admin, "NAME"), bootstrap_step, admin.path,
      admin.authority_path);
  return {};
}

void AddInitCommand(CLI::App& program) {
  const auto arguments = std::make_shared<InitArguments>();
  CLI::App& command =
      AddCommand(program, "init", "Create the configuration and credentials of a new pool",
                 "pool --node n1=10.0.0.1:7400@rack1 --node n2=10.0.1.1:7400@rack2 --node "
                 "n3=10.0.2.1:7400@rack3");
  command.add_option("DIRECTORY", arguments->directory, "Receives the files")
      ->capture_default_str();
  command.add_option("--node", arguments->node_specifications, "A hive node; repeat for each")
      ->type_name("[NAME=]HOST:PORT[@RACK]")
      ->allow_extra_args(false)
      ->required();
  command.add_option("--replicas", arguments->layout.replica_count, "Copies of each chunk, 1 to 5")
      ->capture_default_str();
  AddErasureCodeOption(command, arguments->erasure_code);
  AddDataDirectoryOption(command, arguments->data_directories);
  command.add_option("--metadata-shards", arguments->layout.metadata_shard_count,
                     "Fixed for the pool's lifetime (default: 10 per node, up to 256)");
  command.add_option("--chunk-shards", arguments->layout.chunk_shard_count,
                     "The initial count; they split as the pool grows (default: 2 per node)");
  AddSizeOption(command, "--chunk-size", arguments->layout.mean_chunk_size,
                "The mean, fixed for the pool's lifetime: 16KiB, 32KiB or 64KiB (default)");
  SetAction(command, [arguments] { return InitializePool(*arguments); });
}

const CommandRegistration kInitRegistration(AddInitCommand);

}  // namespace
}  // namespace hivefs
