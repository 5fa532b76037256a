#pragma once

#include <sys/types.h>

#include <set>
#include <string>

namespace hivefs {

// Returns false if the mount table of `thread_id` has no mount on or below a directory of the
// filesystem `device` whose name is in `names`. Names are compared instead of paths, because a
// concurrent lookup can move any ancestor. The main loop must not call this function.
bool MayHaveMountBelow(pid_t thread_id, dev_t device, const std::set<std::string>& names);

}  // namespace hivefs
