#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/key_value_store.h"
#include "raft/rpc.h"
#include "raft/state_machine.h"
#include "raft/store_keys.h"

namespace hivefs {

// A replica's part of the key-value store. Changes collect in one batch, which reads see, until
// WriteBatch stores it atomically with the applied position.
class RaftReplicaStores {
 public:
  // `on_large_batch` runs when a write outside Apply leaves the batch large.
  RaftReplicaStores(KeyValueStore& store, ShardId shard, RaftAppliedRecord applied,
                    std::function<void()> on_large_batch);

  ShardStore& replicated() { return replicated_; }
  ShardStore& local() { return local_; }
  const RaftAppliedState& applied() const { return applied_.state; }

  // The batch cannot be written between these two calls.
  void BeginApply() { is_applying_ = true; }
  void EndApply(uint64_t index, const RaftEntry& entry);
  void PutCheckpoint(std::string checkpoint);
  void WriteBatch();
  // Only a flush makes a write durable, and each is preceded by WriteBatch. So small changes wait,
  // and a key that they all set is written once.
  void WriteBatchIfLarge();

  // A snapshot is staged beside the replicated state, which stays intact until the activation.
  void ClearStagedSnapshot();
  void StageSnapshotRows(RaftSnapshotRows rows);
  // Adds to the batch, which must be empty.
  void ActivateSnapshot(RaftAppliedState state);

 private:
  class PrefixedStore final : public ShardStore {
   public:
    PrefixedStore(RaftReplicaStores& owner, RaftKeySpace space);

    std::optional<std::string> Get(std::string_view key) override;
    void Scan(std::string_view begin, std::string_view end, Visitor visitor) override;
    std::unique_ptr<KeyValueIterator> OpenIterator(std::string_view begin,
                                                   std::string_view end) override;
    void Put(std::string_view key, std::string value) override;
    void Delete(std::string_view key) override;

    void SetSpace(RaftKeySpace space) { prefix_ = MakeRaftDataPrefix(owner_.shard_, space); }

   private:
    std::string AddPrefix(std::string_view key) const;
    std::string GetRangeEnd(std::string_view end) const;
    void SetValue(std::string_view key, std::optional<std::string> value);

    RaftReplicaStores& owner_;
    std::string prefix_;
  };

  RaftKeySpace GetStagingSpace() const;
  void DeleteSpace(RaftKeySpace space, KeyValueBatch& batch);

  KeyValueStore& store_;
  const ShardId shard_;
  RaftAppliedRecord applied_;
  const std::function<void()> on_large_batch_;
  KeyValueBatch batch_;
  uint64_t batch_bytes_ = 0;  // Overwritten values included.
  bool must_write_applied_ = false;
  bool is_applying_ = false;
  PrefixedStore replicated_;
  PrefixedStore local_;
};

}  // namespace hivefs
