#pragma once

#include "client/operations/names/name_change.h"

namespace hivefs {

// The writer of an older file gains little from an early rename, and has more to lose.
inline constexpr Duration kMaxEarlyRenameAge = 2s;

// Returns once the operation is durable.
Task<Status> RenameEntry(NameChangeContext& context, RenameOperation operation,
                         InterruptFlag interrupt, NameConditions conditions);

}  // namespace hivefs
