#include "raft/replica_comparer.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "async/yield_budget.h"
#include "base/checksum.h"
#include "base/units.h"

namespace hivefs {
namespace {

constexpr Duration kMarkerTimeout = 10s;
// A view keeps the key-value store from deleting the files that it reads.
constexpr Duration kViewRetention = 3 * kMarkerTimeout;
constexpr Duration kRepeatInterval = 30s;
constexpr Duration kPollInterval = 5ms;
constexpr Duration kRowCost = 2us;
constexpr uint64_t kDigestPartBytes = 16 * kKiB;
constexpr Duration kDigestPartCost = 100us;
// Lets the replies leave before the replica's handlers are cancelled.
constexpr Duration kDiscardDelay = 10ms;

void AddNormalizedRow(RaftStateDigest& digest, std::string_view key, std::string_view value) {
  ++digest.row_count;
  digest.checksum = ComputeCrc32c(value, ComputeCrc32c(key, digest.checksum));
}

}  // namespace

Status RaftStateDigest::AddRow(const StateMachine& state_machine, std::string_view key,
                               std::string_view value) {
  const Result<std::string> normalized = state_machine.NormalizeRow(key, value);
  AddNormalizedRow(*this, key, normalized.ok() ? *normalized : value);
  if (normalized.ok()) return {};
  return MakeError(ErrorCode::kCorruption, "the row with key {} is malformed: {}",
                   absl::BytesToHexString({key.data(), key.size()}), normalized.status().message());
}

Status RaftStateDigest::AddPart(const StateMachine& state_machine, const SnapshotPart& part) {
  const Status status =
      state_machine.VisitNormalizedRows(part, std::bind_front(AddNormalizedRow, std::ref(*this)));
  if (status.ok()) return {};
  AddNormalizedRow(*this, {}, part.bytes.view());
  return MakeError(ErrorCode::kCorruption, "a snapshot part is malformed: {}", status.message());
}

RaftReplicaComparer::RaftReplicaComparer(const RaftServices& services, Replica& replica,
                                         const RaftCore& core, RaftReplicaStores& stores,
                                         StateMachine& state_machine)
    : services_(services),
      replica_(replica),
      core_(core),
      stores_(stores),
      state_machine_(state_machine) {
  RpcEndpoint& endpoint = services.router.GetEndpoint();
  const ShardId shard = replica.GetShardId();
  registrations_.push_back(endpoint.Serve<CompareReplicasRequest>(
      shard, [this](const Identity&, CompareReplicasRequest) { return CompareReplicas(); }));
  registrations_.push_back(
      endpoint.Serve<RaftDigestRequest>(shard, [this](const Identity&, RaftDigestRequest request) {
        return HandleDigestRequest(request.marker_index);
      }));
  registrations_.push_back(endpoint.Serve<RaftDiscardRequest>(
      shard, [this](const Identity&, RaftDiscardRequest request) {
        return HandleDiscardRequest(request.marker_index);
      }));
  registrations_.push_back(endpoint.Serve<RaftMarkVerifiedRequest>(
      shard, [this](const Identity&, RaftMarkVerifiedRequest request) {
        return HandleMarkVerifiedRequest(request.marker_index);
      }));
}

template <typename Request>
Task<Result<typename Request::Reply>> RaftReplicaComparer::CallReplica(NodeId node,
                                                                       Request request) {
  const std::shared_ptr<const ShardMap> map = services_.router.GetShardMap();
  const NodeInfo* info = map->FindNode(node);
  if (info == nullptr)
    co_return MakeError(ErrorCode::kNotFound, "the shard map has no node {}", node);
  co_return co_await services_.router.GetEndpoint().Call(info->address, replica_.GetShardId(),
                                                         request);
}

RaftStateView RaftReplicaComparer::OpenView() {
  return {stores_.applied(), stores_.replicated().OpenIterator("", ""),
          state_machine_.OpenSnapshotParts()};
}

std::any RaftReplicaComparer::CaptureView() {
  const uint64_t index = replica_.GetAppliedIndex();
  views_[index] = OpenView();
  tasks_.Spawn([this, index]() -> Task<> {
    co_await SleepFor(kViewRetention);
    views_.erase(index);
  });
  return index;
}

Result<RaftStateView> RaftReplicaComparer::TakeView(uint64_t marker_index) {
  if (auto view = views_.extract(marker_index)) return std::move(view.mapped());
  return MakeError(ErrorCode::kUnavailable, "shard {} has no view at index {}",
                   replica_.GetShardId(), marker_index);
}

std::vector<NodeId> RaftReplicaComparer::ListCurrentFollowers() const {
  std::vector<NodeId> nodes;
  for (const RaftFollowerStatus& follower : core_.GetStatus().followers) {
    if (follower.is_responsive && !follower.is_receiving_snapshot) nodes.push_back(follower.node);
  }
  return nodes;
}

bool RaftReplicaComparer::CanCommitMarker() const {
  // A responsive follower may still have a stalled disk.
  return core_.IsLeader() && replica_.GetAppliedIndex() >= overdue_marker_index_ &&
         core_.HasQuorumWith(ListCurrentFollowers());
}

Task<Result<RaftStateView>> RaftReplicaComparer::CommitMarker() {
  std::optional<Future<Result<std::any>>> proposal;
  for (const TimePoint deadline = GetTime() + kMarkerTimeout;
       !core_.IsLeader() || CanCommitMarker();) {
    // A new leader may start a snapshot before it has applied its first entry.
    if (!proposal && (replica_.IsLeader() || !core_.IsLeader()))
      proposal = replica_.Propose({}, {});
    if (!proposal) {
      co_await SleepFor(kPollInterval);
    } else if (const auto index = co_await AwaitFor(kPollInterval, *proposal)) {
      HIVEFS_CO_TRY(index->status());
      co_return TakeView(std::any_cast<uint64_t>(**index));
    }
    if (GetTime() >= deadline) overdue_marker_index_ = replica_.GetLastIndex();
  }
  co_return MakeError(ErrorCode::kUnavailable, "shard {} commits no entry", replica_.GetShardId());
}

Task<RaftStateDigest> RaftReplicaComparer::ComputeDigest(RaftStateView view) {
  first_digest_index_ = std::min(first_digest_index_, view.applied.position.index);
  RaftStateDigest digest{.is_verified = view.applied.unverified_index == 0};
  YieldBudget budget;
  for (; view.cursor->IsValid(); view.cursor->Next()) {
    std::ignore = digest.AddRow(state_machine_, view.cursor->key(), view.cursor->value());
    co_await budget.ChargeWork(kRowCost);
  }
  for (SnapshotPart part; view.read_part && !part.is_last;) {
    part = view.read_part(kDigestPartBytes);
    std::ignore = digest.AddPart(state_machine_, part);
    co_await budget.ChargeWork(kDigestPartCost);
  }
  co_return digest;
}

Task<Result<RaftStateDigest>> RaftReplicaComparer::HandleDigestRequest(uint64_t marker_index) {
  const TimePoint deadline = GetTime() + kMarkerTimeout;
  while (replica_.GetAppliedIndex() < marker_index && GetTime() < deadline) {
    co_await SleepFor(kPollInterval);
  }
  Result<RaftStateView> view = TakeView(marker_index);
  // This error is not retryable, so that a follower that always lags prevents no snapshot.
  if (!view.ok()) co_return Status(ErrorCode::kNotFound, view.status().message());
  co_return co_await ComputeDigest(*std::move(view));
}

Task<Result<RaftStateDigests>> RaftReplicaComparer::FetchDigests(uint64_t marker_index) {
  RaftStateDigests digests;
  Status retryable_error;
  const auto fetch_digest = [&](NodeId node) -> Task<> {
    const auto digest = co_await CallReplica(node, RaftDigestRequest{marker_index});
    if (digest.ok()) digests[node] = *digest;
    if (IsRetryableCallError(digest.status())) retryable_error = digest.status();
  };
  std::vector<Task<>> calls;
  std::ranges::transform(ListCurrentFollowers(), std::back_inserter(calls), std::ref(fetch_digest));
  co_await AwaitAll(std::move(calls));
  if (digests.empty()) HIVEFS_CO_TRY(retryable_error);
  co_return digests;
}

Task<Result<CompareReplicasReply>> RaftReplicaComparer::CompareReplicas() {
  RaftStateView view = HIVEFS_CO_TRY(co_await CommitMarker());
  const uint64_t index = view.applied.position.index;
  const NodeId self = services_.options.node;
  TaskScope scope;
  const auto peer_digests = scope.Submit([&] { return FetchDigests(index); });
  const RaftStateDigest own_digest = co_await ComputeDigest(std::move(view));
  RaftStateDigests digests = HIVEFS_CO_TRY(co_await peer_digests);
  digests[self] = own_digest;
  HIVEFS_CO_TRY(replica_.CheckLeader());

  CompareReplicasReply reply = FindDifferingReplicas(digests);
  if (reply.differing_nodes.empty()) co_await MarkReplicasVerified(digests, index);
  for (const NodeId node : reply.differing_nodes) {
    spdlog::error(
        "the replica of shard {} on node {} differs at index {}: {} rows, checksum {:08x}",
        replica_.GetShardId(), node, index, digests[node].row_count, digests[node].checksum);
    if (!reply.is_rebuilding) continue;
    auto discard =
        node == self ? HandleDiscardRequest(index) : CallReplica(node, RaftDiscardRequest{index});
    reply.is_rebuilding = (co_await discard).ok();
  }
  has_diverged_ = !reply.differing_nodes.empty() && !reply.is_rebuilding;
  if (has_diverged_ && !std::exchange(is_repeating_comparisons_, true)) {
    tasks_.Spawn(RepeatComparisons());
  }
  co_return reply;
}

Task<> RaftReplicaComparer::MarkReplicasVerified(RaftStateDigests digests, uint64_t marker_index) {
  const std::vector<NodeId> voters = core_.GetStatus().voters;
  if (!std::ranges::all_of(voters, [&](NodeId node) { return digests.contains(node); })) co_return;
  for (const auto& [node, digest] : digests) {
    if (digest.is_verified) continue;
    auto request = node == services_.options.node
                       ? HandleMarkVerifiedRequest(marker_index)
                       : CallReplica(node, RaftMarkVerifiedRequest{marker_index});
    std::ignore = co_await request;  // The next comparison repeats it.
  }
}

Task<Result<EmptyReply>> RaftReplicaComparer::HandleMarkVerifiedRequest(uint64_t marker_index) {
  stores_.MarkVerified(marker_index);
  co_await replica_.FlushStores();
  co_return EmptyReply{};
}

// The difference may have been a read error, or an absent replica may return and decide it.
Task<> RaftReplicaComparer::RepeatComparisons() {
  while (has_diverged_) {
    co_await SleepFor(kRepeatInterval);
    std::ignore = co_await CompareReplicas();
  }
  is_repeating_comparisons_ = false;
}

CompareReplicasReply RaftReplicaComparer::FindDifferingReplicas(
    const RaftStateDigests& digests) const {
  const RaftReplicaStatus status = core_.GetStatus();
  // A discarded replica forgets its log, so the majority must not include one that may have, too.
  std::vector<NodeId> intact_voters = status.voters;
  for (const RaftFollowerStatus& follower : status.followers) {
    if (follower.is_recovering || !follower.is_responsive) std::erase(intact_voters, follower.node);
  }
  CompareReplicasReply undecided;
  for (const auto& [candidate, candidate_digest] : digests) {
    CompareReplicasReply reply;
    size_t agreeing_count = 0;
    for (const auto& [node, digest] : digests) {
      if (!digest.HasSameRows(candidate_digest)) {
        reply.differing_nodes.push_back(node);
      } else if (digest.is_verified && ContainsNode(intact_voters, node)) {
        ++agreeing_count;
      }
    }
    reply.is_rebuilding = !reply.differing_nodes.empty();
    if (reply.differing_nodes.empty() || 2 * agreeing_count > status.voters.size()) return reply;
    undecided.differing_nodes.push_back(candidate);
  }
  return undecided;
}

Task<Result<EmptyReply>> RaftReplicaComparer::HandleDiscardRequest(uint64_t marker_index) {
  // A late request must not discard the rebuilt replica.
  if (marker_index < first_digest_index_) {
    co_return MakeError(ErrorCode::kConflict, "this replica was not compared at index {}",
                        marker_index);
  }
  tasks_.Spawn([this]() -> Task<> {
    co_await SleepFor(kDiscardDelay);
    services_.rebuild_replica(replica_.GetShardId(), /*common_position=*/std::nullopt);
  });
  co_return EmptyReply{};
}

}  // namespace hivefs
