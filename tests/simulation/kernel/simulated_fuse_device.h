#pragma once

#include "fuse/fuse_device.h"
#include "simulation/environment/simulator.h"
#include "simulation/kernel/kernel.h"

namespace hivefs::kernel_model {

// One kernel, and the mount's connection to it. The kernel runs on the driver's loop, so it keeps
// serving its caches while the mount's process is paused.
class SimulatedFuseDevice final : public FuseDevice {
 public:
  // Sends INIT.
  SimulatedFuseDevice(Simulator& simulator, std::string host_name, const KernelOptions& options);

  Kernel& kernel() { return kernel_; }

  CallerProbe GetCallerProbe() override;
  ssize_t ReadMessage(std::span<const iovec> segments) override;
  Future<> WaitUntilReadable() override { return kernel_.connection.WaitForMessage(); }
  ssize_t WriteMessage(std::span<const iovec> segments) override;
  Future<int> SendNotifications(std::vector<FuseNotification> notifications) override;

 private:
  void SendInit();
  // Memory pressure, and the periodic writeback.
  Task<> ReclaimPeriodically();

  SimulatedLoop& kernel_loop_;
  Kernel kernel_;
};

}  // namespace hivefs::kernel_model
