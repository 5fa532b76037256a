#pragma once

#include <absl/container/flat_hash_map.h>
#include <spdlog/spdlog.h>

#include <list>
#include <map>
#include <memory>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "protocol/metadata.h"
#include "rpc/shard_router.h"

namespace hivefs {

// The host's side of the caching rules in protocol/metadata.h.
class LeaseCache {
  struct Shard;

 public:
  // The right to cache the state of one group. Every cached item holds one.
  class Interest {
   public:
    Interest(Shard& shard, InodeId group) : shard_(&shard), group_(group) {}
    Interest(const Interest&) = delete;
    Interest& operator=(const Interest&) = delete;
    ~Interest();

    bool IsRevoked() const { return shard_ == nullptr; }
    // The end of the lease, or a time in the past if the interest is revoked.
    TimePoint GetExpiry() const;

   private:
    friend class LeaseCache;

    Shard* shard_;
    InodeId group_;
    TimePoint limit_;  // No renewal extends a narrow interest.
  };
  using InterestPointer = std::shared_ptr<Interest>;

  // One read request. Its reply is not cacheable for a group that has changed since its start.
  class Read {
   public:
    // The request goes to the shard of `inode`.
    Read(LeaseCache& cache, InodeId inode);
    Read(const Read&) = delete;
    Read& operator=(const Read&) = delete;
    ~Read();

    template <typename Request>
    Task<Result<typename Request::Reply>> Call(Request request) {
      spdlog::trace("{} on shard {}", Request::kMethod.name, shard_.id);
      request.header = cache_.MakeHeader();
      auto reply = HIVEFS_CO_TRY(co_await cache_.router_.Call(shard_.id, request));
      if constexpr (std::is_same_v<typename Request::Reply, LeaseGrant>) {
        ApplyGrant(reply);
      } else {
        ApplyGrant(reply.lease);
      }
      co_return reply;
    }

    // Returns nullptr unless the part of the reply that belongs to `group` may be cached.
    InterestPointer GetInterest(InodeId group, bool is_cacheable);
    uint64_t start_tick() const { return start_tick_; }
    TimePoint start_time() const { return start_time_; }

   private:
    friend class LeaseCache;

    void ApplyGrant(const LeaseGrant& grant);

    LeaseCache& cache_;
    Shard& shard_;
    const std::list<Read*>::iterator position_;
    const uint64_t start_tick_;
    const MountId mount_ = cache_.mount_;
    const TimePoint start_time_ = GetTime();
    uint64_t generation_ = 0;
  };

  // The value of `mount` may change. `on_evicted` is called if a shard has evicted its journal.
  LeaseCache(ShardRouter& router, const MountId& mount, std::function<void()> on_evicted)
      : router_(router), mount_(mount), on_evicted_(std::move(on_evicted)) {}

  // True if what is cached under `interest` may be used now. Renews an ageing lease in advance.
  bool CheckInterest(const InterestPointer& interest);
  // Renews the lease if `interest` has expired but is not revoked.
  Task<> RenewExpiredLease(InterestPointer interest);
  // Starts to renew the lease on the shard of `inode`, unless half of it remains.
  void RenewAgeingLease(InodeId inode);
  void RevokeInterest(InodeId group);
  // This host has changed `group`, so the replies of the reads in progress may be outdated.
  void MarkChanged(InodeId group);
  void MarkInodeChanged(const Inode& inode);
  // Advances a logical clock that orders the start of reads with local events.
  uint64_t TakeTick() { return ++last_tick_; }

 private:
  struct Shard {
    ShardId id;
    uint64_t generation = 0;
    TimePoint expiry;
    absl::flat_hash_map<InodeId, std::weak_ptr<Interest>> interests;
    std::list<Read*> reads;  // In the order of their start.
    // The tick of each group's last change. A change before the start of all `reads` may be absent.
    absl::flat_hash_map<InodeId, uint64_t> change_ticks;
    size_t pruned_change_count = 0;  // The size of `change_ticks` after it was last pruned.
    bool is_renewing = false;
    Notifier renewed;
  };

  Shard& GetShard(InodeId inode);
  ReadHeader MakeHeader();
  void RenewIfAgeing(Shard& shard, InodeId inode);
  Task<> RenewLease(InodeId group);

  ShardRouter& router_;
  const MountId& mount_;
  const std::function<void()> on_evicted_;
  std::map<ShardId, Shard> shards_;
  std::map<JournalId, TimePoint> silent_owner_expiries_;
  uint64_t last_tick_ = 0;
  TaskScope scope_;
};

}  // namespace hivefs
