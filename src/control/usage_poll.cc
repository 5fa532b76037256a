#include "control/usage_poll.h"

#include "async/wait.h"

namespace hivefs {

Task<Status> UsagePoll::PollShard(ShardId shard, bool is_linearizable) {
  ShardReport& report = reports_[shard];
  const Semaphore::Permit permit = co_await report.mutex.Acquire();
  const ShardUsageReply reply = HIVEFS_CO_TRY(
      co_await router_.Call(shard, GetShardUsageRequest{report.cursor, is_linearizable}));
  if (report.cursor.leader_id == 0) ++answered_shard_count_;
  if (reply.cursor.leader_id != report.cursor.leader_id) {
    for (const auto& [project, usage] : Usages(report.usages)) ReplaceUsage(report, project, {});
    ++change_count_;
  }
  for (const auto& [project, usage] : reply.usages) ReplaceUsage(report, project, usage);
  report.cursor = reply.cursor;
  co_return Status();
}

Task<bool> UsagePoll::PollAllShards(Duration timeout) {
  std::vector<Task<Status>> polls;
  for (const ShardInfo& shard : router_.GetShardMap()->metadata_shards)
    polls.push_back(PollShard(shard.id, /*is_linearizable=*/true));
  const std::optional<Status> status = co_await AwaitFor(timeout, AwaitAllOk(std::move(polls)));
  co_return status && status->ok();
}

bool UsagePoll::IsComplete() const {
  return answered_shard_count_ == router_.GetShardMap()->metadata_shards.size();
}

ProjectUsage UsagePoll::GetTotal(ProjectId project) const {
  const auto found = totals_.find(project);
  return found == totals_.end() ? ProjectUsage{} : found->second;
}

void UsagePoll::ReplaceUsage(ShardReport& report, ProjectId project, const ProjectUsage& usage) {
  ProjectUsage& total = totals_[project];
  total.AddUsage(std::exchange(report.usages[project], usage), -1);
  total.AddUsage(usage, 1);
  if (total == ProjectUsage{}) totals_.erase(project);
  if (usage == ProjectUsage{}) report.usages.erase(project);
  ++change_count_;
}

}  // namespace hivefs
