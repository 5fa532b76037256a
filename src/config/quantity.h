#pragma once

// Sizes and durations as people type and read them.

#include <string>
#include <string_view>

#include "base/status.h"
#include "base/units.h"

namespace hivefs {

// Accepts "4096", "1G", "1 GiB" and "1.5gb". K, M, G, T and P, alone or with "iB", are powers of
// 1024; with "B" they are powers of 1000.
Result<uint64_t> ParseSize(std::string_view text);
// Accepts "30" (seconds), "250ms", "1.5 s", "10m", "2h" and "7d".
Result<Duration> ParseDuration(std::string_view text);

// Rounds for display: "1.50 GiB".
std::string FormatSize(uint64_t byte_count);
// Rounds for display: "3m 20s".
std::string FormatDuration(Duration duration);

}  // namespace hivefs
