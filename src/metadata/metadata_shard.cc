#include "metadata/metadata_shard.h"

#include "metadata/leader/leader.h"
#include "metadata/leader/snapshot_read_service.h"
#include "metadata/state/row_normalization.h"

namespace hivefs {
namespace metadata {
namespace {

class MetadataShard final : public StateMachine {
 public:
  MetadataShard(Environment& environment, ShardRouter& router, NodeStatusCache& node_statuses,
                Replica& replica, std::string spill_directory,
                std::shared_ptr<TemporarySpace> temporary_space)
      : state_(replica.GetStore()),
        context_{environment,
                 router,
                 node_statuses,
                 replica,
                 state_.tables,
                 state_.intents,
                 std::move(spill_directory),
                 std::move(temporary_space)} {
    ServeRequests();
  }

  std::any Apply(uint64_t log_index, const Buffer& bytes) override {
    const Result<Command> command = Decode<Command>(bytes);
    if (!command.ok()) return UndecodableCommand{command.status()};
    state_.tables.BeginCommand(log_index);
    std::any result = std::visit(
        [&](const auto& decoded) { return std::any(ApplyCommand(state_, decoded)); }, *command);
    state_.tables.EndCommand();
    sealed_run_.DiscardOutdatedRun();
    return result;
  }

  void StartLeading() override {
    context_.has_advanced_counters = false;
    leader_ = std::make_unique<Leader>(context_, sealed_run_);
    led_term_ = context_.replica.GetTerm();
    AdoptHandover();
  }

  void StopLeading() override {
    SendHandover();
    // Cancels the running handlers, which use the leader.
    registrations_.clear();
    leader_.reset();
    ServeRequests();
  }

  Result<std::string> NormalizeRow(std::string_view key, std::string_view value) const override {
    return metadata::NormalizeRow(key, value);
  }

  void ReloadState() override {
    sealed_run_.DiscardRun();
    state_.tables.Reload();
    state_.intents.Reload();
  }

 private:
  void SendHandover() {
    const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
    const NodeInfo* successor = map->FindNode(context_.replica.GetLastTransferTarget());
    if (successor == nullptr) return;
    if (const auto handover = leader_->leases().MakeHandover(led_term_))
      context_.router.GetEndpoint().Send(successor->address, context_.replica.GetShardId(),
                                         *handover);
  }

  // After a gap in the terms, another leader may have granted leases.
  void AdoptHandover() {
    if (!leader_ || !handover_) return;
    if (handover_->term + 1 == led_term_)
      leader_->leases().inherited().AdoptHandover(*handover_, handover_time_);
    handover_.reset();
  }

  void ServeRequests() {
    Serve<HandOverLeasesRequest>();
    Serve<RegisterRequest, PrepareRequest, CommitRequest, ExecuteRequest, RenewLeaseRequest,
          GetInodeRequest, LookupRequest, ReadDirectoryRequest, GetExtentsRequest, TestLockRequest,
          UnregisterRequest, ListOtherMountsRequest>();
    Serve<VoteRequest, ResolveRequest, AllocateSerialsRequest, ResolveEntryRequest,
          GetParentRequest, RepairRequest>();
    Serve<CreateProjectDirectoryRequest, RemoveProjectRootRequest, GetShardUsageRequest,
          RecountUsageRequest>();
    Serve<ReapOrphansRequest, SealRequest, PullDeltasRequest, RechunkFilesRequest>();
    Serve<PullRecountRequest, FindChunkUsersRequest, FindEntriesRequest, ListDirectoriesRequest>();
    Serve<GetMetadataStatisticsRequest, ListJournalsRequest, EvictJournalRequest,
          ForgetJournalRequest, DropRetainedFilesRequest, InspectInodesRequest,
          InspectEntriesRequest, FindNamesRequest, GetLoggedLevelsRequest>();
    Serve<BeginCutRequest, CutRequest, EndCutRequest, DeleteVersionsRequest,
          ListShardSnapshotsRequest, AuditSnapshotsRequest>();
    Serve<GetMirrorStateRequest, BeginImportRequest, SetMirrorStateRequest, PrepareImportRequest,
          ImportRowsRequest, ListChangedRowsRequest, ReadTreeInodesRequest>();
    ServeCached<GetSnapshotInodeRequest, SnapshotLookupRequest, ReadSnapshotDirectoryRequest,
                GetSnapshotExtentsRequest>();
    Serve<ListSnapshotChangesRequest, LocateSnapshotDirectoriesRequest,
          VerifySnapshotLinksRequest>();
  }

  template <typename... Requests>
  void Serve() {
    (registrations_.push_back(context_.router.GetEndpoint().Serve<Requests>(
         context_.replica.GetShardId(), std::bind_front(&MetadataShard::Handle<Requests>, this))),
     ...);
  }

  template <typename... Requests>
  void ServeCached() {
    (registrations_.push_back(context_.router.GetEndpoint().ServeRaw(
         context_.replica.GetShardId(), Requests::kMethod,
         [this](const Identity& /*caller*/, Buffer bytes) {
           return snapshot_reads_.HandleEncoded<Requests>(std::move(bytes));
         })),
     ...);
  }

  template <typename Request>
  Task<Result<typename Request::Reply>> Handle(const Identity& caller, Request request) {
    if constexpr (Request::kMethod.is_any_replica) {
      co_return co_await snapshot_reads_.Handle(std::move(request));
    } else if constexpr (std::is_same_v<Request, HandOverLeasesRequest>) {
      handover_ = std::move(request);
      handover_time_ = GetTime();
      AdoptHandover();
      co_return EmptyReply{};
    } else {
      HIVEFS_CO_TRY(context_.replica.CheckLeader());
      HIVEFS_CHECK(leader_ != nullptr);
      co_return co_await leader_->Handle(caller, std::move(request));
    }
  }

  ShardState state_;
  const ShardContext context_;
  SealedRun sealed_run_{context_};
  SnapshotReadService snapshot_reads_{context_};
  std::unique_ptr<Leader> leader_;
  uint64_t led_term_ = 0;
  std::optional<HandOverLeasesRequest> handover_;  // It usually arrives before StartLeading.
  TimePoint handover_time_;
  std::vector<std::unique_ptr<HandlerRegistration>> registrations_;
};

}  // namespace
}  // namespace metadata

std::unique_ptr<StateMachine> CreateMetadataShard(Environment& environment, ShardRouter& router,
                                                  NodeStatusCache& node_statuses, Replica& replica,
                                                  std::string spill_directory,
                                                  std::shared_ptr<TemporarySpace> temporary_space) {
  return std::make_unique<metadata::MetadataShard>(environment, router, node_statuses, replica,
                                                   std::move(spill_directory),
                                                   std::move(temporary_space));
}

}  // namespace hivefs
