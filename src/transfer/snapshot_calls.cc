#include "transfer/snapshot_calls.h"

#include <cerrno>

#include "protocol/snapshot_catalog.h"

namespace hivefs {

Task<Result<std::string>> FindSnapshotName(ShardRouter& router, SnapshotId snapshot) {
  const std::vector<NamedSnapshot> names = HIVEFS_CO_TRY(
      co_await router.Call(kControlShard, ListSnapshotNamesRequest{snapshot.project}));
  const auto found = std::ranges::find(names, snapshot, &NamedSnapshot::id);
  if (found == names.end()) co_return Status::FromErrno(ESTALE, "the snapshot has been removed");
  co_return found->name;
}

}  // namespace hivefs
