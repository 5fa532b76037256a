#pragma once

#include <set>

#include "client/push/pending_record.h"
#include "protocol/metadata.h"

namespace hivefs {

// Turns the recovered `records` of one shard into a chain that can be replayed, and returns the
// inodes that journal damage affects. A record becomes a skip record if it is damaged, has a lost
// chunk, or follows such a record on one of its inodes. So each affected file stays at a prefix of
// its changes, and no rename publishes it.
std::set<InodeId> SkipDamagedRecords(std::vector<PendingRecord>& records,
                                     const RegisterReply& registration,
                                     const std::vector<JournalDamage>& damage);

}  // namespace hivefs
