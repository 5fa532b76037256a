#include "metadata/state/operations/acquire.h"

namespace hivefs::metadata {

// A failed host must not block a directory that others change. This also makes the host's cached
// entries exact, whether or not its lease has expired.
Status CheckAcquireStep(Tables& tables, JournalId journal, const Inode& inode) {
  if (tables.has_rules(RuleVersion::k2) && inode.IsDirectory() && inode.sole_writer != journal) {
    return MakeError(ErrorCode::kFailedPrecondition, "another host has changed directory {}",
                     inode.id);
  }
  return {};
}

void ApplyAcquireStep(JournalId journal, Inode& inode) {
  if (inode.owner.journal != journal) inode.owner = {journal, inode.owner.generation + 1};
}

}  // namespace hivefs::metadata
