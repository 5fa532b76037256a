#pragma once

#include <functional>

#include "base/status.h"

namespace CLI {
class App;
}

namespace hivefs {

// Adds a subcommand to the program. Each command's file defines one at namespace scope.
class CommandRegistration {
 public:
  explicit CommandRegistration(void (*add_command)(CLI::App& program)) noexcept;
};

// Adds a subcommand whose help ends with an example: its full name and `example_arguments`.
CLI::App& AddCommand(CLI::App& parent, const std::string& name, const std::string& description,
                     const std::string& example_arguments);

// Runs `action` if the command line selects `command`. An error is printed and sets exit status 1.
void SetAction(CLI::App& command, std::function<Status()> action);

}  // namespace hivefs
