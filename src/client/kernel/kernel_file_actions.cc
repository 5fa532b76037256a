// The actions of a KernelFile. Page removal, lowering and locking proceed independently, because a
// removal may wait for a READ request, which may wait for a lower size.

#include <utility>

#include "base/check.h"
#include "client/kernel/kernel_file.h"

namespace hivefs {
namespace {

// The kernel discards every size while a truncation or an extending write awaits its reply.
constexpr uint32_t kMaxLoweringFailureCount = 14;
// A lookup may wait for the lock of the root, whose holder may be waiting for the update.
constexpr uint32_t kMaxLoweringAttemptCount = 64;

using Kind = KernelFile::Action::Kind;

}  // namespace

std::optional<KernelFile::Action> KernelFile::TakeAction() {
  if (auto action = TakePageAction()) return action;
  if (HasCurrentPages()) {
    dropped_ticket_ = requested_ticket_;
    unpadded_size_ = size_;
  }
  if (kernel_size_.Equals(unpadded_size_) && lowering_lookup_count_ == 0) {
    applied_ticket_ = dropped_ticket_;
  }
  if (auto action = MayBeTooLong() ? TakeLoweringAction() : TakeRaisingAction()) return action;
  return TakeLockAction();
}

std::optional<KernelFile::Action> KernelFile::TakePageAction() {
  const bool is_requested = dropped_ticket_ < requested_ticket_ || IsUpdateRequested();
  if (removal_size_ || !pages_.HasOutdatedRange() || !is_requested) return std::nullopt;
  removal_size_ = size_;
  pages_.BeginDrop();
  const FileRange range = pages_.TakeOutdatedRange();
  return Action{.kind = Kind::kRemovePages,
                .range = range,
                .padded_page = pages_.BeginPaddingRemoval(range),
                .size = unpadded_size_,
                .ticket = requested_ticket_};
}

std::optional<KernelFile::Action> KernelFile::TakeLoweringAction() {
  if (is_storing_ || is_probing_ || !(lowering_ || IsUpdateRequested())) return std::nullopt;
  // A thread that is about to apply a low enough size is merely slow.
  const bool awaits_caller = kernel_size_.GetAwaitedSize().value_or(UINT64_MAX) <= size_;
  if ((failure_count_ >= kMaxLoweringFailureCount && !awaits_caller) ||
      attempt_count_ >= kMaxLoweringAttemptCount) {
    RefuseUpdate();
    return std::nullopt;
  }
  if (attempt_count_ >= 2 && !std::exchange(has_backed_off_, true)) {
    is_probing_ = true;
    return Action{
        .kind = Kind::kBackOff, .ticket = ++probe_count_, .attempt_count = attempt_count_};
  }
  if (lowering_) {
    if (!lowering_->is_last_page_dropped) return std::nullopt;
    ++lowering_lookup_count_;
    pages_.BeginDrop();
    return StartProbe(Kind::kLowerSize);
  }
  // If the size is in fact lower, a reply with `size_` would raise it over a padded page.
  if (kernel_size_.min() <= size_) return StartProbe(Kind::kProbeSize);
  // A truncation that has yet to set its size would undo the lower one.
  const std::optional<uint64_t> awaited_size = kernel_size_.GetAwaitedSize();
  if (awaited_size && !kernel_size_.Equals(*awaited_size)) return StartProbe(Kind::kProbeSize);
  if (!MayResize()) return std::nullopt;
  RecordPossibleAppendOffsets();
  kernel_size_.Include(size_);
  lowering_ = {size_, kernel_size_.epoch()};
  return Action{.kind = Kind::kDropLastPage, .size = size_, .epoch = lowering_->epoch};
}

KernelFile::Action KernelFile::StartProbe(Kind kind) {
  has_backed_off_ = false;
  is_probing_ = true;
  return {.kind = kind,
          .ticket = ++probe_count_,
          .epoch = kernel_size_.epoch(),
          .attempt_count = attempt_count_++,
          .lookup_count = kind == Kind::kLowerSize ? lowering_lookup_count_ : 0};
}

std::optional<KernelFile::Action> KernelFile::TakeRaisingAction() {
  RestartLowering();
  if (applied_ticket_ == dropped_ticket_ || kernel_size_.min() >= unpadded_size_ || is_storing_ ||
      lowering_lookup_count_ > 0 || !MayRaiseSize()) {
    return std::nullopt;
  }
  HIVEFS_CHECK(unpadded_size_ <= size_, "cannot raise the size {} to {}", size_, unpadded_size_);
  is_storing_ = true;
  RecordPossibleAppendOffsets();
  const bool may_have_size = kernel_size_.max() >= unpadded_size_;
  kernel_size_.Include(unpadded_size_);
  if (unpadded_size_ != size_) AddOutdatedSizes({unpadded_size_, unpadded_size_ + 1});
  return Action{.kind = Kind::kRaiseSize,
                .size = unpadded_size_,
                .ticket = dropped_ticket_,
                .may_have_size = may_have_size};
}

std::optional<KernelFile::Action> KernelFile::TakeLockAction() {
  const bool has_true_size = kernel_size_.Equals(size_);
  // Under the inode lock, no write call is in progress.
  if (has_true_size && lock_ == LockState::kHeld) outdated_sizes_.clear();
  const bool is_resizing = IsUpdateRequested() && (!has_true_size || lowering_lookup_count_ > 0);
  const bool needs_lock = lock_demand_ > 0 || (has_true_size && HasOutdatedSizes()) ||
                          (is_resizing && (HoldsLock() || NeedsLockToResize()));
  if (!needs_lock && HoldsLock()) lock_ = LockState::kReleasing;
  if (!needs_lock || lock_ != LockState::kFree) return std::nullopt;
  lock_ = LockState::kRequested;
  return Action{Kind::kLockInode};
}

void KernelFile::CompleteAction(const Action& action, std::optional<uint64_t> observed_size) {
  switch (action.kind) {
    case Kind::kRemovePages:
      HIVEFS_CHECK(removal_size_.has_value(), "kRemovePages is not in progress");
      pages_.EndDrop();
      pages_.EndPaddingRemoval();
      dropped_ticket_ = action.ticket;
      unpadded_size_ = *std::exchange(removal_size_, std::nullopt);
      break;
    case Kind::kRaiseSize:
      HIVEFS_CHECK(is_storing_, "kRaiseSize is not in progress");
      is_storing_ = false;
      kernel_size_.Include(action.size);
      kernel_size_.RaiseMin(action.size);
      if (kernel_size_.Equals(action.size)) {
        applied_ticket_ = std::max(applied_ticket_, action.ticket);
      }
      break;
    case Kind::kDropLastPage:
      if (lowering_ && lowering_->epoch == action.epoch) lowering_->is_last_page_dropped = true;
      break;
    case Kind::kLowerSize:
      --lowering_lookup_count_;
      pages_.EndDrop();
      [[fallthrough]];
    case Kind::kProbeSize:
      CompleteProbe(action, observed_size);
      break;
    case Kind::kBackOff:
      AllowNextProbe(action);
      break;
    case Kind::kLockInode:
      lock_ = lock_ == LockState::kReleasing ? LockState::kFree : LockState::kFailed;
      break;
  }
}

void KernelFile::CompleteProbe(const Action& action, std::optional<uint64_t> observed_size) {
  AllowNextProbe(action);
  if (!observed_size) {
    if (MayBeTooLong()) RefuseUpdate();
    return;
  }
  if (*observed_size > size_) ++failure_count_;
  // No further probe can confirm an assignment. That needs the inode lock, whose holder may be
  // waiting for this update.
  if (*observed_size == size_ && lock_ == LockState::kTimedOut &&
      kernel_size_.HasUnconfirmedAssignment()) {
    failure_count_ = kMaxLoweringFailureCount;
  }
  // Another lookup may yet apply the lower size.
  if (action.epoch != kernel_size_.epoch() || (lowering_ && *observed_size > lowering_->size)) {
    return;
  }
  kernel_size_.RecordObservation(*observed_size);
  lowering_.reset();
}

void KernelFile::AllowNextProbe(const Action& previous) {
  if (previous.ticket == probe_count_) is_probing_ = false;
}

// The next update makes two attempts: a probe, and then a lookup with the lower size.
void KernelFile::RefuseUpdate() {
  refused_ticket_ = requested_ticket_;
  failure_count_ = std::min(failure_count_, kMaxLoweringFailureCount - 2);
  attempt_count_ = std::min(attempt_count_, kMaxLoweringFailureCount);
  CancelLowering();
}

// One of its lookups may still apply the lower size, after another has observed the higher one.
void KernelFile::CancelLowering() {
  if (lowering_) kernel_size_.Include(lowering_->size);
  lowering_.reset();
}

void KernelFile::RestartLowering() {
  CancelLowering();
  attempt_count_ = failure_count_ = 0;
  is_probing_ = false;
}

bool KernelFile::RecordLockAcquired() {
  if (lock_ != LockState::kRequested && lock_ != LockState::kTimedOut) return false;
  lock_ = LockState::kHeld;
  attempt_count_ = failure_count_ = 0;
  ConfirmReplies();
  return true;
}

void KernelFile::RecordLockTimeout() {
  if (lock_ == LockState::kRequested) lock_ = LockState::kTimedOut;
}

void KernelFile::ChangeLockDemand(int delta) {
  lock_demand_ += delta;
  HIVEFS_CHECK(lock_demand_ >= 0, "the lock demand is {}", lock_demand_);
  if (delta > 0 && lock_ == LockState::kFailed) lock_ = LockState::kFree;
}

bool KernelFile::IsUpdateRequested() const {
  return requested_ticket_ > std::max(applied_ticket_, refused_ticket_);
}

bool KernelFile::MayBeTooLong() const {
  const auto lower_size = lowering_ ? lowering_->size : kernel_size_.GetAwaitedSize();
  return kernel_size_.max() > std::min(size_, lower_size.value_or(size_));
}

// A cached append copies its bytes to the kernel's old size, where a higher size would expose them.
// And each write makes the kernel discard the reply with a lower size.
bool KernelFile::NeedsLockToResize() const {
  if (locked_request_count_ > 0 || kernel_size_.GetAwaitedSize() == size_) return false;
  return kernel_size_.MayRevertFrom(size_) || HasHandle(&Handle::WritesPages) ||
         (attempt_count_ > 2 && HasHandle(&Handle::is_writable));
}

// The holder of the lock may be an append that has taken its offset, but has sent no request yet.
// Any handle can append, after fcntl or with RWF_APPEND.
bool KernelFile::MayExposeAppend() const {
  return lock_ == LockState::kTimedOut && !HasBlockedHolder() && !HasLockedRequest() &&
         HasHandle(&Handle::WritesPages);
}

bool KernelFile::MayRaiseSize() const {
  if (has_waiting_write_ && !is_store_limit_reached_) return true;
  return MayResize() && !MayExposeAppend();
}

bool KernelFile::AwaitsLockToGrow() const {
  return MayExposeAppend() && kernel_size_.min() < size_ && !MayBeTooLong();
}

bool KernelFile::MayResize() const {
  return lock_ == LockState::kHeld || lock_ == LockState::kTimedOut ||
         lock_ == LockState::kFailed || !NeedsLockToResize();
}

}  // namespace hivefs
