#pragma once

#include "metadata/leader/shard_context.h"
#include "protocol/mirror.h"
#include "protocol/project.h"

namespace hivefs::metadata {

// Answers the requests of protocol/mirror.h that are not log entries themselves.
class MirrorService {
 public:
  explicit MirrorService(const ShardContext& context) : context_(context) {}

  Task<Result<GetMirrorStateReply>> Handle(GetMirrorStateRequest request);
  Task<Result<EmptyReply>> Handle(BeginImportRequest request);
  Task<Result<PrepareReply>> Handle(PrepareImportRequest request);
  Task<Result<ChangedRows>> Handle(ListChangedRowsRequest request);
  Task<Result<std::vector<Inode>>> Handle(ReadTreeInodesRequest request);

 private:
  Status CheckTree(SnapshotNumber tree) const;

  const ShardContext& context_;
};

// The live tree of a mirror can be a partial copy, so hosts do not read it, and only imports change
// it. A snapshot mount needs the statistics for statfs.
template <typename Request>
Status AdmitToMirror(Role role) {
  constexpr bool kChangesTree = std::is_same_v<Request, RepairRequest> ||
                                std::is_same_v<Request, CreateProjectDirectoryRequest> ||
                                std::is_same_v<Request, RemoveProjectRootRequest>;
  const bool is_host = role != Role::kNode && role != Role::kAdmin;
  if (std::is_same_v<Request, GetMetadataStatisticsRequest> || (!is_host && !kChangesTree))
    return {};
  return {ErrorCode::kPermissionDenied,
          "this pool is a mirror: mount one of its snapshots with --snapshot, or run `hivefs "
          "mirror promote`"};
}

}  // namespace hivefs::metadata
