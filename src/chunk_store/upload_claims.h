#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <memory>
#include <vector>

#include "async/notifier.h"
#include "async/task_scope.h"
#include "base/ids.h"
#include "chunk_store/transfer_credits.h"

namespace hivefs {

// Chunks that one caller has announced, or is uploading.
struct UploadClaim {
  uint64_t id = 0;
  std::vector<ChunkHash> hashes;
  TransferCredit credit;
  Notifier released;
};

// The chunks of one shard that are in flight. Claims only avoid duplicate uploads; no safety
// property depends on them.
class UploadClaims {
 public:
  // A hash has at most one claim, the newest. It lasts until Release or ReleaseAfterTimeout.
  std::shared_ptr<UploadClaim> AddClaim(uint64_t id, std::vector<ChunkHash> hashes);
  std::shared_ptr<UploadClaim> FindClaim(const ChunkHash& hash) const;
  // Idempotent.
  void Release(UploadClaim& claim);
  void ReleaseAfterTimeout(const std::shared_ptr<UploadClaim>& claim);
  // Releases now what ReleaseAfterTimeout would release later.
  void ReleaseAnnouncedClaims();
  // Waits until the hashes have no claim other than `own_id`, at most for one claim timeout.
  Task<> WaitForRelease(const std::vector<ChunkHash>& hashes, uint64_t own_id) const;

 private:
  Task<> ExpireClaims();

  absl::flat_hash_map<ChunkHash, std::shared_ptr<UploadClaim>> claims_;
  std::deque<std::pair<TimePoint, std::weak_ptr<UploadClaim>>> deadlines_;
  TaskScope scope_;
};

}  // namespace hivefs
