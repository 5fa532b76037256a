#include "simulation/workloads/kernel/kernel_workloads.h"

#include <spdlog/spdlog.h>

#include "simulation/workloads/kernel/process_workload.h"

namespace hivefs {
namespace {

kernel_model::KernelOptions GenerateKernelOptions(SeededRandom& random, bool is_fault_free) {
  return {
      .version =
          random.PickValue<kernel_model::LinuxVersion>({{5, 14}, {6, 1}, {6, 12}, {7, 0}, {7, 3}}),
      .preemption_probability = random.PickValue({0.0, 0.05, 0.3}),
      .preemption_time = {.minimum = 1us,
                          .maximum = random.PickValue<Duration>({100us, 3ms}),
                          .tail_probability = random.PickValue({0.0, 0.01, 0.05}),
                          .tail_maximum = is_fault_free ? 15ms : random.PickValue({30ms, 2500ms})},
      .race_probability = is_fault_free ? 0 : random.PickValue({0.0, 0.0, 0.25}),
      .readahead_page_count = random.PickValue<uint64_t>({0, 2, 32, 32}),
      .min_large_write_bytes = random.PickValue<size_t>({0, 1, SIZE_MAX}),
      .reclaim_interval = random.PickValue<Duration>({30ms, 2s, 24h})};
}

}  // namespace

std::vector<std::unique_ptr<Workload>> CreateKernelWorkloads(WorkloadContext& context,
                                                             bool is_fault_free) {
  SeededRandom& random = context.random();
  const auto scenario = std::make_shared<kernel_model::Scenario>(context, is_fault_free);
  for (SimulatedHost& host : context.cluster().hosts()) {
    const kernel_model::KernelOptions options = GenerateKernelOptions(random, is_fault_free);
    spdlog::info("{} runs Linux {}.{}", host.name(), options.version.first, options.version.second);
    scenario->mounts.emplace_back(context.simulator(), host, options);
    // The mount answers a killed process's close while such a sync continues.
    if (!is_fault_free && random.GenerateBool(0.25)) {
      LatencyModel& latency = host.process().disk().options().sync_latency;
      latency.tail_probability = 0.3;
      latency.tail_maximum = 700ms;
    }
  }
  std::vector<std::unique_ptr<Workload>> workloads;
  do {
    const auto create = random.PickValue(
        {kernel_model::CreatePageWorkload, kernel_model::CreatePageWorkload,
         kernel_model::CreateEntryWorkload, kernel_model::CreateEntryWorkload,
         kernel_model::CreatePermissionWorkload, kernel_model::CreateAppendWorkload,
         kernel_model::CreateGrowthWorkload, kernel_model::CreateTransactionWorkload});
    workloads.push_back(create(scenario, fmt::format("/kernel{}", workloads.size())));
  } while (random.GenerateBool(0.15));
  return workloads;
}

}  // namespace hivefs
