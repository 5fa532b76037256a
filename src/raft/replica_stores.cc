#include "raft/replica_stores.h"

#include "base/codec.h"
#include "base/units.h"
#include "raft/recovery/history.h"

namespace hivefs {
namespace {

// One move of a cursor over this many deleted rows makes their range sparse.
constexpr uint64_t kMinSparseSkippedCount = 64;
// The range also takes in some later rows. A buffered row can precede the deletions that the
// store's cursor has stepped over, and the gaps after those rows are likely to be long too.
constexpr uint64_t kSkippedCountPerIndexedKey = 8;
constexpr uint64_t kMaxIndexedKeysPerRange = 1024;

class PrefixRemovingIterator final : public KeyValueIterator {
 public:
  PrefixRemovingIterator(std::unique_ptr<KeyValueIterator> inner, size_t prefix_size)
      : inner_(std::move(inner)), prefix_size_(prefix_size) {}

  bool IsValid() const override { return inner_->IsValid(); }
  void Next() override { inner_->Next(); }
  std::string_view key() const override { return inner_->key().substr(prefix_size_); }
  std::string_view value() const override { return inner_->value(); }

 private:
  std::unique_ptr<KeyValueIterator> inner_;
  size_t prefix_size_;
};

class EmptyIterator final : public KeyValueIterator {
 public:
  bool IsValid() const override { return false; }
  void Next() override {}
  std::string_view key() const override { return {}; }
  std::string_view value() const override { return {}; }
};

}  // namespace

RaftReplicaStores::PrefixedStore::PrefixedStore(RaftReplicaStores& owner, RaftKeySpace space)
    : owner_(owner) {
  SetSpace(space);
}

void RaftReplicaStores::PrefixedStore::SetSpace(RaftKeySpace space) {
  prefix_ = MakeRaftDataPrefix(owner_.shard_, space);
  sparse_ranges_.Clear();
}

std::string_view RaftReplicaStores::PrefixedStore::AddPrefix(std::string_view key) {
  return full_key_.assign(prefix_).append(key);
}

std::string RaftReplicaStores::PrefixedStore::GetRangeEnd(std::string_view end) const {
  return end.empty() ? GetPrefixEnd(prefix_) : MakeKey(prefix_, end);
}

std::optional<std::string> RaftReplicaStores::PrefixedStore::Get(std::string_view key) {
  const std::string_view full_key = AddPrefix(key);
  using Value = std::optional<std::string>;
  if (const auto buffered = owner_.buffer_->FindValue(full_key)) return Value(*buffered);
  const auto previous = owner_.previous_buffer_->FindValue(full_key);
  Value value = previous ? Value(*previous) : owner_.store_.Get(full_key);
  // An absent name is usually read again, and then created.
  if (!value) owner_.GetMutableBuffer().MarkAbsent(full_key);
  return value;
}

void RaftReplicaStores::PrefixedStore::Scan(std::string_view begin, std::string_view end,
                                            Visitor visitor) {
  VisitRows(begin, end, /*reads_store=*/true, visitor);
}

void RaftReplicaStores::PrefixedStore::ScanBufferedRows(std::string_view begin,
                                                        std::string_view end, Visitor visitor) {
  VisitRows(begin, end, /*reads_store=*/false, visitor);
}

void RaftReplicaStores::PrefixedStore::VisitRows(std::string_view begin, std::string_view end,
                                                 bool reads_store, Visitor visitor) {
  const std::string full_end = GetRangeEnd(end);
  for (std::string position = MakeKey(prefix_, begin); position < full_end;) {
    SparseRangeIndex::Part part = sparse_ranges_.FindFirstPart(position, full_end);
    if (!part.is_indexed && !VisitCursorRows(std::move(position), part.end, reads_store, visitor))
      return;
    position = std::move(part.end);
    if (!part.ends_at_live_key) continue;
    const std::string_view key = std::string_view(position).substr(prefix_.size());
    if (const std::optional<std::string> value = Get(key); value && !visitor(key, *value)) return;
    position.push_back('\0');
  }
}

std::unique_ptr<KeyValueIterator> RaftReplicaStores::PrefixedStore::OpenCursor(
    std::string_view begin, std::string_view end, bool reads_store) {
  std::unique_ptr<KeyValueIterator> row =
      reads_store ? owner_.store_.Scan(begin, end) : std::make_unique<EmptyIterator>();
  row = owner_.previous_buffer_->MergeInto(std::move(row), begin, end);
  return owner_.buffer_->MergeInto(std::move(row), begin, end);
}

bool RaftReplicaStores::PrefixedStore::VisitCursorRows(std::string begin, std::string_view end,
                                                       bool reads_store, Visitor visitor) {
  std::unique_ptr<KeyValueIterator> row = OpenCursor(begin, end, reads_store);
  if (!reads_store && row->GetSkippedCount() >= kMinSparseSkippedCount) {
    reads_store = true;  // Only a complete scan can index the range.
    row = OpenCursor(begin, end, reads_store);
  }
  bool continues = true;
  uint64_t skipped_count = 0;
  std::vector<std::string> live_keys;  // Of the sparse range that starts at `begin`.
  size_t max_key_count = 0;            // 0 outside a sparse range.
  for (;; row->Next()) {
    const uint64_t gap_length = row->GetSkippedCount() - skipped_count;
    skipped_count += gap_length;
    if (reads_store && max_key_count == 0 && gap_length >= kMinSparseSkippedCount)
      max_key_count = std::min(gap_length / kSkippedCountPerIndexedKey, kMaxIndexedKeysPerRange);
    if (!row->IsValid()) break;
    continues = continues && visitor(row->key().substr(prefix_.size()), row->value());
    if (max_key_count > 0) {
      live_keys.emplace_back(row->key());
      if (live_keys.size() < max_key_count) continue;
      max_key_count = 0;
      sparse_ranges_.AddRange(begin, MakeKey(row->key(), '\0'), std::exchange(live_keys, {}));
    }
    if (!continues) return false;
    begin.assign(row->key()).push_back('\0');
  }
  if (max_key_count > 0) sparse_ranges_.AddRange(begin, std::string(end), std::move(live_keys));
  return continues;
}

std::unique_ptr<KeyValueIterator> RaftReplicaStores::PrefixedStore::OpenIterator(
    std::string_view begin, std::string_view end) {
  owner_.WriteBatch();
  return std::make_unique<PrefixRemovingIterator>(
      owner_.store_.Scan(MakeKey(prefix_, begin), GetRangeEnd(end)), prefix_.size());
}

void RaftReplicaStores::PrefixedStore::Put(std::string_view key, std::string value) {
  SetValue(key, value);
}

void RaftReplicaStores::PrefixedStore::Delete(std::string_view key) { SetValue(key, std::nullopt); }

void RaftReplicaStores::PrefixedStore::MarkAbsent(std::string_view key) {
  owner_.GetMutableBuffer().MarkAbsent(AddPrefix(key));
}

void RaftReplicaStores::PrefixedStore::SetValue(std::string_view key,
                                                RaftWriteBuffer::Value value) {
  HIVEFS_CHECK(owner_.is_applying_ || this == &owner_.local_,
               "the replicated store is written outside Apply");
  if (this == &owner_.replicated_) owner_.RecordStateChange();
  const std::string_view full_key = AddPrefix(key);
  sparse_ranges_.UpdateKey(full_key, value.has_value());
  owner_.GetMutableBuffer().SetValue(full_key, value);
}

RaftReplicaStores::RaftReplicaStores(Environment& environment, KeyValueStore& store, ShardId shard,
                                     RaftAppliedRecord applied,
                                     std::function<void()> on_large_batch)
    : environment_(environment),
      store_(store),
      shard_(shard),
      applied_(std::move(applied)),
      on_large_batch_(std::move(on_large_batch)),
      replicated_(*this, applied_.replicated_space),
      local_(*this, RaftKeySpace::kLocal) {}

RaftWriteBuffer& RaftReplicaStores::GetMutableBuffer() {
  if (!is_applying_ && buffer_->memory_bytes() > max_buffer_bytes_) on_large_batch_();
  return *buffer_;
}

void RaftReplicaStores::EndApply(uint64_t index, const RaftEntry& entry) {
  is_applying_ = false;
  must_write_applied_ = true;
  if (std::exchange(has_changed_state_, false) || entry.type == RaftEntryType::kMembership) {
    applied_.last_change_index.reset();
  } else if (!applied_.last_change_index) {
    applied_.last_change_index = index - 1;
  }
  AdvanceRaftAppliedState(applied_.state, index, entry);
}

void RaftReplicaStores::PutCheckpoint(std::string_view checkpoint) {
  must_write_applied_ = true;
  buffer_->SetValue(MakeRaftKey(RaftKeyType::kCheckpoint, shard_), checkpoint);
}

std::shared_ptr<RaftWriteBuffer> RaftReplicaStores::SealBatch() {
  HIVEFS_CHECK(!is_applying_, "the stores of shard {} are written inside Apply", shard_);
  if (std::exchange(must_write_applied_, false)) {
    buffer_->SetValue(MakeRaftKey(RaftKeyType::kApplied, shard_), EncodeToString(applied_));
  }
  previous_buffer_->WriteOnce();
  previous_buffer_ = std::exchange(buffer_, std::make_shared<RaftWriteBuffer>(store_));
  return previous_buffer_;
}

void RaftReplicaStores::StartWriteIfLarge(uint64_t max_buffer_bytes) {
  max_buffer_bytes_ = max_buffer_bytes;
  if (buffer_->memory_bytes() <= max_buffer_bytes) return;
  environment_.PostWork([buffer = SealBatch()] { buffer->WriteOnce(); });
}

RaftKeySpace RaftReplicaStores::GetStagingSpace() const {
  return applied_.replicated_space == RaftKeySpace::kReplicatedEven ? RaftKeySpace::kReplicatedOdd
                                                                    : RaftKeySpace::kReplicatedEven;
}

void RaftReplicaStores::DeleteSpace(RaftKeySpace space, RaftWriteBuffer& buffer) {
  const std::string begin = MakeRaftDataPrefix(shard_, space);
  const std::string end = GetPrefixEnd(begin);
  // A range deletion slows all reads until it is compacted, so an empty range gets none.
  if (store_.Scan(begin, end)->IsValid()) buffer.DeleteRange(begin, end);
}

void RaftReplicaStores::ClearStagedSnapshot() {
  RaftWriteBuffer buffer(store_);
  DeleteSpace(GetStagingSpace(), buffer);
  buffer.WriteOnce();
}

void RaftReplicaStores::StageSnapshotRows(RaftSnapshotRows rows) {
  const std::string prefix = MakeRaftDataPrefix(shard_, GetStagingSpace());
  KeyValueBatch batch;
  for (auto& [key, value] : rows) {
    batch.values.emplace_hint(batch.values.end(), prefix + key, std::move(value));
  }
  store_.Write(batch);
}

void RaftReplicaStores::ActivateSnapshot(RaftAppliedState state) {
  WriteBatch();
  DeleteSpace(applied_.replicated_space, *buffer_);
  applied_ = {.state = std::move(state), .replicated_space = GetStagingSpace()};
  must_write_applied_ = true;
  replicated_.SetSpace(applied_.replicated_space);
}

void RaftReplicaStores::MarkVerified(uint64_t marker_index) {
  if (marker_index <= applied_.state.unverified_index) return;
  applied_.state.unverified_index = 0;
  must_write_applied_ = true;
}

}  // namespace hivefs
