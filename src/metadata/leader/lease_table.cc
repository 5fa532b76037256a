#include "metadata/leader/lease_table.h"

#include "async/wait.h"
#include "metadata/leader/leadership_window.h"
#include "protocol/host_callbacks.h"

namespace hivefs::metadata {
namespace {

// The margin covers clock rate differences and the kernel's rounding of cache timeouts.
constexpr Duration kLeaderLeaseDuration = kLeaseDuration + 30ms;
constexpr Duration kRetryDelay = 50ms;
// Longer than a revocation can take.
constexpr Duration kContentionDuration = 2 * kLeaseDuration;
constexpr Duration kIdleHostTimeout = 30min;
constexpr size_t kMaxPendingGroupCount = 1024;
constexpr size_t kMaxInterestCount = 500'000;
constexpr size_t kMinHostInterestCount = 512;
// A larger handover would delay the control messages of a slow link.
constexpr size_t kMaxHandoverInterestCount = 65'536;
constexpr int kGenerationCounterBits = 20;

}  // namespace

LeaseTable::Change::Change(LeaseTable& table, JournalId writer, std::vector<InodeId> groups)
    : table_(table), writer_(writer), groups_(std::move(groups)) {
  table_.RemoveExpiredNarrowInterests();
  for (const InodeId group_id : groups_) {
    Group& group = table_.groups_[group_id];
    ++group.change_count;
    if (std::exchange(group.last_writer, writer) != writer) {
      group.contention_end = GetTime() + kContentionDuration;
    }
    for (const auto& [holder, expiry] : std::vector(group.holders.begin(), group.holders.end())) {
      if (holder == writer) continue;
      if (!group.is_contended) table_.scope_.Spawn(table_.MarkContended(group_id));
      table_.scope_.Spawn(table_.RevokeInterest(holder, group_id));
    }
  }
}

LeaseTable::Change::~Change() {
  for (const InodeId group_id : groups_) {
    --table_.groups_.at(group_id).change_count;
    table_.RemoveGroupIfUnused(group_id);
  }
}

Task<> LeaseTable::Change::AwaitRevocations() {
  if (!groups_.empty()) co_await table_.inherited_.RevokeInterests(writer_, groups_);
  for (const InodeId group_id : groups_) {
    Group& group = table_.groups_.at(group_id);
    while (group.revoked_holders.size() > group.revoked_holders.count(writer_)) {
      co_await group.revoked.Wait();
    }
  }
}

LeaseTable::LeaseTable(RpcEndpoint& endpoint, ShardId shard)
    : endpoint_(endpoint),
      shard_(shard),
      inherited_(endpoint, shard, GetTime() + kLeaderStartDelay + kLeaderLeaseDuration) {}

void LeaseTable::EnableGrants(uint64_t log_index, uint32_t nonce) {
  last_generation_ =
      (log_index << kGenerationCounterBits) + (nonce % (1U << (kGenerationCounterBits - 1)));
}

LeaseGrant LeaseTable::GrantLease(JournalId journal) {
  if (!journal || last_generation_ == 0) return {};
  RemoveExpiredNarrowInterests();
  RemoveIdleHosts();
  // A grant lists every pending invalidation, so their number must be bounded. A host with more
  // gets no lease until it has acknowledged them, or until its lease expires and it loses its
  // cache.
  if (const Host& host = hosts_[journal]; host.pending_groups.size() > kMaxPendingGroupCount) {
    if (GetTime() < host.expiry) return {};
    RemoveHost(journal);
  }
  Host& host = hosts_[journal];
  if (host.generation == 0) host.generation = ++last_generation_;
  host.expiry = GetTime() + kLeaderLeaseDuration;
  LeaseGrant grant{.generation = host.generation};
  for (const auto& [group_id, serial] : host.pending_groups) {
    grant.invalidated_groups.push_back(group_id);
  }
  // The grant can be lost, so only an acknowledged call clears the pending groups.
  if (!host.pending_groups.empty() && host.call_count == 0) {
    scope_.Spawn([this, journal, groups = grant.invalidated_groups]() -> Task<> {
      co_await SendInvalidations(journal, groups);
    });
  }
  return grant;
}

bool LeaseTable::AddInterest(JournalId journal, InodeId group_id) {
  const auto found = hosts_.find(journal);
  if (found == hosts_.end() || found->second.pending_groups.size() > kMaxPendingGroupCount) {
    return false;
  }
  Host& host = found->second;
  Group& group = groups_[group_id];
  if (group.change_count > 0) return false;
  const bool is_holder = group.holders.contains(journal);
  if (group.is_contended && !is_holder) return false;
  if (IsNarrowGroup(group_id)) {
    group.holders[journal] = host.expiry;
    narrow_interests_.push_back({host.expiry, journal, group_id});
    return true;
  }
  if (is_holder) return true;
  if (host.groups.size() >= std::max(kMinHostInterestCount, kMaxInterestCount / hosts_.size())) {
    const auto next = host.groups.upper_bound(group_id);
    scope_.Spawn(RevokeInterest(journal, next != host.groups.end() ? *next : *host.groups.begin()));
  }
  group.holders.try_emplace(journal);
  host.groups.insert(group_id);
  return true;
}

std::optional<HandOverLeasesRequest> LeaseTable::MakeHandover(uint64_t term) const {
  HandOverLeasesRequest handover{.term = term};
  inherited_.ExtendHandover(handover);
  for (const auto& [journal, host] : hosts_) {
    if (host.expiry <= GetTime()) continue;
    for (const InodeId group_id : host.groups)
      AddHeldInterest(journal, group_id, host.expiry, handover);
    for (const auto& [group_id, serial] : host.pending_groups)
      AddHeldInterest(journal, group_id, host.expiry, handover);
  }
  for (const NarrowInterest& interest : narrow_interests_)
    AddHeldInterest(interest.journal, interest.group, interest.expiry, handover);
  size_t interest_count = 0;
  for (const auto& [journal, lease] : handover.leases) interest_count += lease.groups.size();
  if (interest_count > kMaxHandoverInterestCount) return std::nullopt;
  return handover;
}

Task<> LeaseTable::RevokeInterest(JournalId journal, InodeId group_id) {
  Host& host = hosts_[journal];  // RemoveHost leaves its expired narrow interests.
  Group& group = groups_.at(group_id);
  // Later grants carry the invalidation, so they do not extend this wait.
  const TimePoint expiry = host.expiry;
  if (GetTime() >= expiry && host.pending_groups.size() >= kMaxPendingGroupCount) {
    RemoveHost(journal);
    co_return;
  }
  host.groups.erase(group_id);
  host.pending_groups[group_id] = ++last_invalidation_serial_;
  group.holders.erase(journal);
  group.revoked_holders.insert(journal);
  while (GetTime() < expiry) {
    if (co_await AwaitUntil(expiry, SendInvalidations(journal, {group_id})) == true) break;
    co_await SleepUntil(std::min(expiry, GetTime() + kRetryDelay));
  }
  auto& remaining = group.revoked_holders;
  remaining.erase(remaining.find(journal));
  if (remaining.empty() || *remaining.begin() == *remaining.rbegin()) group.revoked.NotifyAll();
  RemoveGroupIfUnused(group_id);
}

Task<bool> LeaseTable::SendInvalidations(JournalId journal, std::vector<InodeId> groups) {
  const auto found = hosts_.find(journal);
  if (found == hosts_.end()) co_return true;
  // RemoveHost keeps the entry of a host with calls in progress.
  Host& host = found->second;
  const uint64_t serial = last_invalidation_serial_;
  ++host.call_count;
  const absl::Cleanup end_call = [&] { --host.call_count; };
  const auto reply = co_await endpoint_.Call(journal, {}, InvalidateRequest{shard_, groups});
  if (!reply.ok()) co_return false;
  for (const InodeId group_id : groups) {
    const auto pending = host.pending_groups.find(group_id);
    if (pending != host.pending_groups.end() && pending->second <= serial) {
      host.pending_groups.erase(pending);
    }
  }
  co_return true;
}

Task<> LeaseTable::MarkContended(InodeId group_id) {
  Group& group = groups_.at(group_id);
  group.is_contended = true;
  group.contention_end = GetTime() + kContentionDuration;
  while (GetTime() < group.contention_end) co_await SleepUntil(group.contention_end);
  group.is_contended = false;
  RemoveGroupIfUnused(group_id);
}

// The host's lease has expired. Its next grant has a new generation.
void LeaseTable::RemoveHost(JournalId journal) {
  Host& host = hosts_.at(journal);
  for (const InodeId group_id : host.groups) {
    groups_.at(group_id).holders.erase(journal);
    RemoveGroupIfUnused(group_id);
  }
  host = Host{.call_count = host.call_count};
  if (host.call_count == 0) hosts_.erase(journal);
}

void LeaseTable::RemoveIdleHosts() {
  const TimePoint now = GetTime();
  if (now < next_idle_check_) return;
  next_idle_check_ = now + kIdleHostTimeout;
  std::vector<JournalId> idle_journals;
  for (const auto& [journal, host] : hosts_) {
    if (host.expiry + kIdleHostTimeout < now) idle_journals.push_back(journal);
  }
  for (const JournalId journal : idle_journals) RemoveHost(journal);
}

void LeaseTable::RemoveExpiredNarrowInterests() {
  const TimePoint now = GetTime();
  for (; !narrow_interests_.empty() && narrow_interests_.front().expiry <= now;
       narrow_interests_.pop_front()) {
    const NarrowInterest& interest = narrow_interests_.front();
    const auto group = groups_.find(interest.group);
    if (group == groups_.end()) continue;
    auto& holders = group->second.holders;
    const auto holder = holders.find(interest.journal);
    if (holder != holders.end() && holder->second <= now) holders.erase(holder);
    RemoveGroupIfUnused(interest.group);
  }
}

void LeaseTable::RemoveGroupIfUnused(InodeId group_id) {
  const Group& group = groups_.at(group_id);
  if (group.holders.empty() && group.change_count == 0 && group.revoked_holders.empty() &&
      !group.is_contended) {
    groups_.erase(group_id);
  }
}

}  // namespace hivefs::metadata
