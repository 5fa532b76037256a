#pragma once

// The JSON and text forms of a PoolStatus (docs/administration/monitoring.md).

#include "admin/formatting.h"
#include "admin/pool_status.h"

namespace hivefs {

JsonValue ConvertStatusToJson(const PoolStatus& status);
JsonValue ConvertNodesToJson(const PoolStatus& status);
JsonValue ConvertHostsToJson(const std::vector<HostSummary>& hosts);

std::string FormatPoolStatus(const PoolStatus& status);
std::string FormatNodeTable(const PoolStatus& status);
std::string FormatHostTable(const std::vector<HostSummary>& hosts);

}  // namespace hivefs
