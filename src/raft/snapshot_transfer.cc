#include "raft/snapshot_transfer.h"

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr Duration kPageRetryInterval = 200ms;
constexpr Duration kResumeTimeout = 10s;

RaftSnapshotRows ReadPage(KeyValueIterator& cursor, uint64_t page_bytes) {
  RaftSnapshotRows rows;
  for (uint64_t size = 0; size < page_bytes && cursor.IsValid(); cursor.Next()) {
    size += sizeof(RaftSnapshotRows::value_type) + cursor.key().size() + cursor.value().size();
    rows.emplace_back(cursor.key(), cursor.value());
  }
  return rows;
}

Task<Status> SendPage(const RaftServices& services, ShardId shard, NodeId target,
                      const RaftSnapshotPageRequest& page) {
  const TimePoint deadline =
      GetTime() + kResumeTimeout - services.monitor.GetSilenceDuration(target);
  while (true) {
    const std::shared_ptr<const ShardMap> map = services.router.GetShardMap();
    const NodeInfo* node = map->FindNode(target);
    if (node == nullptr) {
      co_return MakeError(ErrorCode::kNotFound, "the shard map has no node {}", target);
    }
    const Result<EmptyReply> reply =
        co_await services.router.GetEndpoint().Call(node->address, shard, page);
    const ErrorCode code = reply.status().code();
    const bool can_resume = code == ErrorCode::kUnavailable || code == ErrorCode::kOutcomeUnknown;
    if (!can_resume || GetTime() >= deadline) co_return reply.status();
    co_await SleepFor(kPageRetryInterval);
  }
}

Status AddPageToDigest(const RaftSnapshotPageRequest& page, const StateMachine& state_machine,
                       RaftStateDigest& digest) {
  for (const auto& [key, value] : page.rows) HIVEFS_TRY(digest.AddRow(state_machine, key, value));
  return page.part ? digest.AddPart(state_machine, *page.part) : Status();
}

// Returns whether two verified replicas have the rows of `digest`. If not, no peer may differ.
Result<bool> CheckDigest(const RaftStateDigest& digest, const RaftStateDigests& peer_digests) {
  const auto confirmation_count = std::ranges::count_if(peer_digests, [&](const auto& peer) {
    return peer.second.is_verified && peer.second.HasSameRows(digest);
  });
  if (confirmation_count + (digest.is_verified ? 1 : 0) >= 2) return true;
  for (const auto& [node, peer_digest] : peer_digests) {
    if (peer_digest.HasSameRows(digest)) continue;
    return MakeError(ErrorCode::kCorruption, "its {} rows differ from the {} rows of node {}",
                     digest.row_count, peer_digest.row_count, node);
  }
  return false;
}

}  // namespace

Task<Result<uint64_t>> SendRaftSnapshot(const RaftServices& services, ShardId shard,
                                        const StateMachine& state_machine,
                                        RaftReplicaComparer& comparer, NodeId target,
                                        uint64_t term) {
  Result<RaftStateView> marked_view = co_await comparer.CommitMarker();
  const bool has_marker = marked_view.ok();
  // A group that has no quorum without `target` cannot commit a marker.
  if (!has_marker && comparer.CanCommitMarker()) co_return marked_view.status();
  RaftStateView view = has_marker ? *std::move(marked_view) : comparer.OpenView();
  TaskScope scope;
  const Future<Result<RaftStateDigests>> peer_digests =
      has_marker ? scope.Submit([&] { return comparer.FetchDigests(view.applied.position.index); })
                 : MakeReadyFuture(Result<RaftStateDigests>(RaftStateDigests()));
  KeyValueIterator& cursor = *view.cursor;
  RaftStateDigest digest{.is_verified = view.applied.unverified_index == 0};
  RaftSnapshotPageRequest page{
      .leader = services.options.node, .term = term, .transfer_id = GenerateRandom()};
  for (; !page.snapshot_state; ++page.page_index) {
    page.rows = ReadPage(cursor, services.options.snapshot_page_bytes);
    if (!cursor.IsValid() && view.read_part) {
      const bool is_first = !page.part;
      page.part = view.read_part(services.options.snapshot_page_bytes);
      page.part->is_first = is_first;
    }
    HIVEFS_CO_TRY(AddPageToDigest(page, state_machine, digest));
    if (page.part ? page.part->is_last : !cursor.IsValid()) {
      const RaftStateDigests digests = HIVEFS_CO_TRY(co_await peer_digests);
      const bool is_verified = HIVEFS_CO_TRY(CheckDigest(digest, digests));
      view.applied.unverified_index = is_verified ? 0 : view.applied.position.index;
      page.snapshot_state = view.applied;
    }
    HIVEFS_CO_TRY(co_await SendPage(services, shard, target, page));
  }
  co_return view.applied.position.index;
}

Task<Result<bool>> RaftSnapshotReceiver::StagePage(RaftSnapshotPageRequest& page,
                                                   RaftReplicaStores& stores,
                                                   StateMachine& state_machine) {
  if (page.transfer_id != transfer_id_ && page.page_index == 0) {
    transfer_id_ = page.transfer_id;
    next_page_index_ = 0;
    stores.ClearStagedSnapshot();
  }
  if (page.transfer_id != transfer_id_ || page.page_index > next_page_index_) {
    co_return MakeError(ErrorCode::kConflict, "the pages before snapshot page {} are not staged",
                        page.page_index);
  }
  if (page.page_index < next_page_index_) co_return false;
  RaftStateDigest digest;  // Computing it validates the rows.
  HIVEFS_CO_TRY(AddPageToDigest(page, state_machine, digest));
  ++next_page_index_;
  stores.StageSnapshotRows(std::move(page.rows));
  if (page.part) {
    transfer_id_ = 0;  // A failure or a cancellation ends the transfer.
    HIVEFS_CO_TRY(co_await state_machine.StageSnapshotPart(*page.part));
    transfer_id_ = page.transfer_id;
  }
  if (page.snapshot_state && state_machine.LacksSnapshotPart()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "the snapshot lacks its last part");
  }
  co_return page.snapshot_state.has_value();
}

}  // namespace hivefs
