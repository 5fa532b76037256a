#pragma once

#include "client/inodes/ownership_manager.h"
#include "client/recovery/journal_supervisor.h"

namespace hivefs {

// Makes the host forget the uncommitted state of the inodes in `loss`, and reports the loss to
// applications: the descriptors that wrote or locked them, or could read the lost changes, become
// stale, and until the loss is acknowledged each drain fails, as does each call that would publish
// a reverted file or continue on it.
void ApplyOwnershipLoss(HostContext& host, OwnershipManager& ownership, const OwnershipLoss& loss);

}  // namespace hivefs
