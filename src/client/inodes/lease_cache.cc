#include "client/inodes/lease_cache.h"

namespace hivefs {
namespace {

constexpr Duration kSilentOwnerRetention = 10s;

}  // namespace

LeaseCache::Interest::~Interest() {
  if (shard_ != nullptr) shard_->interests.erase(group_);
}

TimePoint LeaseCache::Interest::GetExpiry() const {
  return IsRevoked() ? TimePoint{} : std::min(shard_->expiry, limit_);
}

LeaseCache::Read::Read(LeaseCache& cache, InodeId inode)
    : cache_(cache),
      shard_(cache.GetShard(inode)),
      position_(shard_.reads.insert(shard_.reads.end(), this)),
      start_tick_(cache.TakeTick()) {}

LeaseCache::Read::~Read() {
  shard_.reads.erase(position_);
  // Pruning only after the map has doubled keeps its cost constant for each change.
  if (shard_.change_ticks.size() <= 2 * shard_.pruned_change_count) return;
  const uint64_t first_tick = shard_.reads.empty() ? UINT64_MAX : shard_.reads.front()->start_tick_;
  absl::erase_if(shard_.change_ticks, [&](const auto& entry) { return entry.second < first_tick; });
  shard_.change_ticks.rehash(0);
  shard_.pruned_change_count = shard_.change_ticks.size();
}

void LeaseCache::Read::ApplyGrant(const LeaseGrant& grant) {
  // No invalidation for an earlier journal id reaches this host.
  if (mount_ != cache_.mount_) return;
  if (grant.is_evicted) cache_.on_evicted_();
  if (grant.silent_owner) {
    cache_.silent_owner_expiries_[grant.silent_owner] = GetTime() + kSilentOwnerRetention;
  }
  if (grant.generation == 0 || grant.generation < shard_.generation) return;
  if (grant.generation > shard_.generation) {
    for (const auto& [group, interest] : shard_.interests) interest.lock()->shard_ = nullptr;
    shard_.interests.clear();
    shard_.generation = grant.generation;
    shard_.expiry = {};
  }
  for (const InodeId group : grant.invalidated_groups) cache_.RevokeInterest(group);
  generation_ = grant.generation;
  shard_.expiry = std::max(shard_.expiry, start_time_ + kLeaseDuration);
}

LeaseCache::InterestPointer LeaseCache::Read::GetInterest(InodeId group, bool is_cacheable) {
  if (!is_cacheable || generation_ == 0 || generation_ != shard_.generation) return nullptr;
  const auto change = shard_.change_ticks.find(group);
  if (change != shard_.change_ticks.end() && change->second > start_tick_) return nullptr;
  std::weak_ptr<Interest>& known = shard_.interests[group];
  InterestPointer interest = known.lock();
  if (!interest) known = interest = std::make_shared<Interest>(shard_, group);
  const TimePoint limit = IsNarrowGroup(group) ? start_time_ + kLeaseDuration : kNoDeadline;
  interest->limit_ = std::max(interest->limit_, limit);
  return interest;
}

bool LeaseCache::CheckInterest(const InterestPointer& interest) {
  if (!interest || interest->IsRevoked()) return false;
  if (!IsNarrowGroup(interest->group_)) RenewIfAgeing(*interest->shard_, interest->group_);
  return GetTime() < interest->GetExpiry();
}

void LeaseCache::RenewAgeingLease(InodeId inode) { RenewIfAgeing(GetShard(inode), inode); }

void LeaseCache::RenewIfAgeing(Shard& shard, InodeId inode) {
  if (!shard.is_renewing && shard.expiry < GetTime() + kLeaseDuration / 2) {
    scope_.Spawn(RenewLease(inode));
  }
}

Task<> LeaseCache::RenewExpiredLease(InterestPointer interest) {
  if (!interest || CheckInterest(interest) || interest->IsRevoked()) co_return;
  if (interest->shard_->is_renewing) co_await interest->shard_->renewed.Wait();
}

void LeaseCache::RevokeInterest(InodeId group) {
  MarkChanged(group);
  if (const auto known = GetShard(group).interests.extract(group)) {
    known.mapped().lock()->shard_ = nullptr;
  }
}

void LeaseCache::MarkChanged(InodeId group) {
  Shard& shard = GetShard(group);
  if (!shard.reads.empty()) shard.change_ticks[group] = TakeTick();
}

void LeaseCache::MarkInodeChanged(const Inode& inode) {
  MarkChanged(inode.cache_group);
  MarkChanged(GetNarrowGroup(inode.id));
}

LeaseCache::Shard& LeaseCache::GetShard(InodeId inode) {
  const ShardId id = router_.GetShardMap()->GetMetadataShard(inode).id;
  Shard& shard = shards_[id];
  shard.id = id;
  return shard;
}

ReadHeader LeaseCache::MakeHeader() {
  std::erase_if(silent_owner_expiries_, [](const auto& item) { return item.second < GetTime(); });
  ReadHeader header{mount_};
  for (const auto& [owner, expiry] : silent_owner_expiries_) {
    const Duration age = GetTime() + kSilentOwnerRetention - expiry;
    header.silent_owners.push_back({owner, static_cast<uint32_t>(age / 1ms)});
  }
  return header;
}

// After a failure the lease stays expired, and the next read reports the error.
Task<> LeaseCache::RenewLease(InodeId group) {
  Read read(*this, group);
  read.shard_.is_renewing = true;
  std::ignore = co_await read.Call(RenewLeaseRequest{});
  read.shard_.is_renewing = false;
  read.shard_.renewed.NotifyAll();
}

}  // namespace hivefs
