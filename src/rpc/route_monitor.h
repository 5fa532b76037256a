#pragma once

#include <set>

#include "rpc/connection_table.h"

namespace hivefs {

// Routes the connections to an unreachable node through a node that reaches it, until the direct
// link works again (journal/decisions/113-relays.md). It belongs to the main loop.
//
// A relay is first asked over an existing connection, so a failed node causes no handshake.
// Only a host can open its connections, so a node also forwards the recalls of other nodes.
class RpcRouteMonitor {
 public:
  RpcRouteMonitor(RpcEndpoint& endpoint, RpcConnectionTable& connections);
  ~RpcRouteMonitor();

 private:
  Task<> MonitorRoute(std::string address);
  // Asks one node. Returns its address if it offers to relay, or else an empty string.
  Task<std::string> FindRelay(std::string address, uint64_t candidate_number);
  Task<bool> IsReachable(std::string address, RpcRoute route);
  Task<Result<EmptyReply>> OfferRelay(std::string address);

  RpcEndpoint& endpoint_;
  RpcConnectionTable& connections_;
  std::set<std::string> monitored_addresses_;
  // A node that is merely slow at handshakes must not get many more of them.
  RateLimiter offer_limiter_{50ms, /*max_burst_count=*/50};
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
  TaskScope tasks_;
};

}  // namespace hivefs
