#include "chunk_store/table/run_directory.h"

#include <spdlog/spdlog.h>

#include <cerrno>

#include "base/units.h"

namespace hivefs {
namespace {

constexpr std::string_view kRunSuffix = ".run";
constexpr uint64_t kMaxUnreservedMergeBytes = 16 * kMiB;
constexpr uint64_t kMergeSpaceBytes = kGiB;
constexpr uint64_t kMaxDeferredGarbageBytes = kMergeSpaceBytes / 4;
constexpr Duration kRemovalDelay = 30s;

std::string GetRunFileName(RunId id) { return fmt::format("{:016x}{}", id.value, kRunSuffix); }

}  // namespace

std::string RunDirectory::GetRunPath(RunId id) const { return path_ + "/" + GetRunFileName(id); }

void RunDirectory::RetainRun(ShardId shard, RunId id) {
  const MutexLock lock(mutex_);
  retained_names_[GetRunFileName(id)].insert(shard);
}

void RunDirectory::ReleaseRun(ShardId shard, RunId id, uint64_t size) {
  const MutexLock lock(mutex_);
  const std::string name = GetRunFileName(id);
  std::set<ShardId>& shards = retained_names_[name];
  shards.erase(shard);
  if (!shards.empty()) return;
  retained_names_.erase(name);
  released_bytes_ += size + 1;
}

void RunDirectory::ReleaseShard(ShardId shard) {
  const MutexLock lock(mutex_);
  table_sizes_.erase(shard);
  merging_shards_.erase(shard);
  for (auto& [name, shards] : retained_names_) shards.erase(shard);
  if (std::erase_if(retained_names_, [](const auto& run) { return run.second.empty(); }) > 0)
    released_bytes_ += kMaxDeferredGarbageBytes;
}

void RunDirectory::SetTableSize(ShardId shard, uint64_t byte_count) {
  const MutexLock lock(mutex_);
  table_sizes_[shard] = byte_count;
}

uint64_t RunDirectory::GetWorkspaceBytes() const {
  const uint64_t written_bytes = space_->GetWrittenBytes();
  const MutexLock lock(mutex_);
  uint64_t byte_count = 0;
  for (const auto& [shard, size] : table_sizes_) byte_count = std::max(byte_count, size);
  return byte_count - std::min(byte_count, written_bytes + released_bytes_ - removed_bytes_);
}

void RunDirectory::SetFullMergeDue(ShardId shard, bool is_due) {
  const MutexLock lock(mutex_);
  if (is_due) {
    merging_shards_.insert(shard);
  } else {
    merging_shards_.erase(shard);
  }
}

bool RunDirectory::IsMergeShortOfSpace() const {
  const MutexLock lock(mutex_);
  return is_space_short_ && !merging_shards_.empty();
}

std::shared_ptr<void> RunDirectory::TryReserveMerge(uint64_t input_bytes) {
  const uint64_t size = input_bytes > kMaxUnreservedMergeBytes ? input_bytes : 0;
  const MutexLock lock(mutex_);
  if (size > 0 && reserved_bytes_ + released_bytes_ - removed_bytes_ >= kMergeSpaceBytes) {
    return nullptr;
  }
  reserved_bytes_ += size;
  return {this, [size](RunDirectory* directory) {
            const MutexLock release_lock(directory->mutex_);
            directory->reserved_bytes_ -= size;
          }};
}

bool RunDirectory::IsRemovalDue() const {
  const uint64_t refusal_count = space_->GetRefusalCount();
  const MutexLock lock(mutex_);
  const bool can_wait = GetTime() < next_removal_time_ && !is_space_short_ &&
                        refusal_count == refusal_count_at_removal_;
  return released_bytes_ - removed_bytes_ >= (can_wait ? kMaxDeferredGarbageBytes : 1);
}

Task<> RunDirectory::RemoveGarbage(Task<bool> flush_manifests) {
  const uint64_t refusal_count = space_->GetRefusalCount();
  MutexLock lock(mutex_);
  refusal_count_at_removal_ = refusal_count;
  const uint64_t released_bytes = released_bytes_;
  next_removal_time_ = GetTime() + kRemovalDelay;
  lock.Unlock();
  Result<std::vector<std::string>> names = co_await disk_.ListDirectory(path_);
  if (!names.ok()) co_return;
  lock.Lock();
  std::erase_if(*names,
                [&retained_names = std::as_const(retained_names_)](const std::string& name) {
                  return !name.ends_with(kRunSuffix) || retained_names.contains(name);
                });
  lock.Unlock();
  if (!names->empty()) {
    if (!co_await flush_manifests) co_return;
  }
  for (const std::string& name : *names) {
    const Status status = co_await disk_.RemoveFile(path_ + "/" + name);
    if (!status.ok() && status.ToErrno() != ENOENT) spdlog::warn("{}", status.message());
  }
  lock.Lock();
  removed_bytes_ = std::max(removed_bytes_, released_bytes);
}

}  // namespace hivefs
