#include "node/disk_service.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "chunk_store/container_writer.h"
#include "config/paths.h"
#include "config/quantity.h"
#include "control/space_budget.h"

namespace hivefs {
namespace {

constexpr Duration kDrainCheckInterval = 500ms;
// Long enough for the control leader's poll, also during an election.
constexpr Duration kChangeReportDuration = 30s;

}  // namespace

template <typename Request>
void DiskService::ServeRequest() {
  const auto handler = [this](const Identity& /*caller*/,
                              Request request) -> Task<Result<typename Request::Reply>> {
    if (request.node != components_.options.id) {
      co_return MakeError(ErrorCode::kFailedPrecondition, "its address leads to another node, {}",
                          components_.router->GetShardMap()->GetNodeName(components_.options.id));
    }
    // A change runs in `tasks_`, so that the end of the caller's connection cannot interrupt it.
    co_return co_await tasks_.Submit([this, request] { return HandleRequest(request); });
  };
  registrations_.push_back(components_.endpoint->Serve<Request>(ShardId{}, handler));
}

DiskService::DiskService(NodeComponents& components) : components_(components) {
  for (size_t index = 0; index < directories_.paths().size(); ++index)
    table_.SetDraining(index, directories_.GetRecordedState(index) == DiskState::kDraining);
  ServeRequest<ListDisksRequest>();
  ServeRequest<AddDiskRequest>();
  ServeRequest<DrainDiskRequest>();
  tasks_.Spawn(RemoveDrainedDisks());
}

Task<Result<ListDisksReply>> DiskService::HandleRequest(ListDisksRequest /*request*/) {
  // A disk must not vanish from the list before its removal is durable.
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  ListDisksReply reply{table_.ListDisks()};
  for (size_t index = 0; index < reply.disks.size(); ++index)
    reply.disks[index].path = GetAbsolutePath(directories_.paths()[index]);
  std::erase_if(reply.disks,
                [](const DiskReport& disk) { return disk.state == DiskState::kRemoved; });
  co_return reply;
}

Task<Result<AddDiskReply>> DiskService::HandleRequest(AddDiskRequest request) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  HIVEFS_CO_TRY(CheckChangeIsAllowed());
  const std::optional<size_t> old_index = FindDisk(request.path);
  if (old_index) {
    request.path = directories_.paths()[*old_index];  // As the configuration spells it.
    const DiskState state = table_.GetDiskState(*old_index);
    if (state == DiskState::kActive) co_return AddDiskReply{};
    if (state == DiskState::kDraining) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "{} is draining; `hivefs disk drain --cancel` ends that", request.path);
    }
    if (*old_index == 0) {
      co_return MakeError(ErrorCode::kFailedPrecondition,
                          "{} is the first disk, whose replacement needs a restart", request.path);
    }
  }
  if (added_count_ == kMaxAddedDiskCount) {
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "{} disks were added since the node's start; restart it", added_count_);
  }
  const DiskSpace space = HIVEFS_CO_TRY(co_await table_.GetDisk().GetSpace(request.path));
  const bool is_empty = HIVEFS_CO_TRY(co_await directories_.AddDirectory(request.path));
  if (!is_empty) co_return AddDiskReply{.needs_restart = true};
  if (old_index) table_.TryRemoveDisk(*old_index);
  components_.chunk_store->AddDisk(request.path + "/containers", space);
  ++added_count_;
  change_expiry_time_ = GetTime() + kChangeReportDuration;
  spdlog::info("added the disk {}", request.path);
  // The new disk gets its copy of the record, with the mount points of all disks.
  HIVEFS_CO_TRY(co_await directories_.SaveDiskRecord());
  co_return AddDiskReply{};
}

Task<Result<EmptyReply>> DiskService::HandleRequest(DrainDiskRequest request) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  HIVEFS_CO_TRY(CheckChangeIsAllowed());
  const std::optional<size_t> index = FindDisk(request.path);
  if (!index) {
    co_return MakeError(ErrorCode::kNotFound,
                        "it has no disk {}; `hivefs disk list` shows the paths", request.path);
  }
  const DiskState state = table_.GetDiskState(*index);
  if (state == DiskState::kFailed && !request.cancels) {
    HIVEFS_CO_TRY(co_await RemoveFailedDisk(*index));
    co_return EmptyReply{};
  }
  if (state == DiskState::kActive && !request.cancels) HIVEFS_CO_TRY(CheckRemainingSpace(*index));
  HIVEFS_CO_TRY(co_await directories_.RecordState(
      *index, request.cancels ? DiskState::kActive : DiskState::kDraining));
  table_.SetDraining(*index, !request.cancels);
  change_expiry_time_ = GetTime() + kChangeReportDuration;
  co_return EmptyReply{};
}

Status DiskService::CheckChangeIsAllowed() const {
  HIVEFS_TRY(CheckNodeLevel(*components_.router->GetShardMap(), kLevel1, "a change of disks"));
  // Saving the DiskRecord would make a new node take its absent replicas for lost ones.
  if (directories_.has_held_replicas()) return {};
  return {ErrorCode::kFailedPrecondition, "it has not joined the pool yet; try again later"};
}

std::optional<size_t> DiskService::FindDisk(const std::string& path) const {
  for (size_t index = 0; index < directories_.paths().size(); ++index) {
    if (GetAbsolutePath(directories_.paths()[index]) == path &&
        table_.GetDiskState(index) != DiskState::kRemoved)
      return index;
  }
  return std::nullopt;
}

Status DiskService::CheckRemainingSpace(size_t index) const {
  const std::optional<ChunkSpace> space = table_.GetSpaceWithoutDisk(index);
  if (!space) {
    return {
        ErrorCode::kFailedPrecondition,
        "it has no other active disk; first run `hivefs disk add`, or run `hivefs node remove`"};
  }
  if (static_cast<double>(space->available_bytes) >
      kMoveMargin * static_cast<double>(space->capacity_bytes)) {
    return {};
  }
  return MakeError(ErrorCode::kFailedPrecondition,
                   "its other disks, with {} for chunks, lack the space for all {}; first run "
                   "`hivefs disk add`, or delete files and run `hivefs gc --wait`",
                   FormatSize(GetWritableBytes(space->capacity_bytes)),
                   FormatSize(table_.GetTotalBytes()));
}

// Until the repairs end, the disk may have the only copy of a chunk.
Task<Status> DiskService::RemoveFailedDisk(size_t index) {
  if (index == 0)
    co_return Status(ErrorCode::kFailedPrecondition, "the first disk cannot be removed");
  const ChunkNodeStatistics statistics = co_await components_.chunk_store->GetStatistics();
  const std::shared_ptr<const ShardMap> map = components_.router->GetShardMap();
  for (const ChunkShardStatistics& replica : statistics.shards) {
    const ShardInfo* shard = map->FindShard(replica.shard);
    const bool is_holder = shard != nullptr && std::ranges::count(GetHolderNodes(*map, *shard),
                                                                  components_.options.id) != 0;
    if (replica.repair_count == 0 && (replica.is_complete || !is_holder)) continue;
    co_return MakeError(ErrorCode::kFailedPrecondition,
                        "it is still repairing the chunks of {}; try again once `hivefs status` "
                        "shows no repair",
                        directories_.paths()[index]);
  }
  table_.TryRemoveDisk(index);
  co_return co_await directories_.RecordState(index, DiskState::kRemoved);
}

Task<> DiskService::RemoveDrainedDisks() {
  while (true) {
    co_await SleepFor(kDrainCheckInterval);
    const Semaphore::Permit permit = co_await mutex_.Acquire();
    for (size_t index = 1; index < directories_.paths().size(); ++index) {
      if (table_.GetDiskState(index) != DiskState::kDraining ||
          !table_.GetSpaceWithoutDisk(index) || !table_.TryRemoveDisk(index)) {
        continue;
      }
      spdlog::info("removed the drained disk {}", directories_.paths()[index]);
      // Without the record, the next start finds the disk draining and empty, or failed.
      const Status status = co_await directories_.RecordState(index, DiskState::kRemoved);
      if (!status.ok()) spdlog::warn("cannot record the removal: {}", status.message());
    }
  }
}

}  // namespace hivefs
