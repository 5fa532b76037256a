#pragma once

// The file in the state directory that names the certificate authority of a node's pool.

#include <string>

#include "io/disk.h"
#include "node/node.h"

namespace hivefs {

// Fails if another authority than `digest` is recorded. An unreadable record counts as absent.
Task<Status> CheckRecordedAuthority(Disk& disk, const NodeOptions& options, std::string digest);

// Records `digest` once the control leader has answered, so a wrong first credential leaves none.
Task<> RecordAuthority(Disk& disk, const NodeOptions& options, ShardRouter& router,
                       std::string credential_path, std::string digest);

}  // namespace hivefs
