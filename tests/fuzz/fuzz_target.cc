#include "fuzz/fuzz_target.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  hivefs::CheckFuzzInput({nullptr, {reinterpret_cast<const char*>(data), size}});
  return 0;
}
