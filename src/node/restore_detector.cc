#include "node/restore_detector.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "node/data_directories.h"
#include "node/whole_file.h"

namespace hivefs {
namespace {

// A copy of a running node is recognized if the node's log changed, and then this much time passed.
constexpr Duration kGenerationInterval = 2s;
constexpr Duration kRecoveryPollInterval = 50ms;

bool IsAwaitingPeers(const RaftReplicaStatus& replica) {
  return replica.is_recovering || replica.has_restored_disk || !replica.awaited_nodes.empty();
}

}  // namespace

Task<> RestoreDetector::CompareGenerations() {
  if (options_.state_directory.empty()) co_return;
  const DiskGeneration recorded = co_await LoadGeneration(options_.state_directory);
  generation_ = co_await LoadGeneration(options_.data_directories.front());
  is_restored_ = generation_.number < recorded.number;
  if (is_restored_) {
    spdlog::warn("{} is empty or a restored copy: its generation is {}, and was {}",
                 options_.data_directories.front(), generation_.number, recorded.number);
    generation_ = recorded;
  } else {
    generation_.last_node_id = {};
  }
}

Task<> RestoreDetector::RecordLastNodeId(NodeId last_node_id) {
  if (std::exchange(map_last_node_id_, last_node_id) != last_node_id) co_await SaveGeneration();
}

Task<> RestoreDetector::AdvanceGenerations(RaftHost& raft) {
  while (is_restored_) {
    co_await SleepFor(kRecoveryPollInterval);
    const std::vector<RaftReplicaStatus> replicas = co_await raft.GetReplicaStatuses();
    // A split closes a replica for a moment.
    is_restored_ = replicas.size() != raft.ListStoredGroups().size() ||
                   std::ranges::any_of(replicas, IsAwaitingPeers);
  }
  for (std::optional<uint64_t> saved_sync_count;; co_await SleepFor(kGenerationInterval)) {
    const uint64_t sync_count = raft.GetStatistics().log_sync_count;
    if (std::exchange(saved_sync_count, sync_count) != sync_count) co_await SaveGeneration();
  }
}

std::string RestoreDetector::GetFileName() const {
  return fmt::format("/{:016x}-{}.generation", options_.seed_map.pool.value, options_.id);
}

Task<DiskGeneration> RestoreDetector::LoadGeneration(std::string directory) const {
  const auto content = co_await ReadWholeFile(disk_, directory + GetFileName());
  const std::optional<Buffer> bytes = content.ok() ? *content : std::nullopt;
  const Result<DiskGeneration> generation = DecodeDiskGenerationFile(bytes ? bytes->view() : "");
  co_return generation.ok() ? *generation : DiskGeneration{};
}

Task<> RestoreDetector::SaveGeneration() {
  if (options_.state_directory.empty()) co_return;
  const Semaphore::Permit permit = co_await save_mutex_.Acquire();
  Status status;
  if (is_restored_) {
    generation_.last_node_id = std::max(generation_.last_node_id, map_last_node_id_);
  } else {
    generation_.last_node_id = map_last_node_id_;
    const DiskGeneration next{generation_.number + 1, generation_.last_node_id};
    status = co_await ReplaceFileOnFirstDisk(disk_, options_, GetFileName(),
                                             EncodeDiskGenerationFile(next));
    if (status.ok()) generation_ = next;
  }
  const Status recorded = co_await ReplaceWholeFile(disk_, options_.state_directory, GetFileName(),
                                                    EncodeDiskGenerationFile(generation_));
  if (status.ok()) status = recorded;
  if (!status.ok() && !std::exchange(has_logged_error_, true))
    spdlog::warn("a restore of this node's disk may go unrecognized: {}", status.message());
}

}  // namespace hivefs
