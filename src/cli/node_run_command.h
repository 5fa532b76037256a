#pragma once

#include "cli/command.h"

namespace hivefs {

void AddNodeRunCommand(CLI::App& node_command);

}  // namespace hivefs
