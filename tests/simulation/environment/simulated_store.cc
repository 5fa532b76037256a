// The open key-value stores of a SimulatedDisk.

#include "simulation/environment/simulated_disk.h"

namespace hivefs {
namespace {

using Entries = SimulatedStoreImage::Entries;

class SnapshotIterator final : public KeyValueIterator {
 public:
  SnapshotIterator(std::shared_ptr<const Entries> entries, std::string_view begin,
                   std::string_view end, std::weak_ptr<void> store_lock)
      : entries_(std::move(entries)),
        position_(entries_->lower_bound(begin)),
        end_(entries_->lower_bound(std::max(begin, end))),
        store_lock_(std::move(store_lock)) {}
  ~SnapshotIterator() override {
    HIVEFS_CHECK(!store_lock_.expired(), "a KeyValueIterator outlived its store");
  }

  bool IsValid() const override { return position_ != end_; }
  void Next() override { position_ = std::next(GetValidPosition()); }
  std::string_view key() const override { return GetValidPosition()->first; }
  std::string_view value() const override { return GetValidPosition()->second; }

 private:
  Entries::const_iterator GetValidPosition() const {
    HIVEFS_CHECK(IsValid());
    return position_;
  }

  std::shared_ptr<const Entries> entries_;
  Entries::const_iterator position_;
  Entries::const_iterator end_;
  std::weak_ptr<void> store_lock_;
};

}  // namespace

class SimulatedDisk::StoreHandle final : public KeyValueStore {
 public:
  StoreHandle(SimulatedDisk& disk, std::shared_ptr<SimulatedStoreImage> image,
              std::shared_ptr<void> lock)
      : disk_(disk), image_(std::move(image)), lock_(std::move(lock)) {}

  std::optional<std::string> Get(std::string_view key) override {
    const auto entry = entries_->find(key);
    return entry == entries_->end() ? std::nullopt : std::optional(entry->second);
  }

  std::unique_ptr<KeyValueIterator> Scan(std::string_view begin, std::string_view end) override {
    if (disk_.options_.is_scan_short && disk_.options_.is_scan_short(begin)) {
      auto row = entries_->lower_bound(begin);
      if (row != entries_->end()) ++row;
      if (row != entries_->end()) end = std::min<std::string_view>(end, row->first);
    }
    return std::make_unique<SnapshotIterator>(entries_, begin, end, lock_);
  }

  void Write(const KeyValueBatch& batch) override {
    if (entries_.use_count() > 1) entries_ = std::make_shared<Entries>(*entries_);
    SimulatedStoreImage::ApplyBatch(batch, *entries_);
    image_->unflushed_batches.push_back(batch);
  }

  Future<Status> Flush() override {
    const Promise<Status> promise;
    disk_.FlushStore(image_, image_->GetVersion(), promise,
                     disk_.options_.sync_latency.Sample(disk_.scheduler_.random()));
    return promise.GetFuture();
  }

  Future<Status> Compact() override {
    return disk_.StartOperation(disk_.options_.sync_latency, [&disk = disk_, image = image_] {
      image->CompactFiles(disk.GetFreeBytes());
      return Status();
    });
  }

  KeyValueWorkspace GetWorkspace() override {
    const uint64_t flush_bytes = image_->SumFlushBytes(image_->GetVersion());
    return {flush_bytes, (2 * flush_bytes) + image_->file_bytes};
  }

 private:
  SimulatedDisk& disk_;
  std::shared_ptr<SimulatedStoreImage> image_;
  std::shared_ptr<void> lock_;
  // Shared with iterators, and copied on write.
  std::shared_ptr<Entries> entries_ = std::make_shared<Entries>(image_->durable_entries);
};

void SimulatedDisk::FlushStore(std::shared_ptr<SimulatedStoreImage> store, uint64_t version,
                               Promise<Status> promise, Duration delay) {
  ScheduleOperation(delay, [this, store = std::move(store), version, promise](bool is_aborted) {
    if (options_.stores_take_space && store->SumFlushBytes(version) > GetFreeBytes()) {
      if (!is_aborted) FlushStore(store, version, promise, kFullDiskRetryInterval);
      return;
    }
    store->FlushToVersion(version);
    if (store->file_bytes > 2 * store->compacted_bytes) store->CompactFiles(GetFreeBytes());
    if (!is_aborted) promise.SetValue(Status());
  });
}

Result<std::unique_ptr<KeyValueStore>> SimulatedDisk::OpenKeyValueStore(
    const std::string& directory) {
  const std::string path = SimulatedDiskImage::NormalizePath(directory);
  std::shared_ptr<void> lock = HIVEFS_TRY(LockPath(path));
  image_.CreateDirectories(path);
  // A new image, so that a Flush of the previous handle that is still in flight has no effect.
  const auto image = std::make_shared<SimulatedStoreImage>();
  // One empty file stands for those of the store, which is gone once that is moved or removed,
  // and damaged once it has content.
  const std::string file_path = path + "/CURRENT";
  const bool has_files = image_.files.contains(file_path);
  if (!has_files) WriteFile(file_path, "");
  if (GetFileSize(file_path) > 0) return MakeError(ErrorCode::kCorruption, "{} is damaged", path);
  if (const auto previous = std::exchange(image_.stores[path], image); previous && has_files) {
    previous->FlushToVersion(
        scheduler_.random().GenerateBetween(previous->durable_version, previous->GetVersion()));
    image->durable_entries = previous->durable_entries;
    image->CompactFiles(UINT64_MAX);
  }
  return std::make_unique<StoreHandle>(*this, image, std::move(lock));
}

}  // namespace hivefs
