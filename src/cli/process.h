#pragma once

// Process setup that commands share.

#include <functional>
#include <string>

#include "async/task.h"
#include "config/config.h"
#include "io/linux_environment.h"
#include "rpc/shard_router.h"

namespace hivefs {

// The program starts without transparent huge pages, because partly used ones cost up to 8 MiB
// (journal/decisions/161-host-density.md).
void EnableHugePages();
// Makes the allocator keep freed memory for a minute instead of 10 s. Faulting a huge page in again
// costs more than receiving its bytes (journal/decisions/131-cost-per-byte.md).
void RetainFreedMemory();

// Creates the environment that `config` describes (credential, thread counts, fault injection), and
// runs `main` on its main loop. Blocks until `main` finishes. A thread count that `config` leaves
// unset is 1, so a daemon fills in its own defaults first.
Status RunInEnvironment(const Config& config,
                        const std::function<Task<Status>(LinuxEnvironment&)>& main,
                        size_t network_loop_count = 0);

inline constexpr Duration kPoolConnectTimeout = 3s;

// Runs `main` with a router that is connected to the pool. See ShardRouter::Connect for
// `minority_error`.
Status RunWithPool(const std::string& config_path,
                   const std::function<Task<Status>(Environment&, ShardRouter&)>& main,
                   Duration connect_timeout = kPoolConnectTimeout,
                   Status* minority_error = nullptr);
Status RunWithPool(const Config& config,
                   const std::function<Task<Status>(Environment&, ShardRouter&)>& main,
                   Duration connect_timeout = kPoolConnectTimeout,
                   Status* minority_error = nullptr);

// Forks; call it before any thread exists. Only the child returns. The parent exits with status 0
// at the child's NotifyReady, or else with the child's status. The child keeps the standard streams
// and the process group until NotifyReady, and then appends its output to `log_path`.
Status Daemonize(const std::string& log_path);

// Reports that the service is usable: to the parent of Daemonize, and through $NOTIFY_SOCKET to
// systemd or `hivefs cluster`.
void NotifyReady();

}  // namespace hivefs
