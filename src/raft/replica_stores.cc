#include "raft/replica_stores.h"

#include "base/codec.h"
#include "base/units.h"

namespace hivefs {
namespace {

constexpr uint64_t kLargeBatchBytes = 128 * kKiB;
constexpr uint64_t kBatchRowOverheadBytes = 128;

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

}  // namespace

RaftReplicaStores::PrefixedStore::PrefixedStore(RaftReplicaStores& owner, RaftKeySpace space)
    : owner_(owner) {
  SetSpace(space);
}

std::string RaftReplicaStores::PrefixedStore::AddPrefix(std::string_view key) const {
  std::string full_key;
  full_key.reserve(prefix_.size() + key.size());
  full_key.append(prefix_).append(key);
  return full_key;
}

std::string RaftReplicaStores::PrefixedStore::GetRangeEnd(std::string_view end) const {
  return end.empty() ? GetPrefixEnd(prefix_) : AddPrefix(end);
}

std::optional<std::string> RaftReplicaStores::PrefixedStore::Get(std::string_view key) {
  const std::string full_key = AddPrefix(key);
  const auto change = owner_.batch_.values.find(full_key);
  return change != owner_.batch_.values.end() ? change->second : owner_.store_.Get(full_key);
}

void RaftReplicaStores::PrefixedStore::Scan(std::string_view begin, std::string_view end,
                                            Visitor visitor) {
  const std::string full_begin = AddPrefix(begin);
  const std::string full_end = GetRangeEnd(end);
  if (full_begin >= full_end) return;
  const std::unique_ptr<KeyValueIterator> stored = owner_.store_.Scan(full_begin, full_end);
  const auto visit_row = [&](std::string_view key, std::string_view value) {
    return visitor(key.substr(prefix_.size()), value);
  };
  const auto& changes = owner_.batch_.values;
  for (auto change = changes.lower_bound(full_begin);
       change != changes.end() && change->first < full_end; ++change) {
    const auto& [key, value] = *change;
    for (; stored->IsValid() && stored->key() <= key; stored->Next()) {
      if (stored->key() != key && !visit_row(stored->key(), stored->value())) return;
    }
    if (value && !visit_row(key, *value)) return;
  }
  while (stored->IsValid() && visit_row(stored->key(), stored->value())) stored->Next();
}

std::unique_ptr<KeyValueIterator> RaftReplicaStores::PrefixedStore::OpenIterator(
    std::string_view begin, std::string_view end) {
  owner_.WriteBatch();
  return std::make_unique<PrefixRemovingIterator>(
      owner_.store_.Scan(AddPrefix(begin), GetRangeEnd(end)), prefix_.size());
}

void RaftReplicaStores::PrefixedStore::Put(std::string_view key, std::string value) {
  SetValue(key, std::move(value));
}

void RaftReplicaStores::PrefixedStore::Delete(std::string_view key) { SetValue(key, std::nullopt); }

void RaftReplicaStores::PrefixedStore::SetValue(std::string_view key,
                                                std::optional<std::string> value) {
  HIVEFS_CHECK(owner_.is_applying_ || this == &owner_.local_,
               "the replicated store is written outside Apply");
  owner_.batch_bytes_ += kBatchRowOverheadBytes + key.size() + (value ? value->size() : 0);
  if (owner_.batch_bytes_ >= kLargeBatchBytes && !owner_.is_applying_) owner_.on_large_batch_();
  owner_.batch_.values.insert_or_assign(AddPrefix(key), std::move(value));
}

RaftReplicaStores::RaftReplicaStores(KeyValueStore& store, ShardId shard, RaftAppliedRecord applied,
                                     std::function<void()> on_large_batch)
    : store_(store),
      shard_(shard),
      applied_(std::move(applied)),
      on_large_batch_(std::move(on_large_batch)),
      replicated_(*this, applied_.replicated_space),
      local_(*this, RaftKeySpace::kLocal) {}

void RaftReplicaStores::EndApply(uint64_t index, const RaftEntry& entry) {
  is_applying_ = false;
  must_write_applied_ = true;
  applied_.state.position = {.term = entry.term, .index = index};
  if (entry.type == RaftEntryType::kMembership) {
    applied_.state.membership = *Decode<RaftMembership>(entry.command);
  }
}

void RaftReplicaStores::PutCheckpoint(std::string checkpoint) {
  must_write_applied_ = true;
  batch_.values[MakeRaftKey(RaftKeyType::kCheckpoint, shard_)] = std::move(checkpoint);
}

void RaftReplicaStores::WriteBatch() {
  HIVEFS_CHECK(!is_applying_, "the stores of shard {} are written inside Apply", shard_);
  if (std::exchange(must_write_applied_, false)) {
    batch_.values[MakeRaftKey(RaftKeyType::kApplied, shard_)] = EncodeToString(applied_);
  }
  if (batch_.values.empty()) return;
  store_.Write(batch_);
  batch_ = {};
  batch_bytes_ = 0;
}

void RaftReplicaStores::WriteBatchIfLarge() {
  if (batch_bytes_ >= kLargeBatchBytes) WriteBatch();
}

RaftKeySpace RaftReplicaStores::GetStagingSpace() const {
  return applied_.replicated_space == RaftKeySpace::kReplicatedEven ? RaftKeySpace::kReplicatedOdd
                                                                    : RaftKeySpace::kReplicatedEven;
}

void RaftReplicaStores::DeleteSpace(RaftKeySpace space, KeyValueBatch& batch) {
  const std::string begin = MakeRaftDataPrefix(shard_, space);
  const std::string end = GetPrefixEnd(begin);
  // A range deletion slows all reads until it is compacted, so an empty range gets none.
  if (store_.Scan(begin, end)->IsValid()) batch.deleted_ranges.emplace_back(begin, end);
}

void RaftReplicaStores::ClearStagedSnapshot() {
  KeyValueBatch batch;
  DeleteSpace(GetStagingSpace(), batch);
  store_.Write(batch);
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
  HIVEFS_CHECK(batch_.values.empty());
  DeleteSpace(applied_.replicated_space, batch_);
  applied_ = {.state = std::move(state), .replicated_space = GetStagingSpace()};
  must_write_applied_ = true;
  replicated_.SetSpace(applied_.replicated_space);
}

}  // namespace hivefs
