#include "simulation/kernel/mounted_kernel.h"

#include "fuse/fuse_session.h"
#include "simulation/kernel/simulated_fuse_device.h"

namespace hivefs::kernel_model {

void MountedKernel::Start() {
  if (tasks_.size() > 0) return;
  tasks_.Spawn([this]() -> Task<> {
    while (true) {
      std::ignore =
          co_await host_.RunApplication(std::bind_front(&MountedKernel::ServeKernel, this));
    }
  });
}

Task<Status> MountedKernel::ServeKernel(SimulatedMount& mount) {
  SimulatedFuseDevice device(simulator_, host_.name(), options_);
  FuseSession session(
      host_.process(), mount.filesystem(), device,
      {.prefetches_pages = false,
       .max_unanswered_write_bytes = 16 * kMiB,
       .position_advance = device.kernel().IsAtLeast({7, 0}) ? PositionAdvance::kIfSynchronous
                                                             : PositionAdvance::kNever,
       .min_large_write_bytes = options_.min_large_write_bytes});
  const bool is_connected = (co_await session.Start()).ok();
  HIVEFS_CHECK(is_connected);
  kernel_ = &device.kernel();
  const absl::Cleanup unmount = [this] { kernel_ = nullptr; };
  co_await session.WaitUntilDisconnected();
  co_return Status();
}

}  // namespace hivefs::kernel_model
