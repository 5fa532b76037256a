#include "base/codec.h"
#include "chunk_store/chunk_commands.h"
#include "client/push/record_payload.h"
#include "control/node_requests.h"
#include "control/probe_service.h"
#include "fuzz/fuzz_target.h"
#include "metadata/leader/read_service.h"
#include "metadata/state/commands.h"
#include "protocol/audit.h"
#include "protocol/chunk.h"
#include "protocol/chunk_admin.h"
#include "protocol/control.h"
#include "protocol/control_host_status.h"
#include "protocol/disk_admin.h"
#include "protocol/host_callbacks.h"
#include "protocol/metadata.h"
#include "protocol/metadata_admin.h"
#include "protocol/mirror.h"
#include "protocol/project.h"
#include "protocol/references.h"
#include "protocol/shard_map.h"
#include "protocol/snapshot_catalog.h"
#include "protocol/snapshot_cut.h"
#include "raft/durable_state.h"
#include "raft/replica_comparer.h"
#include "raft/rpc.h"

namespace hivefs {
namespace {

// Whatever decodes must survive encoding and decoding unchanged.
template <typename Message>
void CheckMessage(const Buffer& bytes) {
  const Result<Message> message = Decode<Message>(bytes);
  if (!message.ok()) return;
  const Buffer encoded = EncodeToBuffer(*message);
  HIVEFS_CHECK(EncodeToBuffer(*Decode<Message>(encoded)) == encoded);
}

template <typename... Requests>
constexpr auto MakeChecks() {
  return std::array{&CheckMessage<Requests>...,   &CheckMessage<typename Requests::Reply>...,
                    &CheckMessage<ChunkCommand>,  &CheckMessage<metadata::Command>,
                    &CheckMessage<RaftLogRecord>, &CheckMessage<RecordPayload>};
}

constexpr auto kChecks = MakeChecks<
    AddNodeRequest, metadata::AllocateSerialsRequest, AuditShardRequest, BootstrapRequest,
    CheckPlacementRequest, CollectChunksRequest, CommitRequest, CompactNodeRequest,
    ConfirmCopiesRequest, ConfirmDiskRequest, UnregisterRequest, EvictJournalRequest,
    ExecuteRequest, FindChunkUsersRequest, FindEntriesRequest, ForgetJournalRequest,
    GetChunkNodeStatisticsRequest, GetChunkShardStatisticsRequest, GetChunkSpaceRequest,
    GetControlStatusRequest, GetExtentsRequest, GetHostStatusRequest, GetInodeRequest,
    GetMetadataStatisticsRequest, GetNodeReportRequest, metadata::GetParentRequest,
    GetShardMapRequest, HoldGcRequest, InspectInodesRequest, InvalidateRequest,
    ListChunkIndexRequest, ListDirectoriesRequest, ListJournalsRequest, ListReplicaRecordsRequest,
    LocateChunksRequest, LookupChunksRequest, LookupRequest, MoveLeaderRequest, RecordLossRequest,
    OfferRequest, PrepareRequest, ProbePeersRequest, ProbeRequest, PingHostRequest,
    PullDeltasRequest, PullRecountRequest, QueryHostsRequest, QueryOpenInodesRequest,
    RaftBulkRequest, RaftControlRequest, RaftNodeHeartbeatRequest, RaftSnapshotPageRequest,
    ReadChunksRequest, ReadDirectoryRequest, ReapOrphansRequest, RecallRequest, RechunkFilesRequest,
    RegisterRequest, RemoveNodeRequest, RenewLeaseRequest, metadata::ResolveEntryRequest,
    metadata::ResolveRequest, RevokeCredentialsRequest, RunGcRequest, SealRequest,
    SearchContainersRequest, SettleChunksRequest, StartGcRequest, SyncNodeRequest, TestLockRequest,
    UploadRequest, metadata::VoteRequest, CompareReplicasRequest, RaftDigestRequest,
    RaftDiscardRequest, RaftHistoryRequest, RaftMarkVerifiedRequest, AnnounceStopRequest,
    InspectEntriesRequest, ListOtherMountsRequest, CreateProjectDirectoryRequest,
    RemoveProjectRootRequest, GetShardUsageRequest, AddProjectRequest, ChangeProjectRequest,
    ListProjectsRequest, GetQuotaStatesRequest, DropRetainedFilesRequest, CreateSnapshotRequest,
    RemoveSnapshotRequest, HoldSnapshotRequest, SetSnapshotScheduleRequest, ListSnapshotsRequest,
    ListSnapshotNamesRequest, BeginCutRequest, CutRequest, ListShardSnapshotsRequest,
    AuditSnapshotsRequest, SnapshotLookupRequest, ReadSnapshotDirectoryRequest,
    GetSnapshotExtentsRequest, ListSnapshotChangesRequest, LocateSnapshotDirectoriesRequest,
    VerifySnapshotLinksRequest, BeginImportRequest, SetMirrorStateRequest, PrepareImportRequest,
    ImportRowsRequest, ListChangedRowsRequest, ReadTreeInodesRequest, AddDiskRequest,
    DrainDiskRequest, ListDisksRequest>();

}  // namespace

// The first byte selects the type of a request, a reply or a stored record.
void CheckFuzzInput(const Buffer& input) {
  static_assert(kChecks.size() <= 256);
  if (!input.empty())
    kChecks.at(static_cast<uint8_t>(input.view()[0]) % kChecks.size())(input.Slice(1));
}

}  // namespace hivefs
