#pragma once

#include <functional>
#include <string>
#include <vector>

#include "io/environment.h"
#include "raft/rpc.h"
#include "raft/sparse_range_index.h"
#include "raft/state_machine.h"
#include "raft/store_keys.h"
#include "raft/write_buffer.h"

namespace hivefs {

// A replica's part of the key-value store. Changes collect in one batch, which reads see, until
// it is stored atomically with the applied position.
class RaftReplicaStores {
 public:
  // `on_large_batch` runs when an access outside Apply finds the batch large.
  RaftReplicaStores(Environment& environment, KeyValueStore& store, ShardId shard,
                    RaftAppliedRecord applied, std::function<void()> on_large_batch);
  RaftReplicaStores(const RaftReplicaStores&) = delete;
  RaftReplicaStores& operator=(const RaftReplicaStores&) = delete;
  ~RaftReplicaStores() { previous_buffer_->CancelWrite(); }

  ShardStore& replicated() { return replicated_; }
  ShardStore& local() { return local_; }
  const RaftAppliedState& applied() const { return applied_.state; }

  // The batch cannot be written between these two calls.
  void BeginApply() { is_applying_ = true; }
  void CancelApply() { is_applying_ = false; }  // For an entry that has written nothing.
  void EndApply(uint64_t index, const RaftEntry& entry);
  // The entry that is being applied may change the replicated state.
  void RecordStateChange() { has_changed_state_ = true; }
  void PutCheckpoint(std::string_view checkpoint);
  // Ends the batch. The caller writes it, on any thread.
  std::shared_ptr<RaftWriteBuffer> SealBatch();
  void WriteBatch() { SealBatch()->WriteOnce(); }
  // Only a flush makes a write durable, and each is preceded by SealBatch. So changes wait until
  // they exceed `max_buffer_bytes`, and then a worker writes them.
  void StartWriteIfLarge(uint64_t max_buffer_bytes);

  // A snapshot is staged beside the replicated state, which stays intact until the activation.
  void ClearStagedSnapshot();
  void StageSnapshotRows(RaftSnapshotRows rows);
  // Starts a new batch.
  void ActivateSnapshot(RaftAppliedState state);
  // All voters had equal rows at `marker_index`.
  void MarkVerified(uint64_t marker_index);

 private:
  class PrefixedStore final : public ShardStore {
   public:
    PrefixedStore(RaftReplicaStores& owner, RaftKeySpace space);

    std::optional<std::string> Get(std::string_view key) override;
    void Scan(std::string_view begin, std::string_view end, Visitor visitor) override;
    void ScanBufferedRows(std::string_view begin, std::string_view end, Visitor visitor) override;
    std::unique_ptr<KeyValueIterator> OpenIterator(std::string_view begin,
                                                   std::string_view end) override;
    void Put(std::string_view key, std::string value) override;
    void Delete(std::string_view key) override;
    void MarkAbsent(std::string_view key) override;

    void SetSpace(RaftKeySpace space);

   private:
    // The result is valid until the next call.
    std::string_view AddPrefix(std::string_view key);
    std::string GetRangeEnd(std::string_view end) const;
    void VisitRows(std::string_view begin, std::string_view end, bool reads_store, Visitor visitor);
    // Both take full keys. The second returns false if `visitor` has ended the scan.
    std::unique_ptr<KeyValueIterator> OpenCursor(std::string_view begin, std::string_view end,
                                                 bool reads_store);
    bool VisitCursorRows(std::string begin, std::string_view end, bool reads_store,
                         Visitor visitor);
    void SetValue(std::string_view key, RaftWriteBuffer::Value value);

    RaftReplicaStores& owner_;
    std::string prefix_;
    std::string full_key_;
    SparseRangeIndex sparse_ranges_;  // Of full keys.
  };

  RaftKeySpace GetStagingSpace() const;
  void DeleteSpace(RaftKeySpace space, RaftWriteBuffer& buffer);
  RaftWriteBuffer& GetMutableBuffer();

  Environment& environment_;
  KeyValueStore& store_;
  const ShardId shard_;
  RaftAppliedRecord applied_;
  const std::function<void()> on_large_batch_;
  std::shared_ptr<RaftWriteBuffer> buffer_ = std::make_shared<RaftWriteBuffer>(store_);
  // The store has all earlier batches, and perhaps this one.
  std::shared_ptr<RaftWriteBuffer> previous_buffer_ = std::make_shared<RaftWriteBuffer>(store_);
  uint64_t max_buffer_bytes_ = 0;
  bool must_write_applied_ = false;
  bool is_applying_ = false;
  bool has_changed_state_ = false;
  PrefixedStore replicated_;
  PrefixedStore local_;
};

}  // namespace hivefs
