#include "admin/bootstrap.h"
#include "cli/pool_command.h"

namespace hivefs {
namespace {

struct BootstrapArguments {
  std::string config_path;
};

Task<Status> RunBootstrap(ShardRouter& router, const BootstrapArguments& arguments) {
  const Config admin = HIVEFS_CO_TRY(LoadConfig(arguments.config_path));
  const uint64_t node_count =
      HIVEFS_CO_TRY(co_await BootstrapPool(router, admin, GetTime() + kCommandTimeout));
  HIVEFS_CO_TRY(co_await WaitUntilAvailable(router, GetTime() + kCommandTimeout));
  fmt::print("{} The pool is available.\n",
             node_count == 0 ? "No node awaits a bootstrap."
                             : fmt::format("Bootstrapped {} nodes.", node_count));
  co_return Status();
}

void AddBootstrapCommand(CLI::App& program) {
  SetPoolAction(AddCommand(program, "bootstrap",
                           "Start a new pool that has one node or one replica, once its nodes run",
                           "--config pool/admin.toml"),
                RunBootstrap);
}

const CommandRegistration kBootstrapRegistration(AddBootstrapCommand);

}  // namespace
}  // namespace hivefs
