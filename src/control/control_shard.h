#pragma once

#include <memory>

#include "control/control_options.h"
#include "control/loss_driver.h"
#include "io/environment.h"
#include "raft/state_machine.h"
#include "rpc/shard_router.h"

namespace hivefs {

// Creates the service of one control group replica, on the replica's loop. It serves
// protocol/control.h through the router's endpoint. The references outlive the result.
std::unique_ptr<StateMachine> CreateControlShard(Environment& environment, ShardRouter& router,
                                                 Replica& replica, ControlOptions options,
                                                 DamageAudit audit_damage);

}  // namespace hivefs
