#pragma once

#include <CLI/CLI.hpp>
#include <memory>
#include <string>

#include "cli/command.h"
#include "cli/options.h"
#include "cli/process.h"

namespace hivefs {

// How long a command waits for one request to the pool.
inline constexpr Duration kCommandTimeout = 15s;

// Returns true if a command may proceed although half of the configured nodes do not answer.
using MinorityCheck = Task<bool> (*)(ShardRouter& router, std::string config_path);

// Adds --config and --allow-minority to `command`, and runs `action` with a connection to the pool.
// Returns the arguments, a struct with a `config_path`, so that the caller can bind further
// options.
template <typename Arguments>
Arguments& SetPoolAction(CLI::App& command, Task<Status> (*action)(ShardRouter&, const Arguments&),
                         MinorityCheck accepts_minority = nullptr) {
  const auto arguments = std::make_shared<Arguments>();
  AddConfigOption(command, arguments->config_path);
  CLI::Option* flag = command.add_flag("--allow-minority");
  flag->description("Proceed although half of the configured nodes do not answer");
  SetAction(command, [arguments, action, flag, accepts_minority] {
    Status minority_error;
    bool is_connected = false;
    const auto run_action = [&](Environment&, ShardRouter& router) -> Task<Status> {
      if (!minority_error.ok() && !*flag &&
          !co_await accepts_minority(router, arguments->config_path)) {
        co_return minority_error;
      }
      is_connected = true;
      co_return co_await action(router, *arguments);
    };
    Status status = RunWithPool(arguments->config_path, run_action, kPoolConnectTimeout,
                                *flag || accepts_minority != nullptr ? &minority_error : nullptr);
    if (is_connected || *flag || status.code() != ErrorCode::kUnavailable) return status;
    return MakeError(status.code(), "{}; with --allow-minority, one node suffices",
                     status.message());
  });
  return *arguments;
}

}  // namespace hivefs
