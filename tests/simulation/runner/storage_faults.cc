// The faults of a FaultSchedule that destroy or disown stored data.

#include <cerrno>

#include "admin/hosts.h"
#include "admin/maintenance.h"
#include "client/journal/journal_format.h"
#include "control/node_requests.h"
#include "raft/store_keys.h"
#include "rpc/fan_out.h"
#include "simulation/runner/fault_schedule.h"

namespace hivefs {
namespace {

// The first intact superblock is in block 0, unless a power cut has torn that block.
size_t FindIntactSuperblockEnd(std::string_view journal) {
  for (size_t offset = 0; offset < std::min(journal.size(), kJournalRingOffset);
       offset += kDiskBlockSize) {
    if (DecodeJournalSuperblock(journal.substr(offset, kDiskBlockSize)).ok()) {
      return offset + kDiskBlockSize;
    }
  }
  return kDiskBlockSize;
}

}  // namespace

void FaultSchedule::EnableJournalFaults() {
  const size_t weight = 1 + enabled_faults_.size() / 2;
  enabled_faults_.insert(enabled_faults_.end(), weight, &FaultSchedule::EvictHost);
  if (random_.GenerateBool()) {
    enabled_faults_.insert(enabled_faults_.end(), weight, &FaultSchedule::DamageJournal);
  }
}

Task<> FaultSchedule::DamageNodeDisk() {
  if (damaged_node_ != nullptr || cluster_.options().replica_count < 2) co_return;
  SimulatedNode& node = PickNode();
  damaged_node_ = &node;
  const uint64_t choice = random_.GenerateBelow(10);
  if (choice == 0) {
    FlipBits(node, "/containers/");
    co_await SleepFor(GenerateOutageDuration());
    const auto settled = co_await SettlePool(cluster_.router(), /*scrubs=*/true, LogStep);
    context_.CheckError(settled.status(), "scrub");
    if (!settled.ok() || !settled->down_nodes.empty()) co_return;  // The damage may remain.
  } else if (choice == 1) {
    co_await CrashDaemons({&node}, [&] { FlipBits(node, "/log/"); });
  } else if (choice == 7) {
    co_await CrashDaemons({&node}, [&] {
      RecordFault("damaged_store", node.name());
      node.process().disk().WriteFile("/data/store/CURRENT", "damage");
    });
  } else if (choice >= 8) {
    std::vector<std::string> directories = cluster_.options().node.data_directories;
    co_await HideDirectory({&node}, random_.PickElement(directories));
  } else if (choice >= 5) {
    co_await RestoreDiskOfLastMajority(node);
  } else {
    co_await (choice == 2 ? FailDiskOperations(node) : ReplaceDisk(node));
  }
  co_await WaitUntilHealthy(cluster_.router());
  damaged_node_ = nullptr;
}

Task<> FaultSchedule::ShortenSnapshotScans() {
  SimulatedNode& source = PickNode();
  SimulatedNode& target = PickNode();
  // Another node keeps flipped bits if an outage has interrupted their scrub.
  const uint32_t damaged_count = damaged_node_ != nullptr && damaged_node_ != &target ? 2 : 1;
  if (cluster_.options().replica_count <= damaged_count || &source == &target) co_return;
  co_await WaitUntilHealthy(cluster_.router());
  RecordFault("short_scans", source.name());
  SimulatedDiskOptions& options = source.process().disk().options();
  options.is_scan_short = [map = cluster_.router().GetShardMap()](std::string_view begin) {
    return std::ranges::any_of(map->metadata_shards, [&](const ShardInfo& shard) {
      return begin == MakeRaftDataPrefix(shard.id, RaftKeySpace::kReplicatedEven) ||
             begin == MakeRaftDataPrefix(shard.id, RaftKeySpace::kReplicatedOdd);
    });
  };
  context_.BeginDisconnection(target.name());
  target.process().Kill();
  target.process().disk().Wipe();
  target.Start();
  co_await SleepFor(3s);
  options.is_scan_short = nullptr;
  context_.EndDisconnection(target.name());
  co_await WaitUntilHealthy(cluster_.router());
}

Task<> FaultSchedule::ConfirmDisk() {
  SimulatedNode& node = PickNode();
  if (&node == damaged_node_ || stopped_names_.contains(node.name())) co_return;
  const uint64_t exit_count = node.process().exit_count();
  TaskScope call;
  call.Spawn([&]() -> Task<> {
    const auto reply = co_await CallNode(cluster_.router().GetEndpoint(), node.GetInfo(),
                                         ConfirmDiskRequest{}, kNoDeadline);
    if (reply.ok() && reply->replica_count > 0) RecordFault("confirmed_disk", node.name());
  });
  // The request must not reach a later process, whose disk may have been restored.
  while (call.size() != 0 && node.process().exit_count() == exit_count) co_await SleepFor(1ms);
}

Task<> FaultSchedule::DamageJournal() {
  SimulatedHost& host = random_.PickElement(cluster_.hosts());
  const uint64_t choice = random_.GenerateBelow(5);
  if (choice == 0) {
    co_await CrashDaemons({&host}, [&] {
      FlipBits(host, "/journal");
      context_.RecordJournalLoss(host);
    });
  } else if (choice == 1) {
    co_await ReplaceDisk(host, [&] { context_.RecordJournalLoss(host); });
  } else if (choice == 2) {
    co_await FailDiskOperations(host);
  } else if (choice == 3) {
    co_await BootJournalImage(host);
  } else if (!stopped_names_.contains(host.name())) {
    // The running mount finds the damage if it reads a chunk, and otherwise the next one does.
    FlipBits(host, "/journal");
    context_.RecordJournalLoss(host);
    co_await SleepFor(GenerateOutageDuration());
    co_await RestartHost(host, [&] { context_.RecordJournalLoss(host); });
  }
}

// The host runs from an image of its disk for a while, and then gets the real disk back.
Task<> FaultSchedule::BootJournalImage(SimulatedHost& host) {
  SimulatedDisk& disk = host.process().disk();
  SimulatedDiskImage other_image = disk.TakeSnapshot();
  for (int swap_count = 0; swap_count < 2; ++swap_count) {
    co_await SleepFor(random_.GenerateDuration(200ms, 5s));
    co_await RestartHost(host, [&] {
      RecordFault("swapped_disk", host.name());
      disk.RestoreSnapshot(std::exchange(other_image, disk.TakeSnapshot()));
      context_.RecordJournalLoss(host);
    });
  }
}

Task<> FaultSchedule::RestartHost(SimulatedHost& host, std::function<void()> while_down) {
  for (bool has_crashed = false; !has_crashed; co_await SleepFor(100ms)) {
    co_await CrashDaemons({&host}, [&] {
      has_crashed = true;
      while_down();
    });
  }
}

Task<> FaultSchedule::EvictHost() {
  SimulatedHost& host = random_.PickElement(cluster_.hosts());
  ShardRouter& router = cluster_.router();
  for (const HostSummary& summary : TakeValue(co_await ListHosts(router, 0, kNoDeadline))) {
    if (summary.name != host.name()) continue;
    if (random_.GenerateBool()) co_await AwaitFor(2s, host.process().disk().WaitForWrite());
    context_.RecordOwnershipFault(host);
    RecordFault("eviction", fmt::format("{} journal {:x}", host.name(), summary.journal));
    context_.CheckError(co_await EvictJournalOnAllShards(router, summary.journal, kNoDeadline),
                        "host_evict");
  }
  co_await SleepFor(GenerateOutageDuration());
  // The running mount exports the uncommitted files, or else the next one does.
  if (random_.GenerateBool()) co_await RestartHost(host, [] {});
}

Task<> FaultSchedule::ReplaceDisk(SimulatedDaemon& daemon, std::function<void()> on_replacement) {
  SimulatedDisk& disk = daemon.process().disk();
  const bool is_wiped = random_.GenerateBool();
  const SimulatedDiskImage snapshot = is_wiped ? SimulatedDiskImage() : disk.TakeSnapshot();
  // Longer than a ConfirmDisk request can be in flight.
  co_await SleepFor(random_.GenerateDuration(200ms, 8s));
  co_await CrashDaemons({&daemon}, [&] {
    RecordFault(is_wiped ? "wiped_disk" : "restored_disk", daemon.name());
    disk.RestoreSnapshot(snapshot);
    on_replacement();
  });
}

// One node misses some commits. It returns just as `node` forgets them, and a third node fails.
Task<> FaultSchedule::RestoreDiskOfLastMajority(SimulatedNode& node) {
  Daemons others;
  for (SimulatedNode& other : cluster_.nodes()) {
    if (&other != &node) others.push_back(&other);
  }
  std::swap(others.front(), random_.PickElement(others));
  const SimulatedDiskImage snapshot = node.process().disk().TakeSnapshot();
  constexpr Duration kOutage = 4s;
  faults_.Spawn(CrashDaemons({others.front()}, [] {}, kOutage + 1s));
  co_await SleepFor(kOutage);
  faults_.Spawn(CrashDaemons({others.back()}, [] {}, 2 * kOutage));
  co_await CrashDaemons({&node}, [&] { RestoreDisk(node, snapshot); });
}

// The daemon may exit meanwhile, and is restarted afterwards.
Task<> FaultSchedule::FailDiskOperations(SimulatedDaemon& daemon) {
  if (!stopped_names_.insert(daemon.name()).second) co_return;
  using enum SimulatedFileOperation;
  const SimulatedFileOperation failing_operation = random_.PickValue({kRead, kWrite, kSync});
  RecordFault("disk_errors", daemon.name());
  SimulatedDiskOptions& options = daemon.process().disk().options();
  options.inject_error = [=, this](SimulatedFileOperation operation, const std::string& /*path*/) {
    return operation == failing_operation && random_.GenerateBool(0.2) ? EIO : 0;
  };
  co_await SleepFor(GenerateOutageDuration());
  options.inject_error = nullptr;
  stopped_names_.erase(daemon.name());
  co_await CrashDaemons({&daemon}, [&] { daemon.process().ClearExitError(); });
}

void FaultSchedule::FlipBits(SimulatedDaemon& daemon, std::string_view path_part) {
  SimulatedDisk& disk = daemon.process().disk();
  for (const std::string& path : disk.ListFiles()) {
    if (path.find(path_part) == std::string::npos) continue;
    const std::string content = disk.ReadFile(path);
    // A journal does not mount without an intact superblock.
    const size_t first_offset = path_part == "/journal" ? FindIntactSuperblockEnd(content) : 0;
    const size_t used_size = content.find_last_not_of('\0') + 1;
    for (uint64_t count = random_.GenerateBelow(8); count > 0 && used_size > first_offset;
         --count) {
      // Skips padding.
      const size_t start =
          content.find_first_not_of('\0', random_.GenerateBetween(first_offset, used_size - 1));
      const size_t offset = std::min(start + random_.GenerateBelow(128), used_size - 1);
      RecordFault("bit_flip", fmt::format("{} {} at {}", daemon.name(), path, offset));
      disk.FlipBit(path, offset);
    }
  }
}

}  // namespace hivefs
