#include "client/inodes/request_executor.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"
#include "base/overloaded.h"
#include "client/push/shard_pipeline.h"

namespace hivefs {
namespace {

bool MayGrantOwnership(const Operation& operation) {
  const auto* create = std::get_if<CreateOperation>(&operation);
  return create != nullptr ? create->acquire : std::holds_alternative<AcquireOperation>(operation);
}

bool ChangesEntriesOf(const Operation& operation, InodeId directory) {
  return std::visit(Overloaded{[&](const RenameOperation& rename) {
                                 return rename.parent == directory ||
                                        rename.new_parent == directory;
                               },
                               [&](const auto& other) {
                                 if constexpr (requires { other.parent; }) {
                                   return other.parent == directory;
                                 }
                                 return false;
                               }},
                    operation);
}

}  // namespace

Task<Result<ExecuteReply>> RequestExecutor::Execute(InodeId subject, Operation operation,
                                                    std::vector<InodeId> locked_inodes,
                                                    InterruptFlag interrupt,
                                                    NameConditions conditions) {
  const ShardId shard = router_.GetShardMap()->GetMetadataShard(subject).id;
  HIVEFS_CO_TRY(co_await pipeline_.WaitUntilRegistered(shard));
  const uint64_t start_tick = leases_.TakeTick();
  const uint64_t id = ++last_request_id_;
  std::set<uint64_t>& unanswered = unanswered_ids_[shard];
  unanswered.insert(id);
  if (MayGrantOwnership(operation)) granting_ids_.insert(id);

  spdlog::trace("metadata.Execute {} on shard {}", operation.index(), shard);
  const ExecuteRequest request{pipeline_.GetMountId(),
                               id,
                               *unanswered.begin(),
                               std::move(operation),
                               std::move(locked_inodes),
                               conditions.expected_orphan,
                               std::move(conditions.permission_check),
                               std::move(conditions.observed_change_times)};
  Result<ExecuteReply> reply = co_await router_.Call(shard, request, kNoDeadline, interrupt);
  // The mount outlives a refusal. An attempt before it may have been executed, and an unlock must
  // be.
  while (IsConnectionRefusal(reply.status())) {
    refusal_ = reply.status();
    co_await SleepFor(kRefusalRetryDelay);
    reply = co_await router_.Call(shard, request, kNoDeadline, interrupt);
    refusal_ = {};
  }
  unanswered.erase(id);
  if (const Status status = pipeline_.CheckReply(request.mount, reply.status()); !status.ok())
    reply = status;
  if (granting_ids_.erase(id) > 0) answered_.NotifyAll();
  if (reply.ok() && !std::holds_alternative<SetLockOperation>(request.operation)) {
    AdoptReply(request, *reply, start_tick);
  }
  co_return reply;
}

bool RequestExecutor::HasPendingGrant(uint64_t request_id) const {
  return !granting_ids_.empty() && *granting_ids_.begin() <= request_id;
}

void RequestExecutor::AdoptReply(const ExecuteRequest& request, const ExecuteReply& reply,
                                 uint64_t start_tick) {
  const Operation& operation = request.operation;
  for (const Inode& state : reply.inodes) {
    const bool is_parent = ChangesEntriesOf(operation, state.id);
    if (is_parent) {
      leases_.MarkChanged(state.cache_group);
    } else {
      leases_.MarkInodeChanged(state);
    }
    const HostInodePointer inode = inodes_.FindOrInsert(state.id);
    // This ownership began after the change, so its state has the change, and maybe later records.
    if (inode->IsOwned() && std::ranges::count(request.locked_inodes, state.id) == 0) continue;
    const uint32_t link_count = inode->state.attributes.link_count;
    inodes_.AdoptOwnChange(state, start_tick, is_parent);
    // The removal of a file may have overtaken the records of new subdirectories.
    const auto* unlink = std::get_if<UnlinkOperation>(&operation);
    if (is_parent && inode->IsOwned() && unlink != nullptr && !unlink->is_directory) {
      inode->state.attributes.link_count = link_count;
    }
  }
  // The reply omits an inode that the hive has already removed.
  for (const InodeId id : {reply.target, reply.replaced}) {
    const HostInodePointer inode = inodes_.Find(id);
    if (inode && std::ranges::count(reply.inodes, id, &Inode::id) == 0) inode->DropInterests();
  }
}

}  // namespace hivefs
