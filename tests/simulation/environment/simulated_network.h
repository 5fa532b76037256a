#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "io/network.h"
#include "simulation/environment/scheduler.h"

namespace hivefs {

class SimulatedListener;
class SimulatedSocket;

// The links between all machines, which are identified by name. Streams behave as TCP does: bytes
// that are sent over a blocked link arrive when it heals.
class SimulatedFabric {
 public:
  explicit SimulatedFabric(SimulatedScheduler& scheduler) : scheduler_(scheduler) {}

  // The one-way latency. May be changed at any time.
  LatencyModel& latency() { return latency_; }
  uint64_t sent_bytes() const { return sent_bytes_; }

  // Makes all connections to `name` share one link. May be changed at any time.
  void LimitReceiveRate(const std::string& name, uint64_t bytes_per_second) {
    limited_links_[name].bytes_per_second = bytes_per_second;
  }

  // Like LimitReceiveRate, but the bytes that `name` sends count too, as they do for a processor.
  void LimitTransferRate(const std::string& name, uint64_t bytes_per_second) {
    LimitReceiveRate(name, bytes_per_second);
    limited_links_[name].counts_sent_bytes = true;
  }

  void RemoveReceiveRateLimit(const std::string& name) { limited_links_.erase(name); }

  // Blocks one direction.
  void BlockLink(const std::string& source, const std::string& destination) {
    blocked_links_.emplace(source, destination);
  }
  // Blocks both directions between each of `left` and each of `right`.
  void Partition(const std::vector<std::string>& left, const std::vector<std::string>& right);
  // Blocks both directions between `name` and all other machines.
  void Isolate(const std::string& name) { isolated_names_.insert(name); }
  // Resets each new connection that requests a relay, so that no blocked link is bypassed.
  void BlockRelays() { blocks_relays_ = true; }
  void HealAll();
  bool IsBlocked(const std::string& source, const std::string& destination) const;
  // Breaks the connections of `name` at both ends, each with `probability`.
  void ResetConnections(const std::string& name, double probability = 1);
  // Makes `name` send nothing, not even resets, until it listens or connects again.
  void PowerOff(const std::string& name);

 private:
  friend class SimulatedListener;
  friend class SimulatedNetwork;
  friend class SimulatedSocket;

  struct LimitedLink {
    uint64_t bytes_per_second = 0;
    bool counts_sent_bytes = false;
    Duration idle_time{};  // When the queued packets will have passed.
  };

  // Returns when a packet will have passed the limited link of `destination`, and that of `source`.
  Duration ReserveLink(const std::string& source, const std::string& destination,
                       uint64_t byte_count);
  // Also forgets the sockets that are finished.
  std::vector<std::shared_ptr<SimulatedSocket>> ListSockets();
  Duration SampleLatency() { return latency_.Sample(scheduler_.random()); }

  SimulatedScheduler& scheduler_;
  LatencyModel latency_{.minimum = 50us, .maximum = 300us};
  uint64_t sent_bytes_ = 0;
  bool blocks_relays_ = false;
  uint32_t next_port_ = 32768;
  std::set<std::pair<std::string, std::string>> blocked_links_;
  std::map<std::string, LimitedLink> limited_links_;
  std::set<std::string> isolated_names_;
  std::set<std::string> powered_off_names_;
  std::map<std::string, SimulatedListener*> listeners_;  // By address.
  std::map<std::string, std::string> names_by_address_;  // Outlives the listeners.
  std::vector<std::shared_ptr<SimulatedSocket>> sockets_;
};

// One machine's access to the fabric. Any unused address may be listened on, and port 0 selects a
// free port. Machines with different `pool_name` values reject each other.
class SimulatedNetwork final : public Network {
 public:
  SimulatedNetwork(SimulatedFabric& fabric, std::string name, Identity identity,
                   std::string pool_name)
      : fabric_(fabric),
        name_(std::move(name)),
        identity_(std::move(identity)),
        pool_name_(std::move(pool_name)) {}

  Result<std::unique_ptr<Listener>> Listen(std::string address) override;
  Task<Result<std::unique_ptr<Stream>>> Connect(std::string address) override;

  const std::string& name() const { return name_; }
  const Identity& identity() const { return identity_; }
  Status AuthenticatePeer(const SimulatedNetwork& peer) const;

 private:
  bool IsReachable(const std::string& address) const;

  SimulatedFabric& fabric_;
  const std::string name_;
  const Identity identity_;
  const std::string pool_name_;
};

}  // namespace hivefs
