#include "raft/write_buffer.h"

namespace hivefs {
namespace {

constexpr uint64_t kRowOverheadBytes = 96;
// Most overwrites change only a few variable-length integers.
constexpr size_t kValueSlackBytes = 8;
constexpr int64_t kMinReportedBytes = 8192;  // All loops share the counter.

}  // namespace

class RaftWriteBuffer::MergingIterator final : public KeyValueIterator {
 public:
  MergingIterator(const RaftWriteBuffer& buffer, std::unique_ptr<KeyValueIterator> earlier,
                  std::string_view begin, std::string_view end)
      : rows_(buffer.rows_),
        earlier_(std::move(earlier)),
        change_(buffer.sorted_keys_.lower_bound(begin)),
        end_(buffer.sorted_keys_.lower_bound(end)) {
    SelectRow();
  }

  bool IsValid() const override { return changed_value_ || earlier_->IsValid(); }
  void Next() override {
    if (changed_value_) {
      if (std::exchange(hides_earlier_row_, false)) earlier_->Next();
      ++change_;
    } else {
      earlier_->Next();
    }
    SelectRow();
  }
  std::string_view key() const override { return changed_value_ ? *change_ : earlier_->key(); }
  std::string_view value() const override {
    return changed_value_ ? *changed_value_ : earlier_->value();
  }
  uint64_t GetSkippedCount() const override { return skipped_count_ + earlier_->GetSkippedCount(); }

 private:
  // Skips the deleted and the overwritten rows.
  void SelectRow() {
    for (changed_value_.reset(); change_ != end_; ++change_) {
      if (earlier_->IsValid()) {
        if (earlier_->key() < *change_) return;
        hides_earlier_row_ = earlier_->key() == *change_;
      }
      changed_value_ = rows_.at(*change_).GetValue();
      if (changed_value_) return;  // Many scans end here, and need not advance the store's cursor.
      ++skipped_count_;
      if (std::exchange(hides_earlier_row_, false)) earlier_->Next();
    }
  }

  const RowMap& rows_;
  const std::unique_ptr<KeyValueIterator> earlier_;
  absl::btree_set<std::string_view>::const_iterator change_;
  const absl::btree_set<std::string_view>::const_iterator end_;
  Value changed_value_;             // Set if the current row is the buffer's.
  bool hides_earlier_row_ = false;  // `earlier_` is at the key of the current row.
  uint64_t skipped_count_ = 0;
};

std::optional<RaftWriteBuffer::Value> RaftWriteBuffer::FindValue(std::string_view key) const {
  const auto row = rows_.find(key);
  if (row == rows_.end()) return std::nullopt;
  return row->second.GetValue();
}

std::unique_ptr<KeyValueIterator> RaftWriteBuffer::MergeInto(
    std::unique_ptr<KeyValueIterator> earlier, std::string_view begin, std::string_view end) {
  sorted_keys_.insert(unsorted_keys_.begin(), unsorted_keys_.end());
  unsorted_keys_.clear();
  return std::make_unique<MergingIterator>(*this, std::move(earlier), begin, end);
}

void RaftWriteBuffer::SetValue(std::string_view key, Value value) {
  auto& [stored_key, row] = FindOrInsertRow(key, /*may_be_stored=*/true);
  const bool is_first_change = !std::exchange(row.is_changed, true);
  if (is_first_change) unsorted_keys_.push_back(stored_key);
  CountChangedBytes((is_first_change ? key.size() : 0) + value.value_or("").size() -
                    row.GetValue().value_or("").size());
  row.has_value = value.has_value();
  if (!value) return;
  if (value->size() > row.value_capacity) {
    row.value_capacity = value->size() + kValueSlackBytes;
    row.value_bytes = AllocateBytes(row.value_capacity);
  }
  row.value_size = value->copy(row.value_bytes, value->size());
}

void RaftWriteBuffer::MarkAbsent(std::string_view key) {
  FindOrInsertRow(key, /*may_be_stored=*/false);
}

void RaftWriteBuffer::DeleteRange(std::string begin, std::string end) {
  deleted_ranges_.emplace_back(std::move(begin), std::move(end));
}

void RaftWriteBuffer::WriteOnce() {
  std::call_once(write_flag_, [this] {
    KeyValueBatch batch{.deleted_ranges = deleted_ranges_};
    for (const auto& [key, row] : rows_) {
      if (row.has_value || row.may_be_stored) batch.values[std::string(key)] = row.GetValue();
    }
    if (!batch.values.empty() || !batch.deleted_ranges.empty()) store_.Write(batch);
    *store_buffered_bytes_ -= std::exchange(reported_bytes_, 0);
  });
}

void RaftWriteBuffer::CancelWrite() {
  std::call_once(write_flag_, [] {});
}

RaftWriteBuffer::RowMap::value_type& RaftWriteBuffer::FindOrInsertRow(std::string_view key,
                                                                      bool may_be_stored) {
  return *rows_.lazy_emplace(key, [&](const RowMap::constructor& construct) {
    char* bytes = AllocateBytes(key.size());
    construct(std::string_view(bytes, key.copy(bytes, key.size())),
              Row{.may_be_stored = may_be_stored});
    memory_bytes_ += kRowOverheadBytes;
  });
}

// `byte_count` may be negative, in modular arithmetic.
void RaftWriteBuffer::CountChangedBytes(uint64_t byte_count) {
  unreported_bytes_ += byte_count;
  if (std::abs(static_cast<int64_t>(unreported_bytes_)) < kMinReportedBytes) return;
  reported_bytes_ += unreported_bytes_;
  *store_buffered_bytes_ += std::exchange(unreported_bytes_, 0);
}

char* RaftWriteBuffer::AllocateBytes(size_t size) {
  memory_bytes_ += size;
  return static_cast<char*>(arena_.allocate(size, 1));
}

}  // namespace hivefs
