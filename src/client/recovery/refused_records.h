#pragma once

#include "client/push/shard_pipeline.h"

namespace hivefs {

// Exports the files of `refused` to /lost+found, and retries until that has succeeded. The records
// block the chain of `journal` meanwhile, so the export uses a temporary journal id.
Task<> ExportRefusedRecords(Environment& environment, ShardRouter& router, Journal& journal,
                            RefusedRecords refused);

}  // namespace hivefs
