#pragma once

#include <fmt/core.h>

#include <string_view>

namespace hivefs {

[[noreturn]] void AbortOnFailedCheck(const char* file, int line, const char* condition,
                                     std::string_view message = {});

}  // namespace hivefs

// Aborts on a programming error, in every build. Optional arguments are a format string and values.
#define HIVEFS_CHECK(condition, ...)                      \
  (__builtin_expect(static_cast<bool>(condition), 1)      \
       ? static_cast<void>(0)                             \
       : ::hivefs::AbortOnFailedCheck(__FILE__, __LINE__, \
                                      #condition __VA_OPT__(, ::fmt::format(__VA_ARGS__))))
