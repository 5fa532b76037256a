// Reaps a pool's orphans, runs one GC epoch, and prints the seconds of the epoch alone.

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "config/config.h"
#include "io/linux_environment.h"
#include "measurement.h"
#include "protocol/control.h"
#include "protocol/references.h"
#include "rpc/fan_out.h"

namespace hivefs {
namespace {

Task<Status> TimeEpoch(Environment& environment, const Config& config) {
  const auto endpoint = RpcEndpoint::Create(environment);
  const auto router = HIVEFS_CO_TRY(
      co_await ShardRouter::Connect(*endpoint, config.node_addresses, GetTime() + 60s));
  const auto map = router->GetShardMap();
  HIVEFS_CO_TRY(
      CollectValues(co_await CallShards(*router, map->metadata_shards, ReapOrphansRequest{})));
  const Stopwatch stopwatch;
  const uint64_t holder_id = GenerateRandom();
  HIVEFS_CO_TRY(co_await router->Call(kControlShard, HoldGcRequest{holder_id, /*duration_ms=*/1}));
  fmt::print("{}\n", stopwatch.GetElapsedSeconds());
  co_return Status();
}

Status RunEpoch(const std::string& config_path) {
  const Config config = HIVEFS_TRY(LoadConfig(config_path));
  const auto environment =
      HIVEFS_TRY(LinuxEnvironment::Create({.credential_path = config.credential_path}));
  return environment->Run(TimeEpoch(*environment, config));
}

}  // namespace
}  // namespace hivefs

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("gc_epoch"));
  std::string config_path;
  CLI::App app("Times one GC epoch.");
  app.add_option("config", config_path, "An administrator's configuration")->required();
  CLI11_PARSE(app, argc, argv);
  const hivefs::Status status = hivefs::RunEpoch(config_path);
  return status.ok() ? 0 : app.exit(CLI::ValidationError(status.message()));
}
