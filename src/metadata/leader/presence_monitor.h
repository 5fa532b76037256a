#pragma once

#include <map>

#include "metadata/leader/host_caller.h"

namespace hivefs::metadata {

// Records which journals have departed, so that their number costs no time or memory. A journal
// that holds nothing departs at its unmount, or after an hour with no connection to the leader.
class PresenceMonitor {
 public:
  PresenceMonitor(const ShardContext& context, HostCaller& hosts);

  Task<Result<EmptyReply>> Handle(UnregisterRequest request);
  Task<Result<EmptyReply>> Handle(ForgetJournalRequest request);

 private:
  Task<> RunPeriodically();
  std::vector<SetPresenceCommand> DetectChanges();
  Task<Result<EmptyReply>> SetPresence(SetPresenceCommand command);

  const ShardContext& context_;
  HostCaller& hosts_;
  std::map<JournalId, TimePoint> disconnection_times_;  // Of present journals.
  TaskScope scope_;
};

}  // namespace hivefs::metadata
