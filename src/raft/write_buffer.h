#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <memory_resource>
#include <mutex>

#include "io/key_value_store.h"

namespace hivefs {

// Changes that reach the key-value store as one atomic batch. A key that is created and deleted in
// one buffer never reaches it. The buffer belongs to one loop, except for WriteOnce.
class RaftWriteBuffer {
 public:
  using Value = std::optional<std::string_view>;  // nullopt if the key is absent.

  explicit RaftWriteBuffer(KeyValueStore& store)
      : store_(store), store_buffered_bytes_(store.buffered_bytes) {}
  ~RaftWriteBuffer() { *store_buffered_bytes_ -= reported_bytes_; }

  // Returns nullopt if the buffer does not know `key`. The view is valid until the key changes.
  std::optional<Value> FindValue(std::string_view key) const;
  // Applies the changes to `earlier`, a cursor over [begin, end). SetValue invalidates the result.
  std::unique_ptr<KeyValueIterator> MergeInto(std::unique_ptr<KeyValueIterator> earlier,
                                              std::string_view begin, std::string_view end);

  void SetValue(std::string_view key, Value value);
  // Unless the buffer knows `key`, records that the state before the buffer lacks it.
  void MarkAbsent(std::string_view key);
  // Precedes all values in the batch. Reads do not see it.
  void DeleteRange(std::string begin, std::string end);

  // Returns when the store has the changes. Callable from any thread, after the last change.
  void WriteOnce();
  // Waits for a write in progress, and prevents a later one.
  void CancelWrite();

  uint64_t memory_bytes() const { return memory_bytes_; }

 private:
  class MergingIterator;

  struct Row {
    char* value_bytes = nullptr;
    uint32_t value_size = 0;
    uint32_t value_capacity = 0;
    bool has_value = false;
    bool may_be_stored = false;
    bool is_changed = false;

    Value GetValue() const {
      return has_value ? Value(std::in_place, value_bytes, value_size) : std::nullopt;
    }
  };

  using RowMap = absl::flat_hash_map<std::string_view, Row>;

  RowMap::value_type& FindOrInsertRow(std::string_view key, bool may_be_stored);
  char* AllocateBytes(size_t size);
  void CountChangedBytes(uint64_t byte_count);

  KeyValueStore& store_;
  const std::shared_ptr<std::atomic<uint64_t>> store_buffered_bytes_;
  uint64_t reported_bytes_ = 0;  // The part of the changes that store_buffered_bytes_ includes.
  uint64_t unreported_bytes_ = 0;
  std::pmr::monotonic_buffer_resource arena_;
  RowMap rows_;
  std::vector<std::pair<std::string, std::string>> deleted_ranges_;
  // The changed keys. Only a scan sorts them.
  absl::btree_set<std::string_view> sorted_keys_;
  std::vector<std::string_view> unsorted_keys_;
  uint64_t memory_bytes_ = 0;
  std::once_flag write_flag_;
};

}  // namespace hivefs
