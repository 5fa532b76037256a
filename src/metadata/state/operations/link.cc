#include "metadata/state/operations/link.h"

#include <cerrno>

namespace hivefs::metadata {

Result<Plan> PlanLink(const LinkOperation& link, const StoredEntry& entry,
                      const StoredEntry& source) {
  if (entry.inode) return Status::FromErrno(EEXIST);
  if (S_ISDIR(source.type)) return Status::FromErrno(EPERM);
  return Plan{{EntryStep{link.parent, link.name, {}, link.inode, source.type, link.time},
               LinkStep{link.inode, 1, link.parent, link.name, link.time}},
              link.inode};
}

}  // namespace hivefs::metadata
