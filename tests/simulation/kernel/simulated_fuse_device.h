#pragma once

#include "fuse/transport/fuse_device.h"
#include "simulation/kernel/simulated_caller_inspector.h"
#include "simulation/kernel/simulated_node_access.h"

namespace hivefs::kernel_model {

// One kernel, and the mount's connection to it.
class SimulatedFuseDevice final : public FuseDevice {
 public:
  // Sends INIT.
  SimulatedFuseDevice(Simulator& simulator, std::string host_name, const KernelOptions& options);

  Kernel& kernel() { return kernel_; }

  NodeAccess& GetNodeAccess() override { return node_access_; }
  CallerInspector& GetCallerInspector() override { return caller_inspector_; }
  ssize_t ReadMessage(std::span<const iovec> segments) override;
  bool IsReadable() override { return kernel_.connection.HasMessage(); }
  Future<> RunOnReadThread(std::function<void()> read) override;
  void RecordRequest(uint64_t request_id, pid_t thread_id, size_t size) override;
  Future<> WaitUntilReadable() override { return kernel_.connection.WaitForMessage(); }
  ssize_t WriteMessage(std::span<const iovec> segments) override;
  Future<int> SendNotifications(std::vector<FuseNotification> notifications) override;

 private:
  void SendInit();
  // Memory pressure, and the periodic writeback.
  Task<> ReclaimPeriodically();

  uint64_t last_request_id_ = 0;
  Kernel kernel_;
  SimulatedNodeAccess node_access_{kernel_};
  SimulatedCallerInspector caller_inspector_{kernel_};
};

}  // namespace hivefs::kernel_model
