#include "chunk_store/container_writer.h"

#include <spdlog/spdlog.h>

#include "async/wait.h"

namespace hivefs {
namespace {

constexpr uint64_t kTargetGroupBytes = 8 * kMiB;
// A smaller backlog waits for the first stream, and so shares its next sync.
constexpr uint64_t kMinConcurrentGroupBytes = 4 * kMiB;
constexpr Duration kPauseAfterFailure = 150ms;
constexpr Duration kTestAppendInterval = 1s;

}  // namespace

ContainerWriter::ContainerWriter(ContainerTable& table, size_t disk_index)
    : table_(table), disk_index_(disk_index) {
  for (AppendStream& stream : streams_) scope_.Spawn(RunStream(stream));
}

Future<Result<AppendedRecords>> ContainerWriter::AppendRecords(
    std::vector<ContainerRecord> records) {
  HIVEFS_CHECK(records.size() <= kMaxRequestChunkCount);
  uint64_t byte_count = 0;
  uint64_t logical_bytes = 0;
  for (const ContainerRecord& record : records) {
    byte_count += record.chunk.bytes.size();
    logical_bytes += record.chunk.descriptor.size;
  }
  const MutexLock lock(mutex_);
  queue_.push_back({.records = std::move(records), .byte_count = byte_count});
  queued_bytes_ += byte_count;
  pacer_.AddAppend(logical_bytes, GetTime());
  if (is_gathering_ && !pacer_.IsGroupReady(queued_bytes_))
    return queue_.back().promise.GetFuture();
  for (AppendStream& stream : streams_) {
    if (stream.wakeup) {
      stream.wakeup->SetValue();
      stream.wakeup.reset();
      break;
    }
    if (queued_bytes_ < kMinConcurrentGroupBytes) break;
  }
  return queue_.back().promise.GetFuture();
}

void ContainerWriter::SealContainer(ContainerId container) {
  for (AppendStream& stream : streams_) {
    if (stream.container && stream.container->id == container) stream.container.reset();
  }
}

Task<> ContainerWriter::RunStream(AppendStream& stream) {
  while (true) {
    std::vector<PendingAppend> appends = co_await WaitForAppends(stream);
    std::vector<ContainerRecord> records;
    for (PendingAppend& append : appends) {
      std::ranges::move(append.records, std::back_inserter(records));
    }
    const Result<AppendedRecords> group =
        co_await WriteGroupUnlessFailing(stream, std::move(records));
    if (!group.ok()) {
      for (const PendingAppend& append : appends) append.promise.SetValue(group.status());
      continue;
    }
    auto location = group->locations.begin();
    for (const PendingAppend& append : appends) {
      const auto first = std::exchange(location, location + std::ssize(append.records));
      append.promise.SetValue(AppendedRecords{
          .locations = {first, location},
          .pin = group->pin,
          .overhead_bytes = &append == &appends.front() ? group->overhead_bytes : 0});
    }
  }
}

Task<std::vector<ContainerWriter::PendingAppend>> ContainerWriter::WaitForAppends(
    AppendStream& stream) {
  MutexLock lock(mutex_);
  const uint64_t min_bytes = &stream == streams_.data() ? 0 : kMinConcurrentGroupBytes;
  while (true) {
    const bool has_appends = !queue_.empty() && queued_bytes_ >= min_bytes;
    if (has_appends && pacer_.IsGroupDue(queued_bytes_, GetTime())) break;
    const Future<> wakeup = stream.wakeup.emplace().GetFuture();
    if (has_appends) {
      is_gathering_ = true;
      const TimePoint deadline = pacer_.next_group_time();
      lock.Unlock();
      co_await AwaitUntil(deadline, wakeup);
      lock.Lock();
      is_gathering_ = false;
      stream.wakeup.reset();
    } else {
      lock.Unlock();
      co_await wakeup;
      lock.Lock();
    }
  }
  pacer_.StartGroup(GetTime());
  const uint64_t target_bytes = std::min(kTargetGroupBytes, table_.GetTargetContainerSize());
  std::vector<PendingAppend> appends;
  uint64_t byte_count = 0;
  size_t record_count = 0;
  while (!queue_.empty() && byte_count < target_bytes) {
    record_count += queue_.front().records.size();
    if (record_count > kMaxGroupRecordCount) break;
    byte_count += queue_.front().byte_count;
    appends.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  queued_bytes_ -= byte_count;
  co_return appends;
}

// Each failure seals a container, so the pause bounds the files that a failing disk accumulates.
Task<Result<AppendedRecords>> ContainerWriter::WriteGroupUnlessFailing(
    AppendStream& stream, std::vector<ContainerRecord> records) {
  if (!last_error_.ok() && GetTime() < retry_time_) co_return last_error_;
  Result<AppendedRecords> group = co_await WriteGroup(stream, std::move(records));
  if (!group.ok()) {
    spdlog::error("cannot append to a container: {}", group.status().message());
    stream.container.reset();
    last_error_ = group.status();
    retry_time_ = GetTime() + kPauseAfterFailure;
  }
  co_return group;
}

Task<Result<AppendedRecords>> ContainerWriter::WriteGroup(AppendStream& stream,
                                                          std::vector<ContainerRecord> records) {
  if (!stream.container) stream.container = HIVEFS_CO_TRY(co_await CreateContainer());
  const std::shared_ptr<OpenContainer> container = stream.container;
  const uint32_t offset = container->size;
  EncodedRecordGroup group = EncodeRecordGroup({container->id, offset}, records);
  const auto group_size = static_cast<uint32_t>(GetTotalSize(group.buffers));
  container->size += group_size;
  if (container->size >= container->target_size) stream.container.reset();
  table_.GrowContainer(container->id, group_size, /*is_new=*/true);
  ++group_count_;
  uint64_t overhead_bytes = group_size;
  for (const ChunkLocation& location : group.locations)
    overhead_bytes -= kRecordHeaderSize + location.stored_size;
  records.clear();
  HIVEFS_CO_TRY(co_await container->file->WriteAndSync(offset, std::move(group.buffers)));
  co_return AppendedRecords{.locations = std::move(group.locations),
                            .pin = container->pin,
                            .overhead_bytes = overhead_bytes};
}

Task<Result<std::shared_ptr<ContainerWriter::OpenContainer>>> ContainerWriter::CreateContainer() {
  auto container = std::make_shared<OpenContainer>();
  while (!container->pin) {
    container->id = {GenerateRandom() >> 8};  // 56 bits encode in 8 bytes.
    container->pin = table_.AddContainer(container->id, disk_index_);
  }
  // The append selected this disk before its drain. From here on, the container prevents a removal.
  if (table_.GetDiskState(disk_index_) == DiskState::kRemoved) {
    table_.EraseContainer(container->id);
    co_return MakeError(ErrorCode::kUnavailable, "{} is removed", table_.GetDirectory(disk_index_));
  }
  container->target_size = table_.GetTargetContainerSize();
  Disk& disk = table_.GetDisk();
  container->file = HIVEFS_CO_TRY(
      co_await disk.OpenFile(table_.GetPath(container->id), {.create = true, .direct = true}));
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(table_.GetDirectory(disk_index_)));
  co_return container;
}

ContainerWriterSet::ContainerWriterSet(ContainerTable& table)
    : table_(table), writers_(table.GetDiskCount() + kMaxAddedDiskCount) {
  for (size_t index = 0; index < table.GetDiskCount(); ++index)
    writers_[index] = std::make_unique<ContainerWriter>(table, index);
}

void ContainerWriterSet::AddWriter() {
  const size_t index = table_.GetDiskCount();
  writers_.at(index) = std::make_unique<ContainerWriter>(table_, index);
}

Task<Result<AppendedRecords>> ContainerWriterSet::AppendRecords(
    std::vector<ContainerRecord> records) {
  const std::vector<size_t> disks = table_.RankDisks(GenerateRandom());
  for (const size_t disk_index : disks) {
    Result<AppendedRecords> result = co_await writers_[disk_index]->AppendRecords(records);
    if (!result.ok() && disk_index != disks.back()) continue;
    // A node that reports no space receives no uploads. A disk without free inodes reports space.
    table_.RecordAppend(!result.ok() &&
                        (!IsDiskFull(result.status()) || table_.GetSpace().uploadable_bytes > 0));
    if (!result.ok() && !records.empty() && !is_testing_appends_.exchange(true)) {
      std::ignore = scope_.Submit([this, record = records.front()] { return TestAppends(record); });
    }
    co_return result;
  }
  co_return MakeError(ErrorCode::kUnavailable, "all data disks have failed");
}

Task<Result<AppendedRecords>> ContainerWriterSet::AppendToLaterDisks(
    std::vector<ContainerRecord> records) {
  for (const size_t disk_index : table_.RankDisks(GenerateRandom())) {
    if (disk_index == 0) continue;
    Result<AppendedRecords> result = co_await writers_[disk_index]->AppendRecords(records);
    if (result.ok()) co_return result;
  }
  ++failed_later_append_count_;
  co_return MakeError(ErrorCode::kUnavailable, "no data disk after the first accepts an append");
}

// An unwritable node may get no other appends. Each copy of `record` is garbage, like that of a
// cancelled repair.
Task<> ContainerWriterSet::TestAppends(ContainerRecord record) {
  record.log_index = 0;
  while (true) {
    co_await SleepFor(kTestAppendInterval);
    if (table_.ListUnwritableDirectories().empty()) break;
    std::ignore = co_await AppendRecords(std::vector(1, record));
  }
  is_testing_appends_ = false;
}

void ContainerWriterSet::SealContainer(ContainerId container) {
  for (size_t index = 0, count = table_.GetDiskCount(); index < count; ++index)
    writers_[index]->SealContainer(container);
}

uint64_t ContainerWriterSet::GetGroupCount() const {
  uint64_t count = 0;
  for (size_t index = 0; index < table_.GetDiskCount(); ++index)
    count += writers_[index]->GetGroupCount();
  return count;
}

}  // namespace hivefs
