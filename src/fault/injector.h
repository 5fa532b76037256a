#pragma once

#include <memory>
#include <string>

#include "base/status.h"

namespace hivefs {

class FaultInjector;

// Returns the injector that obeys `fault_directory` (fault/fault_control.h), or null if that is
// empty.
Result<std::shared_ptr<FaultInjector>> CreateFaultInjector(const std::string& fault_directory);

}  // namespace hivefs
