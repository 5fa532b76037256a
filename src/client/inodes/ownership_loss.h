#pragma once

#include "client/inodes/ownership_manager.h"
#include "client/recovery/journal_supervisor.h"

namespace hivefs {

// Makes the host forget the uncommitted state of the inodes in `loss`, and reports the loss to
// applications: the descriptors that wrote or locked them, or could read the lost changes, become
// stale, and the next rename or link that would publish the lost changes fails, as does each
// drain until the loss is acknowledged.
void ApplyOwnershipLoss(HostContext& host, OwnershipManager& ownership, const OwnershipLoss& loss);

}  // namespace hivefs
