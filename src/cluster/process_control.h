#pragma once

// Starts and stops the processes of a local cluster. A target that is already in the requested
// state is left alone.

#include <functional>

#include "cluster/target.h"

namespace hivefs {

// Calls `action` for several targets at a time, and returns the first error with its target's name.
Status ForEachTarget(const ClusterTargets& targets,
                     const std::function<Status(const ClusterTarget&)>& action);

// Returns when each node listens and each host is mounted.
Status StartTargets(const ClusterTargets& targets);
// Lets the hosts drain and unmount, and then stops the nodes.
Status StopTargets(const ClusterTargets& targets);
// Sends SIGKILL to all targets at once, and waits for them to exit. A killed host's mount fails
// with ENOTCONN until the next start, so that no write reaches the directory beneath it.
Status KillTargets(const ClusterTargets& targets);
Status PauseTargets(const ClusterTargets& targets);
Status ResumeTargets(const ClusterTargets& targets);

}  // namespace hivefs
