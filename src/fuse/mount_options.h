#pragma once

#include <string>
#include <vector>

namespace hivefs {

// Returns the comma-separated mount options for libfuse: those that every mount needs, and then
// `kernel_options`.
std::string FormatMountOptions(const std::vector<std::string>& kernel_options);

}  // namespace hivefs
