#include "metadata/leader/coordinator.h"

#include "async/wait.h"
#include "metadata/leader/read_service.h"
#include "metadata/state/operations/rename.h"

namespace hivefs::metadata {
namespace {

// Bounds how long an unavailable participant keeps readers waiting on the other shards' intents.
constexpr Duration kVoteTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;

}  // namespace

Coordinator::Coordinator(const ShardContext& context) : context_(context) {
  const std::string prefix = MakeKey(kTransactionTag);
  for (const std::string& key : context_.tables.ListKeys(prefix, GetPrefixEnd(prefix))) {
    const auto number = ParseKeyPart<uint64_t>(key, kFirstPartOffset);
    active_numbers_.insert(number);
    scope_.Spawn([this, number]() -> Task<> { co_await Decide(number, Decision::kAbort); });
  }
  if (context_.replica.GetDataLossCount() > 0) scope_.Spawn(AbortLostTransactions());
}

Task<Status> Coordinator::RunTransaction(BeginCommand begin,
                                         const std::map<ShardId, Steps>& remote_steps,
                                         const RenameOperation* directory_move) {
  for (const auto& [shard, steps] : remote_steps) {
    begin.transaction.participants.push_back(shard);
  }
  const uint64_t number = HIVEFS_CO_TRY(co_await context_.Propose(begin));
  active_numbers_.insert(number);

  std::vector<Task<Result<EmptyReply>>> votes;
  votes.reserve(remote_steps.size());
  for (const auto& [shard, steps] : remote_steps) {
    votes.push_back(context_.router.Call(
        shard, VoteRequest{{begin.coordinator, number}, begin.transaction.request.mount, steps},
        GetTime() + kVoteTimeout));
  }
  Status status;
  for (const Result<EmptyReply>& vote : co_await AwaitAll(std::move(votes))) {
    // After a conflict the plan is outdated, and so are the other errors.
    if (status.ok() || vote.status().code() == ErrorCode::kConflict) status = vote.status();
  }
  if (status.ok() && directory_move != nullptr) {
    status = co_await CheckNoCycle(*directory_move, begin.transaction.outcome.reply,
                                   [this](InodeId directory) { return ReadParent(directory); });
  }
  const Decision decision =
      co_await Decide(number, status.ok() ? Decision::kCommit : Decision::kAbort);
  if (status.ok() && decision != Decision::kCommit) {
    co_return MakeError(ErrorCode::kConflict, "transaction {} was aborted", number);
  }
  co_return status;
}

// Without the lock, the walk can see a cycle that never existed. So the transaction repeats it, and
// reports all other errors.
Task<Status> Coordinator::ProbeDirectoryMove(const RenameOperation& move, ExecuteReply reply) {
  const auto read_inode = [this](InodeId inode) -> Task<Status> {
    co_return (co_await ReadParent(inode)).status();
  };
  std::vector<Task<Status>> probes;
  probes.push_back(
      CheckNoCycle(move, reply, [this](InodeId directory) { return ReadParent(directory); }));
  for (const InodeId inode : {reply.target, reply.replaced}) {
    if (inode) probes.push_back(read_inode(inode));
  }
  for (const Status& status : co_await AwaitAll(std::move(probes))) {
    if (status.code() == ErrorCode::kTimeout || status.code() == ErrorCode::kUnavailable)
      co_return status;
  }
  co_return Status();
}

Task<Result<InodeId>> Coordinator::ReadParent(InodeId directory) {
  co_return co_await context_.router.Call(context_.GetShardOf(directory),
                                          GetParentRequest{directory}, GetTime() + kVoteTimeout);
}

bool Coordinator::HasUndeliveredCommit() const {
  return std::ranges::any_of(active_numbers_, [this](uint64_t number) {
    const auto transaction = context_.tables.Find<Transaction>(MakeKey(kTransactionTag, number));
    return transaction && transaction->decision == Decision::kCommit;
  });
}

Task<Decision> Coordinator::Decide(uint64_t number, Decision decision) {
  const DecideCommand command{{context_.replica.GetShardId(), number}, decision};
  while (true) {
    const Result<Transaction> transaction = co_await context_.Propose(command);
    if (transaction.ok()) {
      scope_.Spawn(DeliverDecision(number, *transaction));
      co_return transaction->decision;
    }
    co_await SleepFor(kRetryDelay);
  }
}

Task<> Coordinator::AbortLostTransactions() {
  const uint64_t first_number = GetFirstTransactionNumber(context_.replica.GetDataLossCount());
  while (!active_numbers_.empty() && *active_numbers_.begin() < first_number) {
    co_await SleepFor(kRetryDelay);
  }
  const ShardId self = context_.replica.GetShardId();
  const ResolveRequest request{{self, first_number - 1}, Decision::kAbort, first_number};
  const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
  for (const ShardInfo& shard : map->metadata_shards) {
    if (shard.id != self) scope_.Spawn(SendResolution(shard.id, request));
  }
}

Task<> Coordinator::SendResolution(ShardId participant, ResolveRequest request) {
  while (!(co_await context_.router.Call(participant, request)).ok())
    co_await SleepFor(kRetryDelay);
}

Task<> Coordinator::DeliverDecision(uint64_t number, Transaction transaction) {
  const ResolveRequest request{
      {context_.replica.GetShardId(), number}, transaction.decision, *active_numbers_.begin()};
  std::vector<Task<>> deliveries;
  deliveries.reserve(transaction.participants.size());
  for (const ShardId shard : transaction.participants)
    deliveries.push_back(SendResolution(shard, request));
  co_await AwaitAll(std::move(deliveries));
  active_numbers_.erase(number);
  while (!(co_await context_.Propose(EndCommand{number})).ok()) co_await SleepFor(kRetryDelay);
}

}  // namespace hivefs::metadata
