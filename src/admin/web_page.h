#pragma once

#include <string_view>

namespace hivefs {

// A self-contained HTML page that polls status.json.
std::string_view GetWebPage();

}  // namespace hivefs
