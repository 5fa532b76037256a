#pragma once

#include <string>
#include <string_view>

namespace hivefs::metadata {

// See StateMachine::NormalizeRow. A struct that an earlier version wrote lacks the appended fields,
// so every value that contains one is encoded again.
std::string NormalizeRow(std::string_view key, std::string_view value);

}  // namespace hivefs::metadata
