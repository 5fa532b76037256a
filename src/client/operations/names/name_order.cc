#include "client/operations/names/name_order.h"

#include <absl/cleanup/cleanup.h>

#include "async/wait.h"
#include "client/push/push_session.h"

namespace hivefs {
namespace {

// Waiters then spend at most a fifth of their time on deferred changes.
constexpr int kDeferralPauseFactor = 4;
constexpr Duration kMaxDeferralPause = 10s;
constexpr Duration kMaxTimeSlice = 100ms;
// The shard rewrites the list of a journal's incomplete entries with each new one.
constexpr size_t kChangeCountPerPush = 64;
// One of this many concurrently created directories still goes to a random shard. Otherwise a host
// that is always busy would create all of its directories on one shard.
constexpr size_t kDirectoryCountPerRandomSlot = 8;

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
}

void NameOrder::RecordHiddenEntry(ShardId shard, Sequence sequence) {
  RecordDeferredChange(shard, sequence);
  if (++deferred_changes_[shard].hidden_entry_count % kChangeCountPerPush == 0) {
    GetShard(shard).ExpediteChunks();
  }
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

Task<Status> NameOrder::WaitForTimeSlice(ShardId shard, Waiter waiter) {
  while (is_switching_shard_ && (shard != time_slice_shard_ || GetTime() >= time_slice_end_)) {
    co_await shard_switched_.Wait();
  }
  if (!HasDeferredChangesOutside(shard)) co_return Status();
  if (is_switching_shard_) co_return co_await WaitForDeferredChanges(shard, waiter);
  is_switching_shard_ = true;
  const absl::Cleanup end_switch = [this] {
    is_switching_shard_ = false;
    shard_switched_.NotifyAll();
  };
  // The current time slice ends early if its shard gets no record during one commit.
  TimePoint start_time;
  do {
    start_time = GetTime();
    HIVEFS_CO_TRY(co_await WaitForDeferredChanges(shard, waiter));
  } while (start_time < time_slice_end_ && HasDeferredChangesOutside(shard));
  time_slice_shard_ = shard;
  time_slice_end_ =
      GetTime() + std::min(kDeferralPauseFactor * (GetTime() - start_time), kMaxTimeSlice);
  co_return Status();
}

InodeId NameOrder::ProposeDirectorySlot(InodeId concurrent_directory) {
  RemoveVisibleChanges();
  if (deferred_changes_.empty() && !concurrent_directory) {
    concurrent_directory_count_ = 0;
    return {};
  }
  if (++concurrent_directory_count_ % kDirectoryCountPerRandomSlot == 0) return {};
  const std::shared_ptr<const ShardMap> map = router_.GetShardMap();
  const ShardInfo& shard = deferred_changes_.empty()
                               ? map->GetMetadataShard(concurrent_directory)
                               : *map->FindShard(deferred_changes_.begin()->first);
  const uint32_t slot_offset = GenerateRandom() % (shard.range_end - shard.range_begin);
  return MakeInodeId(1, shard.range_begin + slot_offset);
}

bool NameOrder::HasDeferredChangesOutside(ShardId shard) {
  RemoveVisibleChanges();
  return deferred_changes_.size() > deferred_changes_.count(shard);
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
