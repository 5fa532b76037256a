#pragma once

// Metrics in the Prometheus text format (docs/administration/monitoring.md).

#include <string>

#include "admin/pool_status.h"

namespace hivefs {

// These two include the request metrics of the calling process.
std::string FormatNodeMetrics(const NodeReport& report);
std::string FormatHostMetrics(const HostStatus& status);

std::string FormatPoolMetrics(const PoolStatus& status);
std::string FormatCredentialMetrics(Timestamp expiry_time);

}  // namespace hivefs
