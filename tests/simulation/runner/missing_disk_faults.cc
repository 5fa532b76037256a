// The faults of a FaultSchedule in which nodes run for a while without a disk that then returns.

#include "simulation/runner/fault_schedule.h"

namespace hivefs {

Task<> FaultSchedule::HideAllFirstDisks() {
  if (damaged_node_ != nullptr || std::exchange(is_changing_membership_, true)) co_return;
  damaged_node_ = &cluster_.nodes().front();
  Daemons nodes;
  for (SimulatedNode& node : cluster_.nodes()) nodes.push_back(&node);
  co_await HideDirectory(nodes, cluster_.options().node.data_directories.front());
  damaged_node_ = nullptr;
  is_changing_membership_ = false;
}

Task<> FaultSchedule::HideDirectory(Daemons nodes, std::string path) {
  if (std::ranges::any_of(nodes, [&](auto* node) { return stopped_names_.contains(node->name()); }))
    co_return;
  std::vector<SimulatedDiskImage> absent_disks(nodes.size());
  const auto exchange_disks = [&] {
    for (size_t index = 0; index < nodes.size(); ++index) {
      SimulatedProcess& process = nodes[index]->process();
      process.CutPower();
      SimulatedDiskImage image = process.disk().TakeSnapshot();
      image.ReplaceDirectory(path, std::exchange(absent_disks[index], image.Clone()));
      process.disk().RestoreSnapshot(image);
      nodes[index]->Start();
    }
  };
  for (const SimulatedDaemon* node : nodes) {
    RecordFault("missing_disk", fmt::format("{} {}", node->name(), path));
    stopped_names_.insert(node->name());
    context_.BeginDisconnection(node->name());
  }
  exchange_disks();
  co_await SleepFor(random_.GenerateDuration(200ms, 8s));
  exchange_disks();
  for (const SimulatedDaemon* node : nodes) {
    stopped_names_.erase(node->name());
    context_.EndDisconnection(node->name());
  }
}

}  // namespace hivefs
