#pragma once

#include <cstdint>

namespace hivefs {

// Who waits for a commit. Only an application of this host writes more slowly if commits are late.
enum class CommitWaiter : uint8_t { kApplication, kRecall };

}  // namespace hivefs
