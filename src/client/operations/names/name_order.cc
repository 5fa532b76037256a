#include "client/operations/names/name_order.h"

#include "async/wait.h"
#include "client/push/push_session.h"

namespace hivefs {
namespace {

// Waiters then spend at most a fifth of their time on deferred changes.
constexpr int kDeferralPauseFactor = 4;
constexpr Duration kMaxDeferralPause = 10s;
// The shard rewrites the list of a journal's incomplete entries with each new one.
constexpr size_t kChangeCountPerPush = 64;

}  // namespace

void NameOrder::AdoptInheritedChanges() {
  for (const ShardInfo& shard : router_.GetShardMap()->metadata_shards) {
    if (GetShard(shard.id).GetLastSequence() == Sequence{}) continue;
    ++unregistered_shard_count_;
    scope_.Spawn([this, id = shard.id]() -> Task<> {
      if ((co_await pipeline_.WaitUntilRegistered(id)).ok()) {
        RecordDeferredChange(id, GetShard(id).inherited_awaited_record());
      }
      if (--unregistered_shard_count_ == 0) registered_.NotifyAll();
    });
  }
}

Task<> NameOrder::WaitUntilInheritedChangesAreKnown() {
  while (unregistered_shard_count_ > 0) co_await registered_.Wait();
}

void NameOrder::RecordDeferredChange(ShardId shard, Sequence sequence) {
  RemoveVisibleChanges();
  DeferredChanges& changes = deferred_changes_[shard];
  changes.last_record = std::max(changes.last_record, sequence);
  if (++changes.count % kChangeCountPerPush == 0) GetShard(shard).ExpediteChunks();
}

void NameOrder::RecordDeferredChanges(InodeId inode) {
  const ShardPipeline& shard = pipeline_.session().GetShard(inode);
  RecordDeferredChange(shard.id(), shard.GetUncommittedSequence(inode));
}

Sequence NameOrder::GetAwaitedRecord(ShardId shard) {
  RemoveVisibleChanges();
  const auto found = deferred_changes_.find(shard);
  return found == deferred_changes_.end() ? Sequence{} : found->second.last_record;
}

Task<Status> NameOrder::WaitForDeferredChanges(std::optional<ShardId> ordered_shard,
                                               Waiter waiter) {
  RemoveVisibleChanges();
  std::vector<Task<Status>> waits;
  for (const auto& [shard, changes] : deferred_changes_) {
    if (shard == ordered_shard) continue;
    waits.push_back(GetShard(shard).WaitUntilCommitted(changes.last_record));
  }
  if (waits.empty()) co_return Status();
  const TimePoint start_time = GetTime();
  const Status status = co_await pipeline_.AwaitUnlessOutOfSpace(AwaitAllOk(std::move(waits)));
  if (waiter == Waiter::kOther) {
    next_deferral_time_ = std::max(
        next_deferral_time_,
        GetTime() + std::min(kDeferralPauseFactor * (GetTime() - start_time), kMaxDeferralPause));
  }
  co_return status;
}

ShardPipeline& NameOrder::GetShard(ShardId id) const { return pipeline_.session().shards().at(id); }

// A salvage gives the journal another id, and exports the records of the old one.
void NameOrder::RemoveVisibleChanges() {
  if (std::exchange(mount_, pipeline_.GetMountId()) != pipeline_.GetMountId()) {
    deferred_changes_.clear();
  }
  std::erase_if(deferred_changes_, [this](const auto& item) {
    return GetShard(item.first).IsCommitted(item.second.last_record);
  });
}

}  // namespace hivefs
