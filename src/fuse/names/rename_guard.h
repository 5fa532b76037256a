#pragma once

#include "fuse/names/link_count_guard.h"

namespace hivefs {

// The kernel resolves the two names of a rename at different times. If both yield one node, it
// takes them for links of one file, and returns success without a request. Another host's rename in
// between has the same result. This class keeps the kernel from comparing a name with an outdated
// one, so that the hive decides such a call (docs/development/kernel.md).
class RenameGuard {
 public:
  enum class LookupAnswer : uint8_t {
    kCurrentNode,
    kTemporaryNode,  // A new, retired node, which differs from the node of the call's other name.
    kAbsentName,     // For the target of RENAME_NOREPLACE, which the kernel would refuse itself.
  };

  RenameGuard(Filesystem& filesystem, KernelChannel& kernel, const EntryCache& entries,
              const KernelLinks& links)
      : filesystem_(filesystem), kernel_(kernel), entries_(entries), links_(links) {}

  // For a LOOKUP of `key` by `thread` that has found `entry`. The call waits only if the kernel may
  // have the inode under another name, and no lease covers that name.
  Task<LookupAnswer> ChooseLookupAnswer(pid_t thread, const EntryKey& key, const EntryReply& entry);
  // False while the kernel may use an outdated name of `node` without a request. If `key` were
  // cached too, a rename between the two names would send no request at all.
  bool MayCacheName(const EntryKey& key, KernelNodeId node) const;

 private:
  // True if `key` is known to name the inode of `entry` at a time when `entry` is valid too.
  Task<bool> IsSimultaneousLink(EntryKey key, const EntryReply& entry);

  Filesystem& filesystem_;
  KernelChannel& kernel_;
  const EntryCache& entries_;
  const KernelLinks& links_;
  const KernelInodeTable& nodes_ = filesystem_.GetKernelInodeTable();
};

}  // namespace hivefs
