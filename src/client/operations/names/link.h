#pragma once

#include "client/operations/names/name_change.h"

namespace hivefs {

// Adds a hard link, and returns its inode once the operation is durable.
Task<Result<HostInodePointer>> LinkInode(NameChangeContext& context, LinkOperation operation,
                                         InterruptFlag interrupt, NameConditions conditions);

}  // namespace hivefs
