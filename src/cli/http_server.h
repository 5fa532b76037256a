#pragma once

// The read-only HTTP endpoints of nodes and mounts (docs/administration/monitoring.md).

#include <functional>
#include <memory>

#include "config/config.h"
#include "protocol/control_host_status.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Serves until it is destroyed, on the loop that started it.
class HttpServer {
 public:
  virtual ~HttpServer() = default;
};

// These return nullptr if `config` has no http_address. Callbacks run on the calling loop.
Result<std::unique_ptr<HttpServer>> StartHostHttpServer(const Config& config,
                                                        std::function<HostStatus()> get_status);
Result<std::unique_ptr<HttpServer>> StartNodeHttpServer(const Config& config, ShardRouter& router,
                                                        const NodeInfo& node);

}  // namespace hivefs
