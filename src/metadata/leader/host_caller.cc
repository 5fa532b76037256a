#include "metadata/leader/host_caller.h"

namespace hivefs::metadata {
namespace {

// A stalled owner can still release the inodes that have no uncommitted records.
constexpr Duration kOutOfSpaceTimeout = 1s;
constexpr Duration kMinRecallInterval = 2ms;
// Longer than kRecallReplyTimeout, so that a host that answers in time costs no read barrier.
constexpr Duration kLinkCheckInterval = 450ms;
constexpr Duration kForwardRetryDelay = 400ms;

}  // namespace

Task<> HostCaller::ForwardRecall(ForwardRecallRequest request, Duration delay,
                                 TimePoint retry_deadline,
                                 Promise<std::optional<RecallReply>> outcome) {
  co_await SleepFor(delay);
  const auto map = context_.router.GetShardMap();
  std::vector<Task<>> calls;
  calls.reserve(map->nodes.size());
  for (const NodeInfo& node : map->nodes) {
    calls.push_back(RepeatCall(node.address, request, kForwardRetryDelay, retry_deadline, outcome));
  }
  co_await AwaitAll(std::move(calls));
}

// A congested link or a stall of this node delays a live host's reply, and a read must not then
// return the committed version. The followers' replies to a read barrier have the same delay.
// So has a reply of `reader`, which is the only peer that a sole voter can ask.
Task<> HostCaller::WaitWhileConnected(Duration duration, JournalId reader) {
  for (; duration > 0s; duration -= kLinkCheckInterval) {
    co_await SleepFor(std::min(duration, kLinkCheckInterval));
    // It fails only at the end of the leadership, which cancels the caller.
    std::ignore = co_await context_.replica.AwaitReadBarrier();
    if (reader) co_await PingHost(reader);
  }
}

// Congestion also makes calls fail. A host that has no connection gets no reply to its read.
Task<> HostCaller::PingHost(JournalId journal) {
  RpcEndpoint& endpoint = context_.router.GetEndpoint();
  while (true) {
    const Status status = (co_await endpoint.Call(journal, {}, PingHostRequest{})).status();
    // kNotLeader is the reply of a starting host, which has no handler yet.
    if (status.ok() || status.code() == ErrorCode::kNotLeader || !IsConnected(journal)) co_return;
    co_await SleepFor(kRetryDelay);
  }
}

bool HostCaller::IsConnected(JournalId journal) const {
  return context_.router.GetEndpoint().ListConnectedJournals().contains(journal);
}

Task<Result<JournalId>> HostCaller::RecallForRead(InodeId inode_id, const ReadHeader& header) {
  const std::shared_ptr<const Inode> inode = context_.tables.ShareInode(inode_id);
  const JournalId owner = inode->owner.journal;
  if (!owner || owner == header.mount.journal || context_.tables.GetJournal(owner).is_evicted) {
    co_return JournalId{};
  }
  const RecallOutcome outcome = HIVEFS_CO_TRY(co_await Recall(
      *inode, {}, kOwnerSilenceTimeout, IsReportedSilent(owner, header), header.mount.journal));
  co_return outcome == RecallOutcome::kDraining ? owner : JournalId{};
}

// A report is void if the owner has reached this leader since the silence began.
bool HostCaller::IsReportedSilent(JournalId owner, const ReadHeader& header) const {
  const auto heard = heard_times_.find(owner);
  return std::ranges::any_of(header.silent_owners, [&](const SilentOwner& report) {
    const Duration silence = report.age_ms * 1ms + kOwnerSilenceTimeout - kRecallReplyTimeout;
    return report.journal == owner &&
           (heard == heard_times_.end() || heard->second + silence < GetTime());
  });
}

Task<Status> HostCaller::RecallForChange(JournalId journal, const Steps& steps) {
  for (const Step& step : steps) {
    if (!IsVisibleChange(step)) continue;
    const std::shared_ptr<const Inode> subject = context_.tables.ShareInode(GetSubject(step));
    const Inode& inode = *subject;
    if (!inode.owner.journal || inode.owner.journal == journal) continue;
    const bool for_write = NeedsExclusiveAccess(step);
    const auto* acquire = std::get_if<AcquireOperation>(&step);
    const RecallRequest request{.for_write = for_write,
                                .for_append = acquire != nullptr && acquire->for_append};
    const RecallOutcome outcome = HIVEFS_CO_TRY(co_await Recall(
        inode, request, kBusyOwnerTimeout, /*is_reported_silent=*/false, /*reader=*/{}));
    const bool is_silent = outcome == RecallOutcome::kDraining;
    if (is_silent || (for_write && outcome == RecallOutcome::kDeclined)) {
      co_return Status(
          ErrorCode::kBusy,
          fmt::format("journal {:x} owns inode {} and {}", inode.owner.journal, inode.id,
                      is_silent ? "is silent" : "has it open for writing"),
          static_cast<uint64_t>(is_silent ? BusyReason::kOwnerSilent : BusyReason::kOwnerDeclined));
    }
  }
  co_return Status();
}

Task<Result<RecallOutcome>> HostCaller::Recall(const Inode& inode, RecallRequest request,
                                               Duration silence_timeout, bool is_reported_silent,
                                               JournalId reader) {
  request.inode = {inode.id, inode.owner.generation};
  request.recall_id = GenerateRandom();
  const TimePoint start_time = GetTime();
  TimePoint deadline = start_time + kDrainTimeout;
  while (GetTime() < deadline) {
    const TimePoint next_attempt = GetTime() + kMinRecallInterval;
    const auto reply = co_await Call(inode.owner.journal, request, silence_timeout,
                                     std::exchange(is_reported_silent, false), reader);
    if (context_.tables.ShareInode(inode.id)->owner != inode.owner) {
      co_return RecallOutcome::kReleased;
    }
    if (!reply) break;
    if (reply->outcome == RecallOutcome::kReleased || reply->outcome == RecallOutcome::kDeclined) {
      co_return reply->outcome;
    }
    if (reply->outcome == RecallOutcome::kOutOfSpace &&
        GetTime() >= start_time + kOutOfSpaceTimeout) {
      co_return MakeError(ErrorCode::kNoSpace,
                          "the pool is full, so journal {:x} cannot commit inode {}",
                          inode.owner.journal, inode.id);
    }
    if (reader) deadline = GetTime() + kDrainTimeout;
    co_await SleepUntil(next_attempt);
  }
  co_return RecallOutcome::kDraining;
}

}  // namespace hivefs::metadata
