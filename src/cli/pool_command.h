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

// Adds --config to `command`, and runs `action` with a connection to the pool. Returns the
// arguments, a struct with a `config_path`, so that the caller can bind further options.
template <typename Arguments>
Arguments& SetPoolAction(CLI::App& command,
                         Task<Status> (*action)(ShardRouter&, const Arguments&)) {
  const auto arguments = std::make_shared<Arguments>();
  AddConfigOption(command, arguments->config_path);
  SetAction(command, [arguments, action] {
    return RunWithPool(arguments->config_path, [&](Environment&, ShardRouter& router) {
      return action(router, *arguments);
    });
  });
  return *arguments;
}

}  // namespace hivefs
