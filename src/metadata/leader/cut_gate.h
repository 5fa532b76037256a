#pragma once

#include "async/notifier.h"
#include "async/wait.h"
#include "metadata/state/commands.h"

namespace hivefs::metadata {

// Delays the proposals that would violate a cut. The delay only makes a cut likely to succeed: a
// violation is detected from the log alone, so the delay may end at any time.
class CutGate {
 public:
  // Delays the commands that conflict with `phase` of cut `number`, until `deadline`. Has no effect
  // if the gate has already seen that phase or a later one, so a repeated request extends no delay.
  void SetPhase(SnapshotNumber number, CutPhase phase, TimePoint deadline = {}) {
    if (std::pair(number, GetOrder(phase)) <= std::pair(number_, GetOrder(phase_))) return;
    number_ = number;
    phase_ = phase;
    deadline_ = deadline;
    changed_.NotifyAll();
  }

  template <typename CommandType>
  bool IsDelayed(const CommandType& command) const {
    if (phase_ == CutPhase::kEnded || GetTime() >= deadline_) return false;
    if constexpr (std::is_same_v<CommandType, DecideCommand>) {
      return command.decision == Decision::kCommit;
    }
    return phase_ == CutPhase::kHolding &&
           !kIsAnyOf<CommandType, BeginCutCommand, CutCommand, EndCutCommand, DeleteSnapshotCommand,
                     PrepareRequest>;
  }
  Task<> WaitForChange() { co_await AwaitUntil(deadline_, changed_.Wait()); }

 private:
  template <typename Type, typename... Types>
  static constexpr bool kIsAnyOf = (std::is_same_v<Type, Types> || ...);

  static int GetOrder(CutPhase phase) {
    return phase == CutPhase::kDraining ? 0 : phase == CutPhase::kHolding ? 1 : 2;
  }

  SnapshotNumber number_;
  CutPhase phase_ = CutPhase::kEnded;
  TimePoint deadline_;
  Notifier changed_;
};

}  // namespace hivefs::metadata
