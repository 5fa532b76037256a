// The `hivefs disk` commands of a FaultSchedule, which other faults interrupt.

#include "protocol/disk_admin.h"
#include "rpc/fan_out.h"
#include "simulation/runner/fault_schedule.h"

namespace hivefs {

// A refusal is no violation. The final audit shows whether a change has lost a copy.
Task<> FaultSchedule::ChangeNodeDisks() {
  SimulatedNode& node = PickNode();
  const NodeInfo info = node.GetInfo();
  const auto call_node = [&](auto request) {
    return CallNode(cluster_.router().GetEndpoint(), info, std::move(request), GetTime() + 5s);
  };
  const std::string added_path = fmt::format("/added-{}", random_.GenerateBelow(2));
  node.process().disk().WriteFile(added_path + "/lost+found", "");
  const AddDiskRequest addition{info.id, added_path};
  if ((co_await call_node(addition)).ok()) RecordFault("disk_addition", node.name());

  co_await SleepFor(random_.GenerateDuration(0s, 2s));
  std::vector<std::string> paths = cluster_.options().node.data_directories;
  paths.push_back(added_path);
  DrainDiskRequest drain{info.id, random_.PickElement(paths)};
  if ((co_await call_node(drain)).ok()) RecordFault("disk_drain", node.name());

  co_await SleepFor(random_.GenerateDuration(0s, 2s));
  drain.cancels = random_.GenerateBool(0.3);
  if (drain.cancels) {
    std::ignore = co_await call_node(drain);
  } else if (random_.GenerateBool()) {
    co_await CrashDaemons({&node});
  }
}

}  // namespace hivefs
