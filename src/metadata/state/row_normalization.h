#pragma once

#include <string>
#include <string_view>

#include "base/status.h"

namespace hivefs::metadata {

// See StateMachine::NormalizeRow. A struct that an earlier version wrote lacks the appended fields,
// so every value that contains one is encoded again.
Result<std::string> NormalizeRow(std::string_view key, std::string_view value);

}  // namespace hivefs::metadata
