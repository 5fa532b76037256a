#include "client/push/write_throttle.h"

#include <algorithm>
#include <cmath>

#define X(n) ([]{static const int v = atoi(getenv(#n) ? getenv(#n) : "0"); return v;}())
#include <cstdlib>
namespace hivefs {
namespace {

// The backlog limit is the sum of a constant, the bytes uploaded in kUploadWindow, and the bytes
// committed in kCommitWindow. The last term only keeps duplicates pipelined: their rate says
// nothing about how fast new data would drain.
constexpr uint64_t kInitialBacklogBytes = 4 * kMiB;
constexpr Duration kUploadWindow = 1500ms;
constexpr Duration kCommitWindow = 200ms;
constexpr uint64_t kSmallFileBacklogBytes = 256 * kKiB;
// While the backlog moves, bulk writers get only enough buffer to keep the pipeline full. The hive
// then confirms their chunks before the journal would have to take them.
const uint64_t kMinPipelineBytes = (X(WINDOW_MIB) ? X(WINDOW_MIB) : 32) * kMiB;
constexpr Duration kPipelineWindow = 40ms;
constexpr uint64_t kBulkFileBacklogBytes = 2 * kMiB;
constexpr Duration kProgressTimeout = 200ms;
// A host whose backlog does not move for this long counts as disconnected.
constexpr Duration kStallTimeout = 5s;

}  // namespace

void WriteThrottle::DecayingSum::AddTerm(uint64_t term, TimePoint now) {
  sum_ = GetSum(now) + term;
  update_time_ = now;
}

uint64_t WriteThrottle::DecayingSum::GetSum(TimePoint now) const {
  const double age = std::chrono::duration<double>(now - update_time_) / time_constant_;
  return static_cast<uint64_t>(static_cast<double>(sum_) * std::exp(-age));
}

WriteThrottle::WriteThrottle(uint64_t memory_bytes)
    : max_buffered_bytes_(memory_bytes / 5 * 2),
      max_retained_bytes_(memory_bytes / 4),
      uploaded_bytes_(kUploadWindow),
      committed_bytes_(kCommitWindow) {}

bool WriteThrottle::AdmitsWrite(uint64_t file_backlog_bytes, TimePoint now) const {
  const bool is_small = file_backlog_bytes < kSmallFileBacklogBytes;
  if (buffered_bytes_ > max_buffered_bytes_ + (is_small ? max_buffered_bytes_ / 4 : 0))
    return false;
  if (IsDisconnected(now)) return true;
  const uint64_t committed_bytes = committed_bytes_.GetSum(now);
  if (IsProgressing(now) && file_backlog_bytes > kBulkFileBacklogBytes &&
      buffered_bytes_ > kMinPipelineBytes + (committed_bytes / (kCommitWindow / kPipelineWindow))) {
    return false;
  }
  const uint64_t limit = GetBacklogLimit(now);
  return backlog_bytes_ <= limit || (is_small && excess_bytes_ < limit / 4);
}

uint64_t WriteThrottle::GetBacklogLimit(TimePoint now) const {
  return kInitialBacklogBytes + uploaded_bytes_.GetSum(now) +
         std::min(committed_bytes_.GetSum(now), max_buffered_bytes_);
}

bool WriteThrottle::IsDisconnected(TimePoint now) const {
  return is_disconnected_ || now - progress_time_ > kStallTimeout;
}

bool WriteThrottle::IsProgressing(TimePoint now) const {
  return now - progress_time_ < kProgressTimeout;
}

void WriteThrottle::RecordAccepted(uint64_t byte_count, TimePoint now) {
  if (backlog_bytes_ == 0) RecordProgress(now);
  excess_bytes_ = backlog_bytes_ > GetBacklogLimit(now) ? excess_bytes_ + byte_count : 0;
  buffered_bytes_ += byte_count;
  backlog_bytes_ += byte_count;
}

void WriteThrottle::RecordCommitted(uint64_t byte_count, TimePoint now) {
  backlog_bytes_ -= byte_count;
  committed_bytes_.AddTerm(byte_count, now);
  RecordProgress(now);
}

void WriteThrottle::RecordUploaded(uint64_t byte_count, TimePoint now) {
  uploaded_bytes_.AddTerm(byte_count, now);
  RecordProgress(now);
}

void WriteThrottle::RecordProgress(TimePoint now) {
  if (IsDisconnected(now)) excess_bytes_ = 0;
  progress_time_ = now;
  is_disconnected_ = false;
}

std::shared_ptr<void> WriteThrottle::RetainMemory(uint64_t byte_count) {
  if (*retained_bytes_ + byte_count > max_retained_bytes_) return nullptr;
  *retained_bytes_ += byte_count;
  return {retained_bytes_.get(),
          [total = retained_bytes_, byte_count](uint64_t* /*unused*/) { *total -= byte_count; }};
}

}  // namespace hivefs
