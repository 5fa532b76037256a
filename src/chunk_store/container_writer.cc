#include "chunk_store/container_writer.h"

#include <spdlog/spdlog.h>

namespace hivefs {
namespace {

constexpr uint64_t kConcurrentGroupCount = 3;  // One each in the copy, the write and the sync.
constexpr uint64_t kTargetGroupBytes = 4 * kMiB;
constexpr size_t kMinStagedGroupBytes = 256 * kKiB;
constexpr size_t kStagingBufferBytes = 16 * kMiB;  // Only the pages that groups use are resident.
constexpr size_t kMaxSpareBufferCount = 8;

}  // namespace

ContainerWriter::ContainerWriter(Environment& environment, ContainerTable& table, size_t disk_index,
                                 std::vector<MutableBuffer>& spare_buffers)
    : environment_(environment),
      table_(table),
      disk_index_(disk_index),
      spare_buffers_(spare_buffers),
      group_slots_(kConcurrentGroupCount) {
  scope_.Spawn(WriteGroups());
}

Future<Result<AppendedRecords>> ContainerWriter::AppendRecords(
    std::vector<ContainerRecord> records) {
  HIVEFS_CHECK(records.size() <= kMaxRequestChunkCount);
  const std::lock_guard lock(mutex_);
  queue_.push_back({.records = std::move(records)});
  if (idle_writer_) idle_writer_->SetValue();
  idle_writer_.reset();
  return queue_.back().promise.GetFuture();
}

Task<> ContainerWriter::SealContainer(ContainerId container) {
  if (!container_ || container_->id != container) co_return;
  container_.reset();
  co_await sync_order_.Acquire();
}

Task<> ContainerWriter::WriteGroups() {
  while (true) {
    Semaphore::Permit slot = co_await group_slots_.Acquire();
    std::optional<Future<>> wakeup;
    {
      const std::lock_guard lock(mutex_);
      if (queue_.empty()) wakeup = idle_writer_.emplace().GetFuture();
    }
    if (wakeup) co_await *wakeup;

    if (container_ && !container_->status.ok()) container_.reset();
    const Status status = container_ ? Status() : co_await CreateContainer();
    if (!status.ok()) {
      for (const PendingAppend& append : TakeGroupAppends()) append.promise.SetValue(status);
      continue;
    }
    scope_.Spawn(CommitGroup(container_, TakeGroupAppends(), std::move(slot)));
    if (container_->size >= container_->target_size) container_.reset();
  }
}

std::vector<ContainerWriter::PendingAppend> ContainerWriter::TakeGroupAppends() {
  const uint64_t target_bytes =
      std::min(kTargetGroupBytes, container_ ? container_->target_size : UINT64_MAX);
  std::vector<PendingAppend> appends;
  uint64_t byte_count = 0;
  size_t record_count = 0;
  const std::lock_guard lock(mutex_);
  while (!queue_.empty() && byte_count < target_bytes) {
    record_count += queue_.front().records.size();
    if (record_count > kMaxGroupRecordCount) break;
    for (const ContainerRecord& record : queue_.front().records) {
      byte_count += record.chunk.bytes.size();
    }
    appends.push_back(std::move(queue_.front()));
    queue_.pop_front();
  }
  return appends;
}

Task<> ContainerWriter::CommitGroup(std::shared_ptr<OpenContainer> container,
                                    std::vector<PendingAppend> appends,
                                    [[maybe_unused]] Semaphore::Permit slot) {
  std::vector<ContainerRecord> records;
  for (PendingAppend& append : appends) {
    std::ranges::move(append.records, std::back_inserter(records));
  }
  EncodedRecordGroup group = EncodeRecordGroup(
      {.container = container->id, .offset = container->size}, container->synced_size, records);
  const auto group_size = static_cast<uint32_t>(GetTotalSize(group.buffers));
  const uint32_t offset = std::exchange(container->size, container->size + group_size);
  table_.GrowContainer(container->id, group_size, true);
  ++group_count_;

  // Syncs run one at a time, because the kernel reports a write error to only one of them.
  const Future<Semaphore::Permit> sync_turn = sync_order_.Acquire();
  Status status = co_await WriteBuffers(*container->file, offset, std::move(group.buffers));
  const Semaphore::Permit sync_permit = co_await sync_turn;
  if (status.ok()) status = container->status;
  if (status.ok()) status = co_await container->file->Sync();
  if (!status.ok()) {
    spdlog::error("cannot append {} bytes to a container: {}", group_size, status.message());
    container->status = status;
    for (const PendingAppend& append : appends) append.promise.SetValue(status);
    co_return;
  }
  container->synced_size = offset + group_size;
  auto location = group.locations.begin();
  for (const PendingAppend& append : appends) {
    const auto first = std::exchange(location, location + std::ssize(append.records));
    append.promise.SetValue(AppendedRecords{.locations = {first, location}, .pin = container->pin});
  }
}

// Direct I/O needs one aligned copy. For a large group it runs on a worker, into a reused buffer:
// the page faults of a fresh one cost four times as much as the copy.
Task<Status> ContainerWriter::WriteBuffers(File& file, uint64_t offset, BufferList buffers) {
  const size_t size = GetTotalSize(buffers);
  if (size < kMinStagedGroupBytes || size > kStagingBufferBytes) {
    co_return co_await file.Write(offset, std::move(buffers));
  }
  if (spare_buffers_.empty()) spare_buffers_.emplace_back(kStagingBufferBytes, kDiskBlockSize);
  const MutableBuffer staging = std::move(spare_buffers_.back());
  spare_buffers_.pop_back();
  co_await environment_.RunOnWorker([staging, buffers = std::move(buffers)] {
    char* output = staging.data();
    for (const Buffer& buffer : buffers) output += buffer.view().copy(output, buffer.size());
    return Unit{};
  });
  const Status status = co_await file.Write(offset, BufferList(1, staging.Share(0, size)));
  if (spare_buffers_.size() < kMaxSpareBufferCount) spare_buffers_.push_back(staging);
  co_return status;
}

Task<Status> ContainerWriter::CreateContainer() {
  const auto container = std::make_shared<OpenContainer>();
  while (!container->pin) {
    container->id = {GenerateRandom() >> 8};  // 56 bits encode in 8 bytes.
    container->pin = table_.AddContainer(container->id, disk_index_);
  }
  container->target_size = table_.GetTargetContainerSize();
  Disk& disk = table_.GetDisk();
  container->file = HIVEFS_CO_TRY(
      co_await disk.OpenFile(table_.GetPath(container->id), {.create = true, .direct = true}));
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(table_.GetDirectory(disk_index_)));
  container_ = container;
  co_return Status();
}

ContainerWriterSet::ContainerWriterSet(Environment& environment, ContainerTable& table)
    : table_(table) {
  for (size_t index = 0; index < table.GetDiskCount(); ++index) {
    writers_.emplace_back(environment, table, index, spare_buffers_);
  }
}

Task<Result<AppendedRecords>> ContainerWriterSet::AppendRecords(
    std::vector<ContainerRecord> records) {
  const std::vector<size_t> disks = table_.RankDisks(GenerateRandom());
  for (const size_t disk_index : disks) {
    Result<AppendedRecords> result = co_await writers_[disk_index].AppendRecords(records);
    if (result.ok() || disk_index == disks.back()) co_return result;
  }
  co_return MakeError(ErrorCode::kUnavailable, "all {} data disks have failed", writers_.size());
}

Task<> ContainerWriterSet::SealContainer(ContainerId container) {
  for (ContainerWriter& writer : writers_) co_await writer.SealContainer(container);
}

uint64_t ContainerWriterSet::GetGroupCount() const {
  uint64_t count = 0;
  for (const ContainerWriter& writer : writers_) count += writer.GetGroupCount();
  return count;
}

}  // namespace hivefs
