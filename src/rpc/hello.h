#pragma once

#include "base/codec.h"
#include "protocol/feature_level.h"

namespace hivefs {

// The payload of a hello frame. Later fields are extensions. A level 0 program ignores the payload
// and sends none, which counts as the default values.
struct Hello {
  FeatureLevel level = kLevel0;  // The highest that the sender supports.
};

}  // namespace hivefs
