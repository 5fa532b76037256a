#include "metadata/leader/project_service.h"

#include <cerrno>

#include "async/yield_budget.h"
#include "metadata/leader/delta_sorter.h"
#include "rpc/fan_out.h"

namespace hivefs::metadata {
namespace {

constexpr Duration kProjectCallTimeout = 10s;
constexpr uint32_t kProjectUmask = 022;

}  // namespace

Task<Result<InodeId>> ProjectService::Handle(CreateProjectDirectoryRequest request) {
  while (true) {
    const Inode existing = HIVEFS_CO_TRY(co_await ReadEntryInode(request.parent, request.name));
    if (existing.id && !existing.IsDirectory()) co_return Status::FromErrno(ENOTDIR);
    if (existing.id && (!request.is_project_root || existing.IsProjectRoot()))
      co_return existing.id;
    CreateOperation create{.parent = request.parent,
                           .name = request.name,
                           .mode = S_IFDIR | ACCESSPERMS,
                           .time = context_.environment.GetWallTime(),
                           .acquire = false,
                           .umask = kProjectUmask};
    if (request.is_project_root) create.project.emplace();
    if (existing.id) {
      create.mode = existing.attributes.mode;
      create.uid = existing.attributes.uid;
      create.gid = existing.attributes.gid;
      create.xattrs = existing.xattrs;
      create.umask.reset();
    }
    Result<InodeId> created = co_await ExecuteOperation(std::move(create), existing.id);
    if (created.status().ToErrno() != EEXIST && created.status().ToErrno() != ESTALE)
      co_return created;
    if (HIVEFS_CO_TRY(co_await ReadEntryInode(request.parent, request.name)).id == existing.id)
      co_return created;
  }
}

Task<Result<EmptyReply>> ProjectService::Handle(RemoveProjectRootRequest request) {
  UnlinkOperation unlink{request.parent, std::move(request.name), /*is_directory=*/true,
                         context_.environment.GetWallTime()};
  HIVEFS_CO_TRY(co_await ExecuteOperation(std::move(unlink), GetProjectRoot(request.project)));
  co_return EmptyReply{};
}

Task<Result<ShardUsageReply>> ProjectService::Handle(GetShardUsageRequest request) {
  if (request.is_linearizable) {
    co_await context_.intents.AwaitAllIntents();
    HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  }
  if (leader_id_ == 0) leader_id_ = GenerateRandom() | 1;
  const UsageTable& usage = context_.tables.usage();
  const UsageCursor& known = request.cursor;
  co_return ShardUsageReply{
      {leader_id_, usage.change_count()},
      usage.ListChanges(known.leader_id == leader_id_ ? known.change_count : 0)};
}

Task<Result<std::vector<UsageMismatch>>> ProjectService::Handle(RecountUsageRequest /*request*/) {
  HIVEFS_CO_TRY(co_await context_.replica.AwaitReadBarrier());
  const auto row = context_.tables.OpenIterator(MakeKey(kInodeTag));
  std::map<ProjectId, UsageMismatch> counts;
  context_.tables.VisitPrefix<ProjectUsage>(
      MakeKey(kUsageTag), [&](std::string_view key, ProjectUsage usage) {
        counts[{ParseKeyPart<uint64_t>(key, kFirstPartOffset)}].recorded = usage;
      });
  for (YieldBudget budget; row->IsValid(); row->Next()) {
    const Inode inode = *Decode<Inode>(row->value());
    if (inode.project) counts[*inode.project].counted.AddUsage(GetInodeUsage(inode), 1);
    co_await budget.ChargeWork(kStoredRowCost);
  }
  std::vector<UsageMismatch> mismatches;
  for (const auto& [project, count] : counts) {
    if (count.recorded != count.counted)
      mismatches.push_back({project, count.recorded, count.counted});
  }
  co_return mismatches;
}

// The reads recall the owners, so the result has their changes.
Task<Result<Inode>> ProjectService::ReadEntryInode(InodeId parent, std::string name) {
  const TimePoint deadline = GetTime() + kProjectCallTimeout;
  const LookupRequest lookup{.directory = parent, .name = std::move(name)};
  const LookupReply reply =
      HIVEFS_CO_TRY(co_await context_.router.Call(context_.GetShardOf(parent), lookup, deadline));
  if (!reply.entry) co_return Inode{};
  const GetInodeRequest read{.inode = reply.entry->inode};
  co_return HIVEFS_CO_TRY(
      co_await context_.router.Call(context_.GetShardOf(read.inode), read, deadline))
      .view.inode;
}

Task<Result<InodeId>> ProjectService::ExecuteOperation(Operation operation,
                                                       InodeId expected_orphan) {
  const std::shared_ptr<const ShardMap> map = context_.router.GetShardMap();
  // The administrator has checked the levels, so this node's map is outdated.
  if (const Status status = CheckProjectLevels(*map); !status.ok())
    co_return Status(ErrorCode::kUnavailable, status.message());
  if (!is_registered_) {
    const RegisterRequest registration{kProjectMount};
    HIVEFS_CO_TRY(CollectValues(co_await CallShards(
        context_.router, map->metadata_shards, registration, GetTime() + kProjectCallTimeout)));
    is_registered_ = true;
  }
  // Each shard has its own request ids, and an earlier leader can complete no request any more.
  const JournalState& journal = context_.tables.GetJournal(kProjectMount.journal);
  for (const uint64_t id : journal.outcome_ids) last_request_id_ = std::max(last_request_id_, id);
  const uint64_t request_id = *unanswered_ids_.insert(++last_request_id_).first;
  const absl::Cleanup end_request = [&] { unanswered_ids_.erase(request_id); };
  ExecuteRequest request{.mount = kProjectMount,
                         .request_id = request_id,
                         .first_unanswered_id = *unanswered_ids_.begin(),
                         .operation = std::move(operation),
                         .expected_orphan = expected_orphan};
  co_return HIVEFS_CO_TRY(co_await executor_.Handle(std::move(request))).target;
}

}  // namespace hivefs::metadata
