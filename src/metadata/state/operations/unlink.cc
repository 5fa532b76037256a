#include "metadata/state/operations/unlink.h"

#include <cerrno>

namespace hivefs::metadata {

Result<Plan> PlanUnlink(const UnlinkOperation& unlink, const StoredEntry& entry) {
  if (!entry.inode) return Status::FromErrno(ENOENT);
  HIVEFS_TRY(CheckEntryType(entry, unlink.is_directory));
  return Plan{{EntryStep{unlink.parent, unlink.name, entry.inode, {}, 0, unlink.time},
               LinkStep{entry.inode, -1, {}, {}, unlink.time}},
              entry.inode};
}

Status CheckEntryType(const StoredEntry& entry, bool expects_directory) {
  if (S_ISDIR(entry.type) == expects_directory) return {};
  return Status::FromErrno(expects_directory ? ENOTDIR : EISDIR);
}

}  // namespace hivefs::metadata
