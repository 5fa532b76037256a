#pragma once

#include "base/request_metrics.h"

namespace hivefs {

// Rare opcodes share the metrics of the operation "other".
RequestMetrics& GetFuseMetrics(uint32_t opcode);

}  // namespace hivefs
