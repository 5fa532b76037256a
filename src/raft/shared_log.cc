#include "raft/shared_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "async/wait.h"
#include "raft/log_frame.h"

namespace hivefs {
namespace {

// With two segments, a checkpoint always frees one, so the log works on a full disk.
constexpr size_t kMinSegmentCount = 2;
// Writers wait once the log has this multiple of checkpoint_bytes.
constexpr uint64_t kMaxCheckpointsOfLog = 4;
// A frame ends with the record that reaches this fraction of a segment.
constexpr uint64_t kFramesPerSegment = 2;

void Signal(std::optional<Promise<>>& promise) {
  if (promise) promise->SetValue();
  promise.reset();
}

// A sync of written blocks changes no file metadata, which halves its latency.
Task<Result<std::shared_ptr<File>>> OpenWrittenFile(Disk& disk, std::string path, uint64_t size) {
  auto file = HIVEFS_CO_TRY(co_await disk.OpenFile(path, {.create = true, .direct = true}));
  const uint64_t old_size = HIVEFS_CO_TRY(co_await file->GetSize());
  if (old_size < size) {
    const MutableBuffer zeros(size, kDiskBlockSize);
    std::fill_n(zeros.data(), size, 0);
    HIVEFS_CO_TRY(co_await file->Write(0, {zeros.Share()}));
  }
  HIVEFS_CO_TRY(co_await file->Sync());
  co_return file;
}

Task<Status> OverwriteBlocks(std::shared_ptr<File> file, uint64_t offset, Buffer frame) {
  // A copy-on-write filesystem needs space for an overwrite. Each attempt writes the whole frame,
  // so it does not depend on the pages of a failed sync.
  for (bool is_first = true;; is_first = false) {
    const Status status = co_await file->WriteAndSync(offset, {frame});
    if (!IsDiskFull(status)) co_return status;
    if (is_first) spdlog::error("waiting for disk space: {}", status.message());
    co_await SleepFor(kFullDiskRetryInterval);
  }
}

}  // namespace

Task<Result<std::unique_ptr<RaftSharedLog>>> RaftSharedLog::Create(Environment& environment,
                                                                   RaftHostOptions options,
                                                                   uint64_t salt) {
  HIVEFS_CHECK(options.segment_bytes > 0 && options.segment_bytes % kDiskBlockSize == 0);
  Disk& disk = environment.GetDisk();
  auto log = std::make_unique<RaftSharedLog>(environment, options, salt);
  log->sync_marker_ = HIVEFS_CO_TRY(co_await OpenWrittenFile(
      disk, fmt::format("{}/{}", options.log_directory, kSyncMarkerName), kDiskBlockSize));
  const auto list_spare_paths = [&log] {
    const MutexLock lock(log->mutex_);
    std::set<std::string> paths;
    for (const Segment& segment : log->spare_segments_) paths.insert(segment.path);
    return paths;
  };
  while (list_spare_paths().size() < kMinSegmentCount) {
    HIVEFS_CO_TRY(co_await log->AddSpareSegment());
  }
  const std::set<std::string> spare_paths = list_spare_paths();
  const auto names = HIVEFS_CO_TRY(co_await disk.ListDirectory(options.log_directory));
  for (const std::string& name : names) {
    const std::string path = options.log_directory + "/" + name;
    if (name.starts_with(kSegmentPrefix) && !spare_paths.contains(path)) {
      HIVEFS_CO_TRY(co_await disk.RemoveFile(path));
    }
  }
  log->scope_.Spawn(log->PrepareSpareSegments());
  co_return std::move(log);
}

Task<Status> RaftSharedLog::AddSpareSegment() {
  Disk& disk = environment_.GetDisk();
  Segment segment{
      .path = fmt::format("{}/{}{}", options_.log_directory, kSegmentPrefix, next_file_number_),
      .is_permanent = next_file_number_ < kMinSegmentCount};
  // Without a further segment, a checkpoint frees one. That needs the space of a flush.
  if (!segment.is_permanent && options_.temporary_space) {
    SpaceReservation reservation(options_.temporary_space, ReservationKind::kOptional);
    HIVEFS_CO_TRY(co_await reservation.ReserveBytes(options_.segment_bytes));
  }
  segment.file =
      HIVEFS_CO_TRY(co_await OpenWrittenFile(disk, segment.path, options_.segment_bytes));
  HIVEFS_CO_TRY(co_await disk.SyncDirectory(options_.log_directory));
  ++next_file_number_;
  const MutexLock lock(mutex_);
  spare_segments_.push_back(std::move(segment));
  Signal(spare_available_);
  co_return Status();
}

Future<> RaftSharedLog::Append(BufferList record, bool is_sole_copy, TaskScope& loop_scope) {
  const Promise<> durable;
  bool had_writer = false;
  {
    const MutexLock lock(mutex_);
    queue_.push_back(
        {.bytes = std::move(record), .is_sole_copy = is_sole_copy, .durable = durable});
    had_writer = std::exchange(has_writer_, true);
  }
  if (!had_writer) loop_scope.Spawn(WriteQueuedRecords());
  return durable.GetFuture();
}

Task<> RaftSharedLog::WriteQueuedRecords() {
  // The other groups that received requests in the same network read join the first frame.
  co_await YieldToLoop();
  for (Batch batch = TakeBatch(); !batch.records.empty(); batch = TakeBatch()) {
    Status status = co_await WriteFrame(batch.sequence,
                                        EncodeRaftLogFrame(salt_, batch.sequence, batch.records));
    if (status.ok() && batch.has_sole_copy) {
      status =
          co_await OverwriteBlocks(sync_marker_, 0, EncodeRaftLogFrame(salt_, batch.sequence, {}));
    }
    if (!status.ok()) {
      environment_.ExitWithError(status.WithContext("cannot write the Raft log"));
      co_return;
    }
    for (const Promise<>& promise : batch.promises) promise.SetValue();
  }
}

RaftSharedLog::Batch RaftSharedLog::TakeBatch() {
  const MutexLock lock(mutex_);
  has_writer_ = !queue_.empty();
  if (!has_writer_) return {};
  Batch batch{.sequence = next_sequence_++};
  for (uint64_t size = 0; !queue_.empty() && size < options_.segment_bytes / kFramesPerSegment;
       queue_.pop_front()) {
    size += GetTotalSize(queue_.front().bytes);
    batch.records.push_back(std::move(queue_.front().bytes));
    batch.has_sole_copy |= queue_.front().is_sole_copy;
    batch.promises.push_back(std::move(queue_.front().durable));
  }
  return batch;
}

Task<Status> RaftSharedLog::WriteFrame(uint64_t sequence, Buffer frame) {
  MutexLock lock(mutex_);
  Segment* segment = SelectSegment(frame.size());
  while (segment == nullptr) {
    const Future<> spare_available = spare_available_.emplace().GetFuture();
    Signal(spare_consumed_);
    lock.Unlock();
    co_await spare_available;
    lock.Lock();
    segment = SelectSegment(frame.size());
  }
  const std::shared_ptr<File> file = segment->file;
  const uint64_t offset = segment->used_bytes;
  segment->used_bytes += frame.size();
  segment->last_sequence = sequence;
  written_bytes_ += frame.size();
  lock.Unlock();
  co_return co_await OverwriteBlocks(file, offset, std::move(frame));
}

RaftSharedLog::Segment* RaftSharedLog::SelectSegment(size_t frame_size) {
  if (live_segments_.empty() ||
      live_segments_.back().used_bytes + frame_size > options_.segment_bytes) {
    if (spare_segments_.empty()) return nullptr;
    live_segments_.push_back(std::move(spare_segments_.back()));
    spare_segments_.pop_back();
    Signal(spare_consumed_);
  }
  return &live_segments_.back();
}

bool RaftSharedLog::IsCheckpointDue() const {
  const MutexLock lock(mutex_);
  return live_segments_.size() >= kMinSegmentCount &&
         (spare_available_.has_value() ||
          live_segments_.size() * options_.segment_bytes > options_.checkpoint_bytes);
}

Task<> RaftSharedLog::WaitUntilCheckpointDue() {
  while (!IsCheckpointDue()) co_await segments_changed_.Wait();
}

Task<> RaftSharedLog::PrepareSpareSegments() {
  while (true) {
    MutexLock lock(mutex_);
    const Future<> spare_consumed = spare_consumed_.emplace().GetFuture();
    const bool needs_spare =
        spare_segments_.empty() && live_segments_.size() * options_.segment_bytes <
                                       kMaxCheckpointsOfLog * options_.checkpoint_bytes;
    lock.Unlock();
    segments_changed_.NotifyAll();
    if (needs_spare) {
      const Status status = co_await AddSpareSegment();
      if (!status.ok()) spdlog::warn("cannot extend the Raft log: {}", status.message());
    }
    co_await spare_consumed;
  }
}

RaftLogAnchor RaftSharedLog::GetEndAnchor() const {
  const MutexLock lock(mutex_);
  return {.salt = salt_, .first_sequence = next_sequence_};
}

void RaftSharedLog::ReleaseSegments(uint64_t first_sequence) {
  const MutexLock lock(mutex_);
  while (live_segments_.size() > 1 && live_segments_.front().last_sequence < first_sequence) {
    spare_segments_.emplace_back(std::move(live_segments_.front())).used_bytes = 0;
    live_segments_.pop_front();
    Signal(spare_available_);
  }
}

Task<Status> RaftSharedLog::RemoveSpareSegments() {
  std::vector<std::string> paths;
  {
    const MutexLock lock(mutex_);
    for (const Segment& segment : spare_segments_) {
      if (!segment.is_permanent) paths.push_back(segment.path);
    }
    std::erase_if(spare_segments_, [](const Segment& segment) { return !segment.is_permanent; });
  }
  for (const std::string& path : paths) {
    HIVEFS_CO_TRY(co_await environment_.GetDisk().RemoveFile(path));
  }
  co_return Status();
}

void RaftSharedLog::AddStatistics(RaftHostStatistics& statistics) const {
  const MutexLock lock(mutex_);
  statistics.log_sync_count = next_sequence_;
  statistics.log_written_bytes = written_bytes_;
  statistics.log_disk_bytes =
      (live_segments_.size() + spare_segments_.size()) * options_.segment_bytes;
}

}  // namespace hivefs
