#include "simulation/workloads/workload.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/checksum.h"

namespace hivefs {
namespace {

constexpr Duration kVisibilityDelay = 10s;
constexpr size_t kMaxChunksPerWrite = 6;
constexpr size_t kSharedContentVariantCount = 4;

bool NamesOtherJournal(const Status& status) {
  return status.message().find("another journal") != std::string::npos;
}

}  // namespace

WorkloadContext::WorkloadContext(Simulator& simulator, SimulatedCluster& cluster,
                                 EventCounts& event_counts)
    : simulator_(simulator),
      cluster_(cluster),
      event_counts_(event_counts),
      shared_content_(
          random().GenerateBytes(2 * kMaxChunksPerWrite * cluster.options().chunking.mean_size)),
      long_pause_probability_(random().PickValue({0.1, 0.2, 0.5})) {}

void WorkloadContext::ReportViolation(std::string_view checker, std::string_view description) {
  if (!violation_.empty()) return;
  violation_ = fmt::format("{}: {} (at {:.6f} s)", checker, description, GetElapsedTime() / 1.0s);
}

void WorkloadContext::CheckError(const Status& status, std::string_view operation) {
  if (status.ok()) {
    CountEvent(fmt::format("workload.{}", operation));
    return;
  }
  spdlog::debug("{} failed: {}", operation, status.message());
  if (status.ToErrno() == ENOTCONN) {
    CountEvent("error.host_crashed");
  } else if (status.ToErrno() == EBUSY) {
    CountEvent("error.busy");
  } else if (status.code() == ErrorCode::kTimeout) {
    CountEvent("error.timeout");
  } else {
    ReportViolation("unexpected error", fmt::format("{}: {}", operation, status.message()));
  }
}

void WorkloadContext::AcknowledgeLoss(const SimulatedHost& host, SimulatedMount& mount) {
  const bool has_fault =
      GetJournalLossCount(host) > 0 || hosts_with_ownership_faults_.contains(host.name()) ||
      event_counts_.contains("discarded_stores." + host.name());  // As beside another owner.
  if (mount.filesystem().GetHostStatus().has_unreported_loss &&
      (!has_fault || CountLossCauses(host) == drained_cause_counts_[host.name()])) {
    ReportViolation("drain", host.name() + " reports a loss without a cause");
  }
  mount.filesystem().AcknowledgeLoss();
}

Task<Status> WorkloadContext::DrainHost(const SimulatedHost& host, SimulatedMount& mount) {
  uint64_t cause_count = CountLossCauses(host);
  Status status = co_await DrainAndCheckCause(host, mount, drained_cause_counts_[host.name()]);
  if (status.ToErrno() == EIO &&
      (mount.filesystem().GetHostStatus().has_unreported_loss || NamesOtherJournal(status))) {
    AcknowledgeLoss(host, mount);
    cause_count = CountLossCauses(host);
    status = co_await DrainAndCheckCause(host, mount, cause_count);
  }
  if (status.ok()) drained_cause_counts_[host.name()] = cause_count;
  co_return status;
}

// A swapped disk can take a later journal of the host away.
Task<Status> WorkloadContext::DrainAndCheckCause(const SimulatedHost& host, SimulatedMount& mount,
                                                 uint64_t old_cause_count) {
  const Status status = co_await mount.filesystem().Drain();
  if (NamesOtherJournal(status) && !mount.filesystem().GetHostStatus().has_unreported_loss &&
      (GetJournalLossCount(host) == 0 || CountLossCauses(host) == old_cause_count)) {
    ReportViolation("drain", host.name() + " reports another journal without a new cause");
  }
  co_return status;
}

uint64_t WorkloadContext::CountLossCauses(const SimulatedHost& host) {
  const auto logged = event_counts_.find("loss_cause." + host.name());
  return GetJournalLossCount(host) + (logged == event_counts_.end() ? 0 : logged->second);
}

void WorkloadContext::EndDisconnection(const std::string& name) {
  --connectivity_[name].fault_count;
  connectivity_[name].reconnect_time = GetElapsedTime();
}

bool WorkloadContext::IsVisibilityPromised(const SimulatedHost& host, Duration write_time,
                                           Duration read_time) {
  return IsConnectedSince(host,
                          std::max(read_time - kVisibilityDelay, write_time - kReconnectDelay));
}

bool WorkloadContext::IsConnectedSince(const SimulatedDaemon& daemon, Duration time) {
  const Connectivity& connectivity = connectivity_[daemon.name()];
  return connectivity.fault_count == 0 &&
         connectivity.reconnect_time <= std::max(time, Duration(0));
}

size_t WorkloadContext::GenerateSize() {
  const size_t chunk_size = cluster_.options().chunking.mean_size;
  return random().GenerateBetween(
      1, random().PickValue<size_t>({64, chunk_size, kMaxChunksPerWrite * chunk_size}));
}

std::string WorkloadContext::GenerateContent(size_t size) {
  if (random().GenerateBool(0.35)) return random().GenerateBytes(size);
  std::string content;
  if (random().GenerateBool(0.1)) content.resize(size, random().PickValue({'\0', 'x'}));
  while (content.size() < size) {
    const size_t variant = random().GenerateBelow(kSharedContentVariantCount);
    const size_t offset = variant * shared_content_.size() / kSharedContentVariantCount;
    content.append(shared_content_, offset, size - content.size());
  }
  return content;
}

Task<> WorkloadContext::SleepRandomly() {
  const Duration limit = random().GenerateBool(long_pause_probability_)
                             ? 3s
                             : random().PickValue<Duration>({10us, 1ms, 20ms, 200ms});
  co_await SleepFor(random().GenerateDuration(0s, limit));
}

void WorkloadContext::StartActor(std::function<Task<>()> step) {
  actors_.Spawn([this, step = std::move(step)]() -> Task<> {
    for (co_await SleepRandomly(); !is_stopping_; co_await SleepRandomly()) co_await step();
  });
}

void WorkloadContext::StartApplication(SimulatedHost& host, std::string name,
                                       SimulatedHost::Application application) {
  StartActor([this, &host, name, application]() -> Task<> {
    CheckError(co_await host.RunApplication(application), name);
  });
}

void LogStep(const std::string& step) { spdlog::debug("step: {}", step); }

std::string DescribeContent(std::string_view content) {
  return fmt::format("{}#{:08x}", content.size(), ComputeCrc32c(content));
}

void OverwriteBytes(std::string& content, size_t offset, std::string_view bytes) {
  content.resize(std::max(content.size(), offset + bytes.size()));
  content.replace(offset, bytes.size(), bytes);
}

}  // namespace hivefs
