#include "client/kernel/reply_tracker.h"

#include <algorithm>
#include <cerrno>

#include "async/wait.h"
#include "protocol/metadata.h"

namespace hivefs {
namespace {

// The margins of grants and leases cover a reply that is applied within this time.
constexpr Duration kMaxApplyDelay = 5ms;
// Any other reply is withdrawn this long before its grant expires.
constexpr Duration kWithdrawalLeadTime = 300ms;
constexpr Duration kPollInterval = 50ms;
constexpr Duration kMaxKernelTimeout = kLeaseDuration + 30ms;

bool RefersTo(const EntryReply& entry, InodeId id) {
  return entry.parent == id || entry.target.inode == id || entry.target.cache_group == id;
}

void MarkWithdrawn(const std::vector<ReplyTracker::GuardedEntryPointer>& entries) {
  for (const auto& entry : entries) {
    entry->is_withdrawn = true;
    entry->changed.NotifyAll();
  }
}

}  // namespace

void ReplyTracker::RecordReply(pid_t thread, const EntryReply& entry) {
  if (entry.valid_until == TimePoint{} && entry.target.valid_until == TimePoint{}) return;
  ReplyPointer& reply = unconfirmed_replies_[thread];
  if (!reply) reply = std::make_shared<Reply>(Reply{.thread = thread});
  for (const TimePoint expiry : {entry.valid_until, entry.target.valid_until}) {
    if (expiry != TimePoint{}) reply->first_expiry = std::min(reply->first_expiry, expiry);
  }
  reply->entries.push_back(entry);
  if (entry.valid_until != TimePoint{} && S_ISDIR(entry.target.attributes.mode)) {
    naming_replies_[entry.target.inode].push_back(reply);
  }
  if (!std::exchange(is_timer_running_, true)) scope_.Spawn(WithdrawAgeingReplies());
}

void ReplyTracker::ConfirmReply(pid_t thread) {
  auto found = unconfirmed_replies_.extract(thread);
  if (!found) return;
  Reply& reply = *found.mapped();
  reply.is_applied = true;
  if (reply.is_withdrawing || GetTime() > reply.send_time + kMaxApplyDelay) {
    late_replies_.push_back(std::move(found.mapped()));
  }
}

// A reply wakes its thread, which then runs for microseconds, and does not sleep interruptibly,
// until it has applied the reply. One advance of its CPU time could be an interrupt or steal time.
bool ReplyTracker::CheckApplied(Reply& reply) {
  if (reply.is_applied) return true;
  const ThreadProgress progress = probe_(reply.thread);
  if (!reply.cpu_time) reply.cpu_time = progress.cpu_time;
  if (progress.cpu_time >= *reply.cpu_time + 1ms) {
    reply.cpu_time = progress.cpu_time;
    ++reply.cpu_advance_count;
  }
  reply.is_applied = progress.is_idle || reply.cpu_advance_count >= 2;
  return reply.is_applied;
}

Task<> ReplyTracker::WithdrawReplies(InodeId id) {
  const auto refers_to_id = [id](const EntryReply& entry) { return RefersTo(entry, id); };
  const std::vector<ReplyPointer> replies = StartWithdrawals(
      [&](const Reply& reply) { return std::ranges::any_of(reply.entries, refers_to_id); });
  for (const ReplyPointer& reply : replies) reply->is_revoked = true;
  for (const ReplyPointer& reply : replies) {
    while (!reply->is_harmless) co_await reply->became_harmless.Wait();
  }
}

std::vector<ReplyTracker::ReplyPointer> ReplyTracker::StartWithdrawals(
    const std::function<bool(const Reply&)>& matches) {
  std::vector<ReplyPointer> replies;
  const auto add_reply = [&](const ReplyPointer& reply) {
    if (!reply->is_harmless && matches(*reply)) replies.push_back(reply);
  };
  for (const auto& [thread, reply] : unconfirmed_replies_) add_reply(reply);
  std::ranges::for_each(late_replies_, add_reply);
  for (const ReplyPointer& reply : replies) {
    if (!std::exchange(reply->is_withdrawing, true)) scope_.Spawn(WithdrawReply(reply));
  }
  return replies;
}

Task<> ReplyTracker::WithdrawAgeingReplies() {
  while (!unconfirmed_replies_.empty() || !late_replies_.empty()) {
    co_await SleepFor(kPollInterval);
    const TimePoint horizon = GetTime() + kWithdrawalLeadTime;
    StartWithdrawals([horizon](const Reply& reply) { return reply.first_expiry <= horizon; });
    absl::erase_if(unconfirmed_replies_, [](const auto& item) {
      const Reply& reply = *item.second;
      return reply.is_harmless && (reply.is_applied || !reply.entries.front().may_revalidate);
    });
    late_replies_.remove_if([](const ReplyPointer& reply) { return reply->is_harmless; });
    absl::erase_if(naming_replies_, [](const auto& item) {
      return std::ranges::all_of(item.second, [](const auto& reply) { return reply.expired(); });
    });
  }
  is_timer_running_ = false;
}

Task<> ReplyTracker::WithdrawReply(ReplyPointer reply) {
  std::vector<GuardedEntryPointer> entries;
  for (const EntryReply& entry : reply->entries) {
    // If the kernel has the inode, this also makes it discard the attributes in the reply.
    InvalidateAttributes(entry.target);
    if (entry.parent) entries.push_back(std::make_shared<GuardedEntry>(GuardedEntry{entry}));
  }
  if (!entries.empty()) {
    const Future<> expired = StartExpiry(reply, entries);
    while (!co_await AwaitFor(kGuardDelay, expired)) {
      if (!reply->is_revoked && GetTime() + kMinGrantDuration < reply->first_expiry) continue;
      scope_.Spawn(GuardEntries(entries, expired));
      break;
    }
  }
  reply->is_harmless = true;
  reply->became_harmless.NotifyAll();
}

void ReplyTracker::RecordMove(InodeId inode, InodeId parent, const std::string& name) {
  const auto has_old_name = [&](const EntryReply& old) {
    return old.target.inode == inode && old.valid_until != TimePoint{} &&
           (old.parent != parent || old.name != name);
  };
  const auto found = naming_replies_.find(inode);
  if (found == naming_replies_.end()) return;
  std::erase_if(found->second, [](const auto& reply) { return reply.expired(); });
  // An entry that was applied late keeps its timeout, and the withdrawal would miss it.
  bool is_late = false;
  for (const std::weak_ptr<Reply>& naming_reply : found->second) {
    const ReplyPointer reply = naming_reply.lock();
    if (!std::ranges::any_of(reply->entries, has_old_name)) continue;
    const EntryReply& old = reply->entries.front();
    if (reply->is_applied || !old.may_revalidate) {
      is_late = true;
      continue;
    }
    const auto moved = std::make_shared<GuardedEntry>(GuardedEntry{old});
    moved->is_instantiated = true;
    moved->reply.parent = parent;
    moved->reply.name = name;
    scope_.Spawn(GuardEntries({moved}, StartExpiry(reply, {moved})));
  }
  if (is_late && cache_ != nullptr)
    GuardNames(parent, {{name, {inode}}}, cache_->InvalidateEntries(parent, {name}));
}

void ReplyTracker::GuardNames(InodeId directory, const std::map<std::string, NameGrant>& grants,
                              Future<> expired) {
  std::vector<GuardedEntryPointer> entries;
  for (const auto& [name, grant] : grants) {
    const EntryReply reply{.target = {grant.inode}, .parent = directory, .name = name};
    entries.push_back(
        std::make_shared<GuardedEntry>(GuardedEntry{.reply = reply, .is_instantiated = true}));
  }
  const Future<> withdrawn = scope_.Submit([entries, expired = std::move(expired)]() -> Task<> {
    co_await AwaitFor(kMaxKernelTimeout, expired);
    MarkWithdrawn(entries);
  });
  scope_.Spawn(GuardEntries(std::move(entries), withdrawn));
}

Task<> ReplyTracker::GuardEntries(std::vector<GuardedEntryPointer> entries, Future<> expired) {
  const InodeId directory = entries.front()->reply.parent;
  std::ranges::copy(entries, std::back_inserter(guarded_entries_[directory]));
  revoke_directory_(directory);
  co_await expired;
  std::vector<GuardedEntryPointer>& remaining = guarded_entries_[directory];
  std::erase_if(remaining, [](const GuardedEntryPointer& entry) { return entry->is_withdrawn; });
  if (remaining.empty()) guarded_entries_.erase(directory);
  if (guarded_entries_.empty()) refused_threads_.clear();
}

Future<> ReplyTracker::StartExpiry(ReplyPointer reply, std::vector<GuardedEntryPointer> entries) {
  return scope_.Submit([this, reply = std::move(reply), entries = std::move(entries)] {
    return ExpireNames(reply, entries);
  });
}

Task<> ReplyTracker::ExpireNames(ReplyPointer reply, std::vector<GuardedEntryPointer> entries) {
  const EntryReply& first = entries.front()->reply;
  std::vector<std::string> names;
  names.reserve(entries.size());
  for (const GuardedEntryPointer& entry : entries) names.push_back(entry->reply.name);
  const auto expire_names = [&] {
    return cache_ != nullptr ? cache_->InvalidateEntries(first.parent, names)
                             : MakeReadyFuture(Unit{});
  };
  const auto mark_instantiated = [&] {
    for (const GuardedEntryPointer& entry : entries) {
      if (!entry->is_instantiated) InvalidateAttributes(entry->reply.target);
      entry->is_instantiated = true;
      entry->changed.NotifyAll();
    }
  };
  std::optional<Future<>> expired;
  for (Duration delay = 1ms; !CheckApplied(*reply); delay = std::min(2 * delay, kPollInterval)) {
    if (!expired) expired = expire_names();
    if (entries.front()->is_instantiated) {
      co_await SleepFor(delay);
    } else if (co_await AwaitFor(delay, *expired)) {
      // A notification takes the directory's lock, which only a revalidation does not hold.
      mark_instantiated();
      if (!first.may_revalidate) co_return MarkWithdrawn(entries);
    }
  }
  mark_instantiated();
  for (const GuardedEntryPointer& entry : entries) entry->is_applied = true;
  co_await AwaitFor(kMaxKernelTimeout, expire_names());
  MarkWithdrawn(entries);
}

std::vector<ReplyTracker::GuardedEntryPointer> ReplyTracker::ListGuardedEntries(
    InodeId directory) const {
  const auto found = guarded_entries_.find(directory);
  return found == guarded_entries_.end() ? std::vector<GuardedEntryPointer>() : found->second;
}

Task<Status> ReplyTracker::CorrectEntry(GuardedEntryPointer entry, const Inode* current,
                                        pid_t thread) {
  const AttributeReply& granted = entry->reply.target;
  const bool has_same_inode = granted.inode == (current != nullptr ? current->id : InodeId{});
  if (has_same_inode && (current == nullptr || current->version == granted.version)) {
    co_return Status();
  }
  // A detached entry cannot be renewed. The kernel itself detaches one that it finds to be wrong.
  const bool needs_removal = !has_same_inode && entry->reply.may_revalidate;
  if (needs_removal && !entry->is_withdrawn && cache_ != nullptr) {
    scope_.Spawn([this, entry]() -> Task<> {
      co_await cache_->RemoveEntry(entry->reply.parent, entry->reply.name);
      MarkWithdrawn({entry});
    });
  }
  const TimePoint deadline = GetTime() + 2 * kMaxKernelTimeout;
  while (!entry->is_withdrawn && (!has_same_inode || !entry->is_instantiated)) {
    if (co_await AwaitUntil(entry->is_applied ? kNoDeadline : deadline, entry->changed.Wait()) ||
        entry->is_applied)
      continue;
    // After ESTALE the kernel unlocks the directory, and repeats the walk without cached names.
    if (std::ranges::count(refused_threads_, thread) > 0) break;
    refused_threads_.push_back(thread);
    co_return Status::FromErrno(ESTALE, "a kernel lock delays the removal of an outdated entry");
  }
  co_return Status();
}

void ReplyTracker::InvalidateAttributes(const AttributeReply& reply) {
  if (cache_ != nullptr && reply.valid_until != TimePoint{})
    cache_->InvalidateAttributes(reply.inode);
}

}  // namespace hivefs
