#pragma once

#include <cerrno>
#include <memory>

#include "base/status.h"

namespace hivefs {

// Decides between the cancellation of an operation and its effect: at most one of them happens.
//
// The operation calls BeginCommit before each step that an application could observe. Whoever
// answers the application may do so ahead of the operation only if IsCancelled. The operation then
// continues up to its next check, but every BeginCommit fails. Belongs to one event loop.
class InterruptState {
 public:
  // The caller has a signal, which it may handle. Only waits for a lock or an owner end for that.
  void RecordSignal() { has_signal_ = true; }
  // The caller needs no result. This takes effect as soon as no commit has begun.
  void RequestCancellation() { has_signal_ = is_cancellation_requested_ = true; }

  bool HasSignal() const { return has_signal_; }
  bool IsCancelled() const { return is_cancellation_requested_ && commit_count_ == 0; }

  void AddCommit() { ++commit_count_; }
  void RemoveCommit() {
    HIVEFS_CHECK(commit_count_ > 0, "EndCommit has no matching BeginCommit");
    --commit_count_;
  }

 private:
  bool has_signal_ = false;
  bool is_cancellation_requested_ = false;
  uint64_t commit_count_ = 0;
};

// Null for an operation that cannot be interrupted.
using InterruptFlag = std::shared_ptr<InterruptState>;

inline bool IsInterrupted(const InterruptFlag& interrupt) {
  return interrupt && interrupt->HasSignal();
}

// Returns EINTR if the operation is cancelled.
inline Status CheckCancelled(const InterruptFlag& interrupt) {
  return interrupt && interrupt->IsCancelled() ? Status::FromErrno(EINTR) : Status();
}

// The same, but after a success the operation cannot be cancelled.
inline Status BeginCommit(const InterruptFlag& interrupt) {
  HIVEFS_TRY(CheckCancelled(interrupt));
  if (interrupt) interrupt->AddCommit();
  return {};
}

// Reverts one BeginCommit. Its step has ended, and has changed nothing that the kernel caches.
inline void EndCommit(const InterruptFlag& interrupt) {
  if (interrupt) interrupt->RemoveCommit();
}

}  // namespace hivefs
