// The events of a KernelFile. Its actions are in kernel_file_actions.cc.

#include "client/kernel/kernel_file.h"

#include <utility>

#include "base/check.h"

namespace hivefs {
namespace {

constexpr size_t kMaxOutdatedRangeCount = 64;

}  // namespace

KernelFile::KernelFile(const Summary& summary)
    : size_(summary.size),
      kernel_size_(summary.kernel_size),
      pages_(summary.may_have_pages, summary.has_outdated_pages),
      unconfirmed_thread_id_(summary.unconfirmed_thread_id) {}

KernelFile::Summary KernelFile::Summarize() const {
  return {size_, kernel_size_, pages_.MayExist(), pages_.HasOutdatedRange(),
          unconfirmed_thread_id_};
}

uint64_t KernelFile::RequestUpdate() {
  if (lock_ == LockState::kFailed) lock_ = LockState::kFree;
  return ++requested_ticket_;
}

std::optional<uint64_t> KernelFile::GetKnownSize() const {
  const uint64_t size = kernel_size_.max();
  return kernel_size_.Equals(size) ? std::optional(size) : std::nullopt;
}

bool KernelFile::MayBeTruncatingPages() const {
  return lowering_lookup_count_ > 0 || kernel_size_.GetAwaitedSize();
}

// The kernel itself drops all pages to map a direct handle.
bool KernelFile::MayLackCachedWrite(FileRange range) const {
  return pages_.WasRead() && (pages_.WasDropped(range) || HasHandle([](const Handle& handle) {
                                return handle.is_direct && handle.is_readable;
                              }));
}

void KernelFile::SetHandle(uint64_t id, Handle handle) {
  if (handle.WritesPages() && !HasHandle(&Handle::WritesPages)) pages_.ResetWriteRace();
  const bool had_writer = HasHandle(&Handle::is_writable);
  EraseHandle(id);
  handles_[id] = handle;
  ++handle_counts_[handle];
  if (handle.is_writable && !had_writer) RecordPossibleAppendOffsets();
}

void KernelFile::RecordAppendMode(uint64_t id) {
  Handle handle = handles_.at(id);
  if (!std::exchange(handle.appends, true)) SetHandle(id, handle);
}

void KernelFile::StopTrackingReadOnlyHandles() {
  for (auto [id, handle] : std::map(handles_)) {
    if (!handle.is_writable && std::exchange(handle.is_tracked, false)) SetHandle(id, handle);
  }
}

void KernelFile::EraseHandle(uint64_t id) {
  const auto entry = handles_.extract(id);
  if (entry && --handle_counts_.at(entry.mapped()) == 0) handle_counts_.erase(entry.mapped());
}

void KernelFile::RemoveHandle(uint64_t id) {
  EraseHandle(id);
  if (!HasHandle(&Handle::is_readable)) pages_.TakePaddedPage(kWholeFile);
  if (HasHandle(&Handle::is_writable)) return;
  kernel_size_.ConfirmWrites();
  has_unconfirmed_direct_write_ = false;
  outdated_sizes_.clear();
}

void KernelFile::RecordChange(FileRange range, uint64_t size) {
  pages_.MarkOutdated(range);
  size_ = size;
  unpadded_size_ = std::min(unpadded_size_, size);
  if (removal_size_) removal_size_ = std::min(*removal_size_, size);
  if (lowering_ && lowering_->size > size) CancelLowering();
}

void KernelFile::RecordUnseenChange(uint64_t size) {
  RecordChange(kWholeFile, size);
  RecordPossibleAppendOffsets();
  if (!handles_.empty()) RequestUpdate();
}

void KernelFile::RecordRemoteChange(uint64_t size, bool is_rewritten) {
  RecordUnseenChange(size);
  may_have_remote_bytes_ = true;
  if (is_rewritten && HasHandle(&Handle::WritesPages)) rewrite_ticket_ = requested_ticket_;
}

void KernelFile::RecordExtension(uint64_t end) {
  if (end <= size_) return;
  // If the kernel lacks an earlier change, readers must not rely on this write call to raise it.
  if (kernel_size_.Equals(size_)) {
    kernel_size_.RecordWriteReply(end);
    kernel_size_.RaiseMin(end);
    has_unconfirmed_direct_write_ = true;
  }
  size_ = end;
}

void KernelFile::RecordMisplacedAppend(FileRange request) {
  const uint64_t size = size_ + request.end - request.begin;
  RecordChange({size_, size}, size);
  own_append_end_ = size;
  RecordPossibleAppendOffsets();
  AddOutdatedSizes({request.end, request.end + 1});  // The call may continue there.
}

void KernelFile::RecordWriteReply(uint64_t end, bool is_direct) {
  if (lowering_ && lowering_->size < end) CancelLowering();
  // The kernel itself discards the replies that overlap a cached write beyond its size.
  has_unconfirmed_direct_write_ &= is_direct;
  kernel_size_.RecordWriteReply(end);
}

void KernelFile::RecordFailedWriteReply() {
  kernel_size_.Include(0);
  RecordPossibleAppendOffsets();
  RequestUpdate();
}

void KernelFile::RecordAssignment(uint64_t size) {
  HIVEFS_CHECK(!is_storing_, "a store could undo the assignment of size {}", size);
  RestartLowering();
  kernel_size_.RecordAssignment(size);
  outdated_sizes_.clear();
  if (size != size_) AddOutdatedSizes({size, size + 1});
  if (size_ == 0) may_have_remote_bytes_ = false;
}

void KernelFile::ConfirmReplies() {
  kernel_size_.ConfirmWrites();
  kernel_size_.ConfirmAssignment();
  has_unconfirmed_direct_write_ = false;
}

void KernelFile::ConfirmRepliesBeforeWrite(FileRange range) {
  if (std::exchange(last_write_end_, range.end) != range.begin) kernel_size_.ConfirmWrites();
  kernel_size_.ConfirmAssignment();
}

void KernelFile::EndLockedRequest() {
  HIVEFS_CHECK(locked_request_count_ > 0, "EndLockedRequest has no matching BeginLockedRequest");
  --locked_request_count_;
}

bool KernelFile::MayApplySize(uint64_t size) const {
  return GetKnownSize() == size && size == size_ && !has_unconfirmed_direct_write_;
}

void KernelFile::RecordRecreation() {
  if (kernel_size_.epoch() == 0) return;
  kernel_size_.Include(0);
  kernel_size_.Include(kWholeFile.end);
}

std::optional<uint64_t> KernelFile::GetLoweredSize() const {
  if (!lowering_ || !lowering_->is_last_page_dropped) return std::nullopt;
  return lowering_->size;
}

bool KernelFile::MayReplyToRead(FileRange range, uint64_t data_end) const {
  const auto lower_size = lowering_ ? lowering_->size : kernel_size_.GetAwaitedSize();
  if (lower_size && *lower_size < std::min(range.end, kernel_size_.max())) return false;
  const uint64_t visible_end = std::min(range.end, std::max(size_, kernel_size_.max()));
  return data_end >= visible_end;
}

bool KernelFile::IsOutdatedSize(uint64_t offset) const {
  return std::ranges::any_of(
      outdated_sizes_, [offset](FileRange sizes) { return sizes.Overlaps({offset, offset + 1}); });
}

void KernelFile::AddOutdatedSizes(FileRange sizes) {
  if (!HasHandle(&Handle::is_writable) || std::ranges::count(outdated_sizes_, sizes) > 0) return;
  if (outdated_sizes_.size() == kMaxOutdatedRangeCount) outdated_sizes_ = {kWholeFile};
  outdated_sizes_.push_back(sizes);
}

void KernelFile::RecordPossibleAppendOffsets() {
  if (!kernel_size_.Equals(size_)) AddOutdatedSizes({kernel_size_.min(), kernel_size_.max() + 1});
}

}  // namespace hivefs
