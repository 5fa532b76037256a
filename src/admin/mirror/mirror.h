#pragma once

// The operations of `hivefs mirror` (docs/administration/mirror.md). Each can be interrupted at any
// point, and then be repeated.

#include "admin/maintenance.h"
#include "admin/mirror/mirror_snapshots.h"
#include "admin/mirror/mirror_writer.h"

namespace hivefs {

struct MirrorRunResult {
  MirroredSnapshot snapshot;
  std::vector<std::string> lacking_hosts;
  MirrorProgress progress;
  bool is_resumed = false;  // It has first finished the copy of an earlier, interrupted run.
  size_t omitted_project_count = 0;
  bool has_compared_all_rows = false;
  // The source's snapshots of earlier copies that stay only because an operator holds them.
  std::vector<std::string> held_source_snapshots;
};

struct MirrorStatus {
  MirrorState state;
  LastCopy last_copy;
};

struct MirrorVerification {
  MirroredSnapshot snapshot;
  uint64_t link_count = 0;  // Of the source's snapshot.
  bool have_equal_links = false;
  std::set<InodeId> differing_inodes;
  std::set<InodeId> inodes_with_missing_chunks;
};

// These two fail with kFailedPrecondition unless the pool is a mirror.
Task<Result<MirrorState>> GetMirrorState(ShardRouter& mirror);
Task<Result<MirrorStatus>> GetMirrorStatus(ShardRouter& mirror);
// Fails unless a mirror with `state` can be updated from `source`.
Status CheckMirrorSource(const MirrorState& state, ShardRouter& source);
// Makes an unused pool a mirror. Finishes any interrupted copy, and copies a new snapshot of
// `source`. The mirror then keeps its newest `keep_count` copies.
Task<Result<MirrorRunResult>> RunMirror(Environment& environment, ShardRouter& mirror,
                                        ShardRouter& source, size_t keep_count,
                                        StepCallback report_step);
// Compares all metadata of the newest copy with its source, chunk hashes included, and checks that
// the mirror stores those chunks.
Task<Result<MirrorVerification>> VerifyMirror(Environment& environment, ShardRouter& mirror,
                                              ShardRouter& source);
// Makes the mirror an ordinary pool with the files of its last complete copy, which it returns.
// Unless `allows_empty`, it needs one.
Task<Result<LastCopy>> PromoteMirror(Environment& environment, ShardRouter& mirror,
                                     bool allows_empty);

}  // namespace hivefs
