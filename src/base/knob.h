#pragma once
#include <cstdint>
#include <cstdlib>
#define KNOB(name, value)                                                                     \
  ([] {                                                                                       \
    static const uint64_t v = getenv(#name) ? strtoull(getenv(#name), nullptr, 10) : (value); \
    return v;                                                                                 \
  }())
