#pragma once

// The contract between a Raft group and the service that it replicates. All calls in both
// directions are on the replica's loop.

#include <absl/functional/function_ref.h>

#include <any>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "async/future.h"
#include "async/task.h"
#include "base/buffer.h"
#include "base/ids.h"
#include "base/status.h"
#include "io/key_value_store.h"

namespace hivefs {

// One replica's private key space in the node's key-value store. Reads see earlier writes at once.
// The writes of an Apply call, in both of a replica's stores, reach the disk atomically with the
// applied index.
class ShardStore {
 public:
  // Returns false to end the scan. It must not write to the store.
  using Visitor = absl::FunctionRef<bool(std::string_view key, std::string_view value)>;

  virtual ~ShardStore() = default;

  virtual std::optional<std::string> Get(std::string_view key) = 0;
  // Visits [begin, end) in key order. An empty `end` is unbounded.
  virtual void Scan(std::string_view begin, std::string_view end, Visitor visitor) = 0;
  // Like Scan, but omits any row that would need a cursor of the key-value store. Replicas omit
  // different rows, so the effect of a command must not depend on which.
  virtual void ScanBufferedRows(std::string_view begin, std::string_view end, Visitor visitor) = 0;
  // A cursor over [begin, end) as of this call, which may be kept across co_await. Not callable
  // inside Apply.
  virtual std::unique_ptr<KeyValueIterator> OpenIterator(std::string_view begin,
                                                         std::string_view end) = 0;
  virtual void Put(std::string_view key, std::string value) = 0;
  virtual void Delete(std::string_view key) = 0;
  // The caller knows that `key` is absent. If it then exists only briefly, it is never stored.
  virtual void MarkAbsent(std::string_view /*key*/) {}
};

// A group's local replica, as its service sees it.
class Replica {
 public:
  virtual ~Replica() = default;

  virtual ShardId GetShardId() const = 0;
  // The replicated state, which snapshots carry. Only Apply writes to it.
  virtual ShardStore& GetStore() = 0;
  // State of this replica alone, such as chunk locations. Writable at any time.
  virtual ShardStore& GetLocalStore() = 0;
  // Hands the buffered writes of both stores to the key-value store, so that they precede a later
  // direct write to it. Not callable inside Apply.
  virtual void CommitStoreWrites() = 0;
  // Makes all earlier writes to both stores durable. It flushes the node's whole key-value store,
  // so it suits background work only.
  virtual Task<> FlushStores() = 0;
  // Counts snapshots and entries without a command too. Inside Apply, it is the preceding index.
  virtual uint64_t GetAppliedIndex() const = 0;
  // The end of the log, durable or not.
  virtual uint64_t GetLastIndex() const = 0;
  // On the leader: how often an operator has accepted that the group may have lost entries.
  virtual uint64_t GetDataLossCount() const = 0;
  virtual uint64_t GetTerm() const = 0;
  // The target of the last transfer that this replica started in its latest leadership, if any.
  virtual NodeId GetLastTransferTarget() const = 0;
  // True between StartLeading and StopLeading.
  virtual bool IsLeader() const = 0;
  // False while the store derives from a snapshot that no second replica has confirmed.
  virtual bool IsVerified() const = 0;
  // Success on the leader, or else kNotLeader with the leader's NodeId. An elected leader names
  // itself until it has applied the first entry of its term.
  virtual Status CheckLeader() const = 0;
  // On the leader, a voter that makes progress but is about to miss attachments, or that applies
  // entries too slowly. Otherwise an empty id.
  virtual NodeId FindLaggingFollower() const = 0;

  // Appends the non-empty `command` to the log, in call order, and returns what Apply returned for
  // it. Fails with kNotLeader or kUnavailable if it was not appended, and with kOutcomeUnknown if
  // leadership ends first. `attachment` travels with the entry and is never written to the log.
  virtual Future<Result<std::any>> Propose(Buffer command, BufferList attachment) = 0;
  // After success, the store reflects every entry that was committed before this call.
  virtual Future<Status> AwaitReadBarrier() = 0;
  // Followers normally apply an entry up to RaftDeferral::kInterval after its commit. On the
  // leader, AwaitReadBarrier ends that delay for the present entries, and this call ends it for
  // `follower`.
  virtual void AnnounceCommits(NodeId follower) = 0;
};

// A piece of the replicated state that a service keeps outside GetStore.
struct SnapshotPart {
  Buffer bytes;
  bool is_first = false;  // Set by Raft.
  bool is_last = false;
};
using SnapshotPartSource = absl::AnyInvocable<SnapshotPart(uint64_t target_size)>;

// The result of Apply for a command that it cannot decode, and that has therefore changed nothing.
// The replica then stops before that entry until the node restarts, normally with a later version.
struct UndecodableCommand {
  Status error;
};

// A replicated service. It is constructed on the state of some applied index, and destroyed before
// its Replica.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies a committed command. Its effect on GetStore depends only on that store and `command`.
  // After a crash, entries whose writes were lost are applied again.
  virtual std::any Apply(uint64_t log_index, const Buffer& command) = 0;
  // While true, no entry is applied or written to the log, so the group treats this replica as one
  // with a stalled disk. It must become false without either.
  virtual bool IsBacklogged() const { return false; }

  // Makes a non-empty attachment durable; its segments are those given to Propose. Calls run
  // concurrently. Only after success is the entry written to the log, acknowledged and applied, so
  // after a crash Apply may follow a call made by an earlier process. A failed call is repeated
  // until the entry has committed without this replica. An entry that is already committed may be
  // applied with no successful call, and an uncommitted one may be replaced and never applied.
  virtual Task<Status> PersistAttachment(uint64_t /*log_index*/, Buffer /*command*/,
                                         BufferList /*attachment*/) {
    co_return Status();
  }
  // Reads back a persisted attachment, which a new leader needs to replicate an uncommitted entry
  // of an earlier term. After a failure the entry is replicated without its attachment.
  virtual Task<Result<BufferList>> LoadAttachment(uint64_t /*log_index*/, Buffer /*command*/) {
    co_return MakeError(ErrorCode::kNotFound, "the state machine stores no attachments");
  }
  // Such an index-only voter receives attachments only if no other one can.
  virtual bool IsNodeNearlyFull(NodeId /*node*/) { return false; }

  // This replica leads, and has applied all entries of earlier terms.
  virtual void StartLeading() = 0;
  // Never called from inside a call to Replica.
  virtual void StopLeading() = 0;
  // Returns a row of GetStore in the form in which replicas are compared. Two versions of the
  // program may have encoded one value differently. Fails for a row that the service cannot read,
  // so that a snapshot with that row is refused.
  virtual Result<std::string> NormalizeRow(std::string_view /*key*/, std::string_view value) const {
    return std::string(value);
  }
  // The same for each row of `part`.
  using RowVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;
  virtual Status VisitNormalizedRows(const SnapshotPart& /*part*/, RowVisitor /*visitor*/) const {
    return {};
  }
  // True if Apply can change the replicated state without a write to GetStore.
  virtual bool HasSnapshotParts() const { return false; }
  // Returns the parts as of this call, or nullptr if GetStore has the whole replicated state.
  virtual SnapshotPartSource OpenSnapshotParts() { return nullptr; }
  // Stores the next part beside the state; the last makes all durable. Calls do not overlap, and
  // after a failed or cancelled one comes a first part.
  virtual Task<Status> StageSnapshotPart(SnapshotPart /*part*/) { co_return Status(); }
  // True if ReloadState needs a part that is not staged.
  virtual bool LacksSnapshotPart() const { return false; }
  // A snapshot has replaced the content of GetStore, and the staged parts take effect. Writes to
  // the local store in this call, up to any OpenIterator or CommitStoreWrites, reach the disk
  // atomically with the snapshot.
  virtual void ReloadState() = 0;
};

}  // namespace hivefs
