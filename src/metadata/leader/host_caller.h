#pragma once

#include <set>

#include "async/wait.h"
#include "metadata/leader/shard_context.h"
#include "protocol/host_callbacks.h"

namespace hivefs::metadata {

// A leader's calls to hosts. It remembers silent hosts, so that each costs one full timeout.
class HostCaller {
 public:
  explicit HostCaller(const ShardContext& context) : context_(context) {}

  void MarkAlive(JournalId journal) {
    silent_journals_.erase(journal);
    heard_times_[journal] = GetTime();
  }
  void ForgetHost(JournalId journal) {
    silent_journals_.erase(journal);
    heard_times_.erase(journal);
  }
  // Whether the host has reached this leader at all.
  bool WasHeard(JournalId journal) const { return heard_times_.contains(journal); }
  TimePoint GetLastHeardTime(JournalId journal) const {
    return WasHeard(journal) ? heard_times_.at(journal) : TimePoint{};
  }

  // Retries until `timeout`, or makes one short attempt if the host is known to be silent.
  // Returns nullopt if it is silent. `reader` is the host whose read awaits the outcome, if any.
  // A recall that gets no direct reply is also sent through every node, so that an owner counts as
  // silent only if no node reaches it.
  template <typename Request>
  Task<std::optional<typename Request::Reply>> Call(JournalId journal, Request request,
                                                    Duration timeout,
                                                    bool is_reported_silent = false,
                                                    JournalId reader = {}) {
    const bool was_silent = is_reported_silent || silent_journals_.contains(journal);
    // After this node's restart, a live host needs time to connect again.
    const TimePoint earliest_deadline = start_time_ + timeout;
    const Promise<std::optional<typename Request::Reply>> outcome;
    TaskScope scope;
    scope.Spawn([&]() -> Task<> {
      co_await WaitWhileConnected(
          std::max(earliest_deadline - GetTime(), is_reported_silent ? kProbeTimeout : timeout),
          reader);
      outcome.SetValue(std::nullopt);
    });
    const TimePoint retry_deadline = was_silent ? earliest_deadline : kNoDeadline;
    scope.Spawn([&]() -> Task<> {
      std::vector<Task<>> routes;
      routes.push_back(RepeatCall(journal, request, kRetryDelay, retry_deadline, outcome));
      if constexpr (std::is_same_v<Request, RecallRequest>) {
        routes.push_back(ForwardRecall({journal, request}, was_silent ? 0s : kRecallReplyTimeout,
                                       retry_deadline, outcome));
      }
      co_await AwaitAll(std::move(routes));
      outcome.SetValue(std::nullopt);
    });
    auto reply = co_await outcome.GetFuture();
    if (reply) {
      MarkAlive(journal);
    } else if (!reader || IsConnected(reader)) {  // Otherwise the link is unchecked.
      silent_journals_.insert(journal);
    }
    co_return reply;
  }

  // Makes the writes of another host that owns the inode visible. Returns it if it is silent.
  // Fails with kNoSpace if a full pool keeps it from committing.
  Task<Result<JournalId>> RecallForRead(InodeId inode_id, const ReadHeader& header);
  // Recalls the subjects of `steps` from other owners, or fails with kBusy or kNoSpace.
  Task<Status> RecallForChange(JournalId journal, const Steps& steps);

 private:
  static constexpr Duration kProbeTimeout = 2 * kRecallReplyTimeout;
  static constexpr Duration kRetryDelay = 50ms;

  // Sets `outcome` to the first reply. Returns without one if a call fails after `retry_deadline`.
  template <typename Request>
  Task<> RepeatCall(Destination destination, Request request, Duration retry_delay,
                    TimePoint retry_deadline,
                    Promise<std::optional<typename Request::Reply>> outcome) {
    while (true) {
      auto reply = co_await context_.router.GetEndpoint().Call(destination, {}, request);
      if (reply.ok()) co_return outcome.SetValue(*std::move(reply));
      if (GetTime() >= retry_deadline) co_return;
      co_await SleepFor(retry_delay);
    }
  }
  // After `delay`, runs RepeatCall for each node.
  Task<> ForwardRecall(ForwardRecallRequest request, Duration delay, TimePoint retry_deadline,
                       Promise<std::optional<RecallReply>> outcome);
  // Waits for `duration`, not counting the time in which this node's own messages are delayed.
  Task<> WaitWhileConnected(Duration duration, JournalId reader);
  // Returns once the host has replied, or has no connection.
  Task<> PingHost(JournalId journal);
  bool IsConnected(JournalId journal) const;
  bool IsReportedSilent(JournalId owner, const ReadHeader& header) const;
  // Returns kDraining if the owner is silent or does not finish.
  Task<Result<RecallOutcome>> Recall(const Inode& inode, RecallRequest request,
                                     Duration silence_timeout, bool is_reported_silent,
                                     JournalId reader);

  const ShardContext& context_;
  const TimePoint start_time_ = GetTime();
  std::set<JournalId> silent_journals_;
  absl::flat_hash_map<JournalId, TimePoint> heard_times_;
};

}  // namespace hivefs::metadata
