#pragma once

#include "control/gc_driver.h"

namespace hivefs {

// Audits the pool. Returns kUnchecked if that shows neither damage nor its absence.
using DamageAudit = std::function<Task<Result<AcceptedLossState>>(ShardRouter& router)>;

// Does the work of LossProgress, for as long as this node leads the control group.
class LossDriver {
 public:
  LossDriver(Environment& environment, ShardRouter& router, ControlState& state,
             GcDriver& gc_driver, DamageAudit audit_damage);

  Task<Result<EmptyReply>> HandleRequest(RecordLossRequest request);

 private:
  Task<> ResolveLosses();
  Task<Status> SupersedeAbandonedMaps();

  Environment& environment_;
  ShardRouter& router_;
  ControlState& state_;
  GcDriver& gc_driver_;
  const DamageAudit audit_damage_;
  uint64_t recorded_loss_count_ = 0;
  Semaphore commit_mutex_{1};
  Notifier loss_recorded_;
  TaskScope tasks_;
};

}  // namespace hivefs
