#include "chunk_store/container_table.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <numeric>

#include "async/wait.h"
#include "base/checksum.h"
#include "io/temporary_space.h"
#include "node_status/node_space.h"

namespace hivefs {
namespace {

constexpr size_t kMaxOpenContainerCount = 512;
constexpr uint64_t kMaxMergedReadBytes = kMiB;
constexpr Duration kMinAppendFailureDuration = 1s;
// Repair retries a failed append sooner.
constexpr Duration kAppendFailureLifetime = 10s;

constexpr uint64_t SubtractOrZero(uint64_t left, uint64_t right) {
  return left - std::min(left, right);
}

FirstDiskLevel GetFirstDiskLevel(const std::optional<DiskSpace>& space, uint64_t workspace_bytes) {
  if (!space || space->available_bytes >= (GetReservedBytes(*space) * 3 / 4) + workspace_bytes)
    return FirstDiskLevel::kAvailable;
  return space->available_bytes < GetReservedBytes(*space) / 4 ? FirstDiskLevel::kFull
                                                               : FirstDiskLevel::kReserveOnly;
}

struct MergedRange {
  ContainerId container;
  uint32_t begin = 0;
  uint32_t end = 0;
  absl::InlinedVector<size_t, 2> indexes;
};

// The chunks that one upload brought to one shard are adjacent, and are usually read together.
std::vector<MergedRange> MergeLocations(const std::vector<ChunkLocation>& locations) {
  std::vector<size_t> order(locations.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](size_t index) {
    return std::pair(locations[index].container, locations[index].offset);
  });
  std::vector<MergedRange> ranges;
  for (const size_t index : order) {
    const ChunkLocation& location = locations[index];
    if (ranges.empty() || ranges.back().container != location.container ||
        ranges.back().end + kDiskBlockSize < location.offset ||
        location.offset - ranges.back().begin >= kMaxMergedReadBytes) {
      ranges.push_back({.container = location.container, .begin = location.offset});
    }
    ranges.back().end = location.offset + location.stored_size;
    ranges.back().indexes.push_back(index);
  }
  return ranges;
}

// `buffer` starts at `buffer_offset` of the container.
Result<Buffer> ExtractCopy(const Buffer& buffer, uint32_t buffer_offset,
                           const ChunkLocation& location) {
  Buffer bytes = buffer.Slice(std::min<size_t>(location.offset - buffer_offset, buffer.size()),
                              location.stored_size);
  if (bytes.size() != location.stored_size || ComputeCrc32c(bytes.view()) != location.checksum) {
    return MakeError(
        ErrorCode::kCorruption, "container {}: wrong checksum of the {} bytes at offset {}",
        GetContainerFileName(location.container), location.stored_size, location.offset);
  }
  return bytes;
}

}  // namespace

ContainerTable::ContainerTable(Disk& disk, const std::vector<std::string>& directories,
                               uint64_t capacity_bytes)
    : disk_(disk),
      capacity_bytes_(capacity_bytes == 0 ? UINT64_MAX : capacity_bytes),
      directories_(directories),
      disk_states_(directories.size()),
      disk_spaces_(directories.size()),
      disk_bytes_(directories.size()) {}

size_t ContainerTable::GetDiskCount() const {
  const MutexLock lock(mutex_);
  return directories_.size();
}

std::string ContainerTable::GetDirectory(size_t disk_index) const {
  const MutexLock lock(mutex_);
  return directories_[disk_index];
}

void ContainerTable::AddDisk(std::string directory, DiskSpace space) {
  const MutexLock lock(mutex_);
  directories_.push_back(std::move(directory));
  disk_states_.push_back(DiskState::kActive);
  disk_spaces_.emplace_back(space);
  disk_bytes_.push_back(0);
}

void ContainerTable::SetDraining(size_t disk_index, bool is_draining) {
  const MutexLock lock(mutex_);
  if (disk_states_[disk_index] != DiskState::kRemoved)
    disk_states_[disk_index] = is_draining ? DiskState::kDraining : DiskState::kActive;
}

bool ContainerTable::TryRemoveDisk(size_t disk_index) {
  const MutexLock lock(mutex_);
  const auto is_on_disk = [&](const auto& entry) { return entry.second.disk_index == disk_index; };
  if (disk_spaces_[disk_index] && std::ranges::any_of(containers_, is_on_disk)) return false;
  disk_states_[disk_index] = DiskState::kRemoved;
  disk_spaces_[disk_index].reset();
  return true;
}

DiskState ContainerTable::GetDiskState(size_t disk_index) const {
  const MutexLock lock(mutex_);
  return DeriveDiskState(disk_index);
}

DiskState ContainerTable::DeriveDiskState(size_t disk_index) const {
  const DiskState state = disk_states_[disk_index];
  return disk_spaces_[disk_index] || state == DiskState::kRemoved ? state : DiskState::kFailed;
}

std::vector<DiskReport> ContainerTable::ListDisks() const {
  const MutexLock lock(mutex_);
  std::vector<DiskReport> disks;
  disks.reserve(disk_spaces_.size());
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    const DiskSpace space = disk_spaces_[index].value_or(DiskSpace{});
    disks.push_back({.state = DeriveDiskState(index),
                     .total_bytes = space.total_bytes,
                     .free_bytes = space.available_bytes,
                     .container_bytes = disk_bytes_[index]});
  }
  for (const auto& [id, container] : containers_) {
    ++disks[container.disk_index].container_count;
    disks[container.disk_index].live_bytes += container.live_bytes;
  }
  return disks;
}

size_t ContainerTable::CountWorkingDisks() const {
  const MutexLock lock(mutex_);
  return std::ranges::count_if(disk_spaces_, &std::optional<DiskSpace>::has_value);
}

bool ContainerTable::HasActiveDisk(std::optional<size_t> excluded_index) const {
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    if (index != excluded_index && DeriveDiskState(index) == DiskState::kActive) return true;
  }
  return false;
}

bool ContainerTable::AcceptsAppends(size_t disk_index) const {
  return disk_spaces_[disk_index] &&
         (disk_states_[disk_index] == DiskState::kActive || !HasActiveDisk());
}

void ContainerTable::SetDiskSpace(size_t disk_index, std::optional<DiskSpace> space) {
  const MutexLock lock(mutex_);
  if (disk_states_[disk_index] != DiskState::kRemoved) disk_spaces_[disk_index] = space;
}

void ContainerTable::SetStoreWorkspace(uint64_t byte_count) {
  const MutexLock lock(mutex_);
  store_workspace_bytes_ = byte_count;
}

std::vector<size_t> ContainerTable::RankDisks(uint64_t random_value) const {
  const MutexLock lock(mutex_);
  std::vector<size_t> indexes;
  std::vector<uint64_t> weight_sums;
  uint64_t weight_sum = 0;
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    const std::optional<DiskSpace>& space = disk_spaces_[index];
    if (!space || !AcceptsAppends(index)) continue;
    // The first disk fills last, so that metadata can grow while other disks have space.
    const uint64_t reserved_bytes = index == 0
                                        ? (2 * GetReservedBytes(*space)) + store_workspace_bytes_
                                        : GetReservedBytes(*space);
    weight_sum += SubtractOrZero(space->available_bytes, reserved_bytes) + 1;
    indexes.push_back(index);
    weight_sums.push_back(weight_sum);
  }
  if (weight_sum == 0) return indexes;
  const auto selected = std::ranges::upper_bound(weight_sums, random_value % weight_sum);
  std::swap(indexes.front(), indexes[selected - weight_sums.begin()]);
  return indexes;
}

std::vector<std::string> ContainerTable::ListFailedDirectories() const {
  const MutexLock lock(mutex_);
  std::vector<std::string> failed;
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    if (DeriveDiskState(index) == DiskState::kFailed) failed.push_back(directories_[index]);
  }
  return failed;
}

ChunkSpace ContainerTable::GetSpace() const {
  const MutexLock lock(mutex_);
  return ComputeSpace(std::nullopt);
}

std::optional<ChunkSpace> ContainerTable::GetSpaceWithoutDisk(size_t disk_index) const {
  const MutexLock lock(mutex_);
  if (!HasActiveDisk(disk_index)) return std::nullopt;
  return ComputeSpace(disk_index);
}

// The containers of a draining disk count as used, because they will move to the other disks.
ChunkSpace ContainerTable::ComputeSpace(std::optional<size_t> excluded_index) const {
  const uint64_t used_bytes = SumWorkingDiskBytes();
  uint64_t capacity = 0;
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    const std::optional<DiskSpace>& space = disk_spaces_[index];
    if (!space || index == excluded_index || !AcceptsAppends(index)) continue;
    capacity +=
        disk_bytes_[index] + SubtractOrZero(space->available_bytes, GetReservedBytes(*space));
  }
  capacity = std::min(capacity, capacity_bytes_);
  const uint64_t uploadable_bytes =
      SubtractOrZero(capacity, used_bytes + GetCompactionReserve(capacity));
  const FirstDiskLevel level = GetFirstDiskLevel(disk_spaces_.front(), store_workspace_bytes_);
  return {.capacity_bytes = capacity,
          .available_bytes = level == FirstDiskLevel::kReserveOnly
                                 ? 0
                                 : SubtractOrZero(uploadable_bytes, GetJournalReserve(capacity)),
          .uploadable_bytes = uploadable_bytes,
          .first_disk_level = level};
}

uint64_t ContainerTable::GetFirstDiskExcess(uint64_t container_bytes) const {
  const uint64_t capacity = GetSpace().capacity_bytes;
  const MutexLock lock(mutex_);
  uint64_t other_free_bytes = 0;
  for (size_t index = 1; index < disk_spaces_.size(); ++index) {
    const std::optional<DiskSpace>& space = disk_spaces_[index];
    if (space && AcceptsAppends(index))
      other_free_bytes += SubtractOrZero(space->available_bytes, GetReservedBytes(*space));
  }
  const std::optional<DiskSpace>& space = disk_spaces_.front();
  if (!space) return 0;
  // Bytes that are freed within the first disk's reserved bytes do not return to the capacity.
  if (space->available_bytes < GetReservedBytes(*space))
    container_bytes += GetCompactionReserve(capacity) + GetJournalReserve(capacity);
  if (other_free_bytes <= container_bytes) return 0;
  // Above the threshold of GetFirstDiskLevel, and below that of RankDisks.
  return SubtractOrZero((GetReservedBytes(*space) * 3 / 2) + store_workspace_bytes_,
                        space->available_bytes);
}

uint64_t ContainerTable::GetTotalBytes() const {
  const MutexLock lock(mutex_);
  return SumWorkingDiskBytes();
}

uint64_t ContainerTable::GetAppendedBytes() const {
  const MutexLock lock(mutex_);
  return appended_bytes_;
}

uint64_t ContainerTable::SumWorkingDiskBytes() const {
  uint64_t byte_count = 0;
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    if (disk_spaces_[index]) byte_count += disk_bytes_[index];
  }
  return byte_count;
}

void ContainerTable::RecordAppend(bool has_failed) {
  const TimePoint now = GetTime();
  const MutexLock lock(mutex_);
  if (!has_failed) {
    append_failure_times_.reset();
  } else if (append_failure_times_ &&
             now < append_failure_times_->second + kAppendFailureLifetime) {
    append_failure_times_->second = now;
  } else {
    append_failure_times_.emplace(now, now);
  }
}

std::vector<std::string> ContainerTable::ListUnwritableDirectories() const {
  const MutexLock lock(mutex_);
  if (!append_failure_times_) return {};
  const auto [first_time, last_time] = *append_failure_times_;
  if (last_time - first_time < kMinAppendFailureDuration ||
      GetTime() >= last_time + kAppendFailureLifetime) {
    return {};
  }
  std::vector<std::string> unwritable;
  for (size_t index = 0; index < disk_spaces_.size(); ++index) {
    if (AcceptsAppends(index)) unwritable.push_back(directories_[index]);
  }
  return unwritable;
}

uint64_t ContainerTable::GetTargetContainerSize() const {
  // Small enough to compact within the reserve, and large enough to bound the number of files.
  const uint64_t capacity = GetSpace().capacity_bytes;
  return std::clamp(capacity / 32768, std::clamp(capacity / 64, 256 * kKiB, 64 * kMiB), kGiB);
}

ContainerPin ContainerTable::AddContainer(ContainerId id, size_t disk_index) {
  ContainerPin pin = std::make_shared<ContainerId>(id);
  const MutexLock lock(mutex_);
  const bool is_new =
      containers_.emplace(id, Container{.disk_index = disk_index, .pin = pin}).second;
  return is_new ? pin : nullptr;
}

void ContainerTable::GrowContainer(ContainerId id, uint64_t added_bytes, bool is_new) {
  const MutexLock lock(mutex_);
  Container& container = containers_.at(id);
  container.size += added_bytes;
  if (is_new) appended_bytes_ += added_bytes;
  disk_bytes_[container.disk_index] += added_bytes;
  if (std::optional<DiskSpace>& space = disk_spaces_[container.disk_index]; space && is_new) {
    space->available_bytes = SubtractOrZero(space->available_bytes, added_bytes);
  }
}

void ContainerTable::AddOverheadBytes(ContainerId id, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  containers_.at(id).overhead_bytes += byte_count;
}

void ContainerTable::MarkCheckpointed(ContainerId id) {
  const MutexLock lock(mutex_);
  containers_.at(id).is_checkpointed = true;
}

void ContainerTable::EraseContainer(ContainerId id) {
  std::shared_ptr<File> file;  // Closed after the mutex is released.
  const MutexLock lock(mutex_);
  Container& container = containers_.at(id);
  file = std::move(container.file);
  disk_bytes_[container.disk_index] -= container.size;
  if (std::optional<DiskSpace>& space = disk_spaces_[container.disk_index]) {
    space->available_bytes += container.size;
  }
  containers_.erase(id);
}

void ContainerTable::AddLiveBytes(ContainerId id, int64_t delta) {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  if (container != containers_.end()) container->second.live_bytes += delta;
}

uint64_t ContainerTable::GetLiveBytes(ContainerId id) const {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  return container != containers_.end() ? container->second.live_bytes : 0;
}

bool ContainerTable::IsAvailable(ContainerId id) const {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  return container != containers_.end() && disk_spaces_[container->second.disk_index];
}

bool ContainerTable::ContainsCopy(const ChunkLocation& location) const {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(location.container);
  return container != containers_.end() && disk_spaces_[container->second.disk_index] &&
         uint64_t{location.offset} + location.stored_size <= container->second.size;
}

std::vector<ContainerSummary> ContainerTable::ListContainers() const {
  // A location is counted before its pin is released, and counting needs the mutex. So the
  // live_bytes of an unpinned container can only fall, once it is verified.
  const MutexLock lock(mutex_);
  std::vector<ContainerSummary> summaries;
  summaries.reserve(containers_.size());
  for (const auto& [id, container] : containers_) {
    summaries.push_back(
        {.id = id,
         .size = container.size,
         .live_bytes = container.live_bytes,
         .overhead_bytes = container.overhead_bytes,
         .is_pinned = !container.pin.expired(),
         .is_checkpointed = container.is_checkpointed,
         .is_on_first_disk = container.disk_index == 0,
         .must_move = disk_spaces_[container.disk_index] && !AcceptsAppends(container.disk_index)});
  }
  return summaries;
}

std::string ContainerTable::GetPath(ContainerId id) const {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  if (container == containers_.end()) return {};
  return directories_[container->second.disk_index] + "/" + GetContainerFileName(id);
}

Task<Result<std::shared_ptr<File>>> ContainerTable::OpenContainer(ContainerId id) {
  std::shared_ptr<File> file = FindOpenFile(id);
  if (file) co_return file;
  const std::string path = GetPath(id);
  if (path.empty()) {
    co_return MakeError(ErrorCode::kNotFound, "container {} is on no disk",
                        GetContainerFileName(id));
  }
  file = HIVEFS_CO_TRY(co_await disk_.OpenFile(path, {.direct = true, .read_only = true}));
  CacheOpenFile(id, file);
  co_return file;
}

Task<Result<Buffer>> ContainerTable::ReadCopy(ChunkLocation location) {
  co_return (co_await ReadCopies({location})).front();
}

Task<std::vector<Result<Buffer>>> ContainerTable::ReadCopies(std::vector<ChunkLocation> locations) {
  const std::vector<MergedRange> ranges = MergeLocations(locations);
  std::vector<Future<Result<Buffer>>> reads;
  reads.reserve(ranges.size());
  std::optional<TaskScope> opening_reads;  // The read of an open file needs no task.
  for (const MergedRange& range : ranges) {
    if (const std::shared_ptr<File> file = FindOpenFile(range.container)) {
      reads.push_back(file->Read(range.begin, range.end - range.begin));
      continue;
    }
    if (!opening_reads) opening_reads.emplace();
    reads.push_back(opening_reads->Submit(
        [this, &range] { return ReadRange(range.container, range.begin, range.end); }));
  }

  std::vector<Result<Buffer>> copies(locations.size(), Buffer());
  for (auto read = reads.begin(); const MergedRange& range : ranges) {
    const Result<Buffer> buffer = co_await *read++;
    for (const size_t index : range.indexes)
      copies[index] = buffer.ok() ? ExtractCopy(*buffer, range.begin, locations[index]) : buffer;
  }
  co_return copies;
}

Task<Result<Buffer>> ContainerTable::ReadRange(ContainerId id, uint32_t begin, uint32_t end) {
  const std::shared_ptr<File> file = HIVEFS_CO_TRY(co_await OpenContainer(id));
  co_return co_await file->Read(begin, end - begin);
}

void ContainerTable::CloseFiles() {
  const MutexLock lock(mutex_);
  for (const ContainerId id : std::exchange(open_files_, {})) {
    const auto container = containers_.find(id);
    if (container != containers_.end()) container->second.file.reset();
  }
}

std::shared_ptr<File> ContainerTable::FindOpenFile(ContainerId id) const {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  return container != containers_.end() ? container->second.file : nullptr;
}

void ContainerTable::CacheOpenFile(ContainerId id, std::shared_ptr<File> file) {
  const MutexLock lock(mutex_);
  const auto container = containers_.find(id);
  if (container == containers_.end() || container->second.file) return;
  container->second.file = std::move(file);
  open_files_.push_back(id);
  if (open_files_.size() <= kMaxOpenContainerCount) return;
  const auto oldest = containers_.find(open_files_.front());
  if (oldest != containers_.end()) oldest->second.file.reset();
  open_files_.pop_front();
}

}  // namespace hivefs
