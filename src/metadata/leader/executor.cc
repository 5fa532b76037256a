#include "metadata/leader/executor.h"

#include "metadata/leader/read_service.h"
#include "metadata/state/operations/create.h"
#include "metadata/state/step_effects.h"
#include "protocol/inode_update.h"

namespace hivefs::metadata {
namespace {

constexpr uint32_t kSerialBatchCount = 1024;
constexpr Duration kLockTimeout = 1s;
constexpr Duration kMinBackoff = 2ms;
constexpr Duration kMaxBackoff = 200ms;

// The caller of a mkdir holds the parent's lock, so it must not wait for an unrelated shard.
constexpr Duration kAllocationTimeout = 2s;
constexpr Duration kShardAvoidanceDuration = 30s;

// True if the attempt had no effect that a new one would repeat, and a new one may succeed.
bool IsRetryable(const Status& status) {
  // Another node has refused this one. As a stored outcome, the host would take it for a refusal of
  // its own connection, and repeat the request for ever.
  if (IsConnectionRefusal(status)) return true;
  switch (status.code()) {
    case ErrorCode::kConflict:
    case ErrorCode::kNotLeader:
    case ErrorCode::kUnavailable:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kTimeout:
      return true;
    default:
      return false;
  }
}

Outcome MakeOutcome(const Plan& plan) {
  Outcome outcome{.reply = {plan.target, plan.replaced}};
  for (const Step& step : plan.steps) {
    if ((IsVisibleChange(step) || std::holds_alternative<CreateOperation>(step)) &&
        std::ranges::count(outcome.changed_inodes, GetSubject(step)) == 0) {
      outcome.changed_inodes.push_back(GetSubject(step));
    }
  }
  return outcome;
}

// A rename between two links of one inode changes nothing. But its two entries were read at
// different times, and another rename may have moved the inode from the first to the second. These
// steps store the same entries again, and so conflict unless both have `entry` at one instant.
void AddEntryChecks(const RenameOperation& rename, const StoredEntry& entry, Plan& plan) {
  if (rename.parent == rename.new_parent && rename.name == rename.new_name) return;
  plan.steps = {
      EntryStep{rename.parent, rename.name, entry.inode, entry.inode, entry.type, rename.time},
      EntryStep{rename.new_parent, rename.new_name, entry.inode, entry.inode, entry.type,
                rename.time}};
}

// The retry of a create can arrive after its inode has been removed and collected. After an error,
// the kernel would repeat the call, and so create the name a second time.
void AddRemovedInode(const CreateOperation& create, ExecuteReply& reply) {
  if (create.acquire || std::ranges::count(reply.inodes, reply.target, &Inode::id) > 0) return;
  reply.inodes.push_back(MakeInode(create, reply.target, JournalId{}));
  reply.inodes.back().attributes.link_count = 0;
}

void AddPermissionCheck(const PermissionCheck& check, Plan& plan) {
  std::map<InodeId, InodeId> old_parents;  // A plan's entries precede its links.
  for (Step& step : plan.steps) {
    if (auto* entry = std::get_if<EntryStep>(&step)) {
      entry->permission_check = check;
      old_parents[entry->expected_inode] = entry->directory;
    } else if (auto* link = std::get_if<LinkStep>(&step)) {
      link->permission_check = LinkPermissionCheck{check, old_parents[link->inode]};
    }
  }
}

void AddObservedChangeTimes(const std::map<InodeId, Timestamp>& times, Plan& plan) {
  if (times.empty()) return;
  for (Step& step : plan.steps) {
    const auto found = times.find(GetSubject(step));
    const Timestamp time = found == times.end() ? Timestamp{} : found->second;
    if (auto* entry = std::get_if<EntryStep>(&step)) entry->observed_change_time = time;
    if (auto* link = std::get_if<LinkStep>(&step)) link->observed_change_time = time;
  }
}

Status AddLinkConditions(const ExecuteRequest& request, Plan& plan) {
  bool is_expected = !request.expected_orphan;
  for (Step& step : plan.steps) {
    auto* link = std::get_if<LinkStep>(&step);
    if (link == nullptr) continue;
    link->is_unlocked = !request.locked_inodes.empty() &&
                        std::ranges::count(request.locked_inodes, link->inode) == 0;
    link->expects_orphan = link->delta < 0 && link->inode == request.expected_orphan;
    is_expected |= link->expects_orphan;
  }
  return is_expected ? Status() : Status::FromErrno(ESTALE, "the expected orphan lacks the name");
}

// `unlinked_inodes` had no link before `plan` read its entries, so an entry that names one is left
// from a data loss. It can be removed or replaced, but not moved.
Status AdaptToDanglingEntries(const std::set<InodeId>& unlinked_inodes, Plan& plan) {
  bool moves_dangling_entry = false;
  std::erase_if(plan.steps, [&](const Step& step) {
    const auto* link = std::get_if<LinkStep>(&step);
    if (link == nullptr || !unlinked_inodes.contains(link->inode)) return false;
    moves_dangling_entry |= link->delta >= 0;
    return true;
  });
  return moves_dangling_entry ? Status::FromErrno(ENOENT, "the entry has no inode") : Status();
}

}  // namespace

Task<Result<ExecuteReply>> Executor::Handle(ExecuteRequest request) {
  HIVEFS_CO_TRY(ValidateOperation(request.operation));
  if (std::holds_alternative<WriteOperation>(request.operation)) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a write must be a journal record");
  }
  Outcome outcome = HIVEFS_CO_TRY(co_await scope_.Submit(
      [this, request]() mutable { return ExecuteOnce(std::move(request)); }));
  HIVEFS_CO_TRY(outcome.status);
  outcome.reply.inodes = HIVEFS_CO_TRY(co_await ReadInodes(outcome.changed_inodes));
  if (const auto* create = std::get_if<CreateOperation>(&request.operation))
    AddRemovedInode(*create, outcome.reply);
  outcome.reply.gc_epoch = context_.tables.GetOpenEpoch();
  co_return std::move(outcome.reply);
}

template <typename CommandType>
Task<Result<EmptyReply>> Executor::AdmitAndPropose(JournalId journal, Steps steps,
                                                   CommandType command) {
  auto propose = [this, journal, steps = std::move(steps),
                  command = std::move(command)]() -> Task<Result<EmptyReply>> {
    const auto change = HIVEFS_CO_TRY(co_await AdmitSteps(journal, steps));
    co_return co_await context_.Propose(command);
  };
  co_return co_await scope_.Submit(std::move(propose));
}

Task<Result<EmptyReply>> Executor::Handle(VoteRequest request) {
  co_return co_await AdmitAndPropose(request.mount.journal, request.steps, request);
}

Task<Result<EmptyReply>> Executor::Handle(RepairRequest request) {
  co_return co_await AdmitAndPropose({}, Steps(1, request.step), request);
}

Task<Result<Outcome>> Executor::ExecuteOnce(ExecuteRequest request) {
  const std::tuple running_key(request.mount.journal, request.mount.epoch, request.request_id);
  while (!running_requests_.insert(running_key).second) co_await request_finished_.Wait();
  const absl::Cleanup end_request = [&] {
    running_requests_.erase(running_key);
    request_finished_.NotifyAll();
  };

  const RequestKey key{request.mount, request.request_id, request.first_unanswered_id};
  // A deposed leader may not know the mount's registration, and must not report it as fenced.
  if (!CheckMount(context_.tables, key.mount).ok()) {
    HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  }
  std::set<InodeId> unlinked_inodes;
  for (Duration backoff = kMinBackoff;; backoff = std::min(2 * backoff, kMaxBackoff)) {
    if (auto outcome = HIVEFS_CO_TRY(FindOutcome(context_.tables, key))) {
      co_return *std::move(outcome);
    }
    Status status = co_await TryOperation(key, request, unlinked_inodes);
    if (status.code() == ErrorCode::kConflict && status.detail() != 0)
      unlinked_inodes.insert({status.detail()});
    if (!status.ok() && !IsRetryable(status)) {
      // The log makes a failure final, so that a late duplicate cannot succeed. It also confirms
      // that this replica led when it read the state.
      status = (co_await context_.Propose(ExecuteCommand{key, {}, {status}})).status();
    }
    if (!status.ok()) co_await SleepFor(Duration(GenerateRandom() % backoff.count()));
  }
}

Task<Status> Executor::TryOperation(const RequestKey& key, const ExecuteRequest& request,
                                    const std::set<InodeId>& unlinked_inodes) {
  Operation operation = request.operation;
  std::optional<LockQueue::Attempt> lock_attempt;
  if (const auto* change = std::get_if<SetLockOperation>(&operation)) {
    FileLock lock = change->lock;
    lock.journal = key.mount.journal;
    lock_attempt.emplace(lock_queue_, change->inode, lock);
    if (change->wait) co_await lock_attempt->WaitForAdmission(kLockTimeout);
  }

  Plan plan = HIVEFS_CO_TRY(co_await MakePlan(key.mount.journal, operation));
  const auto* create = std::get_if<CreateOperation>(&operation);
  // Only the export of journaled data creates inodes without a umask, and it may use the reserve.
  const bool is_export = create != nullptr && !create->umask;
  if (AddsMetadata(operation) && !is_export && space_.IsExhausted()) {
    co_return Status::FromErrno(ENOSPC, "the first disk of a node has no space for metadata");
  }
  if (create != nullptr) {
    const ProjectId project = context_.tables.FindProject(create->parent);
    if (project && !is_export && key.mount != kProjectMount)
      HIVEFS_CO_TRY(co_await quotas_.CheckCreate(project));
    HIVEFS_CO_TRY(AddInheritedPermissions(*context_.tables.ShareInode(create->parent), plan));
    AddEarlierRecord(key.mount.journal, plan);
  }
  if (request.permission_check) AddPermissionCheck(*request.permission_check, plan);
  AddObservedChangeTimes(request.observed_change_times, plan);
  HIVEFS_CO_TRY(AddLinkConditions(request, plan));
  HIVEFS_CO_TRY(AdaptToDanglingEntries(unlinked_inodes, plan));
  Outcome outcome = MakeOutcome(plan);
  const auto* directory_move =
      plan.moves_directory ? std::get_if<RenameOperation>(&operation) : nullptr;
  if (directory_move != nullptr)
    HIVEFS_CO_TRY(co_await coordinator_.ProbeDirectoryMove(*directory_move, outcome.reply));
  Steps local_steps;
  local_steps.reserve(plan.steps.size());
  std::map<ShardId, Steps> remote_steps;
  for (Step& step : plan.steps) {
    const ShardId shard = context_.GetShardOf(GetSubject(step));
    (shard == context_.replica.GetShardId() ? local_steps : remote_steps[shard])
        .push_back(std::move(step));
  }
  const auto change = HIVEFS_CO_TRY(co_await AdmitSteps(key.mount.journal, local_steps));
  if (!remote_steps.empty() || plan.moves_directory) {
    const Status status = co_await coordinator_.RunTransaction(
        {context_.replica.GetShardId(), {key, std::move(outcome)}, std::move(local_steps)},
        remote_steps, directory_move);
    if (create != nullptr && status.code() == ErrorCode::kTimeout)
      AvoidShard(context_.GetShardOf(create->inode));
    co_return status;
  }
  HIVEFS_CO_TRY(
      co_await context_.Propose(ExecuteCommand{key, std::move(local_steps), std::move(outcome)}));
  co_return Status();
}

Task<Result<Plan>> Executor::MakePlan(JournalId journal, Operation& operation) {
  auto* create = std::get_if<CreateOperation>(&operation);
  if (create != nullptr) create->inode = HIVEFS_CO_TRY(co_await AllocateInode(*create));
  std::vector<StoredEntry> entries;
  for (const EntryName& name : ListEntryNames(operation)) {
    if (context_.IsLocal(name.directory)) {
      co_await context_.intents.AwaitEntry(name);
      entries.push_back(ResolveEntryName(context_.tables, name));
    } else {
      entries.push_back(HIVEFS_CO_TRY(co_await context_.router.Call(
          context_.GetShardOf(name.directory), ResolveEntryRequest{name})));
    }
    if (entries.back().last_record) {
      HIVEFS_CO_TRY(co_await AdmitIncompleteEntry(journal, operation, entries.back()));
    }
  }
  if (journal == kProjectMount.journal && create != nullptr && create->project)
    co_return PlanProjectRoot(*create, entries.front());
  const uint32_t slot =
      context_.router.GetShardMap()->FindShard(context_.replica.GetShardId())->range_begin;
  Plan plan = HIVEFS_CO_TRY(PlanOperation(operation, entries, MakeInodeId(0, slot)));
  if (const auto* rename = std::get_if<RenameOperation>(&operation); rename && plan.steps.empty())
    AddEntryChecks(*rename, entries.front(), plan);
  co_return plan;
}

// The owner may remove the entry, as a full pool needs, or move it to one that stays hidden for at
// least as long. Other changes, the owner's too, recall the inode, which fails in a full pool, and
// are retried once it is complete.
Task<Status> Executor::AdmitIncompleteEntry(JournalId journal, const Operation& operation,
                                            const StoredEntry& entry) {
  const RecordId awaited = entry.last_record.value_or(RecordId{});
  const auto* rename = std::get_if<RenameOperation>(&operation);
  const bool stays_hidden = rename != nullptr && rename->incomplete_file == entry.inode &&
                            rename->last_record.sequence >= awaited.sequence;
  if (awaited.journal == journal &&
      (stays_hidden || std::holds_alternative<UnlinkOperation>(operation))) {
    co_return Status();
  }
  const GetInodeReply recalled = HIVEFS_CO_TRY(co_await context_.router.Call(
      context_.GetShardOf(entry.inode), GetInodeRequest{.inode = entry.inode}));
  if (const JournalId owner = recalled.lease.silent_owner; owner && owner != journal) {
    co_return Status(ErrorCode::kBusy,
                     fmt::format("journal {:x} owns inode {} and is silent", owner, entry.inode),
                     static_cast<uint64_t>(BusyReason::kOwnerSilent));
  }
  co_return MakeError(ErrorCode::kConflict, "inode {} is incomplete", entry.inode);
}

// A directory goes to the slot that the host proposes or to a random one, if its shard answers. Any
// other inode goes to the slot of its parent.
Task<Result<InodeId>> Executor::AllocateInode(const CreateOperation& create) {
  constexpr int kMaxSlotChoiceCount = 4;
  for (int count = 0; S_ISDIR(create.mode) && count < kMaxSlotChoiceCount; ++count) {
    const uint32_t slot =
        GetSlot(count == 0 && create.inode ? create.inode : InodeId{GenerateRandom()});
    const ShardId shard = context_.GetShardOf(MakeInodeId(0, slot));
    if (GetTime() < serial_ranges_[shard].avoidance_end_time) continue;
    if (auto inode = co_await AwaitFor(kAllocationTimeout, AllocateInodeInSlot(slot)))
      co_return *std::move(inode);
    AvoidShard(shard);
  }
  co_return co_await AllocateInodeInSlot(GetSlot(create.parent));
}

void Executor::AvoidShard(ShardId shard) {
  serial_ranges_[shard].avoidance_end_time = GetTime() + kShardAvoidanceDuration;
}

Task<Result<InodeId>> Executor::AllocateInodeInSlot(uint32_t slot) {
  const ShardId shard = context_.GetShardOf(MakeInodeId(0, slot));
  SerialRange& range = serial_ranges_[shard];
  const Semaphore::Permit permit = co_await range.refill_mutex.Acquire();
  if (range.next == range.end) {
    range.next = HIVEFS_CO_TRY(
        co_await context_.router.Call(shard, AllocateSerialsRequest{kSerialBatchCount}));
    range.end = range.next + kSerialBatchCount;
  }
  co_return MakeInodeId(range.next++, slot);
}

Task<Result<std::unique_ptr<LeaseTable::Change>>> Executor::AdmitSteps(JournalId journal,
                                                                       const Steps& steps) {
  // An inode has no owner and no cache group while it is an intent. Its number is known only after
  // the decision, so this wait cannot deadlock.
  for (const Step& step : steps) {
    if (IsVisibleChange(step)) co_await context_.intents.AwaitCreation(GetSubject(step));
  }
  HIVEFS_CO_TRY(co_await hosts_.RecallForChange(journal, steps));
  auto change = std::make_unique<LeaseTable::Change>(leases_, journal,
                                                     ListCacheGroups(context_.tables, steps));
  co_await change->AwaitRevocations();
  co_return change;
}

Task<Result<std::vector<Inode>>> Executor::ReadInodes(const std::vector<InodeId>& ids) {
  std::vector<Inode> inodes;
  std::vector<Task<Result<InspectInodesReply>>> calls;
  for (const InodeId id : ids) {
    if (!context_.IsLocal(id)) {
      calls.push_back(context_.router.Call(context_.GetShardOf(id), InspectInodesRequest{{id}}));
    } else if (auto inode = context_.tables.FindInode(id)) {
      inodes.push_back(*std::move(inode));
    }
  }
  for (Result<InspectInodesReply>& reply : co_await AwaitAll(std::move(calls))) {
    if (!reply.ok()) co_return Status(ErrorCode::kOutcomeUnknown, reply.status().message());
    std::ranges::move(reply->inodes, std::back_inserter(inodes));
  }
  co_return inodes;
}

}  // namespace hivefs::metadata
