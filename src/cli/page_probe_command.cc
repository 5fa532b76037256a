#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "fuse/own_calls/page_probe.h"

namespace hivefs {
namespace {

// Only a mount runs this command. The empty group hides it from the help.
void AddPageProbeCommand(CLI::App& program) {
  program.add_subcommand(kPageProbeCommand)
      ->group("")
      ->add_option_function<off_t>("OFFSET", RunPageProbe)
      ->required();
}

const CommandRegistration kPageProbeRegistration(AddPageProbeCommand);

}  // namespace
}  // namespace hivefs
