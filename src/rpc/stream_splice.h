#pragma once

#include "io/network.h"

namespace hivefs {

// Copies bytes in both directions, and returns the first error. It buffers 64 KiB each way.
Task<Status> SpliceStreams(Stream& left, Stream& right);

}  // namespace hivefs
