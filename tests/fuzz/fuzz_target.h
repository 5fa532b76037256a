#pragma once

#include "base/buffer.h"

namespace hivefs {

// Each fuzzer defines this. It aborts on a fault.
void CheckFuzzInput(const Buffer& input);

}  // namespace hivefs
