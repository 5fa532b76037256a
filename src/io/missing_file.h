#pragma once

#include <cerrno>

#include "base/status.h"

namespace hivefs {

// For access to a file that another stored file names: turns ENOENT into kCorruption.
inline Status TreatAbsenceAsDamage(const Status& status) {
  return status.ToErrno() == ENOENT ? Status(ErrorCode::kCorruption, status.message()) : status;
}

}  // namespace hivefs
