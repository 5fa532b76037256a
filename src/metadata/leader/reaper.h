#pragma once

#include <map>

#include "async/semaphore.h"
#include "metadata/leader/host_caller.h"
#include "metadata/leader/shard_context.h"

namespace hivefs::metadata {

inline constexpr Duration kSilentHolderTimeout = 1h;

// A leader's removal of orphans, detached extent pages and obsolete deltas, periodically and on
// request. After a grace period, a silent host holds only the orphans that it has reported open,
// for at most kSilentHolderTimeout.
class Reaper {
 public:
  Reaper(const ShardContext& context, HostCaller& hosts);

  Task<Result<EmptyReply>> Handle(ReapOrphansRequest request);

 private:
  using HolderMap = std::map<InodeId, std::vector<JournalId>>;

  Task<> RunPeriodically();
  Task<> RunPeriodicPass();
  // Sends the removals of QueueRepairs to their shards, and reports its other steps as a loss.
  Task<Status> SendRepairs();
  Task<HolderMap> FindHolders(const std::vector<InodeId>& orphans, bool is_first_page);
  // Returns false if a silent host's grace period postponed the removal of orphans.
  Task<Result<bool>> RunPass(bool is_requested);
  void UpdateSilences();
  bool IsAnyHostInGracePeriod(bool is_requested, bool may_postpone) const;
  Task<Status> ReapOrphans(const std::vector<InodeId>& orphans, HolderMap holders);
  std::vector<JournalId> GetRecordedHolders(InodeId orphan);

  const ShardContext& context_;
  HostCaller& hosts_;
  const TimePoint start_time_ = GetTime();
  std::map<InodeId, TimePoint> postponement_start_times_;  // Of the last pass's orphans.
  size_t host_count_ = 0;
  TimePoint next_early_pass_time_;
  std::map<JournalId, TimePoint> silence_start_times_;
  Semaphore mutex_{1};
  TaskScope scope_;
};

}  // namespace hivefs::metadata
