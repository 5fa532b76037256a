#include "metadata/leader/reaper.h"

#include <spdlog/spdlog.h>

#include "protocol/control.h"

namespace hivefs::metadata {
namespace {

// Each pass calls every connected host, so the interval grows with their number.
constexpr Duration kMinInterval = 5s;
constexpr Duration kIntervalPerHost = 60ms;
constexpr Duration kQueryTimeout = 3s;
// For the later pages of a pass, so that a silent host does not limit the rate of reaping.
constexpr Duration kRepeatedQueryTimeout = 100ms;
constexpr Duration kRetryDelay = 500ms;
// An idle host notices a restarted node only at its next connection probe.
constexpr Duration kReconnectGracePeriod = 20s;
// A periodic pass waits out short partitions, but a series of them must not stop all reaping.
constexpr Duration kSilenceGracePeriod = 1min;
// For each orphan. By then every host has answered a query about it, or has had its grace period.
constexpr Duration kMaxPostponement = 5min;
constexpr size_t kMaxQueryInodeCount = 8192;
// Bounds the work of one ReapCommand, in units of one small file.
constexpr size_t kMaxCommandCost = 1024;
constexpr uint64_t kMappedBytesPerCostUnit = kMiB;

}  // namespace

Reaper::Reaper(const ShardContext& context, HostCaller& hosts) : context_(context), hosts_(hosts) {
  scope_.Spawn(RunPeriodically());
}

Task<> Reaper::RunPeriodically() {
  while (true) {
    co_await SleepFor(std::max<Duration>(kMinInterval, host_count_ * kIntervalPerHost));
    co_await RunPeriodicPass();
  }
}

Task<> Reaper::RunPeriodicPass() {
  next_early_pass_time_ = kNoDeadline;
  const absl::Cleanup allow_next_pass = [this] {
    next_early_pass_time_ = GetTime() + (host_count_ * kIntervalPerHost);
  };
  const auto result = co_await RunPass(/*is_requested=*/false);
  if (!result.ok()) {
    spdlog::debug("shard {}: reaping failed: {}", context_.replica.GetShardId(),
                  result.status().message());
  }
}

Task<Result<EmptyReply>> Reaper::Handle(ReapOrphansRequest request) {
  if (request.is_periodic) {
    if (GetTime() >= next_early_pass_time_) co_await RunPeriodicPass();
    co_return EmptyReply{};
  }
  while (true) {
    const bool is_complete = HIVEFS_CO_TRY(co_await RunPass(/*is_requested=*/true));
    if (is_complete) co_return EmptyReply{};
    co_await SleepFor(kRetryDelay);
  }
}

Task<Result<bool>> Reaper::RunPass(bool is_requested) {
  const Semaphore::Permit permit = co_await mutex_.Acquire();
  UpdateSilences();
  bool is_complete = true;
  auto earlier_start_times = std::exchange(postponement_start_times_, {});
  for (InodeId last; context_.tables.statistics().orphan_count > 0;) {
    std::vector<InodeId> orphans =
        context_.tables.ListInodes(MakeKey(kOrphanTag), last, kMaxQueryInodeCount);
    if (orphans.empty()) break;
    const bool is_first_page = !std::exchange(last, orphans.back());
    const bool is_last_page = orphans.size() < kMaxQueryInodeCount;
    HolderMap holders = co_await FindHolders(orphans, is_first_page);
    UpdateSilences();  // A query can close the connection of a host that has just returned.
    if (IsAnyHostInGracePeriod(is_requested, /*may_postpone=*/!is_requested)) {
      is_complete = false;
      const bool postpones_all = IsAnyHostInGracePeriod(is_requested, /*may_postpone=*/false);
      const TimePoint now = GetTime();
      std::erase_if(orphans, [&](InodeId id) {
        if (holders.contains(id)) return false;
        postponement_start_times_.insert(earlier_start_times.extract(id));
        const TimePoint start_time = postponement_start_times_.try_emplace(id, now).first->second;
        return postpones_all || now < start_time + kMaxPostponement;
      });
    }
    HIVEFS_CO_TRY(co_await ReapOrphans(orphans, std::move(holders)));
    if (is_last_page) break;
  }
  while (HasGarbage(context_.tables)) {
    HIVEFS_CO_TRY(co_await context_.Propose(RemoveGarbageCommand{}));
  }
  if (const Status status = co_await SendRepairs(); !status.ok()) {
    spdlog::warn("shard {}: a repair of the namespace is delayed: {}",
                 context_.replica.GetShardId(), status.message());
  }
  co_return is_complete;
}

// Without orphans, no query notices that a host has returned.
void Reaper::UpdateSilences() {
  const std::set<JournalId> connected = context_.router.GetEndpoint().ListConnectedJournals();
  if (context_.tables.statistics().orphan_count == 0) {
    std::erase_if(silence_start_times_,
                  [&](const auto& item) { return connected.contains(item.first); });
  }
  for (auto& [journal, start_time] : silence_start_times_) {
    if (!connected.contains(journal))
      start_time = std::max(start_time, hosts_.GetLastHeardTime(journal));
  }
}

Task<Status> Reaper::SendRepairs() {
  const std::string prefix = MakeKey(kRepairTag);
  for (const std::string& key : context_.tables.ListKeys(prefix, GetPrefixEnd(prefix))) {
    RepairId id{context_.replica.GetShardId(), ParseKeyPart<uint64_t>(key, kFirstPartOffset)};
    for (const Step& step : context_.tables.Find<Steps>(key).value_or(Steps())) {
      if (const auto* entry = std::get_if<EntryStep>(&step); entry != nullptr && !entry->inode) {
        const RepairRequest request{id, step};
        HIVEFS_CO_TRY(
            co_await context_.router.Call(context_.GetShardOf(entry->directory), request));
      } else {
        // A name in the root could expose a private file. The warning asks for `fsck --repair`.
        HIVEFS_CO_TRY(co_await context_.router.Call(kControlShard, RecordLossRequest{}));
      }
      ++id.step_index;
    }
    HIVEFS_CO_TRY(co_await context_.Propose(EndRepairCommand{id.log_index}));
  }
  co_return Status();
}

bool Reaper::IsAnyHostInGracePeriod(bool is_requested, bool may_postpone) const {
  const TimePoint now = GetTime();
  RpcEndpoint& endpoint = context_.router.GetEndpoint();
  const std::set<JournalId> connected = endpoint.ListConnectedJournals();
  return std::ranges::any_of(silence_start_times_, [&](const auto& silence) {
    const auto& [journal, silence_start_time] = silence;
    if (connected.contains(journal)) return now < silence_start_time + kSilentHolderTimeout;
    // A request skips the wait only for a mount that has closed its connection.
    const bool is_awaited = may_postpone || (is_requested && !endpoint.HasJournalClosed(journal));
    return (is_awaited && now < silence_start_time + kSilenceGracePeriod) ||
           (!hosts_.WasHeard(journal) && now < start_time_ + kReconnectGracePeriod);
  });
}

Task<Status> Reaper::ReapOrphans(const std::vector<InodeId>& orphans, HolderMap holders) {
  // An owner would release a closed orphan only after its idle timeout.
  const ReadHeader header;
  std::set<InodeId> stalled_orphans;
  const auto recall = [&](InodeId id) -> Task<> {
    // A silent owner may be evicted next, and the export of its records then needs the content.
    const Status status = (co_await hosts_.RecallForRead(id, header)).status();
    if (status.code() == ErrorCode::kNoSpace) stalled_orphans.insert(id);
  };
  std::vector<Task<>> recalls;
  for (const InodeId id : orphans) {
    if (!holders.contains(id)) recalls.push_back(recall(id));
  }
  co_await AwaitAll(std::move(recalls));

  ReapCommand command;
  size_t cost = 0;
  for (const InodeId id : orphans) {
    const Inode inode = context_.tables.FindInode(id).value_or(Inode{});
    const bool is_removable = !inode.owner.journal && holders[id].empty();
    // In a full pool the owner's uploads may be waiting for the space that this file holds.
    const JournalId owner = inode.owner.journal;
    const bool is_discarded = owner && stalled_orphans.contains(id) && holders[id].empty() &&
                              inode.IsRegularFile() && !inode.is_discarded &&
                              !silence_start_times_.contains(owner) &&
                              !context_.tables.GetJournal(owner).is_evicted;
    if (is_discarded) command.discarded_orphans.push_back(id);
    if (is_removable || is_discarded || holders[id] != GetRecordedHolders(id)) {
      command.orphans.emplace_back(id, holders[id]);
      cost += 1 + (inode.attributes.mapped_bytes / kMappedBytesPerCostUnit);
    }
    if (cost >= kMaxCommandCost || (cost > 0 && id == orphans.back())) {
      HIVEFS_CO_TRY(co_await context_.Propose(std::exchange(command, {})));
      cost = 0;
    }
  }
  co_return Status();
}

Task<Reaper::HolderMap> Reaper::FindHolders(const std::vector<InodeId>& orphans,
                                            bool is_first_page) {
  std::vector<JournalId> journals;
  std::vector<Task<std::optional<QueryOpenInodesReply>>> calls;
  const std::set<JournalId> connected = context_.router.GetEndpoint().ListConnectedJournals();
  auto earlier_start_times = std::exchange(silence_start_times_, {});
  auto candidates = context_.tables.ListHostJournals();
  // A host that has reconnected can open files before PresenceMonitor lists it again.
  for (const JournalId id : connected) {
    const JournalState& journal = context_.tables.GetJournal(id);
    if (journal.presence == JournalPresence::kDisconnected) candidates.emplace_back(id, journal);
  }
  for (const auto& [id, journal] : candidates) {
    if (journal.is_evicted) continue;
    const bool was_silent = silence_start_times_.insert(earlier_start_times.extract(id)).inserted;
    if (was_silent && !connected.contains(id)) continue;
    journals.push_back(id);
    const bool has_timed_out = !is_first_page && was_silent;
    calls.push_back(hosts_.Call(id, QueryOpenInodesRequest{orphans},
                                has_timed_out ? kRepeatedQueryTimeout : kQueryTimeout));
  }
  host_count_ = connected.size();
  const auto replies = co_await AwaitAll(std::move(calls));

  HolderMap holders;
  for (size_t index = 0; index < journals.size(); ++index) {
    if (const auto& reply = replies[index]) {
      silence_start_times_.erase(journals[index]);
      for (const InodeId id : reply->open_inodes) holders[id].push_back(journals[index]);
    } else if (connected.contains(journals[index]) ||
               context_.tables.GetJournal(journals[index]).presence == JournalPresence::kPresent) {
      silence_start_times_.try_emplace(journals[index], GetTime());
    }
  }
  if (silence_start_times_.empty()) co_return holders;
  for (const InodeId id : orphans) {
    for (const JournalId holder : GetRecordedHolders(id)) {
      const auto start = silence_start_times_.find(holder);
      if (start != silence_start_times_.end() && GetTime() < start->second + kSilentHolderTimeout) {
        holders[id].push_back(holder);
      }
    }
  }
  co_return holders;
}

std::vector<JournalId> Reaper::GetRecordedHolders(InodeId orphan) {
  return context_.tables.Find<std::vector<JournalId>>(MakeKey(kOrphanTag, orphan))
      .value_or(std::vector<JournalId>());
}

}  // namespace hivefs::metadata
